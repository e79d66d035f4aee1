# One full or read-only disk stopped a validation

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of liveness.
- **Symptom:** An upload that was staged on exactly Q workers was never acknowledged, and the job was never sealed.
- **Cause:** A worker that held the staged share but could not store the output counted towards the quorum, which disabled the repair of
  staged shares.
- **Fix:** Only workers that can write count. Staged shares are also repaired 10 s after the first attempt, because a slow link or a lost
  mesh is reported by nobody. Such a repair never refuses the upload. Repairing them at once would spend traffic on every upload that a
  paused worker missed.
- **Cost:** Predicted: further repairs of staged shares during validations of more than 10 s.
- **Test:** `tests/simulation/test_disk_faults.py::test_validation_finishes_if_one_of_its_only_quorum_cannot_store`. Seen to fail without
  the fix, and to pass with it. Its first version passed without the fix, until it stopped the holder's client. Both reproduction scripts
  pass.
