# A succeeded job was sealed again after a rollback, and every coordinator then crashed

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of request histories.
- **Symptom:** The coordinators exited at each start.
- **Cause:** A stale coordinator sealed the rolled-back job. The merge kept that seal, and appended the workers' commits of the
  other one.
- **Fix:** The second seal is not written. If a store has one, the workers' seal replaces it, with its commits and results.
  Commits are sent only to workers that hold their seal.
- **Cost:** One more round trip for a worker that catches up.
- **Test:** `tests/simulation/test_recovery.py::test_seal_on_the_workers_replaces_another_one_in_the_store`. It failed before the
  fix, and passes. The reproduction script and its control pass.
