# Nulls of a sparse integer column and masks in a vector column became values

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** NaN in a pandas column of type `Sparse[int64, nan]` was clipped to the lower bound, and 5 of 1,000 labels differed. A masked element of a frame's vector was read as its hidden value.
- **Cause:** `to_dense` casts the fill value to the integer type, and pyarrow ignores masks.
- **Fix:** A sparse integer or Boolean column with nulls is converted through objects. A vector column with a masked element is refused.
- **Cost:** Such a sparse column needs one object per row.
- **Test:** `tests/client/test_exports.py::test_fill_value_of_a_sparse_pandas_column_is_a_null` and `test_masked_value_in_a_vector_column_is_refused` failed before the fix, and pass. So does the reproduction script of the first.
