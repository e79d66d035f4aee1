# After a restart, one group's outage blocked downloads from the other

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the changes to the records.
- **Symptom:** A result that had downloaded before the restart timed out. This was a regression within this release.
- **Cause:** Reads needed 2 S + 1 reports of every group.
- **Fix:** Q reports of any group suffice too, since every group holds every record.
- **Cost:** With fewer than 2 S + 1 workers in the only group, a restarted coordinator stays unavailable: it cannot tell its store
  from a rolled-back one.
- **Test:** `tests/simulation/test_worker_outages.py::test_result_in_a_healthy_group_downloads_after_a_restart`. It failed before
  the fix, and passes. The reproduction script passes; its control was not run.
