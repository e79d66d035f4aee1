# One flipped bit in a job's end time deleted its results

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the changes to the records.
- **Symptom:** The retention period seemed over, and all workers deleted the job.
- **Cause:** No digest covered the `ended_at` of a succeeded job.
- **Fix:** It must equal that of the last commit, or the job is restored from the workers. For earlier releases, the period also
  counts from the seal. An open job with a `sealed_at` is restored too. A checksum on every stored value would also turn harmless
  flips, as in a tombstone's time, into failures.
- **Cost:** None.
- **Test:** `tests/simulation/test_recovery.py::test_damaged_end_time_does_not_end_the_retention_period`. It failed before the
  fix, and passes. The reproduction script passes; its control was not run.
