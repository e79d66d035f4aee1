# A read-only bundle kills every process of its host

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** Seconds after the bundle's file system became read-only, `cluster up --restart` exited and its watchdog killed all processes. `cluster down` failed too.
- **Cause:** The launcher opened its lock file for appending, outside the block that tolerates errors.
- **Fix:** It locks a read-only file through a read-only descriptor. `cluster down` cannot record its stop there, so the supervisor exits once no process is left: it could start none.
- **Cost:** None.
- **Test:** `tests/cluster/test_supervision.py::test_read_only_bundle_keeps_running_until_it_is_stopped` failed before the fix. The finder's script passes.
