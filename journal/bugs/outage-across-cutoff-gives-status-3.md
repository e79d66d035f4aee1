# A job that failed at its cutoff ended `participate` with status 3

State: fixed. Harm: false refusal.

- **Found by:** a model's review of the known limits.
- **Symptom:** After an outage across the cutoff, every unit stopped, and none joined the replacement job.
- **Cause:** Every closed job without the rows counted as a missed cutoff.
- **Fix:** Status 3 needs a job that has started and has not failed. A failed job gives status 1, and one that still validates its last uploads is awaited.
- **Cost:** none predicted.
- **Test:** `tests/unattended/test_participate.py::test_job_that_failed_at_its_cutoff_is_no_missed_cutoff`; seen to fail before the fix and to pass with it. There is no reproduction script.
