# After a loss of the metadata, the attempt of a paused coordinator blocked its group

State: fixed. Harm: hang or crash.

- **Found by:** seed 118 of the simulated recovery histories.
- **Symptom:** Workers refused every plan of the other coordinator for as long as the pause lasted.
- **Cause:** Plans were ordered by the lease's revision, which is lower in a wiped or rolled-back store.
- **Fix:** Plans are ordered by generation first. Workers report their highest rank, and one that the store has not reached starts
  a new generation.
- **Cost:** Two fields in the protocol.
- **Test:** `tests/simulation/test_recovery.py::test_attempt_under_a_lost_lease_does_not_block_the_group`. It failed before the
  fix, and passes. It was shown only in the simulation.
