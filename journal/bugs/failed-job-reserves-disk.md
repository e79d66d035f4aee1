# A job that has failed permanently reserves disk for its results

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of this release's fixes.
- **Symptom:** After a job failed below its `minimum_holder_count`, the next one was refused for lack of disk, in 2 of 2 runs.
- **Cause:** [The disk check](admission-omits-earlier-results.md) counts every failed job as one that can still run.
- **Fix:** It omits an unsealed, failed job with too few holders. Such a job accepts no upload, so no seal can start it.
- **Cost:** None.
- **Test:** `tests/coordinator/test_upload_limits.py::test_disk_check_counts_a_failed_job_only_if_it_has_enough_holders` failed before the fix. The finder's script passes on real processes.
