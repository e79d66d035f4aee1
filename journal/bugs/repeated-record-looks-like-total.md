# Four files of one row were refused as having a total

State: fixed. Harm: false refusal.

- **Found by:** `test_no_locale_is_misread`.
- **Symptom:** The values 0, 1, -96964 and -96964 were refused. Never released.
- **Cause:** The comparison with all files removed every copy of the candidate from its terms.
- **Fix:** It removes one.
- **Cost:** None.
- **Test:** `tests/client/test_csv_formats.py::test_unambiguous_upload_is_read` failed before the fix, and passes now. `test_no_locale_is_misread` runs without `allow_totals` again.
