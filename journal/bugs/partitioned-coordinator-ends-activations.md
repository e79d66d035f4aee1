# A coordinator that reached only an unverified worker ended every activation

State: fixed. Harm: a hang. No release had it.

- **Found by:** an independent, model-run test of [the fix](recovery-ignores-counted-report.md) that caused it.
- **Symptom:** One coordinator reached a quorum, and the other only a worker with an unconfirmed withdrawal. With round trips of 100 ms, the store was reconciled again and again, and no request succeeded.
- **Cause:** The second coordinator had no proof that the record was unconfirmed until the fence after the activation, and ended the generation before that.
- **Fix:** A coordinator that could not reconcile treats such a worker as absent. It neither counts its report nor deletes its records.
- **Cost:** None.
- **Test:** `tests/simulation/test_recovery_evidence.py::test_coordinator_that_reaches_only_an_unverified_worker_ends_no_activation` failed before the fix.
