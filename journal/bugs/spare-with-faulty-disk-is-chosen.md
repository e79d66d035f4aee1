# `replace-worker` chose a spare without a working disk

State: fixed. Harm: hang or crash.

- **Found by:** a model-run review of the operator's tools.
- **Symptom:** In the simulation, a spare without its volume got the position although another one was healthy, so no repair could follow.
- **Cause:** Spares were chosen by index.
- **Fix:** A spare that reports a write error is chosen last. A full disk is reported only after a write has failed.
- **Cost:** None.
- **Test:** `tests/simulation/test_absent_volumes.py::test_spare_without_its_volume_is_the_last_choice` failed before the fix, and passes.
