# After a year of retained nights, `replace-worker` is always refused

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the limits.
- **Symptom:** The command said that no member responded, and advised rebuilding a healthy group.
- **Cause:** Its check of the redundancy took 20 µs for each retained object. After 3 s without reading a heartbeat, all workers counted as down.
- **Fix:** The check collects each job's distinct locations, and examines the objects only of a job in which one of those is at risk.
- **What remains:** It still reads each object's location once. A stall of over 3 s from any other cause still makes the workers count as down.
- **Cost:** None.
- **Test:** `tests/coordinator/test_job_history.py::test_replacement_examines_no_object_of_a_job_with_enough_shares` failed before the fix. In the finder's script with 365 nights, the whole command took 0.8 s.
