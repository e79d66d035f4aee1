# A group stayed with a coordinator that reached no quorum of writable disks

State: fixed. Harm: hang or crash.

- **Found by:** a model-run simulation of combined faults.
- **Symptom:** With one full disk, and the owner cut off from another worker, the job paused although the other coordinator reached
  every worker.
- **Cause:** A worker that could not write counted towards the quorum by which owners are chosen.
- **Fix:** A coordinator with a writable quorum is preferred. If none has one, the group keeps its owner, which must still delete.
- **Cost:** None.
- **Test:** `tests/simulation/test_leases.py::test_lease_moves_to_the_coordinator_that_reaches_a_writable_quorum` failed before the
  fix, and passes. It was not repeated on real processes.
