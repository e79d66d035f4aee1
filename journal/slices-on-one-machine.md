# Slices on one machine

## Problem

Slices are for clusters whose limit is the network and the pauses. On one machine the limit is CPU time, and every worker handles a frame
of every slice at every step. The goals were 1.2 times the rate of 0.1.0 on 48 workers, and a demo no slower than in 0.2.0. **Both are missed.**

The comparisons alternated the two commits three times, without a warm-up, on virtual machines with 32 AMD EPYC cores that ran nothing else.
Their hosts had other tenants. Cells list the runs in order. Every run matched centralized Lloyd.

## 48 workers, against 0.1.0

```sh
coded-kmeans benchmark --workers 48 --privacy-threshold 7 --fault-threshold 4 --paused-workers 2 --rows 1500000 --json
```

| | 32210c0 (0.1.0) | f6275ea (slices) | Ratio of medians |
|---|---|---|--:|
| Row-passes/s | 59,592; 68,743; 73,847 | 41,977; 53,591; 52,765 | **0.77** |
| Core-µs per row-pass | 399; 338; 330 | 599; 512; 524 | 1.55 |
| kB per row-pass | 32.4 | 40.2 | 1.24 |
| First pass, s | 23.4; 18.6; 17.2 | 33.5; 26.3; 26.3 | 1.41 |
| Last pass, s | 15.8; 14.3; 14.1 | 26.7; 21.5; 21.9 | 1.53 |
| Upload, s | 15.5; 15.1; 12.9 | 40.7; 26.1; 25.0 | 1.73 |
| Peak MiB per worker | 756; 749; 751 | 853; 837; 860 | 1.14 |
| Core-seconds of waiting for the host | 65; 20; 1 | 437; 5; 8 | |

The difference is not that of slices alone: 0.1.0 neither checks answers nor validates uploads. The two paused workers never resume during the job,
so lockstep has nothing to replay.

### After the direct conversion and the other speed changes

The same command and method, on a machine with AVX2 only:

| | 32210c0 (0.1.0) | 0a64b12 | Ratio of medians |
|---|---|---|--:|
| Row-passes/s | 61,372; 66,984; 74,889 | 57,152; 58,906; 66,434 | **0.88** |
| Core-µs per row-pass | 393; 341; 324 | 456; 451; 409 | 1.32 |
| kB per row-pass | 32.4 | 34.9 | 1.08 |
| Update, s | 2.4; 2.2; 2.1 | 1.1; 1.1; 0.9 | 0.48 |
| Upload, s | 15.1; 14.1; 14.1 | 22.9; 22.6; 20.5 | 1.60 |

## 24 workers and small inputs, against 0.2.0

`coded-kmeans benchmark --holders 4 --rows 100000 --json`, with the changes in the first column. Old is 27bf4e7, and new is eecc70c.

| Case | Old row-passes/s | New row-passes/s | Ratio of medians | Old core-µs per row-pass | New core-µs per row-pass | Old kB | New kB |
|---|---|---|--:|---|---|--:|--:|
| k = 64, d = 32 | 42,120; 34,300; 34,990 | 24,492; 37,568; 39,081 | 1.07 | 449; 508; 502 | 679; 534; 523 | 30.2 | 32.5 |
| The same, AVX2 selected | 31,698; 39,784; 29,673 | 34,110; 32,285; 29,781 | 1.02 | 514; 471; 555 | 586; 609; 664 | 30.2 | 32.6 |
| k = 2 | 97,922; 73,627; 100,660 | 75,355; 85,896; 64,290 | 0.77 | 145; 187; 141 | 162; 147; 181 | 0.80 | 1.32 |
| k = 256, 25,000 rows | 6,274; 7,096; 9,307 | 5,335; 6,715; 4,760 | 0.75 | 2,602; 2,665; 2,141 | 3,303; 3,068; 3,675 | 127 | 137 |
| d = 1 | 30,063; 48,859; 49,760 | 44,535; 35,430; 31,067 | 0.73 | 497; 401; 383 | 456; 540; 582 | 26.5 | 28.0 |
| d = 129, 50,000 rows | 18,539; 22,102; 23,372 | 21,782; 19,600; 19,780 | 0.89 | 860; 769; 771 | 875; 950; 931 | 36.9 | 40.6 |
| `--stored-masks` | 28,043; 23,862; 39,576 | 50,349; 40,252; 49,597 | 1.77 | 510; 572; 414 | 394; 441; 373 | 22.3 | 18.9 |

| | Old | New |
|---|---|---|
| `coded-kmeans demo`, s | 4.0; 4.4; 4.2 | 5.3; 4.2; 5.3 |
| Preparation of the stored masks, with the upload, s | 5.4; 6.5; 4.1 | 3.4; 4.3; 3.1 |
| Its kB per row-pass | 18.3 | 14.4 |
| Its MB of disk per worker | 23.4 | 23.5 |
| Peak MiB per worker in the first case | 129; 118; 122 | 170; 169; 169 |

This host was noisy: each round of all cases waited 105 to 296 core-seconds for it, and used 976 to 1,490. Only with stored masks do the old and new ranges of
the rate not overlap. Without them, the median CPU time is 6% to 35% higher in every case.

A `sitecustomize` module called `_kernels.select_instruction_set("avx2")` for the second case. However, this machine offered only the AVX2 and portable kernels.
So **every row is AVX2 without GFNI**, and the first two rows repeat one configuration. The instruction set of the 48-worker machine was not recorded.

## Fewer slices, or fewer steps

The first case above, with one constant changed. The *overloaded* machine ran f6275ea with the GFNI kernels on 28 cores, at a load average of 150 to 220, so only
its CPU times are given. The *dedicated* one is that of the previous section.

| Variant | kB | Peak MiB | Overloaded: core-µs | Dedicated: core-µs | Dedicated: row-passes/s |
|---|--:|--:|---|---|---|
| Unchanged | 32.5 | 170 | 434; 448; 477 | 679; 534; 523 | 24,492; 37,568; 39,081 |
| `UNITS_PER_FRAME_PRICE` × 4: half the slices | 34.6 | 228 | 353; 401; 373 | 562; 525; 574 | 33,101; 34,809; 32,520 |
| The same, with at least one slice per 20,224 units | 33.5 | 197 | | 467; 575; 481 | 42,264; 32,025; 40,371 |
| `UNITS_PER_FRAME_PRICE` × 16: a quarter of the slices | 42.3 | 299 | 367; 400; 354 | | |
| `ROUND_TRIP_PRICE_BYTES` × 4 | 32.5 | 172 | 439; 459; 462 | | |
| `ROUND_TRIP_PRICE_BYTES` / 4 | 31.8 | 170 | 421; 481; 470 | | |

Half the slices saved 17% of the CPU time on the overloaded machine, but gave no higher rate on the dedicated one, for 7% more traffic and a third more memory.
The gain of the third row is smaller than the range of the first. The price of a round trip made no difference. **All constants stay.** `MAXIMUM_MASK_UNITS` was not varied.

## 300 workers

```sh
coded-kmeans benchmark --workers 300 --privacy-threshold 15 --fault-threshold 15 --rows 200000 \
    --paused-workers 15 --worker-memory 1024 --json
```

This ran once at eecc70c, with 40 holders, 32 features, 64 clusters and one iteration, in two groups of 150. It used 28 cores of the overloaded machine, whose load average was 110
before the run and up to 410 during it. So it tests correctness under overload, and its times are no benchmark.

It **matched centralized Lloyd**. The coordinator logged no abandoned attempt and no warning, no worker restarted, and nothing was repaired after the seal.

| | |
|---|---|
| Start-up | 49 s |
| Upload and validation | 278 s |
| From the seal to the last download | 95.4 s |
| Passes; update; download | 35.8 and 23.6 s; 15.6 s; 22.3 s |
| Per row-pass | 90.5 kB and 5.4 core-ms |
| Peak per worker | 195 MiB |

The traffic is 2.5 times that of the lockstep run on 800,000 rows in [checks-cost.md](checks-cost.md).
Of each row-pass's bytes, the slices' pads take 20.1 kB, and the update and transfers 2.7 kB.

## 300 local workers with release 0.5.0

```sh
coded-kmeans benchmark --workers 300 --privacy-threshold 15 --fault-threshold 15 --rows 100000 --holders 13 \
    --iterations 2 --paused-workers 15 --pause-seconds 5 --seed 20270110
```

Commit 1a495471 and 1244745 ran alternately on 32 otherwise idle virtual cores of an AMD EPYC. The first run waited for the host's CPUs.

| Seconds | The command | Uploads | From the seal to the last download | Updates |
|---|---|---|---|---|
| 1a495471, all verified | 257; 198; 208 | 52; 49; 49 | 165; 111; 124 | 3.9 to 9.0 |
| 1244745 | Ended after 330, three times | | | |

The runs of 1244745 left no output, so there is no ratio. An earlier run of 9b9d3660 with 40 holders on only 12 cores failed at its seal, which 67adc2a7 addresses.

### 40 holders and 20 iterations

The wheel of 0f6f4e4d then ran the same command **once** with `--iterations 20`, the default 40 holders and seed 0, outside the checkout, on 32 nearly idle virtual cores of an Intel Xeon.
**The centers and labels of all 20 iterations matched centralized Lloyd**, and no worker restarted.

| Uploads | From the seal to the last download | Passes: the first; the others; the last | Updates | Downloads | Batches; repeated runs |
|--:|--:|--:|--:|--:|--:|
| 76 s | 572 s | 40; 20 to 27; 13 s | 2.4 to 4.2 s | 21 s | 126; 348 |
