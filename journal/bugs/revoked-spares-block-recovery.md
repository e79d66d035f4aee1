# Revoked spares block a reconciliation

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of restores.
- **Symptom:** After the keys of 3 spares of a group of 4 were revoked, a restore did not end.
- **Cause:** [The reconciliation waits](replaced-workers-form-a-quorum.md) for workers that cannot connect.
- **Fix:** [Replacements are fenced](../replacement-quorums.md), so a reconciliation needs no spare. The wait applies only until this release has written a generation.
  The first fix listed revoked spares in a generation, and did not help with spares that were gone without a revocation. Only the reading of that list remains.
- **Cost:** That of the fence.
- **Test:** `tests/simulation/test_placement_fences.py::test_recovery_waits_for_no_spares_that_are_gone` failed before the fix, and passes.
