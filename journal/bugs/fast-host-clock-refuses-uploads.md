# One host's fast clock and one absent worker refuse every upload, hours before the cutoff

State: open. Harm: false refusal.

- **Found by:** an independent, model-run test of the core.
- **Symptom:** In a group of 4, `upload` and `job create` failed 7 hours before the cutoff, and `cluster status` named the correct clocks as wrong.
- **Cause:** The host ran the coordinator and a worker, so two of the four known clocks were fast, and gave the upper bound of the time. The same readings arise if that host is right and two others are slow.
- **Fix:** None. A coordinator on a member's host that took the bound from the members alone passed the finder's script, but accepted uploads after the cutoff in that second case. That is worse than a refusal, so it was undone.
- **Cost:** None.
- **Test:** `tests/known_issues/test_clocks.py` is expected to fail.
