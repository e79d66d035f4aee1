# Independent checks of the upgrade's first start

Three fixes had only their authors' tests: [the proof of `group_size`](stored-configuration.md#an-added-worker-received-the-rows), the export of an
earlier release's audit log, and [the entries of dropped changes](audit-copies.md#what-a-dropped-change-shows). A model that wrote none of them checked them, and found one more leak.

## Real upgrades

`python -m tests.upgrade.soak` stores a finished and an open job with an earlier release, on real processes, and starts this one on that data. Groups have 6 workers and T = S = 1.
After an edit it starts the cluster twice, searches every disk for the rows in plaintext and for `config.stored`, and undoes the edit. Every scenario then finishes the open job,
and compares the downloads with the reference. Each cell is one run, of 8e3d7fb5 unless it says otherwise.

| Scenario | From 0.4.0 | From 0.3.0 |
|---|---|---|
| `group_size` 7 and an added worker | Passed | |
| 7, with a spare as the added member | Passed. The fence's `spare_count` refuses the start. | Passed |
| 7 in two groups with two spares | Passed | Passed |
| The same, and worker 6 has an empty disk, so it cannot refuse its start | Passed | |
| 7 in three groups with a spare, and two earlier last workers down | Passed | |
| **7 and an added group, with only an open k-means++ job** | **On 39d6231f, worker 6 stored the rows.** Passed after the fix. | Passed |
| Unchanged, two groups with spares, both last workers down. They return, and one other worker per group is killed. | Passed | Passed |
| The same with empty disks, and then `confirmed_group_size` | Passed | Passed |
| An etcd member with an earlier disk starts first, and the others one by one. Later the store and the exports are deleted. | Each entry is listed once. | |
| The same with a disk of the store before a loss of the metadata | Passed, also if it starts last. | Passed |
| After the upgrade, a cancellation reaches one worker, the store is lost, and the job succeeds before that worker returns | | Listed as `undone` |

On 68ca2e5f, which has `cluster reconfigure`, the first scenario, the first one with etcd and the last one passed from 0.4.0.

The leak was found by reading the guard, and asking which workers can make each of its conditions true. The first five edits would not have shown it.
The first run of that scenario from 0.3.0 failed in the script, which compared a job of seeding version 1 with the current version's reference.

## Dropped changes

`python -m tests.simulation.audit_soak` sends 12 random requests to one job. It interrupts many between their transaction and their second or third copy, in a third of the cases
with all clocks 10 minutes ahead. It then empties or rolls back the store, and keeps a worker with the record down for some further requests. The expected log is the sequence of differences
between statuses, so it shares no logic with the rule under test. The log is compared before and after a last loss of the store.

| Code | Histories | With a wrong log |
|---|--:|--:|
| Before c60b7271, as the control | 40 | 11 |
| 8e3d7fb5, the same seeds and 60 more | 100 | 0, with 177 `undone` entries |
| 8e3d7fb5, without the clock change | 120 | 0 |
| c0e721ce, whose coordinators fence in advance | 60 | 0 |

The first oracle assumed that a change is dropped once a status has omitted it. Seed 18 refuted that: a read starts no generation, so the returning worker's seal took effect.
The documents allow that for an unknown outcome, and the log agreed with the job.
