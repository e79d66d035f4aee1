# A group was not repaired while a member was silent to its lease's owner

State: fixed. Harm: hang or crash.

- **Found by:** the simulation of combined faults, seed 2.
- **Symptom:** A replacement waited for a repair that never began, although the other coordinator reached every worker.
- **Cause:** A lease moved only once the connection had closed.
- **Fix:** An idle lease also moves after 5 s of silence.
- **Cost:** None measured.
- **Test:** `tests/simulation/test_replacements.py::test_idle_lease_moves_to_the_coordinator_that_can_repair_every_member`. Seen to fail without the
  fix. Not repeated on real processes.
- **Second case:** The same seed found it again when the update became shorter. A running job without tasks, whose commit the test delays, counted as busy, although a move would have cancelled nothing.
  So did an ended attempt on a worker that was cut off before it was told. Only tasks, and plans on more than S members, now count.
  `test_lease_of_a_job_that_only_awaits_its_commit_moves_for_a_repair` was seen to fail without the first change, and that seed without the second.
