# S failed links stopped a job that would finish if S of their workers were dead

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the core under network faults.
- **Symptom:** with 15 workers, S = 4 and four failed links, a job of 4 s had at most one iteration after 240 s.
- **Cause:** the arbiter took both ends of a failed link as dealers, so both lacked an agreed deal. The remaining quorum had failed links inside it.
- **Fix:** the arbiter looks for Q dealers that hold each other's deals, and accepts others only after 1 s. In the agreements on epochs and pivots, a dealer that lacks a selected deal excludes no further holder.
  Selecting the runs of both ends of a link also lost both. If two timely leaders lack each other's result, one of their slices now runs again under another leader.
  With two links failing at a random message, 3 of 120 simulated attempts of 9 workers stalled before that change, and none after it.
  If the repetition takes over 2 s, the first runs are selected as before, and the attempt can [stall once](worker-without-peers-stalls-batch.md). The job finishes.
- **Cost:** a deal can wait up to 1 s longer, and a selection up to 4 s after the latest result. Neither was measured in a large group.
- **Test:** `test_agreed_dealers_reach_each_other_despite_s_failed_links` and `test_first_attempt_finishes_despite_s_failed_links` in `tests/mpc/test_arbiter.py` failed before their fixes.
  The second had ended an attempt after 0.3 s without a message, before any timeout of the arbiter. It now uses the coordinator's 8 s, and failed with those too.
  Before the change to the selection, the reproduction script's job succeeded in 16 s without an abandoned attempt, and its control passes.
