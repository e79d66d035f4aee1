# A revoked key reaches etcd through a renewal, new members or a revoked member

State: fixed. Harm: leak.

- **Found by:** an independent, model-run test of the fixes for hosts.
- **Symptom:** After [the first fix](revoked-host-keeps-access-to-etcd.md), a revoked key still read the store in three ways, each by a documented procedure.
- **Cause:** A renewal changed the serial number. New members had no CRL, and their store had no revocations before its reconciliation. A host whose own certificate was revoked saw no quorum, and so read none.
- **Fix:** All certificates of etcd's CA for one key have one serial number. `cluster reconfigure` puts the CRL into the members' bundles. Without a visible quorum, the launcher asks its own member.
- **Cost:** Those serial numbers are not unique per certificate, which etcd does not require. Each certificate of an earlier release must still be revoked by itself.
- **Test:** Two tests of `tests/cluster/test_etcd_revocations.py` failed before the fix. `tests/reconfiguration/test_files.py` checks the bundles through a new parameter. The finder's three scripts pass.
