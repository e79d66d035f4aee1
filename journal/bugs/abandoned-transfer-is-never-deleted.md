# After an abandoned change, a job with a lost object blocked every later one

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the reconfiguration.
- **Symptom:** The command waited for deletions without limit, and named no job.
- **Cause:** The abandoned sharings were released only once the job's last commit had a quorum, although nothing depends on them.
- **Fix:** They are released at once, like a discarded upload. A wait for deletions names the workers and the jobs.
- **Cost:** None.
- **Test:** `tests/transfers/test_simulated.py::test_abandoned_target_leaves_no_share_of_a_job_with_lost_labels`.
