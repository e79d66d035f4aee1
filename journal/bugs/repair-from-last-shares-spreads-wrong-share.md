# In a group of 3 S + 1 workers, a repair from the last D + 1 shares spreads a wrong one

State: open. Harm: wrong answer.

- **Found by:** a model's review of its fix of [the unchecked products](wrong-share-gives-wrong-result.md).
- **Symptom:** an upload is stored while S workers are down. They return as S others stop, and one of the remaining shares is wrong under a valid checksum. The job succeeds with a wrong result.
- **Cause:** D + 1 shares cannot check each other.
- **Fix:** none. Requiring D + 2 was built, and lost acknowledged uploads after S losses. [checks-without-surplus.md](../checks-without-surplus.md) shows two states with the same bytes and different rows.
- **Cost:** none.
- **Test:** `tests/known_issues/test_checks.py::test_repair_from_the_last_shares_does_not_spread_a_wrong_one`, expected to fail.
