# Restarts in rotation stop a job for as long as they last

State: open. Harm: hang or crash.

- **Found by:** an independent, model-run test of the core.
- **Symptom:** With one of 7 workers restarting at a time and S = 1, no batch finished during 33 restarts in 122 s.
- **Cause:** A restarted worker never rejoins an attempt, and only whole batches are stored. An attempt is lost once S + 1 different workers
  have restarted during it.
- **Fix:** None was attempted. A restarted worker has lost its pads, and the seal fixes the batches, so a fix needs stored slices or batches
  that can be split. No data is lost, and the job resumes when the restarts end.
- **Cost:** None.
- **Test:** `tests/known_issues/test_scheduling.py::test_batches_finish_while_workers_restart_one_at_a_time` is an expected failure.
