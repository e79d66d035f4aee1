# A conversion that runs out of pivot owners was suspected to stop its job

State: refuted. Harm: hang or crash.

- **Found by:** a model-run review of the journal.
- **Symptom:** none beyond a delay. With no eligible worker left and the owner gone for good, a simulated job finished after 11 s if the owner was killed, and after 46 s if it was paused.
- **Cause:** no worker may have two roles in one instance of the code, so the attempt waits until it is replaced. The next attempt has fresh coordinates, and skips the absent worker.
- **Fix:** none. Replacing the attempt at once would make pauses abandon attempts that the owner's return would finish.
- **Cost:** none.
- **Test:** `tests/simulation/test_small_groups.py::test_job_finishes_if_a_conversion_runs_out_of_pivot_owners`.
