# Figures of releases 0.1.0 to 0.4.0

This was the page on performance until release 0.5.0. [The later run](full-size-table.md) replaced it.
The *nightly job* has 600 million rows and 20 iterations, on 300 workers with 5% paused.

The runs below precede release 0.4.0. [On one machine](cost-of-fixes.md), its fixes up to commit f1ec5b1
gave 0.95 times the rate of 0.3.0 (94723cb) on 48 workers, where runs of one commit differed by up to 19%, and 0.51 times in a group of 7 [without surplus answers](../docs/protocol.md#without-surplus-answers).

A *row-pass* is one row through one assignment pass, of which that job has 21. Unless stated, runs have 32 features, 64 clusters, 16 bits,
T = S = 15 and no stored masks, and each figure is from one run. Every center and label was compared with centralized Lloyd.
The reports of release runs are in `benchmarks/results/`, and Cost predicts other jobs.

*Machines* are virtual: four AMD EPYC cores with GFNI and IFMA, 16 GiB, shared hosts, and a tunnelled network that uses one to two
of those cores. They have the congestion settings of `deploy/90-coded-kmeans.conf`. [Deployment](../docs/deployment.md#measure-with-synthetic-data)
has the commands.

## Full size

Commit d4f8d3f ran 600 million rows from 40 holders on 300 machines, with three etcd members, two coordinators, OpenSSL 3.6.5 and a memory budget
of 12,288 MiB. The default budget of 5,120 MiB is predicted to be slower.

- The job had **two iterations**, so only their 1.2 billion labels and 128 centers exist. All of them were verified.
- A patch in the measuring setup limited the stored masks to the first pass. An unpatched job prepares them for all passes.
- The initial centers were given, and `minimum_release_size` was 1.

| Phase | Paused workers | Time | Rows/s | kB per row | Core-µs per row |
|---|---|---|---|---|---|
| Upload and validation, beside the preparation of masks for 0.21 pass | None | 391 s | 1,535,000 | 23.0 | 215 |
| Preparation of masks for the other 0.79 pass | None | 199 s | 2,391,000 | 22.3 | 137 |
| First pass, with stored masks | 15, a new random set every 5 s | 244 s | 2,455,000 | 15.3 | 111 |
| Second pass, without | The same | 429 s | 1,399,000 | 31.2 | 189 |
| Last pass, without masks or sums | 15, in [several patterns](#fault-patterns) | 368 s | 1,631,000 | 27.9 | 153 |

![Traffic per worker over time: each group's mean, with its 10th to 90th percentile](release-0-3-traffic.png)

| Figure | Measured |
|---|---|
| From the seal to the last commit | 1,051 s |
| Center update | 4.5 and 5.1 s |
| Slowest holder's download of one iteration | 8.7 s |
| Peak resident memory of a worker | 9,707 MiB at the median, and 10,463 MiB at most |
| Peak disk usage of a worker, with masks for one pass | 5,762 MiB at the median, and 5,974 MiB at most |
| The same without masks | 1,479 MiB at most |
| Each coordinator | 0.34 to 0.43 core in a pass, 0.79 core at the peak, and at most 225 MiB |

The upload's time and traffic include 14 validations that were abandoned and repeated. Their [suspected cause](full-size-slices.md#abandoned-validations)
is fixed, but the fix has not run at this size.

### Fault patterns

The last pass had these consecutive intervals. The rates are estimates: they distribute each group's rows over time by its useful traffic.

| Faults | Length | Rows/s of group 0 | Of group 1 |
|---|---|---|---|
| 15 paused, a new set every 5 s; includes the start of the pass | 67 s | 924,000 | 988,000 |
| Every 30 s; on average 4 in group 0 and 11 in group 1 | 120 s | 1,007,000 | 773,000 |
| Every 5 s, all in group 0 | 60 s | 480,000 | 1,051,000 |
| Every 5 s, all in group 1 | 60 s | 1,076,000 | 508,000 |
| 15 killed and their data deleted; includes the end of the pass | 60 s | 394,000 | 790,000 |

The 15 killed workers stayed down to the end of the job, so their repair was not measured.

## Projected nightly job

**Every figure in this section is a projection** from that run. Times are from the seal to the last download, with given initial centers.
The job is sealed at its cutoff, unless an upload is still being validated. [`window_hours`](../docs/job-file.md#keys) counts from the seal too.

| 15 paused workers | Without stored masks | With stored masks |
|---|---|---|
| At random | 2.5 h and 391 TB | 1.5 h and 193 TB |
| All in one group, all night | 4.2 to 5.0 h | No measurement; 2.5 to 2.9 h if the slowdown is the same |

Preparing the masks projects to 1.5 hours without pauses, 281 TB, and 95 GB of disk per worker.

The first row has 21 measured pass times, 20 updates and one download. With masks, it repeats the first pass, which stores no labels.

The second row rests on only two intervals of 60 s, in a last pass without masks. Its range is that of [two estimates](full-size-slices.md#projections)
of the slower group's rate. It assumes that no batch is [copied](#unequal-groups) to the other group, as in the run. Ideal copying would give 2.8 h without masks.

Cost predicts the job on 10 Gbit/s links, the traffic between operators, and the effect of compact masks.

## The limit

In the same run, [plain all-to-all TCP](../docs/deployment.md#measure-the-network) gave 244 MB/s per machine on average, and 206 MB/s at the
10th percentile. A step waits for 135 of 150 workers, so the 10th percentile is taken as the limit. The preparation
sent 0.86 of it, and the three passes 0.61, 0.71 and 0.74.

| Loss | Size |
|---|---|
| The start and the end of a pass, when few slices run, and the update | About 33 s per iteration |
| In between, under pauses | Workers send 0.69 of the limit with stored masks, and 0.76 without. The preparation, without pauses, reached it. |
| S paused workers in one group | Every remaining worker is needed, and the group's rate halves. |

A worker used 0.9 core in a pass, half of it on its event loop.
`benchmarks/tracing` records who waited for whom in each hop outside slices, and `benchmarks/plot_waits.py` draws it.

## Unequal groups

[Copies of batches](../docs/architecture.md#unequal-groups) have been measured only in the simulation: `python -m tests.balance`, with two groups of 6,
60 batches each and three seeds, as recorded in commit 7ab97b2. Times are virtual.

| Second group | Job without copies | With copies | Difference between the groups' finishing times |
|---|---|---|---|
| S paused, every 5 s | 345 to 350 s | 309 to 310 s | 25% without, 2.2% with |
| Links 1.5 times slower | 410 to 411 s | 334 s | 34% without, 1.3% with |

## One machine

These runs used a 32-core AMD EPYC virtual machine, over loopback. Figures are medians of three runs, except the last.
The last three rows name the commit that recorded their figures. [The journal](slices-on-one-machine.md) compares the job rates of 0.1.0, 0.2.0 and 0.3.0.

| Commit | Run | Result |
|---|---|---|
| 5d8a5df against 32210c0 | The [checks](../docs/protocol.md#checks), 150 workers, 980,000 rows | 3.6% more bytes and 10% more time per pass; 15% in the worst pair of runs ([all runs](checks-cost.md)) |
| 2276825 | The checks, 64 workers, T = S = 6, 500,000 rows, AVX2 only | 8.5% more bytes and 20% more time |
| 5d8a5df against 32210c0 | The checks, 24 workers, T = S = 3, 10,000 rows | 28% more bytes |
| 6044bef | `benchmarks/mesh.py --workers 8 --batches 3`, frames of 200 KiB | 676 MB/s each way per worker |
| 797fed1 | `experiments/commitment_hashes.py`: 2 million rows to 150 workers, beside other load, three runs | 263,000 to 288,000 rows per core-second of the client, in about 1 GiB |
| 511bbab | `benchmarks/upload_count.py`, 4 workers, beside other load | A one-row upload takes 121 ms in an empty job, and 120 ms after 3,584 uploads |

Each upload's validation has a fixed number of hops, so many small uploads cost more than one large one.

## Several groups

Commit 025ad2f ran one iteration with 8 million rows per group of 166, on one-core machines with a budget of 2,048 MiB and without pauses.

| Machines | Row-passes/s per worker | Plain TCP, mean MB/s |
|---|---|---|
| 166 | 572 | 87 |
| 664 | 475, or 0.83 times that | 68, or 0.78 times that |

[The journal](scaling-with-slices.md) has the figures of each group.

## 1,000 workers and slow uploads

**These runs are of release 0.1.0 (commit 32210c0)**, which had no slices, surplus answers or validation, and sent 40 kB per row in a pass with sums.

| Run | Result |
|---|---|
| 1,000 workers in 6 groups on 250 machines, 6 million rows per group | 623,000 row-passes/s, or 0.73 of one group's rate per worker. Each coordinator used at most 0.7 core and 150 MiB. |
| Upload behind a 40 ms round trip and 200 Mbit/s | 88% of the link with CUBIC; 76% and 82% with BBR |

![Rate against worker count in release 0.1.0](release-0-1-scaling.svg)

The left panel has one worker per machine, and its two runs have different faults. The right panel has four.

## Reading speed

`python benchmarks/readers.py` on a 32-core AMD EPYC, with 4 pyarrow threads and 32 float32 features:

| Format | 1.5 million rows | pyarrow, streaming | pyarrow, whole table | Peak memory at 1.5 and 6 million rows |
|---|---|---|---|---|
| CSV | 4.74 s | 5.33 s | 3.55 s | 179 and 178 MiB |
| Parquet | 0.87 s | 0.98 s | 1.53 s | 293 and 328 MiB |

The times are CPU seconds over all threads: medians of 3 runs with `--memory-factor 4` at a load average of about 300.
They were recorded in commit e16d596, which lacked the current checks for [totals](../docs/input-files.md#totals).

## Downloads and reports

Single runs against 6 local workers on a loaded 32-core AMD EPYC, with 4 features, 4 clusters and 3 iterations, as recorded in commit e813ea6:

| Command | 1.5 million rows | 15 million rows |
|---|---|---|
| `download` | 0.9 s, 90 MiB | 1.8 s, 182 MiB |
| `download --verify`, `.npy` | 2.0 s, 172 MiB | 6.3 s, 230 MiB |
| `report --output-directory`, without paths | 2.7 s, 133 MiB | 3.6 s, 233 MiB |

With 32 features, half of them logarithmic, and 64 clusters, the local part of `download --verify --id-column` takes
1.9 s and 243 MiB for 1.5 million Parquet rows, and 19 to 23 s and 289 to 297 MiB for 15 million, as recorded in commit 2dd2fef.

## Traffic against the prediction

`python benchmarks/cost_tables.py --measure` ran `benchmark` with 50,000 rows and one iteration on 24 local workers,
with T = S = 3 and one group unless the row says otherwise. These figures were recorded in commit d4f8d3f.

| Option | Predicted kB per row-pass | Measured |
|---|---|---|
| `--privacy-threshold 1` | 15.1 | 14.8 |
| `--privacy-threshold 3` | 27.0 | 26.6 |
| `--privacy-threshold 7` | 114.9 | 112.6 |
| `--precision-bits 8` | 17.5 | 17.2 |
| `--group-size 12` | 111.8 | 108.5 |
