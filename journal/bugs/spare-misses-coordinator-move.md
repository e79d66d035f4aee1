# A spare that missed the move of the coordinator never returned

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the reconfiguration.
- **Symptom:** It dialed the old address for good, and `replace-worker` found no spare.
- **Cause:** No peer dials a spare, and a worker dialed only coordinators.
- **Fix:** A worker without a coordinator has a handshake with a random worker every 5 s, which carries a later configuration.
- **Cost:** Up to two handshakes per worker in 5 s while no coordinator runs.
- **Test:** `tests/reconfiguration/test_hosts.py::test_spare_that_missed_the_move_of_the_coordinator_returns`.
