# Later jobs inherited the creation time of a fast clock

State: fixed. Harm: wrong answer, and a false refusal.

- **Found by:** an independent, model-run test of the fix that orders jobs after a clock was set back, as a lead from the code.
- **Symptom:** In the simulation, one job was created 30 days ahead. Each later one had that `created_at`, also after its deletion. `participate` then took a job that had just been cancelled for an earlier night's, and refused its rows for the replacement.
- **Cause:** `created_at` served both as the order of the jobs and as a time.
- **Fix:** The record's `order_time` has the order, which names and listings follow, and `created_at` is the cluster's time. `participate` takes the order from the listing.
- **Cost:** One more field in a job's record. Records without it are ordered by `created_at`.
- **Test:** `tests/simulation/test_wrong_clocks.py::test_later_jobs_inherit_the_order_but_not_the_time_of_a_fast_clock` failed before the fix, and passes. It was not run on real processes.
