# `job metrics` without a baseline listed every worker as restarted

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the users' commands.
- **Symptom:** `restarted_workers` had all workers of a cluster in which none had restarted.
- **Cause:** The substitute for the baseline had a start time of 0, and any other start time counts as a restart.
- **Fix:** Without a baseline, the list has the workers that started after the seal. The command also names its job on stderr, like the others.
- **Cost:** That comparison uses the worker's own clock.
- **Test:** `tests/evaluation/test_measurement.py::test_job_without_timings_or_baseline_names_only_the_workers_that_started_after_its_seal` covers it. The reproduction script failed before the fix, and passes.
