# A retired worker kept its part of the host

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the reports and checks.
- **Symptom:** The host's remaining worker ran no engine, and `cluster check` counted two workers.
- **Cause:** Both counted every `config.toml` of the bundle.
- **Fix:** They, and the `certificate` commands, omit the retired processes.
- **Cost:** None.
- **Test:** `tests/reconfiguration/test_files.py::test_retired_worker_has_no_part_of_its_host`.
