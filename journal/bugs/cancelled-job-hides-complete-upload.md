# A cancelled job denied an upload that its retry included

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run check of recorded histories.
- **Symptom:** After a seal and a cancellation during a validation, no list had that upload, and its withdrawal raised `NotFoundError`. Never released.
- **Cause:** Lists and withdrawals considered only the unfinished uploads of open jobs.
- **Fix:** They use the uploads that a retry would validate.
- **Cost:** None.
- **Test:** `tests/simulation/test_validating_uploads.py::test_cancelled_job_lists_the_upload_that_its_retry_includes` failed before the fix, and passes. So do the reproduction script and its control.
