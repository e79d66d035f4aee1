# A blocked read defeated `--timeout`, SIGTERM and Ctrl-C

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** `participate --timeout 5` still ran after 40 s.
- **Cause:** `Client.close` and the interpreter joined the thread of the cancelled read.
- **Fix:** `close` waits 10 s for such threads, and the command then exits without joining them.
- **Cost:** Such a command ends 10 s late. A user's own Python process still joins the thread at exit.
- **Test:** `tests/unattended/test_client_threads.py::test_timeout_ends_participate_while_a_read_blocks` failed before the fix, and passes now. The reproduction script and its control pass.
