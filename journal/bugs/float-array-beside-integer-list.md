# A vector column with a `float16` array beside an integer list lost its fractions

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the readers, without a cluster.
- **Symptom:** 1.5 was read as 1.
- **Cause:** pyarrow infers integers for such a column. The second conversion, which prevents that, did not descend into arrays.
- **Fix:** It does.
- **Cost:** None.
- **Test:** `tests/client/test_exports.py::test_float_arrays_beside_integer_lists_keep_their_fractions` failed before the fix, and passes.
