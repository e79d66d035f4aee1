# `fit-centers` writes a multiple of a record that occurs 4 times

State: partly fixed. Harm: leak.

- **Found by:** a model-run test of this release's fixes.
- **Symptom:** Beside zero rows, one center determined the record. Never released.
- **Cause:** The rule for remote groups had replaced the one that counts equal rows as one.
- **Fix:** Both rules apply.
- **Cost:** None.
- **Test:** `tests/client/test_initial_centers.py::test_copies_of_one_record_beside_zero_rows_are_left_out` failed before the fix and passes with it,
  and so does the reproduction script.
  Two forms remain, and `tests/known_issues/test_fitted_centers.py` is expected to fail. Copies that are a quarter of their set stay below the error share:
  with 8, 10, 15 and 19 copies, 1, 4, 17 and 28 of 30 fits leaked, against 0, 0, 11 and 21 in 0.3.0. Near-copies leak in both releases.
