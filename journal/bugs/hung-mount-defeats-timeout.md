# A mount that hangs defeated `--timeout` and SIGTERM

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the clients' fixes.
- **Symptom:** On a FUSE mount without a server, `participate --timeout 5` still ran after 45 s. It, `upload` and `fit-centers` ignored SIGTERM.
- **Cause:** typer's `stat` of the paths, and the first checks of `participate`, preceded the timeout. Python's signal handlers run only when the main thread's system call returns. The [earlier fix](blocked-read-defeats-timeout.md) covered only reads in other threads.
- **Fix:** `participate` checks its paths in a thread, within the timeout. A watchdog thread exits with status 1 if a signal has had no effect for 10 s, or its cleanup has lasted 180 s.
- **Cost:** One more thread in every command except `worker`. Such an exit skips the cleanup. `--timeout` starts after the profile is read, so only a signal ends a blocked read of that.
- **Test:** `tests/unattended/test_client_threads.py::test_timeout_ends_participate_while_stat_blocks` failed before the fix, and passes now. So does `tests/cli/test_interrupts.py::test_one_signal_ends_the_command`. The reproduction script and its control pass.
