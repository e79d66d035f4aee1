# A named index replaces a column that differs in case

State: fixed. Harm: wrong answer.

- **Found by:** a model-run test of this release's fixes.
- **Symptom:** The ids were row numbers. Never released.
- **Cause:** The new conversion compared names with case, and the matching ignores it.
- **Fix:** It compares without case, and decodes labels that are bytes as before.
- **Cost:** None.
- **Test:** `tests/client/test_exports.py::test_index_does_not_replace_a_column` failed before the fix and passes with it. The reproduction script and
  its control pass.
