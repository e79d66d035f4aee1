# After a restore, a coordinator accepted revoked keys until it had reconciled

State: fixed. Harm: leak.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** A removed holder read the cluster's status, and a revoked worker counted as responsive.
- **Cause:** The restore deleted the revocations, and the workers' copies applied only with a quorum.
- **Fix:** A restore keeps them, and an unreconciled coordinator enforces those of every connected worker. On an empty store it
  knows none until the first worker has connected.
- **Cost:** None.
- **Test:** `tests/simulation/test_recovery.py::test_revocation_on_the_workers_applies_before_the_reconciliation`. It failed
  before the fix, and passes. The reproduction script and its control pass.
