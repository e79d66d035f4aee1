# A CSV part of one foreign line counted as an empty table

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** In a job without `feature_names`, an error message or a truncated header in place of a part was skipped, with status 0.
- **Cause:** Files without rows were omitted before the column names were compared.
- **Fix:** Such a CSV file must have the other tables' column names.
- **Cost:** A part with only a header is also refused if that has another order of the columns, or a `#` prefix.
- **Test:** `tests/client/test_incomplete_inputs.py::test_part_with_only_a_foreign_line_is_refused_without_feature_names` failed before the fix, and passes. So does the reproduction script, on real processes.
