# With S workers down, one wrong copy paused a small group

State: given up. Harm: hang or crash.

- **Found by:** the simulation, seed 100145.
- **Symptom:** in a group of 6, an object had Q copies, of which one was down and one wrong. The job paused until the worker returned.
- **Cause:** a repair needed D + 1 + E senders, and D + 2 right ones remained.
- **Fix:** in such groups a repair may use D + 2 senders, which still detect a wrong share. It ignores the suspect that the first repairs have located. The simulation no longer excuses the pause.
  In a group of 3 S + 2, only D + 2 shares remain with the wrong one. Its [linear checksum](../linear-checksums.md) identifies it, and the other D + 1 repair it.
  Shares of earlier releases have none. Any D + 1 of those agree, so nothing can tell which is wrong, and the job still pauses. Only that remainder is given up.
- **Cost:** those repairs have one syndrome instead of two.
- **Test:** `tests/simulation/test_small_groups.py::test_object_with_one_missing_one_absent_and_one_wrong_copy_is_repaired` timed out before the fix.
  So did the group of 5 in `tests/simulation/test_linear_checksums.py`, also on real processes. `tests/known_issues/test_checks.py` has the earlier shares.
