# A pause abandons a batch that omits a worker without masks

State: open. Harm: hang or crash.

- **Found by:** an independent, model-run fault test.
- **Symptom:** Two workers miss the preparation, and resume during a batch just as two others are paused. The running batches are abandoned, and
  repeated without masks. The result is exact.
- **Cause:** Masks are never repaired, because a copy would leak, so a worker that lacks them cannot complete the batch's quorum.
- **Fix:** Not attempted. Using masks only if every member has them would discard all masks whenever one worker is down. Waiting for the paused
  workers is slower than the repetition.
- **Cost:** 8 s, the work of the running batches, and their masks.
- **Test:** `tests/known_issues/test_pauses.py::test_pause_abandons_no_batch_that_omits_a_worker_without_masks` fails. Seeds 50011 and 50051 no longer
  reach this state: each passes with masks and 11 delays of the seal from 2 to 40 s. The original delay was not recorded. They run with 10 s in
  `tests/simulation/test_rotating_pauses.py`.
