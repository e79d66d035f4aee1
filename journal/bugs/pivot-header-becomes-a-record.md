# The third header line of a pandas pivot table became a record

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the input files.
- **Symptom:** Five labels for four records, all shifted by one.
- **Cause:** The line `card_id,,` is a valid record if every feature has a `null_value`.
- **Fix:** A first row of nulls is refused under a header that directly follows another line of column names. So is a row of nulls at an edge of a file whose text has a form that no record has.
- **Cost:** A real record of nulls directly under two lines of column names is refused too.
- **Test:** `tests/client/test_csv_summaries.py::test_last_header_line_of_a_pivot_table_is_refused` failed with release 0.3.0, and passes now. The reproduction script and its control pass.
