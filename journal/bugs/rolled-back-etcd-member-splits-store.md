# An etcd member with an earlier disk split the store

State: partly fixed. Harm: lost data.

- **Found by:** a model-run review of this release's fixes. An independent, model-run test of the operator's tools confirmed it.
- **Symptom:** A member with an earlier disk formed a quorum with one that had been down. The coordinators reconciled, and only audit entries were lost, as after any rollback.
  When the third member returned, `cluster up` gave status 0. That member then answered nothing, so that one more failure stopped the store, or it served other contents, so that
  a job stalled. No status or download was wrong in 4 runs, with a confirmed upload, withdrawal, extension, result, cancellation and deletion among the lost entries.
- **Cause:** Raft trusts each member's disk. If both histories elect a leader in the same term, their logs appear to match, and the third member applies the new entries to its old
  contents. That happened in 5 of 5 runs with etcd alone.
- **Fix:** `cluster up` compares each local member's newest 256 keys with those of a quorum of the others: from its files before it starts or if it answers no read, and otherwise
  by a read at one revision. A member that contradicts them rejoins empty.
  A third member that was only paused or cut off returns without `cluster up`. Until that is run, the audit log depended on the member that answered, in 1 of 1 runs.
  The first quorum cannot be refused: its two disks have the same bytes as after three successive crashes without a rollback, from which the store must recover.
  etcd's periodic corruption check was not tried, because its alarm stops the writes of all members.
- **Cost:** Each comparison makes the members sort their keys. Not timed for a large store. If a quorum of the others runs without a leader, a member starts up to 60 s later.
  The comparison of files misses a short lost history whose revisions the store has since overwritten.
- **Test:** `tests/cluster/test_etcd_identity.py::test_member_with_entries_that_the_others_have_lost_rejoins_empty` failed before the fix, and passes. So does the reproduction script.
  `tests/known_issues/test_etcd.py` shows the remainder, and is expected to fail.
