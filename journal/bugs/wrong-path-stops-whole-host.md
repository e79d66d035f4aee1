# A wrong path in one `config.toml` keeps the host's other processes stopped

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the fixes for hosts.
- **Symptom:** Under `--restart`, a crashed coordinator stayed down because a worker's `cluster` path was mistyped.
- **Cause:** [The first fix](failed-process-stops-whole-host.md) skipped only the errors of that file itself.
- **Fix:** Only a contradiction to the stored configuration refuses the start of all processes. A wrong `index` is one.
- **Cost:** None.
- **Test:** The last test of `tests/cluster/test_supervision.py` failed before the fix. The finder's script passes.
