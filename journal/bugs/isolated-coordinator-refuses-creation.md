# An isolated coordinator refuses a valid `job create`

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the known limits.
- **Symptom:** The refusal said that the workers did not hold the initial centers, and its tombstone blocked the other coordinator.
- **Cause:** The coordinator took its missing connections for missing shares.
- **Fix:** It refuses only if the inventories that it has rule out a quorum. Otherwise it answers that it is unavailable, and the client fails over.
- **Cost:** None.
- **Test:** `tests/coordinator/test_isolated_creation.py` failed before the fix and passes with it. The reproduction script and its control pass.
