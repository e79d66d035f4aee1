# A hidden file with a vector column is skipped

State: fixed. Harm: wrong answer.

- **Found by:** a model-run test of this release's fixes.
- **Symptom:** `_NULL_.parquet` was dropped with status 0.
- **Cause:** The probe for rows looked for the vector column as a scalar feature.
- **Fix:** It probes without names then, and accepts a vector column as evidence.
- **Cost:** None.
- **Test:** `tests/client/test_exports.py::test_hidden_file_with_a_vector_column_is_refused` failed before the fix and passes with it. The
  reproduction script and its control pass.
