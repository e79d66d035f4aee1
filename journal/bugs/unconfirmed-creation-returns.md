# A timed-out creation returned beside its repetition

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of [the fence](unconfirmed-change-returns.md).
- **Symptom:** Two open jobs had one name.
- **Cause:** An unverified worker kept its record of an unknown job, and was then trusted with it.
- **Fix:** That record is deleted if it is the job's only one and no trusted worker has it. A creation also fences the absent workers.
- **Cost:** None.
- **Test:** `tests/simulation/test_absent_workers.py::test_unconfirmed_creation_does_not_return_beside_its_repetition` failed before
  the fix, and passes. The reproduction script and its control pass.
