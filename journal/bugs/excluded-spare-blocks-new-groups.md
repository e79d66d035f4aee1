# New groups included an excluded spare, and the command waited for it

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the reconfiguration, by reading the code.
- **Symptom:** In the simulation, `cluster reconfigure` waited without end for a running spare that had been excluded.
- **Cause:** The plan did not know the exclusions, and the target is signed only when each joining worker is usable.
- **Fix:** An excluded spare joins no new group. If the other workers are too few, the refusal names it.
- **Cost:** None.
- **Test:** `tests/simulation/test_reconfiguration.py::test_excluded_spare_joins_no_new_group` failed before the fix, and passes.
