# A damaged part with rows was omitted as empty

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** Status 0 without the rows of a `.npy` or Parquet part that declares 0 rows, or of a CSV part whose header is its last line.
- **Cause:** Each reader reported an empty file before its integrity checks.
- **Fix:** Those checks come first.
- **Cost:** A part with one column and only blank lines is refused, like any blank line in such a file.
- **Test:** `tests/client/test_incomplete_inputs.py::test_damaged_part_with_rows_does_not_count_as_empty` failed before the fix, and passes now. The reproduction script and its control pass.
