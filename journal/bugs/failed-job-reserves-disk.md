# A job that has failed permanently reserves disk for its results

State: open. Harm: false refusal.

- **Found by:** an independent, model-run test of this release's fixes.
- **Symptom:** After a job failed below its `minimum_holder_count`, the next one was refused for lack of disk, in 2 of 2 runs.
- **Cause:** [The disk check](admission-omits-earlier-results.md) counts every failed job as one that can still run.
- **Fix:** None has been tried.
- **Cost:** None.
- **Test:** `tests/known_issues/test_operations.py::test_job_that_failed_with_too_few_holders_reserves_no_disk` is expected to fail.
