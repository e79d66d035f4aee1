# A loss of the metadata removed an upload that was complete before the seal

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the documented limits.
- **Symptom:** The job succeeded with 200 of 200,200 rows.
- **Cause:** Workers held no record of an upload in validation.
- **Fix:** They do, if the job is closed or has a cutoff. A recovery resumes the validation if the staged shares exist.
- **Cost:** One more record per upload on each worker, during its validation.
- **Test:** `tests/simulation/test_recovery.py::test_upload_that_was_complete_in_time_survives_the_loss_of_its_staging`. It failed
  before the fix, and passes. The reproduction script and its control pass.
