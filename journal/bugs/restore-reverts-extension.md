# A restore undid the extension and the excused holders of a succeeded job

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of request histories.
- **Symptom:** `NAME@DATE` downloaded another night.
- **Cause:** The seal has no state version, so the snapshot's record from before the seal won the merge.
- **Fix:** A sealed job is rebuilt from its seal. Only the few fields that can change afterwards come from other records.
- **Cost:** None.
- **Test:** `tests/simulation/test_recovery.py::test_recovery_restores_every_field_of_a_succeeded_job`. It failed before the fix,
  and passes. The reproduction script and its control pass.
