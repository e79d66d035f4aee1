# A revoked host keeps its access to etcd

State: partly fixed. Harm: leak.

- **Found by:** an independent, model-run review of the documents.
- **Symptom:** After `certificate revoke` with a coordinator host's certificates, its etcd key still read and wrote the store, on the client and the peer ports.
- **Cause:** The command skipped the certificates of etcd's CA, and etcd got no revocation list.
- **Fix:** The command stores their serial numbers as revocations, which the workers copy like all others. `cluster up` adds those in the store to a CRL beside the member's certificate.
  In etcd's source, `checkCRL` reads that file for each accepted connection, compares only serial numbers, and verifies no signature. So the launcher signs it with a temporary key, and restarts the member to close open connections.
- **What remains:** [Three gaps](etcd-revocations-have-gaps.md) were closed later. etcd does not check the members that it dials, so an untrusted member must leave through `cluster reconfigure`.
- **Cost:** One range read per member and probe. A revocation restarts every member once, which interrupts the store for an election.
- **Test:** `tests/cluster/test_etcd_revocations.py` runs real members. It failed before the fix, and passes.
