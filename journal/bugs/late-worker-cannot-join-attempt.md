# A worker that first connected during a batch could not replace a paused one

State: given up. Harm: hang or crash.

- **Found by:** an independent, model-run fault test.
- **Symptom:** Two of 9 workers first connect during a batch, and two others are paused. The batch was abandoned, although at most S workers were down at any time.
- **Cause:** A plan named only the connections that existed when it was made.
- **Fix:** A plan reserves a position for each worker that has never connected. Its peers queue its frames, and it gets the plan and the decisions on its first connection. No position gets a plan twice.
  **What remains, and is given up:** if the pause begins before the new worker has its frames, the batch waits for the paused dealers, for up to 60 s. Only they have those deals, and [no relay was built](worker-without-peers-stalls-batch.md).
  The new worker could derive its deals from each dealer's pair key, but that key travels on their first connection. A key agreement without a message needs the new worker's public key, which does not exist yet.
  So a dealer would have to share that key among the other members, at degree T. That is a new protocol step with n² frames in each attempt, for at most T new workers, and was not built.
  The main job meets this case only if the workers that have never connected and the paused ones exceed S together, and then waits for one pause.
- **Cost:** In that remaining case, a job on processes took 71 s instead of 14 s (one run each), because the batch is abandoned later.
- **Test:** `test_workers_that_first_connect_during_a_batch_replace_paused_ones` in `tests/simulation/test_rotating_pauses.py` was an expected failure. Its pause lasts 30 s, so it shows that no work is lost, not that no time is.
  `tests/known_issues/test_pauses.py::test_long_pause_at_a_first_connection_abandons_no_batch` shows the remainder.
