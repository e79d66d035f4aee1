# Every `cluster check` passed while a standby coordinator's key was revoked

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** Workers and clients refused that coordinator, so the cluster had no failover. The check had status 0 on its host, on a worker's, and with each profile.
- **Cause:** The probes never compared a peer's certificate with the revocations, and a coordinator's own certificate was never presented to any process.
- **Fix:** A profile's probes use the revocations of the status, and a host's those of its workers' disks. Each local coordinator is also probed with its own certificate, which it refuses if that is revoked.
- **Cost:** A host's check now also fails while its own coordinator is stopped. `certificate sign` works offline, and still signs a revoked key.
- **Test:** `tests/cluster/test_preflight.py::test_revoked_standby_coordinator_fails_every_check` failed before the fix, and passes.
