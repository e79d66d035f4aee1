# A start before the volume was mounted replaced the etcd member

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** After the mount, etcd exited at every start while `cluster up` gave status 0, in 3 of 3 runs.
- **Cause:** The empty mount point counted as a lost disk, so a new member replaced the one on the volume. `cluster up` did not notice that the
  returned files belonged to a removed id.
- **Fix:** `cluster up` saves each member's mount point, and leaves a member without its volume alone. It also reads the member's id from the
  header of its write-ahead log. If a quorum of the others does not list that id, each after a linearizable read, the member rejoins empty. That
  covers any returning disk of a removed id, and a volume whose mount point was never saved. The lists on the peer ports need no quorum, but may be outdated
  while a member replays its log.
- **Cost:** If a quorum of the other members runs, `cluster up` waits until they have a leader, for three reads of up to 10 s.
- **Test:** `test_member_is_not_replaced_while_its_volume_is_absent`, which needs root, and `test_member_rejoins_if_the_disk_of_its_removed_id_returns` in
  `tests/cluster/test_etcd_identity.py` failed before the fix, and pass. So does a new reproduction script on processes, with and without a saved
  mount point. Only etcd 3.4.23 was available.
- **Since 0.5.0:** [Another design](../etcd-api-only.md) replaces the fix above. The check of the mount point remains, and the log's header is no longer read.
  Both tests are in `tests/cluster/test_etcd_recovery.py`.
