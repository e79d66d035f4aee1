# Speed changes, measured one at a time

This file covers thirteen speed changes. To attribute a gain or a loss to each, each was timed against its
parent commit. The figures are the change's median over the parent's median. They come from different workloads, so
they must not be multiplied.

| Change | Row-passes/s | Bytes | CPU | Peak memory | Result |
|---|--:|--:|--:|--:|---|
| 1. Reuse freed buffers | 1.03 | 1.00 | 0.97 | 0.93 | Small gain, near the noise |
| 2. Two batches in flight | 0.88 | 1.00 | 1.27 | 0.84 | Negative |
| 3. Send nothing the receiver does not need | 1.10 | 0.95 | 0.96 | 1.05 | Gain under pauses |
| 4. Seeds | 1.11 | 0.89 | 0.93 | 1.11 | Gain; timing near the noise |
| 5. Self-dealt pads | 1.10 | 0.92 | 0.88 | 1.12 | Fewer bytes; timing within the noise |
| 6. Two-level comparator | 1.54 | 1.00 | 0.65 | 1.00 | Gain; size uncertain |
| 7. Logarithmic subtraction in the division | 1.46 | 0.99 | 0.68 | 0.97 | Gain in the update only |
| 8. Denser conversion code over F_p | 1.09 | 0.98 | 0.95 | 0.95 | Fewer bytes; timing within the noise |
| 9. Expand pads when their hop begins | 0.95 | 1.00 | 1.05 | 0.78 | Less memory; timing within the noise |
| 10. A resumed worker derives its dealt shares | 1.29 | 0.99 | 1.02 | 1.03 | Gain under pauses |
| 11. Keep all freed memory while busy | 1.01 | 1.00 | 1.00 | 0.99 | Within the noise |
| 12. Size batches by one batch's backlog | 1.42 | 1.00 | 0.70 | 1.49 | Gain, for more memory |
| 13. Three batches in flight | 0.99 | 1.00 | 1.08 | 1.08 | No gain on loopback; probably negative |

The last two sections list the changes that were not measured, and give the core time of a group of 150 workers.

## Method

Both commits were built in their own virtual environments on an otherwise idle 32-core machine (AMD EPYC), and run
alternately, parent first, three times each, with no warm-up. The tables list all runs in execution order. All 78
runs were verified against centralized Lloyd. All processes ran on that one machine, over loopback.

```sh
python3 -m venv .venv && .venv/bin/pip -q install uv && .venv/bin/uv pip install -q -p .venv .
```

The machine is virtual, and its host has other tenants. *CPU wait* is the time that its virtual CPUs waited for the
host during a run; runs with a large value are slow. Each comparison used a fresh machine, so timings are comparable
only within a table: `72c023b` has a median of 83,782 row-passes/s in table 4 and 64,668 in table 5.

Bytes, assignment bytes (the `assign/*` stages) and core-µs are per row-pass. Peak MiB is the largest worker's.
One iteration has two passes, and the batch count covers both.

Changes 1 to 5 use 31 workers, one per core, a workload meant to be bound by bytes. With 2,000,000 rows and a
1024 MiB budget it took 30 s and had only 2 batches per pass. Changes 2 to 5 therefore use 1,600,000 rows and
384 MiB, for at least 4 batches per pass. Changes 6 and 7 use the production group of 150 workers with few rows, a
workload that is bound by hops. Changes 8 to 13 use 31 workers and 384 MiB, with 800,000 rows (1,600,000 for change 13).

## 1. Reuse freed buffers

`7b06376` against its parent `799dcc5`.

```sh
coded-kmeans benchmark --workers 31 --privacy-threshold 3 --fault-threshold 3 \
    --rows 2000000 --iterations 1 --holders 8 --worker-memory 1024 --json
```

| Commit | Row-passes/s | Bytes | Assignment bytes | Core-µs | Peak MiB | Passes (s) | Update (s) | Batches | CPU wait (s) |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| parent | 109,570 | 22,491 | 22,446 | 224.6 | 856 | 21.31, 13.00 | 0.81 | 4 | 28.2 |
| change | 131,692 | 22,491 | 22,446 | 182.7 | 793 | 15.92, 12.46 | 0.80 | 4 | 14.3 |
| parent | 129,797 | 22,491 | 22,446 | 188.9 | 881 | 16.02, 13.07 | 0.71 | 4 | 1.3 |
| change | 135,617 | 22,491 | 22,446 | 178.1 | 785 | 15.52, 12.12 | 0.77 | 4 | 8.0 |
| parent | 130,910 | 22,491 | 22,446 | 188.8 | 851 | 15.97, 12.91 | 0.71 | 4 | 0.8 |
| change | 133,908 | 22,491 | 22,446 | 183.7 | 797 | 15.82, 12.38 | 0.71 | 4 | 0.3 |

The ranges do not overlap, but the gap between them is 0.6%, and the parent's first run had CPU wait. The pair with
the least CPU wait gives 1.02. Peak memory is 7% lower.

## 2. Two batches in flight

`3a4da3e` against its parent `7b06376`.

```sh
coded-kmeans benchmark --workers 31 --privacy-threshold 3 --fault-threshold 3 \
    --rows 1600000 --iterations 1 --holders 8 --worker-memory 384 --json
```

| Commit | Row-passes/s | Bytes | Assignment bytes | Core-µs | Peak MiB | Passes (s) | Update (s) | Batches | CPU wait (s) |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| parent | 65,265 | 22,515 | 22,449 | 247.3 | 367 | 18.55, 27.09 | 1.40 | 8 | 476.2 |
| change | 55,194 | 22,551 | 22,455 | 307.7 | 311 | 34.57, 20.42 | 1.76 | 20 | 642.1 |
| parent | 102,972 | 22,515 | 22,449 | 204.4 | 364 | 17.09, 11.81 | 0.95 | 8 | 74.1 |
| change | 93,357 | 22,551 | 22,455 | 254.3 | 302 | 17.80, 14.57 | 0.75 | 20 | 9.8 |
| parent | 117,317 | 22,515 | 22,449 | 194.5 | 367 | 14.05, 11.38 | 0.77 | 8 | 2.1 |
| change | 90,869 | 22,551 | 22,455 | 259.0 | 307 | 17.47, 15.88 | 0.75 | 20 | 43.8 |

**Two batches in flight are slower here**, in all three pairs (0.85, 0.91, 0.77), and use more CPU. The ranges overlap
because the first pair had heavy CPU wait; without it they do not. The change divides the memory budget between two
batches, so a pass takes 10 batches in place of 4, and each batch has a fixed number of messages. That is the likely
cause; it was not isolated. This workload is unfavorable to the change: loopback has no link latency to overlap, each
worker has one core, and the budget is small. The change needs a measurement on a real network, with the production
memory budget, before it counts as a gain.

## 3. Send nothing the receiver does not need

`0e80cd1` against its parent `3a4da3e`.

```sh
coded-kmeans benchmark --workers 31 --privacy-threshold 3 --fault-threshold 3 \
    --rows 1600000 --iterations 1 --holders 8 --worker-memory 384 --paused-workers 2 --pause-seconds 1 --json
```

| Commit | Row-passes/s | Bytes | Assignment bytes | Core-µs | Peak MiB | Passes (s) | Update (s) | Batches | CPU wait (s) |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| parent | 61,602 | 22,586 | 22,489 | 291.6 | 328 | 28.06, 21.14 | 1.55 | 20 | 27.7 |
| change | 73,299 | 21,379 | 21,288 | 262.2 | 345 | 23.73, 17.79 | 1.11 | 20 | 9.1 |
| parent | 68,162 | 22,640 | 22,544 | 265.8 | 362 | 24.83, 19.88 | 1.09 | 20 | 3.1 |
| change | 75,572 | 21,351 | 21,261 | 258.2 | 323 | 22.51, 17.55 | 1.01 | 20 | 1.7 |
| parent | 67,891 | 22,552 | 22,455 | 269.5 | 316 | 24.66, 20.10 | 1.15 | 20 | 1.7 |
| change | 74,740 | 21,391 | 21,300 | 258.9 | 349 | 23.27, 17.43 | 1.11 | 20 | 2.0 |

The ranges do not overlap. Peak memory varies more between runs than between the commits. The change was not measured
without pauses.

## 4. Seeds

`72c023b` against its parent `76402f7`.

```sh
coded-kmeans benchmark --workers 31 --privacy-threshold 3 --fault-threshold 3 \
    --rows 1600000 --iterations 1 --holders 8 --worker-memory 384 --json
```

| Commit | Row-passes/s | Bytes | Assignment bytes | Core-µs | Peak MiB | Passes (s) | Update (s) | Batches | CPU wait (s) |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| parent | 55,512 | 26,707 | 26,590 | 372.0 | 378 | 32.20, 20.52 | 3.77 | 10 | 264.9 |
| change | 77,446 | 23,892 | 23,792 | 301.5 | 437 | 21.00, 17.07 | 2.03 | 8 | 39.6 |
| parent | 75,635 | 26,707 | 26,590 | 316.2 | 383 | 21.50, 17.70 | 1.93 | 10 | 17.0 |
| change | 83,782 | 23,892 | 23,792 | 292.6 | 419 | 19.17, 15.86 | 1.96 | 8 | 6.0 |
| parent | 80,829 | 26,707 | 26,590 | 303.6 | 376 | 19.89, 16.59 | 1.81 | 10 | 2.1 |
| change | 87,240 | 23,892 | 23,792 | 286.2 | 391 | 18.35, 15.50 | 1.86 | 8 | 1.9 |

The byte counts are identical in every run of a commit. The candidate is faster in all three pairs, but the ranges
overlap. The two pairs with little CPU wait give 1.11 and 1.08. Fewer bytes also permit larger batches (4 per pass in
place of 5), which is part of the gain and raises peak memory.

## 5. Self-dealt pads

`b29b8de` against its parent `72c023b`.

```sh
coded-kmeans benchmark --workers 31 --privacy-threshold 3 --fault-threshold 3 \
    --rows 1600000 --iterations 1 --holders 8 --worker-memory 384 --json
```

| Commit | Row-passes/s | Bytes | Assignment bytes | Core-µs | Peak MiB | Passes (s) | Update (s) | Batches | CPU wait (s) |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| parent | 63,340 | 23,892 | 23,792 | 345.9 | 435 | 26.30, 19.33 | 3.61 | 8 | 164.2 |
| change | 71,313 | 22,059 | 21,968 | 301.1 | 459 | 22.38, 18.39 | 2.74 | 8 | 138.1 |
| parent | 68,597 | 23,892 | 23,792 | 323.4 | 419 | 22.62, 20.27 | 2.25 | 8 | 112.3 |
| change | 62,163 | 22,059 | 21,968 | 329.7 | 478 | 24.42, 22.46 | 2.98 | 8 | 223.1 |
| parent | 64,668 | 23,892 | 23,792 | 341.2 | 427 | 23.69, 20.99 | 3.34 | 8 | 137.6 |
| change | 85,901 | 22,059 | 21,968 | 274.7 | 482 | 19.51, 14.78 | 1.83 | 8 | 23.4 |

The byte counts are identical in every run of a commit. **The timing gain is within the noise**: five of the six runs
had over 100 s of CPU wait, the candidate lost one pair (1.13, 0.91, 1.33), and its range contains the parent's. Peak
memory is 12% higher, and exceeds the 384 MiB budget by up to 98 MiB.

## 6. Two-level comparator

`0c5a9af` against its parent `b29b8de`.

```sh
coded-kmeans benchmark --workers 150 --privacy-threshold 15 --fault-threshold 15 \
    --rows 500000 --iterations 1 --holders 4 --json
```

| Commit | Row-passes/s | Bytes | Assignment bytes | Core-µs | Peak MiB | Passes (s) | Update (s) | Batches | CPU wait (s) |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| parent | 6,823 | 42,415 | 39,770 | 3923.3 | 246 | 55.06, 40.56 | 49.52 | 2 | 644.2 |
| change | 12,708 | 42,290 | 40,240 | 2345.1 | 248 | 23.05, 16.03 | 37.83 | 2 | 10.3 |
| parent | 9,626 | 42,415 | 39,770 | 3176.7 | 247 | 37.14, 29.09 | 36.00 | 2 | 1.8 |
| change | 16,662 | 42,290 | 40,240 | 1833.6 | 247 | 18.20, 12.51 | 27.64 | 2 | 0.3 |
| parent | 11,712 | 42,415 | 39,770 | 2635.0 | 253 | 29.64, 24.79 | 29.23 | 2 | 0.3 |
| change | 14,810 | 42,290 | 40,240 | 2073.8 | 252 | 19.29, 14.48 | 32.02 | 2 | 0.3 |

The ranges do not overlap, but both are wide: the pairs give 1.86, 1.73 and 1.26, and the parent's first run had heavy
CPU wait. The passes take about half the time, for 1.2% more assignment bytes. With one small batch per pass, this
workload overstates the gain for large batches. No run compares the two comparators on a workload that is bound by
bytes.

## 7. Logarithmic subtraction in the division

`0917aa0` against its parent `0c5a9af`.

```sh
coded-kmeans benchmark --workers 150 --privacy-threshold 15 --fault-threshold 15 \
    --rows 500000 --iterations 1 --holders 4 --json
```

| Commit | Row-passes/s | Bytes | Assignment bytes | Core-µs | Peak MiB | Passes (s) | Update (s) | Batches | CPU wait (s) |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| parent | 11,645 | 42,290 | 40,240 | 2610.8 | 261 | 27.35, 18.37 | 38.42 | 2 | 45.6 |
| change | 17,310 | 41,976 | 40,240 | 1737.6 | 245 | 23.04, 17.65 | 15.01 | 2 | 16.0 |
| parent | 12,126 | 42,290 | 40,240 | 2516.3 | 246 | 24.95, 16.96 | 38.93 | 2 | 27.2 |
| change | 17,743 | 41,976 | 40,240 | 1709.1 | 246 | 23.73, 16.41 | 14.51 | 2 | 6.5 |
| parent | 12,733 | 42,290 | 40,240 | 2413.5 | 253 | 23.60, 15.81 | 37.29 | 2 | 3.7 |
| change | 18,156 | 41,976 | 40,240 | 1674.4 | 252 | 23.09, 16.31 | 13.67 | 2 | 1.9 |

The ranges do not overlap. The update falls from 38.4 s to 14.5 s, and the assignment bytes are unchanged. The
update's cost does not grow with the row count, so the throughput ratio applies only to a job this small.

## 8. Denser conversion code over F_p

`702ce54` against its parent `790e659`.

```sh
coded-kmeans benchmark --workers 31 --privacy-threshold 3 --fault-threshold 3 \
    --rows 800000 --iterations 1 --holders 8 --worker-memory 384 --json
```

| Commit | Row-passes/s | Bytes | Assignment bytes | Core-µs | Peak MiB | Passes (s) | Update (s) | Batches | CPU wait (s) |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| parent | 57,947 | 22,575 | 22,407 | 394.4 | 172 | 13.60, 11.73 | 1.04 | 16 | 62.7 |
| change | 57,521 | 22,144 | 21,976 | 383.7 | 162 | 13.85, 11.75 | 0.98 | 16 | 73.3 |
| parent | 61,289 | 22,575 | 22,407 | 372.9 | 173 | 13.58, 10.46 | 0.84 | 16 | 33.8 |
| change | 67,038 | 22,125 | 21,958 | 353.1 | 163 | 12.10, 9.91 | 0.83 | 16 | 3.4 |
| parent | 69,823 | 22,575 | 22,407 | 348.6 | 173 | 11.68, 9.55 | 0.78 | 16 | 1.6 |
| change | 70,462 | 22,138 | 21,970 | 346.9 | 167 | 11.45, 9.44 | 0.79 | 16 | 1.5 |

Bytes fall by 1.9% and peak memory by 5%, with ranges that do not overlap. **The timing gain is within the noise**: the
pairs give 0.99, 1.09 and 1.01, and the 1.09 compares runs with unequal CPU wait. The predicted reduction for 150
workers, from 42.8 to 40.6 kB, was not measured here.

## 9. Expand pads when their hop begins

`790e659` against its parent `4661728`.

```sh
coded-kmeans benchmark --workers 31 --privacy-threshold 3 --fault-threshold 3 \
    --rows 800000 --iterations 1 --holders 8 --worker-memory 384 --json
```

| Commit | Row-passes/s | Bytes | Assignment bytes | Core-µs | Peak MiB | Passes (s) | Update (s) | Batches | CPU wait (s) |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| parent | 51,800 | 22,587 | 22,419 | 418.2 | 225 | 15.71, 12.32 | 1.48 | 16 | 122.5 |
| change | 60,052 | 22,572 | 22,404 | 382.5 | 175 | 13.55, 10.93 | 0.94 | 16 | 27.8 |
| parent | 66,318 | 22,576 | 22,408 | 357.3 | 221 | 12.28, 9.81 | 0.80 | 16 | 9.0 |
| change | 63,109 | 22,571 | 22,403 | 375.3 | 173 | 12.43, 10.73 | 0.85 | 16 | 12.6 |
| parent | 68,481 | 22,590 | 22,422 | 355.6 | 217 | 11.81, 9.65 | 0.79 | 16 | 5.2 |
| change | 68,343 | 22,580 | 22,412 | 359.2 | 169 | 11.92, 9.61 | 0.77 | 16 | 1.3 |

Peak memory falls by 22% at the same batch count, and the ranges do not overlap. The median rate is 5% lower, which is
within the noise: the pairs give 1.16, 0.95 and 1.00.

## 10. A resumed worker derives its dealt shares

`c217bf5` against its parent `84c1e8e`.

```sh
coded-kmeans benchmark --workers 31 --privacy-threshold 3 --fault-threshold 3 \
    --rows 800000 --iterations 1 --holders 8 --worker-memory 384 --paused-workers 3 --pause-seconds 5 --json
```

| Commit | Row-passes/s | Bytes | Assignment bytes | Core-µs | Peak MiB | Passes (s) | Update (s) | Batches | CPU wait (s) |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| parent | 49,668 | 19,079 | 20,118 | 331.1 | 212 | 16.27, 13.87 | 0.97 | 16 | 8.2 |
| change | 64,288 | 19,147 | 19,967 | 316.6 | 256 | 12.36, 10.66 | 0.87 | 16 | 1.8 |
| parent | 49,689 | 19,241 | 20,126 | 311.7 | 253 | 15.82, 14.29 | 0.92 | 16 | 1.6 |
| change | 63,425 | 19,097 | 19,965 | 319.2 | 247 | 12.42, 10.76 | 0.83 | 16 | 2.0 |
| parent | 49,778 | 19,267 | 20,124 | 307.1 | 249 | 15.85, 14.26 | 0.91 | 16 | 0.8 |
| change | 64,563 | 19,134 | 19,974 | 314.4 | 257 | 12.25, 10.68 | 0.83 | 16 | 0.8 |

The rate rises by 29%, and the ranges are narrow and do not overlap. CPU time and peak memory differ within the noise.
The change was not measured without pauses. In all six runs the reported total is below the assignment bytes, which it
should include. The two count different things: a stage counts what it queues, and the total leaves out the frames
that were still queued for a paused worker when their attempt ended.

## 11. Keep all freed memory while busy

`aa857cd` against its parent `74962ef`.

```sh
coded-kmeans benchmark --workers 31 --privacy-threshold 3 --fault-threshold 3 \
    --rows 800000 --iterations 1 --holders 8 --worker-memory 384 --json
```

| Commit | Row-passes/s | Bytes | Assignment bytes | Core-µs | Peak MiB | Passes (s) | Update (s) | Batches | CPU wait (s) |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| parent | 74,428 | 22,575 | 22,427 | 328.4 | 259 | 11.38, 8.09 | 0.84 | 12 | 18.7 |
| change | 82,046 | 22,579 | 22,430 | 298.4 | 253 | 9.56, 7.98 | 0.75 | 12 | 4.4 |
| parent | 84,079 | 22,579 | 22,431 | 292.6 | 256 | 9.47, 7.61 | 0.74 | 12 | 1.4 |
| change | 85,348 | 22,581 | 22,433 | 294.0 | 251 | 9.43, 7.52 | 0.75 | 12 | 0.9 |
| parent | 83,986 | 22,584 | 22,436 | 294.4 | 251 | 9.42, 7.62 | 0.79 | 12 | 3.7 |
| change | 85,021 | 22,585 | 22,436 | 291.8 | 264 | 9.33, 7.62 | 0.78 | 12 | 4.0 |

**The gain is within the noise**: the ranges overlap, and the two pairs with little CPU wait give 1.02 and 1.01. The
change applies to arrays above 32 MiB, which are probably rare with a 384 MiB budget. This workload therefore says
little about its effect with the default budget.

## 12. Size batches by one batch's backlog

`cdbeff9` against its parent `c217bf5`.

```sh
coded-kmeans benchmark --workers 31 --privacy-threshold 3 --fault-threshold 3 \
    --rows 800000 --iterations 1 --holders 8 --worker-memory 384 --json
```

| Commit | Row-passes/s | Bytes | Assignment bytes | Core-µs | Peak MiB | Passes (s) | Update (s) | Batches | CPU wait (s) |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| parent | 65,496 | 21,924 | 21,757 | 369.9 | 162 | 12.41, 10.02 | 0.85 | 16 | 13.8 |
| change | 87,463 | 21,851 | 21,723 | 272.9 | 244 | 9.14, 7.27 | 0.83 | 8 | 20.5 |
| parent | 62,442 | 21,911 | 21,744 | 371.5 | 168 | 13.12, 10.33 | 0.91 | 16 | 29.2 |
| change | 92,754 | 21,847 | 21,720 | 258.9 | 257 | 8.39, 6.79 | 0.80 | 8 | 2.5 |
| parent | 69,497 | 21,896 | 21,729 | 350.5 | 164 | 11.65, 9.51 | 0.77 | 16 | 0.9 |
| change | 95,695 | 21,880 | 21,753 | 259.8 | 240 | 8.27, 6.69 | 0.77 | 8 | 0.8 |

The ranges do not overlap. The pair with the least CPU wait gives 1.38. A pass takes 4 batches in place of 8. Peak
memory is 49% higher, and remains within the budget.

## 13. Three batches in flight

`f6a1fcb` against its parent `332a2fe`.

```sh
coded-kmeans benchmark --workers 31 --privacy-threshold 3 --fault-threshold 3 \
    --rows 1600000 --iterations 1 --holders 8 --worker-memory 384 --json
```

| Commit | Row-passes/s | Bytes | Assignment bytes | Core-µs | Peak MiB | Passes (s) | Update (s) | Batches | CPU wait (s) |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| parent | 76,863 | 21,821 | 21,736 | 284.7 | 256 | 21.68, 17.49 | 1.15 | 16 | 167.3 |
| change | 79,460 | 21,800 | 21,705 | 293.6 | 265 | 20.88, 17.04 | 0.97 | 20 | 80.6 |
| parent | 93,351 | 21,816 | 21,731 | 256.1 | 244 | 17.95, 14.36 | 0.82 | 16 | 12.4 |
| change | 92,006 | 21,796 | 21,701 | 274.6 | 261 | 18.06, 14.97 | 0.84 | 20 | 3.2 |
| parent | 99,454 | 21,824 | 21,739 | 250.6 | 245 | 16.61, 13.53 | 0.83 | 16 | 3.0 |
| change | 92,827 | 21,817 | 21,722 | 276.9 | 267 | 17.82, 14.68 | 0.88 | 20 | 6.5 |

**Three batches in flight give no gain here, and probably a small loss.** The rate ranges overlap; the two pairs with
little CPU wait give 0.99 and 0.93. CPU time is higher in all three pairs (1.03, 1.07, 1.10). The commit also lowers the
backlog's fraction of the budget from 0.5 to 0.45, and a pass takes 10 batches in place of 8. The change is meant for
links of limited bandwidth, which this workload does not have.

## Changes that were not measured

These comparisons were planned and not run, for lack of time. This file attributes no gain to the changes.

- `5e1d564`, Stagger the batches and fill large segments.
- `f976423`, Copy large arrays off the event loop.

Other speed changes, such as `4aff22b` (Start a further batch while one is blocked) and `a7c7258` (Connect the home
group to the other groups in advance), were not timed against their parents here either.

## Core time of the production group on loopback

One run of `8261941`, with one batch per pass, on the same kind of machine (32 cores, 128 GiB). It was verified against
centralized Lloyd.

```sh
coded-kmeans benchmark --workers 150 --privacy-threshold 15 --fault-threshold 15 \
    --rows 4400000 --iterations 1 --holders 8 --worker-memory 2700 --json
```

| Commit | Row-passes/s | Bytes | Assignment bytes | Core-µs | Peak MiB | Passes (s) | Update (s) | Batches | CPU wait (s) |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `8261941` | 49,536 | 37,636 | 37,431 | 617.2 | 731 | 95.02, 58.97 | 18.90 | 2 | 81.5 |

**The target of at most 250 core-µs per row-pass is not met: the run took 617.** From the seal to the last download
(177.6 s), the workers used 5,415.5 core-seconds and the coordinator 16.2, for 8,800,000 row-passes. The holders' CPU
time is not included. At least 36.9 GiB of memory remained available.

The figure includes one update and the slower first pass. CPU time was not recorded per pass. If all 32 cores were busy
(the average was 30.6), the second pass alone took about 430 core-µs per row, which also exceeds the target. The batches
were smaller than the default budget of 5 GiB permits, and 150 processes shared 32 virtual CPUs; the effect of neither
was isolated.
