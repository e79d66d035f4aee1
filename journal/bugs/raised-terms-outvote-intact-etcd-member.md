# Members with raised terms outvoted the etcd member that had every entry

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of etcd recovery. No release had the bug.
- **Symptom:** One member had every entry and kept running. A rolled-back and a lagging one started concurrently, and a confirmed key was lost.
- **Cause:** [The raised terms](rolled-back-etcd-member-splits-store.md). The running member needs one election timeout to learn the term, and the others elect each other before its second.
- **Fix:** If members run without a leader, a starting one waits 5 s for each stopped member with a lower index, and 5 s once a quorum runs. The wait ends if a leader answers.
  The first quorum then needs the running member's vote.

  | Runs that lost the key | Without raised terms | With them | With the wait |
  |---|---|---|---|
  | The intact member keeps running | 2 of 15 | 9 of 9 | 0 of 16 |
  | All three start concurrently | 12 of 33 | 8 of 11 | 20 of 44 |

  If all three start concurrently, there may be no running member to wait for. That remains part of the linked bug. The runs are too few to tell 36% from 45%.
  A first attempt omitted the raise if one member answered and the others refused connections. It lost the key in 3 of 6 runs.
  A review found that the members of one directory still started together. They now start in turn too, which `test_members_of_one_directory_start_in_turn_beside_a_running_one` tests.
- **Remainder:** The wait moves the race. In an independent, model-run test with starts 5.4 to 7.8 s apart, 6 of 40 runs lost the key, all at 6.3 to 6.7 s.
  The raised term stays, because without it the same rollback can also stop the store.
- **Cost:** Of three members, one starts about 5 s later if one other runs and one with a lower index stays down. Of five, each such member adds 5 s, and each further start restarts the wait.
- **Test:** `tests/cluster/test_etcd_term.py::test_concurrent_start_waits_for_the_election_with_the_running_member` failed before the fix, and passes.
- **Since 0.5.0:** [Another design](../etcd-api-only.md) replaces the fix above. No term is raised, and a lost key costs nothing confirmed.
  `tests/cluster/test_etcd_recovery.py::test_nothing_confirmed_is_lost_with_the_store` tests that.
