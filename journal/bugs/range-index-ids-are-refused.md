# Consecutive ids in a pandas index are no id column of a Parquet file

State: given up. Harm: false refusal.

- **Found by:** an independent, model-run test of the readers and the holder's client.
- **Symptom:** `--id-column account_id` is refused after `set_index("account_id").to_parquet()` if the ids are consecutive.
- **Cause:** pandas stores them only as a range in the metadata.
- **Fix:** None is safe. The range survives a sort in pyarrow, so two frames that assign their ids to different rows give files with the same bytes. Reading the range would give one of them wrong ids.
- **Cost:** The export needs `index=True`.
- **Test:** `tests/known_issues/test_exports.py::test_consecutive_ids_of_a_pandas_index_are_read_from_parquet` compares those two files, and is expected to fail.
