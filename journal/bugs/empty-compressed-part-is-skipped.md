# A compressed part of 0 bytes counts as empty

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the known limits.
- **Symptom:** 200 of 300 rows with status 0.
- **Cause:** pyarrow reads 0 bytes as an empty stream.
- **Fix:** Such a file is refused as truncated.
- **Cost:** None.
- **Test:** `tests/client/test_exports.py::test_compressed_part_of_0_bytes_is_truncated` failed before the fix and passes with it. The reproduction
  script and its control pass.
