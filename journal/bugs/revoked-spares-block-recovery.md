# Revoked spares blocked every reconciliation

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of restores. It was never released.
- **Symptom:** After 3 spares of a group of 4 were revoked, a restore never ended.
- **Cause:** [The reconciliation waited](replaced-workers-form-a-quorum.md) for workers that cannot connect.
- **Fix:** A spare whose identity is revoked does not count. One with only a revoked key needs a new key.
- **Cost:** None.
- **Test:** `tests/simulation/test_absent_workers.py::test_recovery_waits_for_no_revoked_spare` failed before the fix, and passes.
