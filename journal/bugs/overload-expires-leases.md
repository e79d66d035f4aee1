# A job stopped while an overload kept expiring the leases

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run fault test.
- **Symptom:** At load averages above 300, fault scenarios stopped committing, with up to 24 lease expiries each.
- **Cause:** Two mechanisms stopped a job in the simulation. A [standby's expiry](standby-coordinator-pauses-stop-job.md) cancelled the
  other coordinator's attempts. The expiry of a coordinator's own lease cancelled its attempts, so a batch that took longer than the
  time between expiries never finished. Which one stopped seed 303 is not known.
- **Fix:** Only the coordinator's record expires in the store. The key of a group or a job stays until another coordinator deletes it,
  so its revision still fences every write, and the workers need no change. A coordinator whose own record has expired takes no key for
  3 s, because the owner may have stalled with it. Acquiring an expired key again was rejected: nothing would show that nobody had held
  it in between, and a result that arrived in the gap would be lost.
- **Cost:** A failover takes one more transaction, and 3 s longer if the successor has just stalled too. A takeover still loses the
  running attempts.
- **Test:** `tests/simulation/test_leases.py::test_batch_finishes_while_all_coordinators_keep_stalling` failed before the fix, and
  passes. The test after it checks the fence. A run on real processes and its control pass. Seed 303 was not repeated at a load average
  of 300.
