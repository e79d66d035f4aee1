# A hidden part with a temporary suffix was skipped

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** Status 0 for 1,000 of 2,000 rows, beside `.part-1.parquet.tmp`.
- **Cause:** The last suffix selected the format, and an unsupported one counted as no rows.
- **Fix:** A hidden file is examined in the format of its last known suffix.
- **Cost:** A hidden copy such as `.a.csv.bak` is refused too.
- **Test:** `tests/client/test_incomplete_inputs.py::test_hidden_part_with_a_temporary_suffix_is_refused` failed before the fix, and passes now. The reproduction script and its control pass.
