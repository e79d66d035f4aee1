# One process that cannot start keeps its whole host down

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the environment's assumptions.
- **Symptom:** Under the systemd unit, a worker whose volume was absent at boot stopped the host's coordinator 9 times in 60 s.
- **Cause:** `cluster up --restart` tolerated a failed start in every round but the first. One unreadable `config.toml` ended the launcher in any round, and also failed `cluster down`.
- **Fix:** With `--restart`, a failed start is reported and retried as long as any process runs. An error in a process's `config.toml` concerns only the start of that process.
  A hung volume still blocks the launcher.
- **Cost:** `cluster up --restart` no longer exits for an invalid file of one process. It prints the error in each round.
- **Test:** Two tests of `tests/cluster/test_supervision.py` failed before the fix. The finder's script passes.
