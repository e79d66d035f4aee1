# A service that an unexpected exception ended logged no cause, or its message

State: fixed. Harm: leak.

- **Found by:** an independent, model-run test of the core.
- **Symptom:** Under `coded-kmeans coordinator`, the log had one line that was no JSON and named only `ExceptionGroup`. Under the launcher, Python printed every exception's message, which could contain a secret value; none was seen.
- **Cause:** `run_service` left the exception to its caller.
- **Fix:** It logs the type and the traceback of each inner exception, and the message of an expected one, and exits with status 1.
- **Cost:** None.
- **Test:** `tests/net/test_service_exit.py` failed before the fix, and passes. So does the reproduction on real processes.
