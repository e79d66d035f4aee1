# A trailer such as `T,2,5.0` became a record

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the input files.
- **Symptom:** One label too many, and a center that included the trailer.
- **Cause:** Its label is unknown, and its count is no sum.
- **Fix:** A first or last row with the row count and a text unlike the records' is refused; see [csv-summary-lines.md](../csv-summary-lines.md).
- **Cost:** See that entry.
- **Test:** `tests/client/test_csv_summaries.py::test_summary_line_is_refused` failed with release 0.3.0, and passes now.
