# `participate` refused a replacement job that preceded the cancellation

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the clients, as a lead.
- **Symptom:** The operator created a replacement and then cancelled the running job. A `participate` that started in between exited with status 2, which its unit does not retry.
- **Cause:** The running job counted as the previous night's, and had the same rows.
- **Fix:** `participate` waits for the end of that job, if its seal or cutoff is within 12 hours of the new job's creation. It refuses the rows if that job succeeds.
- **Cost:** That refusal comes only when the earlier job ends.
- **Test:** `tests/unattended/test_participate.py::test_replacement_may_be_created_before_the_running_job_is_cancelled` failed before the fix, and passes now.
