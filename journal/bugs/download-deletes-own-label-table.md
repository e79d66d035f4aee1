# A download deleted the user's own `labels.parquet`

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** `download` without `--verify` deleted an export of that name from a directory that had never held a result.
- **Cause:** The name alone marked the file as part of an earlier result.
- **Fix:** It is deleted only if its metadata has a `job_id`, which every release writes. A download with `--verify` still replaces it, as it does its other outputs.
- **Cost:** One read of that file's footer.
- **Test:** `tests/client/test_output_directory.py::test_download_deletes_only_a_label_table_of_a_job` failed in 2 of 4 cases before the fix, and passes.
