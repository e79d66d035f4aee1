# Stray quotes dropped rows, thousands points were misread, and summary lines became records

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the input files.
- **Symptom:** Status 0 with 3 of 6 records; with up to 64 rows for 60 records; and with `12.500` beside `980` read as 12.5.
- **Cause:** Only the first line inside quotes was compared with a record. One decisive point decided for all columns. Only sums at the ends of one file were searched.
- **Fix:** Quotes are refused if they enclose a record, or a boundary of two, anywhere. The separator is decided by feature; other features count only for one
  without integers. An undecided feature is parsed as int64, so that a late `1.000` is still seen. Summary lines: [csv-summary-lines.md](../csv-summary-lines.md), which also
  lists the inputs that have the same bytes and two meanings.
- **Cost:** The first pass is slower; see that entry. A feature with only ambiguous values is converted from text throughout that pass. A small file with
  integers and more ambiguous than decisive values in one feature needs `--decimal-separator`. More multi-line texts that read as records are refused.
- **Test:** `tests/client/test_csv_records.py::test_file_that_may_be_misread_is_refused` and `tests/client/test_csv_summaries.py::test_summary_line_is_refused`. Each failed with release 0.3.0, and passes now. The reproduction script and its control pass.
