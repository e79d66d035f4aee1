# A repeated numeric header became a record if a name was not UTF-8

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of this release's fixes to the clients.
- **Symptom:** With the header `Händler,0,1` in Windows-1252, its repetition was read as a row.
- **Cause:** [The comparison](numeric-header-becomes-a-record.md) used the decoded names, which have replacement characters.
- **Fix:** Each of those matches the bytes that it can stand for.
- **Cost:** None.
- **Test:** `tests/client/test_exports.py::test_repeated_numeric_header_in_another_encoding_is_refused` failed before the fix, and passes. So does the finder's script.
