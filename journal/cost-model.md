# The cost model of `plan`

## Problem

An operator must size a cluster before it exists. Traffic, hops, batch sizes and disk can be counted by the code that
the coordinator uses. Time and memory need a model. Its inputs must be measurable before any job runs, and it must hold for
machines other than the few clusters that it could be fitted to.

## Time in lockstep (until 0.2.0)

| Model | Outcome |
|---|---|
| Link and hops only: mean value analysis of a closed queue, and one factor for pauses | 68.9 s against 76.2 s for a pass on 150 machines. For the next run it needed three fitted factors: 0.82 of the link, a loss at the ends, and 1.37 for pauses. It had no CPU, so it said nothing about two cores or fast links, and a pass with S paused took 60% longer than predicted. |
| The busiest resource per batch, plus one batch alone for the ends, with all of a batch's CPU time in sequence | 3 constants. It predicted 100 s for that pass of 76.2 s, which had only two batches in flight. |
| **The same with 65% of the CPU time in sequence, and the batches in flight as a separate limit** | Chosen. |

| Constant | Value | Source |
|---|---|---|
| `UTILIZATION` | 0.9 | Traffic in the middle of a pass on 150 machines, relative to plain TCP (`admission.md`). For the CPU it is an assumption. |
| `SERIAL_CPU_FRACTION` | 0.65 | Fitted. That run's first batch took 32.5 s: 13.9 s of link, 5.5 s of hops, and the rest of its 19.3 core-seconds. |
| `SPEED_RANK_EXPONENT` | 0.15 | Plain TCP alone: 143 MB/s on the slowest machine and 217 on the 16th slowest. With k paused, a hop waits for rank S + 1 - k. |
| `REPLAY_FRACTION` | 0.6 | Fitted to the pass with 15 paused, in which every resumed worker is needed. If only m of k are, the stall is that times the square root of m / k. The root is a fit to the pass with 8 paused; a linear rule gave too little. |

With several groups, the number of paused members of each is hypergeometric, and the model averages the rate over all pairs of
consecutive periods. It takes bytes from the programs without spare kings.

The CPU defaults come from the same run, at 148 MB/s: 1.05 cores in the worker and 1.32 outside it, or 7.1 and 8.9 core-seconds per GB.
The local work has since become cheaper. On 50 machines the worker's figure fell from 6.1 to 5.0, so the default of 5.7 is 7.1 scaled, not measured.

| Run | Figure | Predicted | Measured |
|---|---|---|---|
| 150 machines, used for the constants | Pass; 8 paused every 5 s; every 30 s; 15 paused | 101; 136; 136; 241 s | 112; 146; 161; 246 s |
| 150 machines, release 0.1.0; it rejected the second model | Pass; with pauses; last pass; update | 78; 105; 70; 5.5 s | 76; 92 to 107; 74; 5.0 to 5.7 s |
| 300 machines, release 0.1.0, with the TCP rate of another cluster | Pass with pauses and kills; last pass | 580; 505 s | 649; 578 s |
| 50 machines, with deferred first hops and smaller end batches | Pass; 3 paused; 5 paused | 56; 84; 117 s | 56.5; 73; 98 s |

The last two runs did not affect any constant of the table above. The last one uses the received rate of a TCP test with 8 peers per machine, 261 MB/s, and hops of
10 ms. That test's sent rate, 189 MB/s, is below what the workers then sent, and would predict 76 s. Both passes with pauses would fit a `REPLAY_FRACTION` of 0.3,
which is what halving the backlog should give. I kept 0.6: it comes from a group of 150, and the one run with two groups was slower than predicted.

No run has been limited by the CPU or has had 10 Gbit/s links, so those predictions are untested.

## Disk for masks

A worker's share of a mask is larger if fewer dealers give it a seed. With 8 local workers the masks took 51 to 87 MiB around a mean of 68, and the
fullest workers ended the preparation at 75% of the predicted coverage. The coverage now follows from the largest size.

## Memory in lockstep (until 0.2.0)

I first used the ratio of memory to traffic from `memory.md`, 0.45. It predicted 28% and 16% too little for the two
local runs below, which report the maximum over workers on an overloaded machine. 0.52 is within 20% of all runs, but it
was chosen after seeing them, so they do not validate it. With pauses, the backlog limit is added.

| Run | Figure | Predicted | Measured |
|---|---|---|---|
| 150 machines, release 0.1.0 | Bytes per row of a full pass | 40.2 kB | 40.1 kB |
| | Memory; with pauses | 1.90; 3.93 GiB | 1.6 to 1.9; 4.7 GiB |
| 50 machines | Memory | 1.12 GiB | 1.0 GiB |
| 12 local workers, 500,000 rows, 5 batches | Bytes per row-pass; disk; memory | 37.6 kB; 44.3 MB; 624 MB | 36.4 kB; 44.4 MB; 767 MB |
| 20 local workers, 1 million rows, d = 8, k = 16 | The same | 6.94 kB; 12.3 MB; 289 MB | 6.83 kB; 12.4 MB; 313 MB |

The sizing rule has changed since both runs on separate machines, so the predictions use budgets that give the same batches: 4608 and 2600 MiB.

## Slices

With slices no worker replays a backlog, and frames are smaller and more numerous. For a pass with stored masks on 150 machines,
the model above predicted 79 s, limited by the link. It took 101 s, at 140 MB/s and with the event loop's thread 65% busy on average.
`planning/timing.py` now takes the busiest of link, cores and that thread, and adds an idle time for both ends.

The constants come from two runs of code that was still being tuned. Run A had 150 machines, T = S = 15, 120 million rows and a budget of
11,264 MiB. Run B had 50 machines, T = S = 5 and 6 million rows. Bytes and frames are counted by today's programs, with those runs' slice sizes.

| Constant | Value | Source |
|---|---|---|
| CPU time in the worker; outside it | 7.5; 7.8 s per GB | Samples of A, over its preparation and first pass |
| Hop | 20 ms | Unchanged. It gives 6.3 s for A's update of 5.8 s. I first fitted 14 ms, by mistake to the hops of a job's last update, which has more. The comparison with the updates of release 0.1.0 showed the error. |
| `IDLE_CPU_FRACTION` | 0.35 | Read from the samples: the ends lost about 17 s in A's pass, 10 s in its preparation and 3 s in B's passes. The model gives 14, 16 and 4 s. |
| Event loop | 4.4 s per GB, 160 µs per frame | Least squares of the logarithms of the five times below, still with hops of 14 ms |
| Link, `UTILIZATION` | 217 MB/s, 0.9 | Unchanged |

| Fitted time | GB; frames per worker | Model | Measured | Error |
|---|---|---|---|---|
| A, pass with masks | 12.1; 150,000 | 91 s | 101 s | -10% |
| A, four concurrent preparations, from the first start to the last end | 18.4; 119,000 | 116 s | 105 s | +11% |
| B, pass with masks, mean of 5, hops of 5.5 ms | 1.89; 42,000 | 19.0 s | 17.2 s | +10% |
| B, the same with slices of twice the size | 1.89; 22,000 | 15.8 s | 15.6 s | +1% |
| B, the middle of its preparation | 3.63; 47,000 | 23.5 s | 25.7 s | -9% |

| Rejected | Why |
|---|---|
| The thread's CPU time (about 1.3 s per GB and 200 µs per frame) over a fixed utilization | At 55% it fits A's pass, and is 40% too slow for B's. The chosen constants are elapsed times, and three times the thread's CPU time per byte. |
| `IDLE_CPU_FRACTION` as a third free constant | The fit is a little closer at 0.05, which contradicts the samples. |

Five times separate the cost per byte from that per frame only weakly, and the event loop's limit is within 15% of the link's for large slices.
Predictions for small budgets and for faster links are therefore the least certain.

Memory is `Cost.memory_bytes` times the attempts that the coordinator admits, plus 90 MiB. It has no fitted constant. For A's four preparations that is
8,610 MiB, against a measured median of 8,770 and a maximum of 9,010. For its pass it is 6,310 MiB against 7,500, in processes that had held more before.

### Prediction before the next run

Committed before its results existed: 150 machines, 100 million rows, a budget of 12,288 MiB. The only pass with pauses so far is B's last: 18.4 s with 3 of S = 5
paused, where its bytes suggest 15 s. The prediction therefore assumes 40% more time with S paused, in proportion to the count.

| Figure | Predicted |
|---|---|
| Pass with masks; 8 paused; 15 paused | 78; 95; 109 s |
| Pass without masks, 8 paused | 212 s |
| Last pass without masks | 155 s |
| Update | 6.3 s |
| Upload and validation | 71 s |
| Preparation, per pass, in a long one | 86 s |
| Peak memory | 11,020 MiB |

### The outcome

| Figure | Measured | Error of that prediction | With the refitted pause factor |
|---|---|---|---|
| Pass with masks | 85.7 s | -9% | |
| With 8 paused | 110 s | -14% | 100 s, -9% |
| With 15 paused | 168 s | -35% | 156 s, -7% |
| Pass without masks, 8 paused | 300 s | -29% | 224 s, -25% |
| Last pass without masks | 202 s | -23% | |
| Update; 8 paused; 15 paused | 6.5; 10; 5.4 s | -3%; -37%; +17% | |
| Preparation for 245 million row-passes, 8 paused | 333 s | -24% | 269 s, -19% |
| Upload and validation | 165 s | -57% | |
| Peak memory | 11,265 MiB | -2% | |

The linear pause factor was wrong. The passes took 1.28 and 1.96 times as long as without pauses, so the factor is now 1 + (paused / S)².
Its coefficient and its exponent were both fitted to these two passes, which therefore do not validate it. It gives 1.36 for B's pass, where about 1.23 was measured.
No other constant changed. Two preparations ran during the upload, which the model does not consider.

The passes without masks are the largest miss, and no fitted run had one. The last sent 40.6 kB per row where its programs count 34.5, which is more than
half of its error. The count assumes one run per slice and no spare epoch; I did not verify that these explain the difference. The pause factor was fixed before
these two passes were known. They have nearly the same error with and without pauses, which supports it. I did not refit to them, so that they remain a test.

## CPU time in the model

The event loop's constants above were elapsed times, so 10 Gbit/s links predicted no gain at all, and frames cost no core time. Both matter for
one-core machines. The fitted runs are now B and the run of the previous section, C. The test that reproduced a fitted run is gone.

| Constant | Value | Source |
|---|---|---|
| Worker; of that, the event loop; per frame | 6 s per GB; 2.25; 140 µs | B's two slice sizes, rounded to fit C. They give 79 and 189 core-seconds for C's passes without pauses, against 81 and 206. |
| `NETWORK_FRAME_BYTES` | 32 KiB | The hosts' time outside the workers in B and C, at the cost per GB of plain TCP |
| `OVERLAP_EXPONENT` | 3 | In C the three resources were each busy for 41 to 48 s, yet the middle of the pass reached only about 0.8 of the link. A maximum cannot express that. |
| `IDLE_CPU_FRACTION` | 0.45 | The rest of C's two passes without pauses |
| `UNMASKED_PASS_FACTOR` | 1.15 | C's passes without masks sent 13% and 18% more than counted. Without the factor the model was 19% and 16% too short. |

| Run | Pass | Model | Measured |
|---|---|--:|--:|
| C, fitted | With masks; without and 8 paused; last | 84; 280; 194 s | 86; 300; 202 s |
| A, at the default link rate | With masks; their preparation | 92; 123 s | 101; 105 s |
| 40 machines, T = S = 4 | With masks; without; last and 2 paused | 27; 74; 84 s | 30; 69; 63 s |

I knew the last two runs while choosing the constants, so they are a weak test. Their bytes and frames were counted by the programs of 60adf04.
The pause factor is too high for the 40 machines' last pass, by which the model misses it by 32%.

### Calibration for the faster code

`benchmarks/local_work.py --rows 31000000` ran at 60adf04 and 079162a at the same time on one core, three times, on an overloaded machine.

| Batch | CPU s before | After | Ratio per byte sent |
|---|---|---|--:|
| With masks | 7.4, 8.1, 8.4 | 7.0, 6.3, 7.4 | 0.88 |
| Without | 17.0, 19.5, 18.9 | 14.3, 11.1, 14.6 | 0.86 |

[slice-frames.md](slice-frames.md) has 0.84 and 0.92 for the transport. One pair of jobs on 16 local workers, at 4d40a48, showed no gain per byte.
I scaled all three CPU times by about 0.88. The scheduler's and the early batches' gains are only predicted, and changed no constant.

### Prediction before the full-size run

With the default options, for 600 million rows on 300 machines with 12,288 MiB and 15 workers paused: 237 s for a pass with masks, and 547 s without.

They took 244 and 429 s. [full-size-slices.md](full-size-slices.md#the-error-of-plan) has the prediction for that run's network, and why `UNMASKED_PASS_FACTOR` was then deleted.

## Calibration for engines

For the [run with engines](full-size-table.md), `plan` was 28% too short with masks and 16% without. On 20 machines it had been up to 42% too long.

| Constant | Before | Now | Source |
|---|--:|--:|---|
| Worker, core-s per GB | 5.3 | 4.1 | That run's two passes took a worker 438 and 627 core-seconds, for 31 and 65 GB in 594,000 and 686,000 frames. Two equations give 4.1 s per GB and 523 µs per frame. |
| Per frame, µs | 120 | 450 | The same, less an assumed 14% for [polling at intervals](cycles-per-byte.md#polling-at-intervals) and fewer concurrent batches |
| Of the worker's time, on event loops | 1.95 | 3.0 | Three quarters, as in that run |
| `PAUSE_SLOWDOWN` | 1 | 0.5 | Emulated sites kept 0.62 to 0.70 of their rate with S paused, and 0.94 with 5%. The factor was 1.25 for the main job, and is now 1.13. |

No constant was fitted to the passes' durations. With 523 µs the model gives 247 and 410 s for the measured 297 and 482, and 268 and 437 s with the 3.5 cores that the hypervisor left.
The same constants would overestimate release 0.3.0 by 39 and 21%, so the cost of a frame is no property of the machine alone.

| Prediction for 8 cores, 19,660 MiB and 10 Gbit/s, 5% paused, 20 iterations | With masks | Without |
|---|--:|--:|
| The default CPU times | 25 min | 40 min |
| About those of the loopback benchmark: 2.9 s per GB, 2 of them on the loops, and 125 µs per frame | 15 min | 28 min |

`plan` takes about 7 CPU seconds for a group of 150. I suspected the cache of `build_shallow_conversion_circuit`, but it has only two misses. Two thirds of the time compile 26 distinct circuits.
