# A recovery reset a succeeded job's `ended_at`

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the documented limits.
- **Symptom:** The time was that of the recovery.
- **Cause:** No copy had the end time.
- **Fix:** The last commit has it. For jobs that earlier releases finished, the workers still lack it.
- **Cost:** A field in record format 4.
- **Test:** `tests/simulation/test_recovery.py::test_recovery_restores_every_field_of_a_succeeded_job`. It failed before the fix,
  and passes. The reproduction script and its control pass.
