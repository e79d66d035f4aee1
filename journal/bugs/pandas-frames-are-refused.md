# Ordinary pandas frames are refused with misleading messages

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the input files.
- **Symptom:** A named range index, a repeated unused column and a sparse feature were refused.
- **Cause:** pyarrow's conversion of the whole frame supports none of them.
- **Fix:** Columns and index levels are converted one by one.
- **Cost:** None.
- **Test:** `tests/client/test_exports.py::test_ordinary_pandas_frame_is_scored` failed before the fix and passes with it. The reproduction script and
  its control pass.
