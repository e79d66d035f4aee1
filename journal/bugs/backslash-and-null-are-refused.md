# A quoted field that ended in a backslash turned permitted nulls into errors

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the input files.
- **Symptom:** Status 2 for a null 9,000 rows before that field.
- **Cause:** Any null was refused in a block that had `\"` and fitted both kinds of quoting.
- **Fix:** The check is deleted, because the [kind of quoting is now decided](spark-quoted-null-drops-rows.md).
- **Cost:** None of its own.
- **Test:** `tests/client/test_csv_records.py::test_ordinary_file_is_read` failed with release 0.3.0, and passes now. The reproduction script and its control pass.
