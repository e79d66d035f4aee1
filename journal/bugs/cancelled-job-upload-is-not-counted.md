# The disk check omitted the validating uploads of a cancelled job

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run review of this release's fixes.
- **Symptom:** Another upload was admitted into the space that `job retry` of the cancelled job needs. That was shown in a unit test, and not on real processes.
- **Cause:** The check counted unfinished uploads only for open jobs. A job that is cancelled after its cutoff keeps the complete ones.
- **Fix:** It counts every upload that a retry would acknowledge.
- **Cost:** An upload can be refused until the cancelled job is deleted.
- **Test:** `tests/coordinator/test_upload_limits.py::test_disk_check_counts_the_validating_upload_of_a_cancelled_closed_job` failed before the fix.
