# A quoted TSV file with a malformed quote was read without quoting

State: fixed. Harm: wrong answer.

- **Found by:** a model-run comparison of the documents with the promises of 0.3.0.
- **Symptom:** With quoted texts and one `"5" disk"`, the file was accepted and its ids kept their quotes. 0.3.0 refused it.
- **Cause:** The fix for [unquoted TSV](unquoted-tsv-is-refused.md) looked for evidence of quoting only in the header, and in escaped quotes before the malformed one.
- **Fix:** Any valid quoted field counts, and `--quoting none` reads such a file as text. The first fix needed escaped quotes, or more quoted fields than half of the lines, and so left a single `"Smith, J"` quoted.
- **Cost:** One more scan of a tab-separated file with a malformed quote. Not measured.
- **Test:** `tests/client/test_csv_records.py::test_malformed_quote_in_a_tsv_with_quoting_is_refused` failed before the fix, and passes now.
