# `fit-centers` writes a multiple of a record that occurs 4 times

State: fixed. Harm: leak.

- **Found by:** a model-run test of this release's fixes.
- **Symptom:** Beside zero rows, one center determined the record. Never released.
- **Cause:** The rule for remote groups had replaced the one that counts equal rows as one.
- **Fix:** Both rules apply.
- **Cost:** None.
- **Test:** `tests/client/test_initial_centers.py::test_copies_of_one_record_beside_zero_rows_are_left_out` failed before the fix and passes with it,
  and so does the reproduction script.
