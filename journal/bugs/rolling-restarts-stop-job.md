# Restarts in rotation stopped a job for as long as they lasted

State: partly fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the core.
- **Symptom:** With one of 6 workers restarting at a time and S = 1, no batch finished during 176 restarts in 240 s.
- **Cause:** A restarted worker has lost its pads and never rejoins an attempt, and only whole batches were stored. An attempt is lost once S + 1 different
  workers have restarted during it.
- **Fix:** After a batch's third lost attempt, the group runs its batches in consecutive parts, each a quarter of that attempt. Their results are recorded and
  repaired like any other, and a join makes the batch's outputs from them, so seals, commits and downloads are unchanged. The same job then gave the exact result after
  48 restarts, in 70 s and 38 parts. Smaller batches at the seal would slow every job.
  A model-run test of that fix then stopped k-means++ and a large update in the same way. Updates, rounds, reseedings and perturbations now shrink too.
  **What remains:** validations, and the extraction, sort and packing of the sample, keep their size. Their keys are indexes into a fixed plan, and nothing was attempted for them.
- **Cost:** Three lost attempts per reduction, and again every 5 minutes. Parts use no stored masks. The smallest part must still end before S + 1
  workers have restarted.
- **Test:** `tests/simulation/test_rolling_restarts.py::test_job_finishes_while_workers_restart_one_at_a_time` failed before the fix, and passes. It replaces an expected failure
  whose attempts took 15 s whatever their size. Now a whole batch takes 16 s, and the whole job must finish.
  The test of an update also failed before its fix, and the scripts for k-means++ and for the update pass on processes. `tests/known_issues/test_scheduling.py` shows the remainder.
