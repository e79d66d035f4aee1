# One host's fast clock and one absent worker refused every upload, hours before the cutoff

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the core.
- **Symptom:** In a group of 4, `upload` and `job create` failed 7 hours before the cutoff, and `cluster status` named the correct clocks as wrong.
- **Cause:** The host ran the coordinator and a worker, so its clock counted twice. With one clock unknown, it became the upper bound of the time.
- **Fix:** A coordinator on a member's host [takes that bound from the members alone](../agreed-time.md#a-coordinator-on-a-members-host).
- **Cost:** If half of the members' clocks are slow and a further one is unknown, such a coordinator accepts late uploads. A host with half of all members still decides alone.
- **Test:** `tests/scheduling/test_clock.py::test_wrong_clock_of_the_host_of_a_coordinator_and_a_worker_counts_once[28800]` failed before the fix.
