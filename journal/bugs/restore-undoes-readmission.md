# A restore excluded a readmitted worker again

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the documented limits.
- **Symptom:** With one other worker down, the next job paused.
- **Cause:** A readmission left no record on the workers.
- **Fix:** It has a record. A recovery that adds one deletes the worker's exclusion, so a later exclusion stays.
- **Cost:** One small permanent record per readmission.
- **Test:** `tests/simulation/test_recovery.py::test_rollback_keeps_a_readmission_and_a_later_exclusion`. It failed before the
  fix, and passes. The reproduction script and its control pass.
