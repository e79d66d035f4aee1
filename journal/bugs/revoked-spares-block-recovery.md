# Revoked spares block a reconciliation

State: open. Harm: hang or crash.

- **Found by:** an independent, model-run test of restores.
- **Symptom:** After the keys of 3 spares of a group of 4 were revoked, a restore did not end.
- **Cause:** [The reconciliation waits](replaced-workers-form-a-quorum.md) for workers that cannot connect. That rule is kept, because it prevents a loss of data.
- **Fix:** None. The error now asks for valid keys, and a new key for one spare ended the wait. Omitting spares with a revoked identity was tried and removed: operators revoke a worker's key, and the store does not say whose key that is.
- **Cost:** None.
- **Test:** `tests/known_issues/test_replacements.py::test_recovery_waits_for_no_spares_that_are_gone` is expected to fail.
