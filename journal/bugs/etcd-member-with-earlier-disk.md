# An etcd member with an earlier state of its disk exited at every start

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the fixes to the metadata stores.
- **Symptom:** After the restore of a disk snapshot, etcd panicked with `tocommit(59) is out of range` while `cluster up` gave status 0, in 9 of 9 starts.
- **Cause:** The member's id was still valid, and it counted as started once it listened. The panic follows the leader's first heartbeat.
- **Fix:** If a quorum of the others runs, `cluster up` waits until the started member answers a linearizable read. If that run's output has the panic, the member
  rejoins empty. Any other exit is an error, and leaves the files alone. Only a leader knows what the member had acknowledged: if the leader has changed since,
  the member catches up under its old id, and nothing shows the rollback.
- **Cost:** One read per started member. If the member runs but does not answer, `cluster up` waits 20 to 30 s longer.
- **Test:** `test_member_rejoins_if_an_earlier_state_of_its_disk_returns` and `test_member_that_exits_after_it_listens_is_reported_and_keeps_its_files` in
  `tests/cluster/test_etcd_identity.py` failed before the fix, and pass. So does the reproduction script. Only etcd 3.4.23 was available.
- **Since 0.5.0:** [Another design](../etcd-api-only.md) replaces the fix above. The member rejoins empty without a start from that disk. The test is
  `tests/cluster/test_etcd_recovery.py::test_member_rejoins_if_an_earlier_state_of_its_disk_returns`.
