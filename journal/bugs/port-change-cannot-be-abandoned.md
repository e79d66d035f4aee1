# A change of every host's port could not be abandoned

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the reconfiguration.
- **Symptom:** With the earlier inventory, the command found no process.
- **Cause:** It dialed only the addresses of the latest signed configuration.
- **Fix:** If none of those answers, it dials the requested ones.
- **Cost:** None.
- **Test:** `tests/reconfiguration/test_hosts.py::test_change_of_every_port_can_be_abandoned`.
