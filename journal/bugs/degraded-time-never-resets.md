# Occasional late heartbeats abandoned an advancing attempt

State: fixed. Harm: hang or crash.

- **Found by:** a model-run review of the code.
- **Symptom:** On the state machine, an attempt with an omitted worker was abandoned once the late heartbeats of another added up to 8 s.
- **Cause:** `_degraded_seconds` only grew.
- **Fix:** It falls at half that rate while the attempt's own members are a timely quorum. A reset at once could keep an attempt that
  advances by only one hop per rotation of the pauses.
- **Cost:** Predicted: an attempt that waits for under a third of its time is kept.
- **Test:** `tests/scheduling/test_attempt_state.py::test_advancing_attempt_survives_occasional_late_heartbeats_beside_an_omitted_worker`.
  Seen to fail without the fix, and to pass with it.
