# A pause abandons a batch that omits a worker without masks

State: given up. Harm: hang or crash.

- **Found by:** an independent, model-run fault test.
- **Symptom:** Two workers miss the preparation, and resume during a batch just as two others are paused. The running batches are abandoned, and
  repeated without masks. The result is exact.
- **Cause:** Masks are never repaired, because a copy would leak, so a worker that lacks them cannot complete the batch's quorum.
- **Fix:** Two were tried in the simulation, where the batches take 11.1 s with the repetition. Both abandon nothing, and both were rejected.
  Waiting for the paused workers took 32.2 s, which grows with the pause. Using masks only if every connected member has them took 4.5 s, but no batch used a mask:
  one long pause before the seal would cost a whole night its masks, instead of the running batches.
  Since then, such a batch waits for up to 60 s while other batches of its group advance ([mask-availability.md](../mask-availability.md)).
  It is still abandoned in a group without other work, as in the test below.
- **Cost:** 8 s, the work of the running batches, and their masks.
- **Test:** `tests/known_issues/test_pauses.py::test_pause_abandons_no_batch_that_omits_a_worker_without_masks` fails. Seeds 50011 and 50051 no longer
  reach this state: each passes with masks and 11 delays of the seal from 2 to 40 s. The original delay was not recorded. They run with 10 s in
  `tests/simulation/test_rotating_pauses.py`.
