# A pause abandons a batch that omits a worker without masks

State: partly fixed. Harm: hang or crash.

- **Found by:** an independent, model-run fault test.
- **Symptom:** Two workers miss the preparation, and resume during a batch just as two others are paused. The running batches are abandoned, and
  repeated without masks. The result is exact.
- **Cause:** A batch omitted every worker that had not stored its masks yet, and the seal ended the preparation from which that worker would have obtained them.
  Masks are never repaired, because a copy would leak.
- **Fix:** A batch includes the members that still run the preparation, and keeps it running. Such a worker waits for its mask, and then joins like any paused one
  ([mask-availability.md](../mask-availability.md#members-that-are-behind-in-a-preparation)).
  Two earlier trials in the simulation were rejected, against 11.1 s with the repetition. Waiting for the paused workers took 32.2 s, which grows with the pause.
  Using masks only if every connected member has them took 4.5 s, but no batch used a mask: one long pause before the seal would cost a whole night its masks.
  **What remains:** a worker that has restarted, or whose preparation had to free its memory after 60 s, has no share. With fewer than Q shares a mask is unusable.
- **Race in the first fix:** A review found that the batch took a mask once it was written, before the preparation had read it back. With a gap of 2 ms, as an engine's call may have,
  42 of 50 reads failed, each of which would end that worker's preparation. The batch now waits for the preparation's end (`tests/masks/test_store.py`, seen to fail without that).
- **Cost:** In that remaining case, 8 to 60 s, the work of the running batches, and their masks.
- **Test:** `test_workers_that_missed_a_preparation_replace_paused_ones` in `tests/simulation/test_rotating_pauses.py` was an expected failure.
  `tests/known_issues/test_pauses.py::test_pause_abandons_no_batch_whose_masks_a_restart_has_discarded` shows the remainder.
