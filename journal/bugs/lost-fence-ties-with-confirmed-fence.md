# A lost fence won against a confirmed one with the same number

State: fixed. Harm: lost data.

- **Found by:** a model-run review of this release's fixes.
- **Symptom:** In a group of 4 with one worker down and one disk lost, a recovery applied a timed-out withdrawal after a later receipt.
- **Cause:** A rollback let two fences have one number, and each had one reporting holder.
- **Fix:** The number increases twice before an epoch's first confirmation, so it exceeds every lost fence.
- **Cost:** One more permanent record and round trip after each start or outage of the store. Not timed.
- **Test:** `tests/simulation/test_fences.py::test_lost_fence_does_not_tie_with_the_confirmed_one` failed before the fix, and passes. Not
  repeated on real processes.
