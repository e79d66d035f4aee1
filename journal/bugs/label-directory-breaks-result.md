# A `labels.parquet` that had become a directory stayed beside the next result

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** A download left that partitioned table, with status 0. With `--verify`, it failed after it had deleted `result.json`.
- **Cause:** Only files counted as outputs, and nothing checked the targets before the first deletion.
- **Fix:** A directory in place of an output fails the command with status 1 before any file changes. It is never deleted.
- **Cost:** Downloads fail until it is moved. After a download of an earlier release, which does not record its table, one without `--verify` still ignores it.
- **Test:** `tests/client/test_output_directory.py::test_label_table_that_has_become_a_directory_leaves_the_result_unchanged` failed before the fix, and passes. So does the reproduction script, on real processes.
