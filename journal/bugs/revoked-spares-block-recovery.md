# Revoked spares block a reconciliation

State: partly fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of restores.
- **Symptom:** After the keys of 3 spares of a group of 4 were revoked, a restore did not end.
- **Cause:** [The reconciliation waits](replaced-workers-form-a-quorum.md) for workers that cannot connect. That rule is kept, because it prevents a loss of data.
- **Fix:** The revocation of a spare's key is confirmed by a fence that lists the spare. A listed spare gets no position, so no reconciliation waits for it. A later fence removes it once it has a new key.
  Omitting spares with a revoked identity was tried first: operators revoke a key, and only the request says whose key that is.
  **Given up:** spares that are gone without a revocation. They [cannot be told from new members that are down](../replacement-quorums.md).
- **Cost:** One more fence per revocation of a spare. A spare that gets its new key while a group lacks a quorum cannot help to rebuild that group.
- **Test:** `tests/simulation/test_absent_workers.py::test_recoveries_wait_for_no_revoked_spares` failed before the fix, and passes, as does a restore on real processes. `tests/known_issues/test_replacements.py::test_recovery_waits_for_no_spares_that_are_gone` is expected to fail.
