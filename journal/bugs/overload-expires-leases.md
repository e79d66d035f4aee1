# A job stops while an overload keeps expiring the leases

State: partly fixed. Harm: hang or crash.

- **Found by:** an independent, model-run fault test.
- **Symptom:** At load averages above 300, fault scenarios stopped committing, with up to 24 lease expiries each.
- **Cause:** Two mechanisms stop a job in the simulation. A [standby's expiry](standby-coordinator-pauses-stop-job.md) cancelled the other
  coordinator's attempts. The expiry of a coordinator's own lease cancels its attempts, so a batch that takes longer than the time between expiries
  never finishes. Which one stopped seed 303 is not known.
- **Fix:** The first is fixed. Keeping attempts across an expiry was not attempted: they would need a new fence on the workers.
- **Cost:** The work of the running batches, at each expiry.
- **Test:** `tests/known_issues/test_pauses.py::test_batches_finish_while_an_overload_keeps_expiring_the_leases` fails. At a load average of 130 to
  150, `mix_faults` with seed 303 committed 7 iterations, at most 31 s apart. It was stopped unfinished after 4 minutes to free the machine, and
  `fill_disks` was not run.
