# A restarting coordinator took the lease back each time, and blocked uploads

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of liveness.
- **Symptom:** An upload was still waiting after 144 s.
- **Cause:** A lease stayed with its owner only while a job was running.
- **Fix:** It also stays while a job has an unfinished upload or a ready task.
- **Cost:** One coordinator may drive all groups until the uploads pause.
- **Test:** `tests/simulation/test_recovery.py::test_restarted_coordinator_leaves_a_group_with_a_pending_validation_to_the_other`.
  It failed before the fix, and passes. The reproduction script and its control pass.
