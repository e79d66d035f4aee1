# A record above 1 MiB ended the coordinator at every start

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the limits.
- **Symptom:** No job could be read. Workers also kept 270 MB of superseded job records.
- **Cause:** A job with all its withdrawals, or a commit of over 17,770 batches, exceeded the limit of a value.
- **Fix:** The limit is 3 MiB, which holds the largest job record and a commit of 50,000 batches. More batches are refused at the
  upload, or else fail the job at its seal. Superseded job records are released. Splitting commits would have changed every
  reader.
- **Cost:** A limit of 50,000 batches.
- **Test:** `tests/coordinator/test_record_limits.py::test_largest_job_record_fits_one_value`. It and
  `test_upload_beyond_the_batches_of_one_commit_is_refused` failed before the fix, and pass.
  The reproduction script passes on 60cf8fa. Its control was not run.
