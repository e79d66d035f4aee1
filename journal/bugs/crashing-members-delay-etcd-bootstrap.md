# Two crashing etcd members of five delayed a new store by minutes

State: fixed. Harm: hang or crash.

- **Found by:** a model-run test of this release's fixes.
- **Symptom:** A new store took 99 s once and over 120 s once. Of 1,000 simulated elections, 127 took over 120 s.
- **Cause:** Each follower excluded a failed proposer for its own 30 s, so one of the two kept winning votes.
- **Fix:** A member that starts puts its proposal behind those that it finds, and nobody is excluded. The longest simulated election takes 53 s.
  [etcd-recovery.md](../etcd-recovery.md#the-order-of-the-proposals) has the options that failed.
- **Cost:** None.
- **Test:** `tests/cluster/test_etcd_election.py::test_three_members_elect_a_token_within_two_minutes_while_two_keep_crashing` failed before the fix, and passes.
  On processes, with two full disks, the store started after 13 to 14 s in 3 of 3 runs.
