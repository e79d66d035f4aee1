# On slow workers, no repetition of a seal could finish

State: fixed. Harm: hang or crash.

- **Found by:** 300 local workers on 12 cores. The seal timed out after 60 s, with its latest change on 16 workers of a group.
- **Symptom:** `ChangeJob did not complete within 60 seconds`, although every worker was storing records.
- **Cause:** Such a request needs two new generations on a quorum, and each repetition two more. The wait for each ended after 2 s, so slower rounds always failed. This is from the code and a simulation; that run's logs were not examined.
- **Fix:** The 2 s count from the latest further copy, and omit the time in which the coordinator's event loop was blocked.
- **Cost:** Without a quorum, the error comes 2 s after the last copy instead of 2 s after the request. A first copy that takes over 2 s still fails it.
- **Test:** `tests/simulation/test_slow_copies.py`. Seen to fail without the fix.
