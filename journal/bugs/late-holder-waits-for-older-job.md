# A holder that was late for a replacement job waited for the older one

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of this release's fixes. It was never released.
- **Symptom:** `participate` reported the missed cutoff only when the older job with its rows had ended.
- **Cause:** It waited to learn whether the replacement may have the same rows, although that was sealed.
- **Fix:** It does not start that wait if the replacement is sealed or has ended. A wait that began before the seal lasts until the older job ends.
- **Cost:** None.
- **Test:** `tests/unattended/test_participate.py::test_missed_cutoff_of_a_replacement_is_reported_while_the_older_job_runs` failed before the fix, and passes. Its cluster has real processes.
