# A CSV record of only delimiters was skipped, so later labels shifted

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the input files.
- **Symptom:** The row `,,` got no label. With an id column or a trailing delimiter, that happened even if every feature had a `null_value`.
- **Cause:** It counted as a blank line unless every column was a nullable feature.
- **Fix:** It is refused, unless it ends a file and cannot be a row: a [manifest](../export-manifests.md) counts the rows, or every row has an id and the upload ends there. With every feature nullable it is always refused.
  `x,y\n1,2\n,\n` is both a spreadsheet with an empty row and a data frame with a last row of NaN. The first fix skipped that with a warning.
- **Cost:** Spreadsheets with empty rows between records are refused, and without a manifest or ids also those with final ones.
- **Test:** `tests/client/test_csv_records.py::test_file_that_may_be_misread_is_refused` and `test_last_record_of_empty_fields_is_refused_if_it_may_be_a_row`. Each failed with release 0.3.0, and passes now.
  `test_record_of_empty_fields_is_refused_before_a_parquet_file` failed while only CSV files counted. `tests/client/test_csv.py::test_ambiguous_csv_names_the_cause_and_omits_the_value` and `tests/client/test_manifests.py::test_count_decides_whether_final_empty_records_are_rows` cover the last record.
