# A partitioned coordinator reported a pause and decreasing progress

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the core.
- **Symptom:** The status was `paused` while the job advanced, and `completed_row_passes` decreased.
- **Cause:** The coordinator counted writable disks only among the workers that it reached. When it showed an earlier commit, it omitted the finished
  batches.
- **Fix:** A group that another coordinator can write to causes no pause, and an earlier state keeps the latest count of row passes.
- **Cost:** None.
- **Test:** `tests/simulation/test_partitioned_status.py::test_partitioned_coordinator_reports_no_pause_and_no_loss_of_progress`. Seen to fail without
  the fix. Not repeated on real processes.
