# Independent histories of release 0.5.0

A model that wrote none of the product's code made this check. It extends [the first histories on sites](site-histories.md), whose table says how each promise is checked.

## Problem

| The earlier histories lacked | Now |
|---|---|
| A reconfiguration with etcd, with separate bundles, or under load and site faults | `tests.faults.site_reconfiguration_soak` |
| More than one engine per worker, and an engine that resumes | Two engines. One or both get SIGKILL, SIGTERM or SIGSTOP, and resume unless they were replaced. |
| Value masks on sites, and the masks of a recurring job's predecessor | `--value-masks`, and `--cutoff-probability 1` with one name per chain of warm starts |
| A warm start with a holder that its source lacked | One holder misses a quarter of the jobs. |
| `participate` with outcomes, and `cluster down` as a fault | `--participate`, and one more kind of site fault |

The new soak runs 4 to 6 of 8 sites, each with one host of two workers, three etcd members and two coordinators. Each change draws other hosts, coordinators and members, T and S of 1 or 2,
and one or two groups of 4 to 10. The operators' steps follow `docs/reconfiguration.md`, and the clients keep the files of configuration 0. The command is killed up to three times.
Meanwhile jobs continue, and one host at a time is paused, killed, stopped, wiped, cut off or slowed, or the store is deleted or restored from an earlier configuration. A leaving host may be lost for good.
After each change, the groups must be as requested, hold the same objects and no earlier share, and the audit log must have every confirmed entry that it had, apart from those of `reconfigure`.

In the first version, faults came at random times and mostly missed the transfer, which takes about 2 s. From seed 5102 on, each signed configuration starts one.

## Promises

| Promises | Checked by |
|---|---|
| [The five](../docs/architecture.md#promises), with the release rule, one use of a mask and one draw of the noise | `tests/faults/checker.py`, on every history of the soaks |
| Engines, both forms of masks, speculation, warm starts and outcomes change no center or label, and faults within S cost only time | The same checker, on sites |
| A reconfiguration keeps results, statistics, warm starts and the audit log, deletes earlier shares, and can be killed and repeated | Both reconfiguration soaks |
| Extensions, cancellations, retries, deletions, required holders and minimums hold, also after a loss, rollback or restore of etcd. Repairs finish, and logs are JSON. | The [earlier independent checker](recovery-histories.md), which is not in the repository |
| The audit log has each change once, and marks the dropped ones | `tests.simulation.audit_soak` |

The checker reported each of eight falsifications of history 5101: one label of a warm start, one center, a revealed withheld center, a second draw of the noise, a missing upload, a stale status,
a mask in two attempts, and warm starts that were recorded as k-means++.

## Runs

Two or three runs shared six cores. From f56462d0 on, each patched process chose the AVX2 or the AVX-512 kernels at random.

| Tool | Seed | Code | Jobs | Faults | Downloads | Further counts |
|---|--:|---|--:|--:|--:|---|
| `site_reconfiguration_soak --participate` | 5101 | 0f6f4e4d | 7 | 26 | 325 | 6 changes, 3 of etcd members |
| `site_reconfiguration_soak --value-masks` | 5102 | 0f6f4e4d | 13 | 39 | 667 | 6 changes, 1 of etcd members, 3 lost stores |
| `site_reconfiguration_soak --participate` | 5103 | 8e41ec5f | 8 | 36 | 476 | 6 changes, 2 of etcd members, 2 lost stores, 4 restores, 1 lost host |
| `site_reconfiguration_soak` | 5104 | f56462d0 | 8 | 35 | 529 | 4 changes, 2 of etcd members, 1 lost store, 3 restores, 4 lost hosts |
| `site_soak --value-masks` | 5201 | 0f6f4e4d | 7 | 18 | 379 | 97 batches with masks, 14 signalled engines |
| `site_soak --participate` | 5203 | 8e41ec5f | 8 | 28 | 533 | 113 batches with masks, 15 signalled engines |
| `site_soak --cutoff-probability 1` | 5206 | 67c594a4 | 6 | 22 | 226 | 22 batches with masks, 12 signalled engines |
| `site_soak --cutoff-probability 1` | 5209 | 9e9e3cd1 | 6 | 14 | 304 | 23 batches with masks, 15 signalled engines |
| `site_soak --cutoff-probability 1` | 5212 | 9e9e3cd1 | 2 | 8 | 144 | 33 batches with masks, 3 signalled engines |
| `site_soak` | 5213 | 09b7abdb | 3 | 10 | 173 | 15 batches with masks, 7 signalled engines |
| `reconfiguration_soak --workers 8 --engines` | 5501 | 9e9e3cd1 | 6 | 36 | 656 | 6 changes, 3 lost stores, 1 restore |
| `soak --checked --participate`, 6 scenarios | 5401 | f56462d0 | 10 | 102 | 1,151 | 115 batches with masks |
| The earlier checker, with etcd and engines | 5301 | 8e41ec5f | 14 | 50 | 296 | |
| The same | 5302 | 09b7abdb | 20 | 35 | 296 | |
| `audit_soak` | 51,000 to 51,059 | 0f6f4e4d | 60 | | | 100 dropped changes |

Only seed 5212 used the masks of a previous job. Before it, consecutive jobs differed in their settings, or the first had no `expected_row_count`.

### On the final source

These ran on the source of 09b7abdb, two or three at a time on four cores. Other checks shared those cores during the first half.

| Tool | Seed | Jobs | Faults | Downloads | Further counts |
|---|--:|--:|--:|--:|---|
| `site_reconfiguration_soak --participate` | 6101 | 3 | 17 | 140 | 1 change, with etcd members, a lost store, a restore and a lost host |
| `site_reconfiguration_soak --value-masks` | 6102 | 8 | 28 | 370 | 5 changes, 1 of etcd members, 2 lost stores, 1 restore, 1 lost host |
| `site_soak --participate --cutoff-probability 1` | 6202 | 4 | 10 | 179 | 9 batches with masks, 3 signalled engines |
| `site_soak --value-masks` | 6203 | 3 | 10 | 166 | 14 batches with masks, 1 signalled engine |
| `site_soak --cutoff-probability 1` | 6205 | 6 | 14 | 161 | 36 batches with masks, some of the previous job, 11 signalled engines |
| `reconfiguration_soak --workers 8 --engines` | 6501 | 5 | 17 | 528 | 5 changes, 2 lost stores |
| `soak --checked interrupt_engines_with_masks mix_faults` | 6401 | 5 | 10 | 216 | 100 batches with masks |
| The earlier checker, with etcd and engines | 6301 | 9 | 50 | 70 | |
| The same, with two groups | 6302 | 6 | 36 | 104 | |
| `audit_soak`, which is simulated | 61,000 to 61,014 | 15 | | | 34 dropped changes |

In all runs together, 8 warm starts had a new holder, and 488 of 498 rates were inside their 95% intervals. The earlier checker has no model of this release's starts, so it
compared 260 of its 766 downloads only with each other.

## Findings

No history lost data, gave a wrong result or left a job unfinished, and no code of the product changed. These observations were examined:

| Observation | Cause |
|---|---|
| Up to 45 transfer attempts fail within a second with "a coordinator with a newer lease has taken over" | Coordinators restart on each configuration, and an idle lease moves as they return. The fence stops the earlier owner, and its successor repeats the transfers. |
| Warm starts show no progress for 20 to 60 s | `list_tasks` shows consecutive `reseed` and `seed` tasks of 6 to 8 s each, on shared cores. |
| The earlier checker's limit of 60 s without visible progress was exceeded in 6301 and 6302, with 83 and 97 s | Each spans a restore or a loss of the store during a start. In 6301, more than S workers were also down. In 6302, the start began again after the reconciliation, and took 28 s. Both jobs succeeded. |
| An engine that got SIGTERM logged "Task was destroyed but it is pending" once, for a dial of the mesh | It was exiting, and was replaced. |
| Uploads took 20 to 26 s, and ended 64 s after a site was cut off | Inferred: a preparation kept the 8 MiB budget during its documented minute of waiting for the absent workers. |
| A coordinator logged once that a worker's clock was 10 s behind | Not examined further. All processes had one clock, so a delayed heartbeat is the likely cause. |
| Each engine prints a warning that is not JSON | The patches import its module first. |

## Not checked

- What workers and listeners learn, apart from the reuse of a mask. Input files, certificates, alerts, upgrades and times have their own checks.
- Engines, speculation and the next job's masks at their real thresholds: patches lower them. No group had more than 12 workers.
- A reconfiguration with `--no-keys`, with a moved address, or beside a deletion or a replacement.
- Sites with two groups of 12, and stored masks in their compact form.
- The statistics are compared with the exact counts only within the bound of the noise.
- Power loss, and full disks beside engines or a reconfiguration.
