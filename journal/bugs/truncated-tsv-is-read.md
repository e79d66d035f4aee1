# A TSV file that was truncated inside a quoted field was read without quoting

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of this release's CSV changes.
- **Symptom:** Status 0 for half of a file.
- **Cause:** Any malformed quote counted as proof of an unquoted file.
- **Fix:** It does not count after a valid field with escaped quotes, nor if it is unclosed in a last line without a line end.
- **Cost:** Unquoted files with such a field or last line are refused, as in release 0.3.0.
- **Test:** `tests/client/test_csv_records.py::test_tsv_that_is_truncated_inside_quotes_is_refused` failed before the fix, and passes now. The reproduction script and its control pass.
