# A last record with an id and null markers was refused as a footer

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of this release's CSV changes.
- **Symptom:** Status 2 for `T000999,NA,NA,NA`.
- **Cause:** `NA` in a column of dates had a shape that no record has.
- **Fix:** A null marker has the shape of an empty field.
- **Cost:** One set lookup per text field.
- **Test:** `tests/client/test_csv_summaries.py::test_last_record_of_null_markers_is_read` failed before the fix, and passes now. The reproduction script and its control pass.
