# An etcd member with an earlier disk split the store

State: fixed. Harm: lost data.

- **Found by:** a model-run review of this release's fixes. An independent, model-run test of the operator's tools confirmed it.
- **Symptom:** A member with an earlier disk formed a quorum with one that had been down. The coordinators reconciled, and only audit entries were lost, as after any rollback.
  When the third member returned, `cluster up` gave status 0. That member then answered nothing, so that one more failure stopped the store, or it served other contents, so that
  a job stalled. No status or download was wrong in 4 runs, with a confirmed upload, withdrawal, extension, result, cancellation and deletion among the lost entries.
- **Cause:** Raft trusts each member's disk. If both histories elect a leader in the same term, their logs appear to match, and the third member applies the new entries to its old
  contents. That happened in 5 of 5 runs with etcd alone.
- **Fix:** `cluster up` compares each local member's newest 256 keys with those of a quorum of the others: from its files before it starts or if it answers no read, and otherwise
  by a read at one revision. A member that contradicts them rejoins empty.
  A third member that was only paused or cut off returns without `cluster up`, and the audit log then depended on the member that answered. So a coordinator now accepts a read
  only if a majority of the members returns the same contents. Each transaction writes a random receipt, and its outcome counts once a majority has that receipt. A lease that the
  leader lacks is revoked on all members. No verdict is stored, so a repaired member counts again at once.
  With etcd alone and a paused third member, the old client read wrong keys in 16 of 16 runs, and the new one in none. Its probe reported exactly that member in all 16.
  On a whole cluster, no audit entry vanished after that member's return, also while the others were paused in turn (1 run). With one of them stopped, requests failed as unavailable,
  where 32 entries had vanished before.
  The first probe reported two members that disagreed as up; an independent, model-run test found that, and both now count as down.
  If the third member had been the leader, two leaders still shared a term. If its lost history was the longer one, the store stopped in 3 of 3 runs of an independent,
  model-run test, and `cluster up` repaired one. In another, the rolled-back member exited, and copied that leader's state, which lost the other history's audit entries.
  So a member that starts without a running quorum now first raises its term to the clock's microseconds. The new history then has the higher term, and the third member
  loses every election. `cluster up` also lets a member rejoin that accepts no entry of its leader for 10 s, because the comparison of keys missed a lost history whose
  revisions were overwritten. [etcd-recovery.md](../etcd-recovery.md#terms-after-a-rollback) has the options and the measurements.
- **Given up:** The third member is not repaired until `cluster up` runs on its host, so one more failed member stops the store: of two members that disagree, neither can be preferred.
  The terms are not ordered if the lost history got its term from a clock that was ahead of both starting members' clocks, or if neither of them restarts, as after a
  snapshot with memory. The third member can then still lead. Both cases are predictions: a host whose disk, memory and clock are rolled back has no evidence of it.
  The first quorum cannot be refused: its two disks have the same bytes as after three successive crashes without a rollback, from which the store must recover.
  etcd's periodic corruption check was not tried, because its alarm stops the writes of all members.
- **Cost:** A coordinator must reach a majority of the members, where one was enough. With all on one core, the median read took 3.1 to 3.9 ms instead of 1.5 to 1.8, and a
  transaction 9 to 11 ms instead of 5 to 6. The failover from a paused leader stayed below 2 s. A failed transaction now writes a revision.
  Each comparison of `cluster up` makes the members sort their keys. Not timed for a large store. If a quorum of the others runs without a leader, a member starts up to 60 s later.
  A member starts up to 2 s later while another is paused or has no leader. If a running quorum answers no read in that time, the start causes one election.
  The launcher depends on the format of etcd's write-ahead log, and leaves a log that it cannot parse unchanged. The appended record is unverified on etcd 3.5 and later.
  The raised terms first [made an intact member lose elections](raised-terms-outvote-intact-etcd-member.md).
- **Test:** `tests/cluster/test_etcd_identity.py::test_member_with_entries_that_the_others_have_lost_rejoins_empty` failed before the fix, and passes. So does the reproduction script.
  In `tests/metadata/test_etcd_majority.py`, 13 tests failed before the change of the client, and pass.
  `tests/cluster/test_etcd_term.py::test_leader_of_a_lost_history_is_deposed_and_repaired` fails without the raised term, and its `overwritten` case without the second rule.
- **Since 0.5.0:** [Another design](../etcd-api-only.md) replaces the fix above. The workers hold the audit log, so the rollback loses nothing confirmed. The
  third member rejoins empty, under `--restart` without an operator, and a store that it has stopped is replaced. No clock is involved. The coordinators'
  majority reads remain. `tests/cluster/test_etcd_recovery.py::test_nothing_confirmed_is_lost_with_the_store` and
  `test_leader_of_a_lost_history_returns_from_a_pause` test that.
