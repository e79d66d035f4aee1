# An extension past midnight gave a job the next night's date

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** `download nightly@D+1` returned the result of night D with status 0, and `nightly@D` was unknown.
- **Cause:** The date was derived from the current cutoff.
- **Fix:** The first extension stores `original_cutoff`, which determines the date. Stored jobs lack it, and so keep the date that they have. Storing the date at the creation would have needed a migration.
- **Cost:** one optional field in the job's record, status and summary, and in `result.json`.
- **Test:** `tests/unattended/test_job_names.py::test_extensions_keep_the_date_of_a_job`; seen to fail before the fix and to pass with it. The reproduction script and its control pass.
