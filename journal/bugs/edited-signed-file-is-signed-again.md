# An edit of a signed cluster file was signed again

State: fixed. Harm: leak.

- **Found by:** an independent, model-run test of the reconfiguration.
- **Symptom:** An edited operator name in the administrator's file entered the next configuration.
- **Cause:** Clients verified the configurations that they received, but not their own cluster file.
- **Fix:** Every client verifies a cluster file whose configuration number is above 0.
- **Cost:** Such a client imports the X.509 library at its start.
- **Test:** `tests/reconfiguration/test_signatures.py::test_client_refuses_an_edit_of_a_signed_cluster_file`.
