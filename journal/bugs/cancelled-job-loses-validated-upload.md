# A cancelled job's validated upload was lost with the store

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the core.
- **Symptom:** A job was cancelled during a validation. After two disk losses, one at a time, and a loss of the store, `job retry` reported the upload as lost, although three workers held its validated shares.
- **Cause:** The upload stayed unacknowledged for as long as the job was cancelled. Only the store knew that it was validated, so a recovery needed its staged shares, which no repair restores.
- **Fix:** A cancelled job acknowledges its complete uploads too. The workers then hold their manifests.
- **Cost:** None. Such an upload is listed as saved before `job retry`.
- **Test:** `tests/simulation/test_validating_uploads.py::test_complete_upload_of_a_cancelled_job_survives_disk_losses_and_then_a_loss_of_the_store` failed before the fix.
