# The disk check omitted the results of earlier uploads

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of disk faults.
- **Symptom:** On disks of 66 MiB, 480 rows were refused as one upload but admitted as eight. The job then stayed paused on full disks.
- **Cause:** `check_free_disk` counted only the new upload, although the results of earlier ones were not stored yet.
- **Fix:** It adds the remaining results and the unfinished uploads of every job that can still run, for an upload, a new job
  and a copy of a batch. On real processes, the fourth of the eight uploads is now refused.
- **Cost:** Uploads are refused earlier. A cancelled or failed job that can be retried counts until it is deleted. The
  stored totals of a running pass count twice. Uploads to different jobs that begin at the same moment may not count each other.
- **Test:** `tests/coordinator/test_upload_limits.py::test_disk_check_counts_the_results_of_earlier_uploads` failed before the fix,
  and passes.
