# An unverified worker with a read-only disk never got new revocations

State: fixed. Harm: leak.

- **Found by:** an independent, model-run test of [the fence](unconfirmed-change-returns.md).
- **Symptom:** That worker accepted a revoked key. This was a regression within this release.
- **Cause:** An unverified worker got no record, and stayed unverified while it could not delete an earlier generation.
- **Fix:** It gets revocations, and keeps the records of earlier generations and placements.
- **Cost:** None.
- **Test:** `tests/simulation/test_absent_workers.py::test_unverified_worker_gets_revocations_and_is_verified_without_a_deletion`
  failed before the fix, and passes. The reproduction script and its control pass.
