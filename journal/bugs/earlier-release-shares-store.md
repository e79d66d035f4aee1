# An upgraded coordinator ended a coordinator of the earlier release

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the known bugs.
- **Symptom:** The earlier coordinator exited, and the new one refused all workers for their protocol version.
- **Cause:** The new coordinator's leased record has a format that the earlier release cannot read.
- **Fix:** A starting coordinator treats the store as unavailable while a coordinator with an earlier record format reports a quorum. One without a
  quorum is ignored, so that a forgotten process cannot block an upgraded cluster. Exiting was rejected: the record of a killed coordinator lasts 5 s.
- **Cost:** Predicted: up to 5 s at the first start after the earlier release was killed. An earlier coordinator that starts after the new one has
  written still exits: there is no downgrade.
- **Test:** `tests/coordinator/test_release_guard.py` failed without the fix, and passes. The reproduction script and its control pass.
