# A loss of the store erased the audit log

State: fixed. Harm: lost data.

- **Found by:** a model-run check on real processes.
- **Symptom:** After the deletion of the SQLite store, the job was recovered, but eight entries had become one.
- **Cause:** Only the store and its snapshots had the entries.
- **Fix:** [Workers keep copies](../audit-copies.md), which coordinators merge by union.
- **Cost:** One more `fsync` for each change, one round trip to the workers for a download, and about 7 MB a year on each worker.
- **Test:** The check lists 1 entry with release 0.4.0, and all 9 now. `tests/unattended/test_audit.py::test_restore_and_loss_of_the_store_keep_every_entry`
  repeats it through the CLI, and `tests/simulation/test_audit_log.py` for each action.
