# An open job with `expected_row_count = 10**12` blocked the coordinator

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of exactness.
- **Symptom:** The status of another job took up to 11 s, and the coordinator's lease expired.
- **Cause:** Counting the leader masks of a pass built a list with one entry per expected batch, for every status and several times in 2 s.
- **Fix:** It multiplies the counts.
- **Cost:** None.
- **Test:** `tests/masks/test_leader_choice.py::test_objects_of_the_largest_expected_row_count_are_counted_in_constant_memory` failed before the fix.
