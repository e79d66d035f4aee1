# Coordinators kept aborting each other's reconciliation

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** Five coordinators had not finished after 132 s.
- **Cause:** Each took over after a fixed delay, whether or not another was working.
- **Fix:** The reconciling coordinator holds a leased key.
- **Cost:** Another coordinator waits 5 s if that one dies.
- **Test:** `tests/simulation/test_recovery.py::test_coordinators_do_not_abort_a_slow_reconciliation`. It failed before the fix,
  and passes. The reproduction script passes;
  its control was not run.
