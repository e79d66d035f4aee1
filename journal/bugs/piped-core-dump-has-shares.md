# A piped core dump contains shares and seeds

State: fixed. Harm: leak.

- **Found by:** an independent, model-run test of the environment's assumptions, by reading.
- **Symptom:** Not shown on a running cluster, because `kernel.core_pattern` is a setting of the whole machine. The kernel ignores `RLIMIT_CORE` if that pattern is a pipe, as with systemd-coredump or apport, and leaves the decision to the handler.
- **Cause:** The services only set that limit to 0.
- **Fix:** Workers, engines and coordinators also clear their dumpable flag, which the kernel checks before it starts any handler.
- **Cost:** A debugger or profiler needs `CAP_SYS_PTRACE`, even as the same user.
- **Test:** `tests/worker/test_core_dumps.py` reads the flag, and failed before the fix.
