# `job metrics` crashed for a job that was recovered from the workers

State: fixed. Harm: hang or crash.

- **Found by:** independent, model-run tests of the users' commands and of reconfigurations.
- **Symptom:** After a loss or a change of the store, the command ended with an `IndexError`.
- **Cause:** Only the store has the tasks' timings, and the report took a percentile of none.
- **Fix:** The batch times are then null, and the other figures are printed.
- **Cost:** None.
- **Test:** `tests/evaluation/test_measurement.py::test_job_without_timings_or_baseline_names_only_the_workers_that_started_after_its_seal` failed before the fix, and passes.
