# A worker that could not connect to its group's coordinator got no repair

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** After one coordinator's certificate had expired, a worker that returned with an empty disk was listed as ready, and had no
  object after 150 s.
- **Cause:** A coordinator kept a group's lease while it reached any quorum, and only that coordinator repairs.
- **Fix:** Leases leave a coordinator that for 5 s lacks a connection to a worker which answers another coordinator, unless it has a
  connection that the other lacks. Comparing only responsiveness would move leases whenever a coordinator is overloaded.
- **Cost:** The move ends the running attempts. A coordinator's record has two more fields, and is rewritten when a member stops or resumes
  answering.
- **Test:** `tests/simulation/test_disk_faults.py::test_worker_that_cannot_connect_to_the_lease_owner_is_repaired`. Seen to fail without the
  fix, and to pass with it. The reproduction script passes.
