# After a coordinator's restart, `replace-worker` demands the deletion of repairable jobs

State: fixed. Harm: hang or crash.

- **Found by:** a model-run test of this release's fixes.
- **Symptom:** With 2 of 4 hosts lost, the only offered remedy destroyed a result. Never released.
- **Cause:** With fewer than 2 S + 1 reports, any job blocked a replacement.
- **Fix:** The stored jobs, which agree with the reports that exist, get the ordinary check. Only a job that workers know and the store lacks blocks
  it.
- **Cost:** None.
- **Test:** `tests/coordinator/test_replacement.py::test_restarted_coordinator_replaces_2_of_4_workers_and_keeps_the_result` failed before the fix and
  passes with it. The reproduction script and its control pass.
