# The documents had a holder share a directory with its private estimates

State: fixed. Harm: leak.

- **Found by:** a model-run review of the documents.
- **Symptom:** `initial_centers` could name a holder's download, which "must be complete". That directory has `private_center_estimates.json`, which can contain a row.
- **Cause:** The code reads only `centers.npy` and `result.json`, but the documents asked for the whole directory.
- **Fix:** They name these two files, and no page suggests passing on a download. Moving the estimates elsewhere was rejected: `labels.parquet` beside them has ids and distances, so the directory would stay private, and `score` would need a second path.
- **Cost:** none.
- **Test:** `tests/client/test_center_estimates.py::test_job_starts_from_the_two_public_files_of_a_download`. It passed before too, because only the documents changed.
