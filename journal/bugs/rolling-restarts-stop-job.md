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
  An upload's record gets smaller validations, down to one segment. The extraction, comparison, sort and packing of the sample run in parts whose objects the next task concatenates.
  Rounds, reseedings and perturbations first shrank their memory limit, which has a floor and may far exceed the task. They now shrink their own size.

  | 6 workers, a restart about every second | No restarts | Before | After |
  |---|---|---|---|
  | Upload of 100,000 rows with 64 features | 4 s | Unfinished after 200 s | 37 s |
  | Sample of 64 equally long uploads | 16 to 42 s | Only the extraction after 200 s | 33 s |
  | Warm start with 64 clusters | 6 s | Unfinished after 200 s and 16 parts | Unfinished after 200 s and 41 parts |

  **What remains:** the smallest part must end before S + 1 workers have restarted. A restarted worker would need its pads and all intermediate shares to rejoin, which was not attempted.
  The warm start above therefore advances only slowly. On an overloaded machine, it had not finished its reseeding after 57 parts.
- **Cost:** Three lost attempts per reduction, and again every 5 minutes. Parts use no stored masks.
- **Test:** `tests/simulation/test_rolling_restarts.py::test_job_finishes_while_workers_restart_one_at_a_time` failed before the fix, and passes. It replaces an expected failure
  whose attempts took 15 s whatever their size. Now a whole batch takes 16 s, and the whole job must finish.
  The tests of an update, a validation, the sample and a warm start also failed before their fixes, and the scripts for k-means++ and for the update pass on processes. `tests/known_issues/test_scheduling.py` shows the remainder.
