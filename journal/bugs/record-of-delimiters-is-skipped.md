# A CSV record of only delimiters was skipped, so later labels shifted

State: given up. Harm: wrong answer.

- **Found by:** an independent, model-run test of the input files.
- **Symptom:** The row `,,` got no label. With an id column or a trailing delimiter, that happened even if every feature had a `null_value`.
- **Cause:** It counted as a blank line unless every column was a nullable feature.
- **Fix:** It is refused if a row of the upload follows it, in any format, or if every feature is nullable. At the very end it is still skipped otherwise: it cannot be
  a valid row there, and `x,y\n1,2\n,\n` is both a spreadsheet with an empty row and a data frame with a last row of NaN. No reader can tell those apart, so that remainder is given up.
  Every valid row keeps its label, and a warning names the skipped records.
- **Cost:** Spreadsheets with empty rows between records, or at the end of a file that is not the last, are refused.
- **Test:** `tests/client/test_csv_records.py::test_file_that_may_be_misread_is_refused` and `test_last_record_of_empty_fields_is_refused_if_it_may_be_a_row`. Each failed with release 0.3.0, and passes now.
  `test_record_of_empty_fields_is_refused_before_a_parquet_file` failed while only CSV files counted. `tests/known_issues/test_csv.py::test_last_row_of_nulls_without_a_null_value_is_refused` is expected to fail.
