# An old etcd member joined a new store, and stopped or split it

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** Requests timed out, or audit entries vanished.
- **Cause:** etcd derives its ids from the addresses and a token that was constant, so two bootstraps looked like one cluster.
- **Fix:** The hosts agree on a random token for each bootstrap, so etcd itself refuses an old member. `cluster up` lets a member
  rejoin empty if a majority has another cluster id. [etcd-recovery.md](../etcd-recovery.md#a-new-identity-for-each-bootstrap) has the
  rejected options. Two stores that were both bootstrapped by earlier releases still share their id. So before such a member starts, `cluster up`
  compares its database with the keys of a running quorum. Without a running quorum the member still starts, and can stop or split the store:
  [the attempts](../etcd-recovery.md#stores-of-earlier-releases) at that have failed. Since [terms come from the clock](../etcd-recovery.md#terms-after-a-rollback),
  it loses every election once this release has started the new store without a running quorum and without that member.
- **Cost:** A new member runs only once a majority has reached each other. `cluster up` waits up to 2 s for silent members. An old
  member that started before the others stays isolated until its next `cluster up`.
- **Test:** `tests/cluster/test_etcd_members.py::test_members_of_a_replaced_store_that_start_first_do_not_disturb_the_new_one` fails
  with a constant token, and passes. Both variants of the reproduction script and their controls pass, with etcd 3.4.23.
  `tests/cluster/test_etcd_identity.py::test_member_of_a_replaced_store_with_the_same_ids_rejoins_empty` failed without the comparison, and passes. So do both
  variants with a store that release 0.3.0 replaced, one of them from a snapshot.
- **Since 0.5.0:** [Another design](../etcd-api-only.md) replaces the fix above. A stopped member rejoins empty whenever a quorum of the others serves. If an
  old member starts first and breaks the store, `cluster up` replaces the store, and the coordinators reconcile it.
  `tests/cluster/test_etcd_recovery.py::test_store_returns_after_a_stale_member_with_its_ids_has_started_first` and
  `test_store_of_an_earlier_release_opens_and_its_stale_member_is_archived` test both. The earlier release's audit entries are
  [exported](../etcd-api-only.md#the-audit-log-of-an-earlier-release) before any member starts.
