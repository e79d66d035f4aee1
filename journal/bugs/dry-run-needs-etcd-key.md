# A dry run needed the key of etcd's CA

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the reconfiguration.
- **Symptom:** `--dry-run` of an added coordinator failed without `etcd-ca.key`.
- **Cause:** The check of the change loaded that key.
- **Fix:** The key is checked when the change is applied, before its first signature.
- **Cost:** None.
- **Test:** `tests/reconfiguration/test_files.py::test_only_the_change_itself_needs_the_key_of_the_etcd_authority`.
