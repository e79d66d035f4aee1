# `fit-centers` refuses zero rows with a few rows near them

State: fixed. Harm: false refusal.

- **Found by:** a model-run test of this release's fixes.
- **Symptom:** 5,008 rows yielded one set. Never released.
- **Cause:** The few small rows stayed beside the zero rows, so every repeated split dropped further ordinary rows as remote.
- **Fix:** Once rows are dropped from a part of mostly equal rows, its remaining few others are dropped too. A [later rule](fit-centers-reveals-repeated-row.md) replaced that.
- **Cost:** Those rows contribute to no center.
- **Test:** `tests/client/test_initial_centers.py::test_few_small_rows_beside_zero_rows_do_not_prevent_a_split` failed before the fix and passes with
  it, and so does the reproduction script.
