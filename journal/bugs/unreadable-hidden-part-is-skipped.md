# A hidden part that the client may not read was skipped

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** Beside another user's `.part-1.parquet.Xa12bC` with mode 0600, 1,000 of 2,000 rows were saved with status 0.
- **Cause:** An error of reading counted as having no rows.
- **Fix:** An unreadable hidden directory is refused, and so is an unreadable file whose name has a data suffix, or a number and no suffix. `.env` and an editor's swap file are still skipped.
- **Cost:** An export directory with another user's private hidden directory is refused.
- **Test:** `tests/client/test_incomplete_inputs.py::test_unreadable_hidden_path_is_refused_if_it_may_have_rows` failed before the fix, and passes. So do the reproduction script and its control.
