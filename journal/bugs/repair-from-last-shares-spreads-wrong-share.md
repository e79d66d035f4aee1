# In a group of 3 S + 1 workers, a repair from the last D + 1 shares spread a wrong one

State: fixed. Harm: wrong answer.

- **Found by:** a model's review of its fix of [the unchecked products](wrong-share-gives-wrong-result.md).
- **Symptom:** an upload is stored while S workers are down. They return as S others stop, and one of the remaining shares is wrong under a valid checksum. The job succeeded with a wrong result.
- **Cause:** D + 1 shares cannot check each other. A repair of several objects also used only their common senders, even if one object had D + 2.
- **Fix:** a [linear checksum](../linear-checksums.md) is stored and repaired with each share, and the target compares them. That needs no state in the coordinator. On real processes the job now pauses, and is exact once the worker returns.
  The shares of release 0.3.0 and earlier have none, and [no check of D + 1 is possible](../checks-without-surplus.md). They are now [repaired only from D + 2](../linear-checksums.md#shares-without-a-checksum).
- **Cost:** 40 bytes per object in small groups, and about 0.3 ms per MiB that is read. An earlier release's object that only Q workers hold survives one lost disk fewer.
- **Test:** `test_repair_from_the_last_shares_does_not_spread_a_wrong_one` failed before each fix, in `tests/simulation/test_linear_checksums.py` and in `tests/simulation/test_unchecked_shares.py`.
