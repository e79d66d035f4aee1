# S failed links stopped a job that would finish if S of their workers were dead

State: partly fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the core under network faults.
- **Symptom:** with 15 workers, S = 4 and four failed links, a job of 4 s had at most one iteration after 240 s.
- **Cause:** the arbiter took both ends of a failed link as dealers, so both lacked an agreed deal. The remaining quorum had failed links inside it.
- **Fix:** the arbiter looks for Q dealers that hold each other's deals, and accepts others only after 1 s. In the agreements on epochs and pivots, a dealer that lacks a selected deal excludes no further holder.
  What remains: if both ends of a link get past the deal and lead selected runs, that attempt can still stall. The next one has other leaders.
- **Cost:** a deal can wait up to 1 s longer. It was not measured in a large group.
- **Test:** `tests/mpc/test_arbiter.py::test_agreed_dealers_reach_each_other_despite_s_failed_links` failed before the fix. The reproduction script's job succeeded in 16 s without an abandoned attempt, and its control passes.
  `tests/known_issues/test_checks.py` has the remainder.
