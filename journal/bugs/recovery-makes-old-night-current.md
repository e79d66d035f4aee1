# A recovery made an earlier release's last job current again

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** For one window after the recovery, `download nightly` returned last night's result.
- **Cause:** The last commit of 0.3.0 has no end time, so the recovery used its own time, from which the window counted.
- **Fix:** Such an end is marked as estimated, and only the seal then decides whether the job is current. An earlier estimate was
  rejected, because it would shorten the retention period.
- **Cost:** One field per job. Such a job needs its id or date from 12 hours after its seal, even if it ended late.
- **Test:** `tests/upgrade/test_missing_fields.py::test_recovery_of_a_success_without_an_end_time_does_not_keep_the_job_current` failed
  before the fix, and passes. The reproduction script and its control pass.
