# Seal, cancel and retry is refused if an upload was validating

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of durability.
- **Symptom:** `job retry` said that the job was never sealed, so its acknowledged uploads were unusable.
- **Cause:** A retry required `sealed_at`, and the cancellation released the staged shares.
- **Fix:** A cancelled job that was closed keeps those shares, and a retry returns it to the closed state. Meanwhile the holder gets an error that is
  no refusal. Rejected: discarding the upload at the cancellation, since it was complete before the seal.
- **Cost:** The staged shares stay on disk until the retry or the job's deletion.
- **Test:** `tests/coordinator/test_complete_uploads.py::test_retry_resumes_a_job_that_was_cancelled_during_its_last_validation` failed before the fix
  and passes with it. The reproduction script and its control pass.
