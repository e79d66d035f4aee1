# An `AsyncClient` timed out on a second event loop

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** Every second `asyncio.run` sent its request and never saw the response.
- **Cause:** It reused connections of the closed loop.
- **Fix:** A peer replaces its connection and lock when the loop changes. Use from a second loop while the first one runs is an immediate error.
- **Cost:** none predicted.
- **Test:** `tests/client/test_connections.py::test_asynchronous_client_works_on_successive_event_loops`; seen to fail before the fix and to pass with it. The reproduction script and its control pass.
