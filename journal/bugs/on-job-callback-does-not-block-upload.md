# `Client` uploaded while `on_job` was still running

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** A callback that raised left all rows saved, and one that exported the rows came too late.
- **Cause:** Callbacks were only queued for the calling thread.
- **Fix:** Uploads and `participate` await each callback, including `on_progress`. Blocking the event loop instead would deadlock a callback that uses the client.
- **Cost:** a slow `on_progress` now slows the upload, as with `AsyncClient`; predicted.
- **Test:** `tests/client/test_operations.py::test_nothing_is_saved_while_a_callback_runs`; seen to fail before the fix and to pass with it. The reproduction script and its control pass.
