# A correction that missed the seal discarded a complete upload

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** A holder interrupted an upload during its validation, and sent other rows under that name. The job was sealed during their transfer, and had neither.
- **Cause:** The correction's first request discarded any unfinished upload of that name.
- **Fix:** An upload that is being validated keeps its name, as a saved one does.
- **Cost:** Such a correction needs a withdrawal first.
- **Test:** `tests/simulation/test_validating_uploads.py::test_other_rows_do_not_replace_a_complete_upload` failed before the fix, and passes. So do the reproduction script and its control.
