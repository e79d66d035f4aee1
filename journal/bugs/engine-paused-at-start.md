# An engine that was paused during its start was replaced after 120 s

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of exactness.
- **Symptom:** A job without a margin stalled for two minutes, and its status blamed the links.
- **Cause:** The 10 s without a status counted only after the handshake, which has its own timeout.
- **Fix:** A starting engine is killed once it has neither run nor waited for a core for 10 s. A plain timeout would kill a slow import on a busy host, and three of those disable the engine.
- **Cost:** A starting engine that computes without an end still takes 120 s. One that is stopped before its imports have ended outlives a killed worker, and exits when it is resumed.
- **Test:** `tests/worker/test_engine_processes.py::test_starting_engine_is_replaced_only_if_it_does_not_run` failed for the stopped engine before the fix, and passes for it and for a slow one.
