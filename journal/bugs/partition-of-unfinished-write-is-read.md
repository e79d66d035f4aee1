# A partition of an unfinished write was read unless its files were named `part-*`

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** Status 0 for 1,000 of 2,000 rows.
- **Cause:** The search for the output directory ended at a file with another name.
- **Fix:** It continues from any file in a partition, and from Hive's names such as `000000_0`.
- **Cost:** None.
- **Test:** `tests/client/test_incomplete_inputs.py::test_file_of_an_unfinished_write_is_refused` failed before the fix, and passes now. The reproduction script and its control pass.
