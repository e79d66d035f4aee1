# An operator's check of the audit log, etcd, replacements and the stored configuration

A model that wrote none of this code followed the guides, with the CLI and real processes on loopback hosts. It ran 19 scenarios, once each, with
T = S = 1, groups of 4 or 6, and jobs of 200 rows. After each recovery it compared `audit --json` with the previous listing, and after most it ran `download --verify`
of every remaining result. No listed entry was lost or changed, and every verification passed.

| Area | Faults |
|---|---|
| Audit log | A deleted, rolled-back or restored store, with one worker down, emptied or rolled back. Three workers emptied in turn, with two groups. A cancellation on one worker, which became `undone` when that worker returned. |
| etcd, 3 and 5 members | Stopped, paused, emptied and rolled-back members, as a minority, a majority and all. Truncated databases and logs. Sequential and parallel cold starts, and `--restart`. |
| Replacements | A refusal with 2 members, a repetition, and "Rebuild a group". After a rollback, three replaced workers, one of them emptied, acknowledged no upload within 20 s. |
| `cluster.toml` | T, S, the group size, the cluster id and the order of the workers. An emptied host, a lost store, a holder's profile, and T and S on data of 0.4.0. |
| Deletions | Repeated by id, refused by name, and unconfirmed with two workers down. |
| Upgrades | From 0.4.0 with etcd, a replacement and an open job, followed by a lost store and the earlier snapshot. A stale and an empty member at the upgrade, and disks of 0.4.0 that return. A snapshot of 0.3.0 with a deletion that no worker held. |

## Findings

| Finding | Outcome |
|---|---|
| `audit --job ID` failed after 60 s while that job's deletion was unconfirmed, which is when its entry has `outcome="unconfirmed"`. The command read the job only to name it. | Fixed: as in `job delete`, that read is optional for an id. `test_command_lists_the_entries_of_a_job_whose_deletion_is_unconfirmed` failed before. |
| S = 0 in place of 1 passed the first start on data of 0.4.0, [as expected](stored-configuration.md#data-of-earlier-releases). Undoing the edit was then refused, with the advice to undo it. | The guide has the procedure. Results verified under the edit, and after the deletion of every `config.stored`. |
| A deletion of 0.3.0 that the restore had dropped was listed as `delete`, and not as `undone`. Earlier releases stored no subject or outcome. | A limit in [the audit log's page](../docs/audit.md#entries). |

Not checked: S above 1, partitions, full disks, etcd 3.5, logs of more than one segment, and the repair of a wrong share without checksums.
