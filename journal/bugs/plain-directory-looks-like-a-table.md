# An unrelated file makes an export look like a table

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the input files.
- **Symptom:** `snapshot/snapshot-2027-01-08.csv` in an ancestor, or a directory `delta_20270107_20270108`, gave status 2.
- **Cause:** The markers were broad patterns.
- **Fix:** They match the formats' exact names. Hive write ids that look like dates do not count.
- **Cost:** None.
- **Test:** `tests/client/test_exports.py::test_ordinary_names_are_no_table_markers` failed before the fix and passes with it. The reproduction script
  and its control pass.
