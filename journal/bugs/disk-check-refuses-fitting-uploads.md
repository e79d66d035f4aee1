# The disk check refused uploads that fit

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of [the previous fix](admission-omits-earlier-results.md), which caused it. No release had it.
- **Symptom:** While a large upload was being validated, 21 of 24 one-row uploads were refused. So was the replacement of a job that
  was cancelled before its seal.
- **Cause:** Validated segments counted as used space and again as pending. The cancelled job kept the space of its results, although
  it cannot be retried.
- **Fix:** The check omits both.
- **Cost:** None.
- **Test:** `tests/coordinator/test_upload_limits.py::test_disk_check_omits_the_validated_segments_of_an_unfinished_upload` and
  `tests/coordinator/test_upload_limits.py::test_disk_check_ignores_a_cancelled_job_that_cannot_be_retried` failed before the fix, and pass.
