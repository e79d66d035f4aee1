# An unclosed `Client` sometimes aborted at exit

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** 25 of 229 interrupted programs ended by SIGABRT.
- **Cause:** Probably the daemon thread was still releasing pyarrow objects when the interpreter finalized. No stack trace confirms it.
- **Fix:** An interrupted call waits for its task, and an exit handler stops and joins every client's thread. The first attempt called the `weakref.finalize` object, which does nothing at exit, so the join hung. The test checks that no thread remains, because the abort is rare.
- **Cost:** none predicted.
- **Test:** `tests/client/test_operations.py::test_thread_of_an_unclosed_client_ends_before_the_interpreter`; seen to fail before the fix and to pass with it. The reproduction script and its control pass.
