# After a year of retained nights, one lost disk stops every job

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the limits.
- **Symptom:** With 730 nights and one empty disk, `job create` failed after 60 s, and the coordinator kept losing its lease.
- **Cause:** The search for lost objects examined every incomplete object each second, and the choice of each repair sorted them all.
- **Fix:** A job's incomplete objects are summarized by their locations, of which a job has few. The search examines only the jobs with too few shares to decode something.
  The repair ranks jobs by those summaries, and takes its candidates from the first 4,096 objects. Jobs that cannot be repaired now, or whose repair has failed, rank last.
- **What remains:** The coordinator still keeps every name, and visits all of them when a worker connects or disconnects.
- **Cost:** None measured.
- **Test:** `tests/coordinator/test_job_history.py` failed before the fix. The finder's script passes on an overloaded machine (one run): a small job took 47 s during the repair and 26 s before it, and no lease expired.
