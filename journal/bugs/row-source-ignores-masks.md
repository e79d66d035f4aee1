# Masked values from a `RowSource` skip the bounds check and the scaling

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the known limits.
- **Symptom:** A center of -1.95 from values between 3 and 5.
- **Cause:** Only `ArraySource` looked for a mask.
- **Fix:** `RowTransformer`, through which every source's rows pass, refuses masked values and returns a plain array.
- **Cost:** None.
- **Test:** `tests/client/test_exports.py::test_masked_values_of_a_row_source_are_refused` failed before the fix and passes with it. The reproduction
  script and its control pass.
