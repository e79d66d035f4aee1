# Finished jobs saturated the coordinators

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the limits.
- **Symptom:** After 365 nights, an idle coordinator used a whole core, and no job finished.
- **Cause:** Repair, loss detection, garbage collection, the masks and the records each visited every object every second.
- **Fix:** The registry indexes objects by job, and scans are cached until a job's records or locations change. With 607,000
  objects, an idle coordinator used 0.11 cores against 0.07 after one night, and a small job took 3.5 s against 2.1 s (one run, on
  an overloaded machine). On 20179d1, it took 1.6 s against 1.7 s.
- **Cost:** Each scan still checks one cache entry per job, and all objects are visited when a worker connects or disconnects.
  Four leases expired in each run, which includes the recovery of all 365 jobs.
- **Test:**
  `tests/coordinator/test_record_limits.py::test_idle_coordinator_visits_no_object_of_a_finished_job_and_still_repairs_it`. It
  failed before the fix, and passes. The reproduction script passes; its control was not run.
