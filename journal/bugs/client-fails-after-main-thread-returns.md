# A `Client` failed once the main thread had returned

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** `RuntimeError: cannot schedule new futures after interpreter shutdown`.
- **Cause:** Python stops all thread pools at that point.
- **Fix:** The client's pools then run each function on the calling thread.
- **Cost:** Such an operation uses one thread. Only Python 3.11 was tested; a release that starts no thread at that point cannot create a client then.
- **Test:** `tests/unattended/test_client_threads.py::test_thread_uploads_after_the_main_thread_has_returned` failed before the fix, and passes now. The reproduction script and its control pass.
