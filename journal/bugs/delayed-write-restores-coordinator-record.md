# A coordinator's stored record stayed outdated

State: fixed. Harm: hang or crash.

- **Found by:** the simulation, seed 89.
- **Symptom:** A healthy coordinator counted as partitioned for ever, so the other kept every group.
- **Cause:** Its record was written without a condition, and only when it changed. A write that had timed out could apply after a later one. In that seed this was inferred, not traced.
- **Fix:** The write is conditional on the record's revision.
- **Cost:** One read per change of the record.
- **Test:** `tests/simulation/test_leases.py::test_delayed_write_does_not_restore_an_earlier_coordinator_record` and seed 89 failed before the fix, and pass. It was not shown on processes.
