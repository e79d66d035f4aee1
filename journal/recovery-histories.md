# An independent model of the seeding, and histories after the changes to recovery

A model that wrote none of the product's code made this check. Its scripts are not in the repository.

## The center that differed

A checker had once computed another center than the cluster, in a history with warm starts. Its model had seeding version 1. Later it only
continued Lloyd from the first fully released iteration, so it no longer checked a start at all.

Versions 2 and 3 were added to it from [protocol.md](../docs/protocol.md#initial-centers) alone, and compared with `coded-kmeans reference` on random
chains of jobs: 1 to 32 features, 1 to 24 clusters, 4 to 22 bits, changing holders and release sizes. Each job also ran with a `minimum_cluster_size`
that no cluster reaches, so that its saved state has `C_0`, withheld centers included.

| Version | Commits | Jobs | Warm starts | Differences |
|---|---|--:|--:|--:|
| 2 | 1244745 | 616 | 488 | 0 |
| 3 | d565be8 or the same `lloyd/`, and d8bbc1d | 884 | 682 | 0 |

That was before the reseeding [ignored the rows of withheld clusters](fallback-centers.md#empty-centers-converged-on-the-row). The model needed no correction. The first chains never shrank a seed point of k-means++, and in version 3 gave one small offset, so further ones
had 70,000 rows with isolated ones, or a dominant holder. Both versions then covered widened, empty and shrunk cells, dropped bits, projections and small offsets.

On real processes with version 2, all 14 warm starts equal the new model, 3 of them at 1244745. The old model gives other centers for 4 of them,
which is the reported symptom. The original history was not available, so that cause is inferred.

## Histories

Three lanes create jobs, and six holders upload, withdraw and download, while an administrator seals, extends, cancels, retries and deletes. Each host has its
own network namespace. For 120 to 150 s, processes are paused, killed or partitioned, disks are emptied or rolled back, workers are replaced, and the store
is deleted, rolled back or restored. Everything is then read three times: healed, after killing all processes, and (in all but the first history) after deleting the store and S disks of each group.

The record is checked for the promises about uploads, cutoffs, states, commits, access and exact results, and for these new ones:

- Every confirmed or shown change, and every download, has its audit entry in every later listing. No listed entry vanishes, repeats or lacks a request.
- A name or the job list never skips an existing job or shows a deleted one. Deletions by name, by `latest` or with today's date are refused.
- With a ready quorum, a replaced worker is never shown as a member again.

| Commit | Histories | Of those with etcd 3.4 | Seeding version |
|---|--:|--:|--:|
| 6640ef6 | 2 | 1 | 2 |
| baefd77 | 4 | 2 | 2 |
| d565be8 | 6 | 2 | 3 |
| e8a2d61 | 2 | 1 | 3 |

They had groups of 5 to 10 workers, 169 jobs, 26,570 requests and 245 faults, of which 48 deleted, rolled back or restored the store. All 1,962 downloads equal
the model, 428 of them from 17 warm starts. No confirmed change or audit entry was lost.

Four warm starts exceeded the checker's limit of 60 s without visible progress, with 89 to 125 s, and then succeeded. Up to three clusters shared four cores, a
`reseed` task took 14 to 27 s, and the status shows no progress before the first pass. Each stall spans one to three losses of the store, which discard the finished tasks of a start
that the store no longer has. No attempt of these jobs timed out. The load was the cause. One of these histories was repeated on 7936e45: its longest stall
was 75 s with ten processes on two cores, across two restores, and 14 s on eight cores. All 504 downloads of the two runs equal the model, which then had the reseeding's last rule.

A group of 4 with shares of 94723cb was upgraded separately. An empty worker got none of 8 shares from two senders in 25 s, and all from three. After
the loss of another disk, a finished job and an open one both gave the model's result.

### Wrong expectations of the checker

| It reported | Why that is no violation |
|---|---|
| A missing `exclude` entry | An open job shows the holders that its seal would exclude, and the holder withdrew first. |
| A job running after its cancellation | The job had just failed at its cutoff. Cancelling leaves it failed, and `job seal --without` started it. |
| A replaced worker as a member | Just after a rollback or a loss of the store, `cluster status` showed the store's groups, without a ready quorum. The next status was right. |

### Negative controls

| Control | Result |
|---|---|
| A history at 1244745, whose log was only in the store | 1,217 failed checks of the audit log, and no others |
| The model of version 2 against version 3 | 6 of 6 chains differ |
| Ten falsified responses, such as a center, a label, a missing upload or entry, or an empty job list | All detected |

Not checked: privacy, full disks, corruption, later etcd releases, a deletion by a date that has ended, and more than 128 equally long uploads.
