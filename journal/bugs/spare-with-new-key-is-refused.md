# A spare with a new key could not rebuild its group

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the operator's tools. It was never released.
- **Symptom:** A spare's key was revoked and replaced in an idle cluster. After the loss of S + 1 hosts, `replace-worker` refused that spare.
- **Cause:** Only a request wrote the fence that removes a spare from [the list of revoked ones](revoked-spares-block-recovery.md).
- **Fix:** Every coordinator writes it soon after the spare has connected.
- **Cost:** None.
- **Test:** `tests/simulation/test_absent_workers.py::test_spare_that_got_a_new_key_in_an_idle_cluster_rebuilds_its_group` failed before the fix, and passes. So does the finder's script.
