# `cluster up` reported success for an etcd member that had failed to rejoin

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of etcd recovery.
- **Symptom:** Two of five members had a lost history. The first to rejoin started with its removed id and exited, and `cluster up` gave status 0. The second could then be refused.
- **Cause:** etcd takes its id from the first peer that answers, which was the other stale member. The unused new id counted as a member that is down.
- **Fix:** After the start, the launcher checks the id with a quorum. If it is obsolete, the launcher removes the unused id and gives status 1, with the order of the repair.
- **Cost:** As while another member is down, the operator must run `cluster up` on the other's host and then repeat it. Running both at once left the first member stopped,
  with status 1, in 2 of 2 runs. A rejoin takes 2 s longer while a member is paused.
- **Test:** `tests/cluster/test_etcd_identity.py::test_rejoin_with_an_obsolete_id_fails_and_removes_the_new_id` failed before the fix, and passes. A returned disk supplies its obsolete id.
  With five real members, the first `cluster up` gave status 1 in 4 of 4 runs, and the stated order repaired both members in 2 of 2.
- **Since 0.5.0:** [Another design](../etcd-api-only.md) replaces the fix above. A rejoining member first removes each peer with an outdated membership, so the
  order of the hosts does not matter. The test is `tests/cluster/test_etcd_members.py::test_two_running_members_of_a_replaced_store_rejoin_in_turn`.
