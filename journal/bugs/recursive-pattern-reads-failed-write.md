# A recursive shell pattern uploaded the uncommitted parts of a write

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** `upload JOB export/**/*.parquet` saved the 2,000 of 4,000 rows below `export/_temporary/0`, with status 0.
- **Cause:** The search for a write's root directory stopped at a task's directory.
- **Fix:** A file is refused if its path contains a staging directory of Hadoop, Spark or Hive.
- **Cost:** A complete export below a name such as `_temporary/1` or `__magic_numbers` is refused too.
- **Test:** `tests/client/test_incomplete_inputs.py::test_file_in_the_staging_directory_of_a_write_is_refused` failed before the fix, and passes. So does the reproduction script, on real processes.
