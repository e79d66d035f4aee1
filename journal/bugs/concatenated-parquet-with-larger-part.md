# Concatenated Parquet files still lost rows if the last part was larger

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of this release's fixes.
- **Symptom:** 50,000 of 100,000 rows were saved, with status 0.
- **Cause:** The [search for a file boundary](concatenated-parquet-loses-rows.md) started at the end of the last column, by the last part's size, and so behind the boundary.
- **Fix:** It starts at that column's first page.
- **Cost:** Each pass reads one more column of the last row group again.
- **Test:** `tests/client/test_incomplete_inputs.py::test_concatenation_with_a_larger_last_part_is_refused` failed before the fix, and passes. So do the reproduction script and its control.
