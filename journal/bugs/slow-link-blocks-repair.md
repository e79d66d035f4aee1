# One slow link delayed the repairs that tasks waited for

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of liveness.
- **Symptom:** With one link at 500 kbit/s and one paused worker, a job with S = 2 stayed `paused`.
- **Cause:** Each loop ran one repair at a time, until its slowest responsive target had finished.
- **Fix:** After 2 s a repair continues beside the next ones, which omit its unfinished targets. See [faulty-disks.md](../faulty-disks.md).
- **Cost:** Predicted: the concurrent repairs of one loop hold up to twice the bytes of one, and at least one object each.
- **Test:** `tests/simulation/test_disk_faults.py::test_slow_target_delays_no_repair_of_another`. Seen to fail without the fix, and to pass
  with it. The reproduction script passes, but has also passed once without the fix.
