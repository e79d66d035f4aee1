# Admission omitted the memory of updates and transfers

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run review of the code.
- **Symptom:** With 64 centers of 1,024 features in a group of 7, a worker peaked at 827 MiB under a budget of 512. A batch copy was predicted to add a quarter
  of the budget to that of the admitted batches.
- **Cause:** Only batches, validations and preparations reserved memory, and neither an update nor a copy was divided.
- **Fix:** A large update runs as a chain of tasks, each of which recomputes some clusters, passes the others on, and reserves its memory. Its key counts the remaining
  clusters, so a changed budget cannot skip one. The same job then peaked at 219 MiB. A copy travels in transfers that fit the reserve. A reservation for it would
  be needed in two groups, which two coordinators may drive.
  The review also suspected repairs and a resumed worker's backlog. Neither showed: in `python -m tests.faults.memory`, with T = 1 and S = 3, pauses, rotating pauses,
  throttled and wiped workers peaked at 44% of 512 MiB (one run, on a busy machine). A repair has at most 1/32 of the budget in shares.
- **Cost:** Each part repeats the task's hops. The consortium's update is not divided. Its batch copies are, which was not measured at full size.
- **Test:** `tests/planning/test_task_memory.py::test_part_of_a_large_update_fits_512_mib_and_reserves_its_memory`, whose check an undivided update failed, and
  `tests/balance/test_progress.py::test_transfers_of_a_copy_fit_the_frame_limit_and_the_reserved_memory`, which fails with one transfer per batch.
  `tests/simulation/test_partial_updates.py` compares the results with the reference.
