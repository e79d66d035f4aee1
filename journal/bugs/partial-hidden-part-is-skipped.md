# A hidden part that was only partly written was still skipped

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of this release's fixes.
- **Symptom:** Beside half of `.part-1.parquet.Xa12bC`, 1,000 of 2,000 rows were saved with status 0.
- **Cause:** A hidden file that could not be opened counted as having no rows.
- **Fix:** One with a temporary suffix is refused if it starts with the magic bytes of its format.
- **Cost:** None.
- **Test:** `tests/client/test_incomplete_inputs.py::test_hidden_part_that_is_still_being_written_is_refused` failed before the fix, and passes. So do the reproduction script and its control.
