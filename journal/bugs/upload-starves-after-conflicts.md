# One of many concurrent uploads got no answer for 60 s

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test with the original reproduction scripts.
- **Symptom:** With 48 concurrent uploads on an overloaded coordinator, one commit timed out while others finished, in 4 runs. Its outcome was reported as unknown.
- **Cause:** A request whose transaction conflicted with another upload's acknowledgement went to the end of the queue, any number of times. That was read in the code, and not traced in those runs.
- **Fix:** It repeats the transaction before any later request starts one. Only the uploads that are already validating can then conflict with it. The start of an upload had the same queue.
  The queue itself can still exceed a client's timeout. Of 90 concurrent uploads with etcd, all succeeded on four free cores, and 54 timed out on shared ones, where 48 did before the fix.
- **Cost:** None.
- **Test:** Both cases of `tests/simulation/test_upload_conflicts.py` failed before the fix, and pass.
