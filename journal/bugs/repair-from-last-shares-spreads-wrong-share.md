# In a group of 3 S + 1 workers, a repair from the last D + 1 shares spread a wrong one

State: given up. Harm: wrong answer.

- **Found by:** a model's review of its fix of [the unchecked products](wrong-share-gives-wrong-result.md).
- **Symptom:** an upload is stored while S workers are down. They return as S others stop, and one of the remaining shares is wrong under a valid checksum. The job succeeded with a wrong result.
- **Cause:** D + 1 shares cannot check each other. A repair of several objects also used only their common senders, even if one object had D + 2.
- **Fix:** a [linear checksum](../linear-checksums.md) is stored and repaired with each share, and the target compares them. That needs no state in the coordinator. On real processes the job now pauses, and is exact once the worker returns.
  What remains are the shares that earlier releases stored. For those no fix is possible: [checks-without-surplus.md](../checks-without-surplus.md) shows two states with the same bytes and different rows.
  Only that remainder is given up. The metadata records that a checked repair of such shares has failed, so no later coordinator repairs them from D + 1.
- **Cost:** 40 bytes per object in small groups, and about 0.3 ms per MiB that is read.
- **Test:** `tests/simulation/test_linear_checksums.py::test_repair_from_the_last_shares_does_not_spread_a_wrong_one` failed before the fix, and the failover in `tests/simulation/test_small_groups.py` before that record. `tests/known_issues/test_checks.py` has the earlier shares.
