# A repeated `certificate request --new-key` reuses the pending key

State: fixed. Harm: leak.

- **Found by:** an independent, model-run test of privacy.
- **Symptom:** A key that leaked while it was pending was requested again as the new key.
- **Cause:** A pending key was always kept.
- **Fix:** `--new-key` always generates a key. Without it, the pending request is printed again.
- **Cost:** A certificate that was signed for the earlier pending key can no longer be installed.
- **Test:** `tests/cluster/test_key_replacement.py::test_new_key_replaces_a_pending_key` failed before the fix and passes with it.
