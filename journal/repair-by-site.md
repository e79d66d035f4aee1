# Repair by site

## Problem

Every member sends about 1.5 times the repaired bytes, for one target as for fifteen. Workers that returned one after another each got their own repairs: a projected 4.6 TB for a site of the main job, against 0.33 together.
Background repairs had a fixed limit of 16 MiB/s, which is 27% of a 10 Gbit/s uplink with 15 members per site and group, and too low for an idle cluster. Repairs of a running task's inputs had no limit.

A repair already took several targets, and its rank tests cover up to 15. So only the schedule changes.

## Sharing

| Option | Assessment |
|---|---|
| Wait a fixed time for the rest of the site | Too short for an operator who starts hosts by hand, or too long for a few kilobytes. |
| Wait until the whole site is back | A host that never returns would block the others. |
| Wait for as long as the worker's own repair would take, from the site's latest return | Chosen. If nobody follows, the repair ends at most twice as late. Small backlogs hardly wait. |

Only a disconnected member causes a wait, so pauses do not. Objects on fewer than Q workers never wait. A waiting worker still joins any repair that another needs.

## Rate

| Option | Assessment |
|---|---|
| Repair for a tenth of the time | An attempt's duration is mostly hops and the wait behind batches, so it would be far too slow. |
| A tenth of the measured traffic | It needs no configuration, but nearly stops during k-means++, which sends little. |
| 5% of the configured uplinks, by the program's own cost | Chosen. Without uplinks, 16 MiB/s remains. |

A target receives about as much again as every member sends, so the limit counts each worker as a target. The inputs of running tasks share the limit, and may run 10 s ahead of it, so that small objects such as centers do not queue.

## Measurements

In the simulation, with four sites of two workers and uplinks of 1 Mbit/s, counted on the links into the wiped site:

| Case | Before | After |
|---|--:|--:|
| Bytes if both workers return together | 232,128 | 232,128 |
| Bytes if they return 10 s apart | 377,280 | 232,128 |
| Time of the repair beside a running job | 3 s | 23 s with a limit of 8% |

`python -m tests.sites --sites 6 --control-sites 1 --fault-threshold 2 --list-sites --uplink-megabits-per-second 40 --round-trip-milliseconds 10 --clusters 8 --iterations 2 --fault none --fault site-wiped`,
one run each on four cores of a busy machine. The repair is an eighth of this small job's bytes, and 0.15% of the main job's.

| Limit | Rate of the job | Rate of its three passes |
|---|--:|---|
| None that binds | 0.91 | 0.82, 0.98, 0.99 |
| 8% | 0.88 | 0.85, 0.90, 0.82 |

**Wrong guess:** that 8% of the uplink would cost 8% of the rate. This job fills only 58% of it, and lacks the targets for as long as the repair lasts. The limit is therefore 5%.
A limit only spreads the cost, and lengthens the time with less slack. For the main job it **predicts** a repair of about half an hour.

With 5%, [the job of the other site faults](site-rates.md#three-runs-of-each-fault) and `--fault site-wiped` took 88.4, 88.5 and 89.1 s, with seeds 1 to 3 on three cores. The site returned empty at the seal, and 84 MB of repairs ran beside the job's 1.7 GB.
One run without a fault, before [the rule for lagging leaders](site-rates.md#lagging-leaders), took 85.2 s on the same cores. So the job kept 0.96 of its rate, against a target of 0.9. All were verified.
