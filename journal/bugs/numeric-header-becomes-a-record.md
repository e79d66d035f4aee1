# A repeated CSV header of numeric names became a record

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the readers and the holder's client.
- **Symptom:** Ten appended pandas exports of 100 rows, with the default column names 0 to 3, were saved and verified as 1,009 rows.
- **Cause:** A repeated header was looked for only after a field had failed to convert.
- **Fix:** If every feature's name is a valid value, each block is searched for a line with all of the header's names.
- **Cost:** In a file with no other columns, the record `0,1` has the bytes of the header `0,1`, and needs `--allow-totals`. A file of centers reads it as a center, which a `cluster_count` checks.
- **Test:** `tests/client/test_exports.py::test_repeated_header_of_numeric_names_is_refused` failed before the fix, and passes. The case passes on processes. `tests/known_issues/test_csv.py::test_record_that_equals_a_header_of_numeric_names_is_read` is expected to fail.
