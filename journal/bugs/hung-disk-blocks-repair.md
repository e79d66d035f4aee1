# One hung disk stopped all repairs of its group

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of liveness.
- **Symptom:** A resumed worker never caught up, so the next pause stopped the job.
- **Cause:** Each repair loop waited for every responsive target of its one attempt, and [a hung disk reported
  progress](hung-disk-attempt-never-ends.md) without end.
- **Fix:** A worker with a hung disk is no target, and [no repair waits for a slow one](slow-link-blocks-repair.md).
- **Cost:** None predicted.
- **Test:** `tests/storage/test_disk_faults.py::test_hung_disk_occupies_no_kernel_thread_and_is_reported_until_it_responds`,
  `tests/simulation/test_disk_faults.py::test_slow_target_delays_no_repair_of_another`. Seen to fail without the fix, and to pass with it.
  The reproduction script passes.
