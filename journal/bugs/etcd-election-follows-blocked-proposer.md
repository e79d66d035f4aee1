# A proposer that could not reach its voters blocked a new etcd store

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the fixes to the metadata stores.
- **Symptom:** Host 0 of three accepted connections, but could not open any to the peer ports. The other two had no store after 120 s, in 2 of 2 runs.
  This was a regression within this release.
- **Cause:** After its timeout, a follower chose the first proposal again, although that proposer could read no vote.
- **Fix:** Each vote names the peers that its member reaches. A member follows only a proposer that reaches it, and that is linked to a quorum in both
  directions. [etcd-recovery.md](../etcd-recovery.md#blocked-links) has the other options.
- **Cost:** The median of simulated elections is up to 3 s longer.
- **Test:** `tests/cluster/test_etcd_election.py::test_majority_elects_a_token_whichever_other_links_are_blocked` failed before the fix, and passes. So does the
  reproduction script. Those of the [tie](etcd-token-election-ties.md) and of the [crashing members](crashing-members-delay-etcd-bootstrap.md) pass on processes too.
