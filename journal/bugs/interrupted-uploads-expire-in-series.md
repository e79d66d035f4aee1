# Each interrupted complete upload delayed the seal by a further 60 s

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the cutoff's fix.
- **Symptom:** Five uploads without a commit expired 64 s apart, and the status spoke only of their validation.
- **Cause:** Their timers restarted with each revision of the job, and so with each expiry.
- **Fix:** Only another upload's commit restarts them, and a job's expired uploads end in one transaction. The status names their holders.
  My first fix sealed the script's job after 48 s: the count of commits equaled the earlier count of shares, so the closing did not restart the timers.
- **Cost:** `job seal --without` still does not shorten the 60 s, because such an upload's commit may only be queued.
- **Test:** `tests/simulation/test_cutoff.py::test_interrupted_complete_uploads_expire_together` failed before the fix, and passes. `test_idle_time_before_the_closing_does_not_shorten_the_wait_for_a_commit` failed with the first fix.
