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

## Whole clusters from every release

`python -m tests.upgrade.rehearse` builds a release from the history, in its own environment with the libraries of its lock file. It installs the wheel of 0.5.0 over it, by the commands of the guide's section "Upgrade".
The archives of [the upgrade test](upgrade-test.md) have no etcd data, audit log, masks or holder's files, and its procedure test starts only from 0.1.0. A model that wrote none of the product wrote this check.

| Store | Cluster | Before the upgrade | Reconfiguration |
|---|---|---|---|
| etcd, 3 members | The hosts of that release's own guide | A holder's key is revoked and replaced. | Four more hosts, sites with uplinks, and S = 2 |
| SQLite | Two groups of 6 and two spares | A worker is replaced. | One group of 11, with T = S = 2 |

The release stores a finished job, one that failed at its cutoff, a cancelled and a deleted one, two open ones with CSV and Parquet uploads and a withdrawal, and one whose workers are killed after iteration 2.
From 0.2.0 it adds k-means++ with a withheld center, and open jobs with k-means++, a warm start and stored masks. Their expected results come from that release's `reference`, and the others from a separate Lloyd in NumPy.

After each of these steps, every iteration of every job is downloaded and compared, and the job list and each earlier audit entry must be unchanged:

1. The upgrade, which resumes the interrupted job.
2. Repeated and further uploads, the end of all jobs, and warm starts from the earlier jobs. `score`, `report --previous`, `initial_centers` and `participate` then use an earlier download directory.
3. A restore of the snapshot from just before the upgrade.
4. The loss of the store and of `before-upgrade.audit`, with `worker_memory_fraction` added.
5. The reconfiguration, and further warm starts.
6. A restore of the release's first snapshot.

| From | Jobs | Distinct downloads | Audit entries, with etcd | etcd, to 09b7abdb | SQLite, to 09b7abdb |
|---|--:|--:|--:|---|---|
| 0.1.0, 32210c0 | 8 | 54 | 30 | Passed | Passed |
| 0.2.0, 27bf4e7 | 14 | 78 | 106 | Passed | Passed |
| 0.3.0, 94723cb | 14 | 78 | 106 | Passed | Passed |
| 0.4.0, 1244745 | 14 | 78 | 106 | Passed | Passed |

Each cell is one run, and the counts are those at its end. 09b7abdb is the final source of 0.5.0. All eight had also passed with an earlier build.

No run found a bug of the product. The changelog lacked two details: the administrator's `cluster.toml` needs the memory setting too, since new bundles come from it, and an inventory of 0.1.0 needs its operators before a reconfiguration.
Two runs failed in the script. Its first remote row was too near for k-means++ to choose, so no center was withheld. And f56462d0 changed the default of `cluster reconfigure` for a cluster without keys.

### Further checks

Each is one run, with a source between 93a8e779 and f7512c6e.

| Check | Result |
|---|---|
| One cluster through 0.1.0, 0.2.0, 0.3.0, 0.4.0 and 0.5.0, with new jobs in every state under each release, and then a restore of each one's snapshot | 71 jobs and 713 distinct downloads matched. |
| An upload of 200,000 rows that 0.4.0 was storing or validating, or that 0.3.0 was validating | Its repetition succeeded, and the result was exact. |
| The options of all commands, and the signatures and attributes of the exported classes, against 0.4.0 | None was removed or moved. The defaults of `plan` and `--seeding-version` differ. |
| 147 command-line tests of 0.4.0, with both of its guides, against this release | 141 passed. One counts the columns of `score`, two pin the model of `plan`, and three call internal functions. The changelog has the first two changes. |

**Wrong guess:** the first run of the chain reported wrong warm starts from the jobs of 0.1.0 and 0.2.0. Those starts had a new holder, so their centers are [perturbed](../docs/job-file.md#from-an-earlier-job), which the checker's plain Lloyd omitted.
They equal `reference --source-state` with a state that 0.2.0 saved.
