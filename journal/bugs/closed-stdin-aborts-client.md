# A closed standard stream aborted the client

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** `job create <&-` created the job and ended by SIGABRT.
- **Cause:** The event loop received descriptor 0, and libuv asserts when it closes that.
- **Fix:** The command line and `Client` open the null device on closed standard descriptors. The command line also restores `sys.stderr`, since `print(file=None)` writes to stdout.
- **Cost:** none predicted.
- **Test:** `tests/client/test_operations.py::test_closed_standard_stream_is_ignored`; seen to fail before the fix and to pass with it. The reproduction script and its control pass.
