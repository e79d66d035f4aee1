# After failed checks, a worker with a hung or full disk stopped a task for ever

State: fixed. Harm: hang or crash.

- **Found by:** the simulation, seed 500003.
- **Symptom:** With one hung disk in a group of 6, an upload with inconsistent shares was never refused, so the job was never sealed. With that worker
  down, it is refused.
- **Cause:** After failed checks, attempts omit workers in turn. The margin counted workers that cannot store, so the attempt that omitted a healthy
  worker lost its quorum. Only a failed check advances the sweep, so every retry omitted the same worker.
- **Fix:** Workers that report a write error count as down in a task's margin, unless that leaves no quorum.
- **Cost:** None measured.
- **Test:** `tests/simulation/test_disk_faults.py::test_retry_after_failed_checks_omits_no_worker_that_full_disks_make_necessary` and seed 500003 timed
  out without the fix, and pass with it. On real processes, an upload with one wrong share had no verdict after 70 s with a full disk, and was refused after
  21 s with that worker paused. With the fix and the full disk it was refused after 16 s. Each ran once.
