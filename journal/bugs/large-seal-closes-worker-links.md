# A seal above 8 MiB closed healthy workers' links

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the limits.
- **Symptom:** Workers reconnected, attempts were abandoned, and the job paused.
- **Cause:** The seal alone exceeded the backlog at which a link is closed.
- **Fix:** The limit excludes the largest record that the link has carried. At most one large record is queued at a time.
- **Cost:** Plans still wait behind the seal.
- **Test:** `tests/coordinator/test_view.py::test_seal_above_the_backlog_limit_does_not_close_the_link`. It fails without the
  allowance, and passes. The reproduction script passes; its control was not run.
