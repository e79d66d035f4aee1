# The election of a new etcd store's token stayed at 2:2

State: fixed. Harm: hang or crash.

- **Found by:** a model-run review of this release's fixes.
- **Symptom:** With one of five hosts down and no link between members 0 and 1, no store started.
- **Cause:** A follower never left a proposer that still answered.
- **Fix:** After 15 s without a quorum, it votes for the first proposal that it reaches.
- **Cost:** None.
- **Test:** `tests/cluster/test_etcd_election.py::test_tie_between_two_proposers_without_a_link_ends` failed before the fix, and passes.
  So does the script of an independent, model-run test, on processes in network namespaces.
