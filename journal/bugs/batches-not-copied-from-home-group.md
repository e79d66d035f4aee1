# Batches might not be copied from group 0, or when the pauses move

State: refuted. Harm: hang or crash.

- **Found by:** a model-run review of the code.
- **Symptom:** None. These cases were untested.
- **Cause:** None.
- **Fix:** None is needed. In the simulation, with ten batches per group and links of half the speed first in group 0 and then in group 1, the faster
  group ran 14 batches in each pass, and both finished within 0.2 s. With S workers rotating every 5 s in group 0, or in another group in each pass, 1
  or 2 batches were copied, and the groups finished within 15%. Nothing was measured at full size.
- **Cost:** None.
- **Test:** `tests/balance/test_simulated.py::test_copies_follow_a_slowdown_that_moves_from_the_home_group_to_the_other` and
  `test_batches_are_copied_while_the_pauses_move_from_the_home_group_to_the_other` pass.
