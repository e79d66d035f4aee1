# Slices at full size

## Problem

The [first version of slices](slices.md) projected to 2.0 hours per night with stored masks and 5.3 without, from passes over 100 million rows.
The later speed changes had been timed on one machine. There was machine time for one full-size run, and none for a baseline beside it.

## The run

Commit d4f8d3f, 300 four-core AMD EPYC virtual machines in two groups, T = S = 15, 12,288 MiB, OpenSSL 3.6.5, three etcd members and two coordinators.
40 holders sent 600 million rows in 61 uploads, with d = 32, k = 64 and 16 bits. Plain TCP gave 244 MB/s on average and 206 at the 10th percentile,
which is *the link* below. `benchmarks/results/300-machines-slices.json` has the main figures.

- It is one run of two iterations. Only their 1.2 billion labels and 128 centers exist, and all matched.
- A patch in the measuring setup recorded the slices, and limited the masks to one pass. The disks had no room for a second.
- The initial centers were given. `minimum_release_size` was 1, so no update counted rows per holder.
- The upload and the preparation had no pauses.
- The 15 wiped workers stayed down to the end of the job. Their return was planned, but the pass ended first.

| Phase | Paused | s | Rows/s | MB/s | kB/row | Core-µs/row | Runs; slices | Failed; all attempts | Sampled MiB, median; maximum | Disk MiB, maximum |
|---|--:|--:|--:|--:|--:|--:|---|---|---|--:|
| Upload and validation, beside 0.21 pass of preparation | 0 | 390.9 | 1,535,000 | 118 | 23.0 | 215 | 8,191; 8,113 | 14; 132 | 5,716; 6,207 | 3,488 |
| Preparation of 0.79 pass; runs and attempts of the whole pass | 0 | 199.0 | 2,391,000 | 178 | 22.3 | 137 | 2,320; 2,320 | 0; 20 | 9,166; 9,763 | 5,973 |
| Pass with masks | 15 | 244.4 | 2,455,000 | 125 | 15.3 | 111 | 2,328; 2,294 | 0; 20 | 9,174; 9,772 | 5,974 |
| Pass without masks | 15 | 428.8 | 1,399,000 | 146 | 31.2 | 189 | 2,352; 2,294 | 0; 20 | 9,330; 9,869 | 1,471 |
| Last pass, without masks or sums | 15, or down | 367.8 | 1,631,000 | 152 | 27.9 | 153 | 2,496; 2,294 | 0; 20 | 9,696; 10,248 | 1,479 |

The updates took 4.5 and 5.1 s, the job 1,050.8 s from the seal, and the slowest download of one iteration 8.7 s. The kernel's high-water mark of a worker's memory was
8,977 to 10,463 MiB. Traffic is acknowledged TCP bytes. The coordinators peaked at 0.79 core and 225 MiB, and etcd at 0.69 core and 73 MiB.

![Traffic, progress, cores, memory and disk](full-size-slices.png)

In the plot, `15@5` means 15 paused workers, a new set every 5 s.

A batch takes about two minutes, so the rates within the last pass are estimates. One distributes the rows by useful traffic. The other counts the slices'
steps, which differ in size, so it is the weaker one.

| Faults in the last pass | s | Absent in group 0; 1 | Thousand rows/s by traffic | By steps | MB/s |
|---|--:|---|---|---|---|
| 5 s pauses, with the start of the pass | 67 | 7.6; 7.4 | 924; 988 | 695; 781 | 167; 175 |
| 30 s pauses | 120 | 4.2; 10.8 | 1,007; 773 | 1,017; 741 | 185; 146 |
| 5 s pauses in group 0 | 60 | 15; 0 | 480; 1,051 | 479; 1,153 | 92; 191 |
| 5 s pauses in group 1 | 60 | 0; 15 | 1,076; 508 | 1,042; 360 | 201; 96 |
| Killed and wiped, with the end of the pass | 60 | 7; 8 | 394; 790 | 666; 1,131 | 74; 162 |

## Projections

**None of these is a measurement.** Each adds 20 updates of 5.1 s and one download.

| 15 paused | Masks | Passes | Night |
|---|---|---|--:|
| At random | No | 20 × 428.8 s + 367.8 s | 2.5 h |
| At random | Yes | 21 × 244.4 s | 1.5 h |
| In one group, by traffic | No | 20 × 725 s + 640 s | 4.2 h |
| In one group, by steps | No | 20 × 848 s + 748 s | 5.0 h |
| In one group, with ideal copying of batches | No | 20 × 472 s + 418 s | 2.8 h |
| In one group | Yes | No measurement. The slowdown without masks, 1.7 to 2.0, is assumed. | 2.5 to 2.9 h |

With all 15 in one group, a last pass is 300 million rows at that group's mean rate in the two 60 s intervals, plus 33 s for its ends. With sums, the rows take 1.14 times as long, which
is the ratio of the programs' bytes. Ideal copying uses both groups' total rate. No batch changed its group in the run, so only the [simulation](group-balance.md) supports that line.

The masks for 21 passes project to 1.5 hours without pauses, 281 TB, and 95 GB on the median worker or 99 GB on the fullest.
The pass with masks was a first pass, which stores no labels.

## Where the time goes

The *middle* omits a phase's first 30 s and last 45 s, which include the following update. An end's loss is the time that it would save at the middle's rate.

| Phase | Link roofline, s | Fraction reached | Lost at the start; the end, s | Middle, MB/s | s under half the link: start; middle; end |
|---|--:|--:|---|--:|---|
| Preparation | 172 | 0.86 | 6; 21 | 205 | 4; 0; 22 |
| Pass with masks | 149 | 0.61 | 8; 24 | 141 | 15; 0; 33 |
| Pass without masks | 303 | 0.71 | 6; 27 | 156 | 13; 39; 31 |
| Last pass | 271 | 0.74 | 4; 20 | 162 | 10; 18; 28 |

- **The link.** At the roofline, a night would take 0.9 h with masks and 1.8 h without. 45 minutes need fewer bytes or faster links.
- **The ends** cost about 33 s per iteration, mostly in the tail. The update is only 5 s of that.
- **The middle** loses twice as much with masks, and three times as much without. A group without pauses sent 191 to 201 MB/s in the last pass, and the preparation 205.
  So without masks the pauses appear to explain most of it. No interval with masks was free of pauses, so there they cannot be told from the CPU's part.
- **Repeated runs** were 1.5% and 2.5% under 5 s pauses, against 27% in the first version without masks. The last pass, with 30 s pauses and kills, had 8.8%.
- **The CPU** was not saturated on average: 0.9 core in the worker, 0.41 to 0.50 core on its event loop, and 2 of 4 on the host.

py-spy sampled three workers in each of the first two passes. The table has percentages of the event loop's 2,121 and 1,663 samples. Other Python threads had 735 and 833.

| Function | With masks | Without |
|---|--:|--:|
| `Follower.advance` | 60 | 46 |
| Within it: local kernels, such as the sums | 20 | At most 3 |
| Within it: gates | 15 | 17 |
| Within it: pads | 12 | 13 |
| Sending the slices' frames | 6 | 6 |
| The loop itself, without a deeper Python frame | 14 | 30 |

## Abandoned validations

14 large validations were abandoned with "made no progress", about 30 s after their last slice, and then repeated. Validation sent 17.0 kB per row in all,
where its programs count 10.2. The suspected cause is that such an attempt stores over 100 objects, which counted as no progress. Since 025ad2f each stored output counts.
That fix came after the run, and **is unconfirmed at this size**.

## The error of plan

`plan` was recorded at the start of the upload, with that cluster's network figures. **It missed the target of 15%.**

| Figure | Measured | Recorded before the run | Corrected after seeing the run | Corrected, without pauses |
|---|--:|--:|--:|--:|
| Pass with masks | 244 s | 254 s, +4% | The same | 203 s |
| Pass without masks | 429 s | 589 s, +37% | 512 s, +20% | 409 s |
| Last pass, whose faults the model does not describe | 368 s | 515 s, +40% | 447 s, +22% | 357 s |
| Preparation of 0.79 pass, without pauses | 199 s | 218 s, +10% | The same | |
| Update | 4.5; 5.1 s | 10.4 s | The same | |
| Upload and validation | 391 s | 212 s, -46% | The same | |

| Cause | Evidence | Action |
|---|---|---|
| `UNMASKED_PASS_FACTOR` of 1.15 | It was calibrated on passes with just-in-time masks, which sent 13% and 18% more than counted. The direct conversion had already replaced them. This pass sent 31.2 kB per row, for 31.8 counted. | Deleted, as a structural error |
| The pause factor of 1.25, probably | It was fitted to the first version's scheduler. Without it, both passes without masks are within 5%, but that with masks is 17% too short. No whole pass ran without pauses, so this run cannot separate it from the other constants. | None: a new value would be a fit |
| The update's hops | Its 361 hops of 28.8 ms are the whole 10.4 s. That is the time of an exchange between all workers that waits for the slowest. The update waits only for quorums, partly through one leader, and averaged 12 to 14 ms. | None: it needs a second hop time from `measure-network` |
| The upload | The model has neither the concurrent preparation nor the repeated validations. | None |

The corrected model still misses the target, and its +4% with masks may be two errors that cancel. It predicted 11,994 MiB of memory for a measured 10,463,
and 5,751 MiB of disk for 5,540 to 5,974. `tests/cli/test_plan.py` now compares both, and the traffic, with this run.

These are its **predictions** for the night after the correction, with 15 paused workers, this cluster's hop time and 10 operators. No run has had 10 Gbit/s links.

| | Without masks | With masks | Their preparation: 287 TB, and 94 GB per worker |
|---|--:|--:|--:|
| These links | 3.0 h | 1.5 h | 2.0 h |
| 10 Gbit/s, limited by the event loop | 1.7 h | 1.0 h | 1.0 h |
| Traffic between operators | 367 TB | 436 TB | Included |

## Targets

| The night, projected | Target | State |
|---|---|---|
| Random pauses, required | 4 h | Met: 2.5 h without masks, and 1.5 h with them |
| Random pauses, goals | 2 h without masks; 1 h and then 45 min with them | Missed. They assume 265 MB/s; scaling from 244 gives 2.3 and 1.3 h. |
| Any pattern, required | 4 h | Missed without masks, unless batches are copied: 4.2 to 5.0 h. Unmeasured with masks. |
| Any pattern, goals | 2.5 h without masks; 1.25 h with them | Missed without masks. Unmeasured with them, but random pauses already exceed it. |

| Target | State |
|---|---|
| A verified full-size job with and without masks, under short, long and one-group pauses and 15 wiped workers, with measured disk and memory | Met, with the limits above |
| 1,000 workers at 0.9 of one group's rate per worker | Not run. [664 workers](scaling-with-slices.md) had 0.83, where plain TCP had 0.78. |
| `plan` within 15% for passes, without a fit | Missed: +4%, +37% and +40% |
| `plan` shows 10 Gbit/s links and the traffic between operators | Met, as predictions |
| 1.6, 2 and 3 times the rate of 27bf4e7 with masks, and 1.2, 1.5 and 2 times without, for 0, 8 and 15 paused | Unmeasured: no baseline ran on these machines. Without masks and with about 8 paused, a group had 700,000 rows/s, and lockstep had 492,000 on other machines with 72 million rows. |
| With 8 paused for 1, 5 or 30 s, 0.85 of the rate without pauses | Unmeasured over whole passes. The intervals suggest 0.90 for 5 s by traffic, and 0.67 by steps. For 30 s, by traffic, they suggest 0.95 with 4 paused and 0.73 with 11. |
| With 15 paused, 0.7 of it | Missed: 0.46 by traffic and 0.38 by steps, in two intervals |
| 15 kills add at most 20 s to a pass | Unmeasured: there is no pass to compare with. No attempt failed. |
| 15 links at a quarter of their rate; a 30 ms round trip | Unmeasured |
| At most 10 s per iteration under half the link | Missed: 48, 83 and 56 s |
| At most 15 kB per row-pass after the cutoff | Missed: 15.3 with masks, after 22.3 for their preparation, and 31.2 without |
| Preparation 1.5 times as fast under pauses | Unmeasured: it had no pauses and no baseline |
| 95% of the masks used | Met for one pass prepared without pauses: 2,294 of 2,320 |
| Validation in 0.4 of a pass without masks | Unmeasured alone. With the upload, a preparation and the repetitions it took 0.91. Its bytes were 0.55, where 0.32 are counted. |
| k-means++ in 5 minutes | Unmeasured; 263 s are predicted |
| No worker over its memory budget | Met for pauses of 5 and 30 s: 10,463 of 12,288 MiB |
| 48 local workers at 1.2 times 0.1.0, and the demo no slower | Missed: [0.88 times](slices-on-one-machine.md). That entry times the demo, other k and d, and AVX2 before the speed changes, but not S > T. |
| Rank tests, 1,000 corruptions and checked histories | Not part of this run: [privacy-audit-of-slices.md](privacy-audit-of-slices.md), [slice-corruption.md](slice-corruption.md) and [slice-histories.md](slice-histories.md) have their results |
