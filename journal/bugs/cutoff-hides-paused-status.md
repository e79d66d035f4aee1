# After a restart, a job past its cutoff had no status while S + 1 workers were down

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the changes to the records.
- **Symptom:** `job status` timed out. This was a regression within this release.
- **Cause:** A read first seals such a job, which needs Q reports.
- **Fix:** The read then shows the unsealed job as `paused`.
- **Cost:** None.
- **Test:** `tests/simulation/test_worker_outages.py::test_job_past_its_cutoff_is_paused_after_a_restart`. It failed before the
  fix, and passes. The reproduction script passes; its control was not run.
