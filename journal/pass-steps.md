# Three steps from 41.6 to 33.9 kB per row

The network limits the main job, so the target was at most 34 kB per row in a pass with sums, with no job slower.
The three steps reached **33,903 bytes per row, measured**, and missed the stretch target of 30 kB. On loopback, where bytes
are nearly free, the main job's time did not change, and several small jobs became 4 to 16% slower in the quietest round.
[The rules were then tuned for time](#after-the-tuning): no measured job is slower now, but the pass is under 34 kB only
in the largest batches, and that figure is computed. Separate machines were not measured here.

Figures are for n = 150, T = S = 15, d = 32, k = 64 and 16 bits, unless stated.

## Each step by itself

Bytes per row of a pass with sums, and its hops, are computed by `predict_batch_cost` at each commit. The workers' counters
were within 0.5% of it in the runs below at n = 150.

| Commit | Step | 100,000 rows | 985,920 rows | 1,971,840 rows | 7,887,360 rows | Hops at those sizes |
|---|---|--:|--:|--:|--:|---|
| `b07ddc0` | Before | 42,021 | 41,619 | 41,600 | 41,583 | 229, 229, 229, 229 |
| `ab373db` | Tournament on differences | 42,021 | 40,615 | 40,317 | 39,837 | 229, 241, 253, 313 |
| `e041a08` | [Triple products](triple-products.md) | 40,452 | 38,888 | 38,581 | 38,095 | Unchanged |
| `60ae177` | [Rotation code](rotation-code.md) | 40,452 | 34,353 | 34,046 | 33,562 | Unchanged |

The tournament buys bytes with depth only where a hop saves a worker more than `HOP_PRICE_BYTES`, so its gain grows with
the batch. One run of `7e89998` on 150 real workers, with one batch of 1,971,840 rows, sent 66,851,705,687 bytes in the
first pass: 33,903 per row. It ran on a shared machine, with a peak of 342 MiB per worker, so I tried no larger batch there.
At 985,920 rows the pass is still above 34 kB.

## Time

`b07ddc0` and `7e89998` ran alternately, without warm-up, on an otherwise idle 32-core virtual machine (AMD EPYC), over
loopback. `7e89998` has the three steps and the wire checksums. *No rotation* is that commit with `MAXIMUM_BIT_COUNT = 0`.
Every run matched centralized Lloyd. Other tenants disturbed the first two rounds: *CPU wait* is the time that the virtual
CPUs waited for the host, over a commit's whole round.

```sh
coded-kmeans benchmark --workers 150 --privacy-threshold 15 --fault-threshold 15 \
    --rows 985920 --holders 1 --worker-memory 1024 --json
```

Stage times are a worker's mean, summed over both passes. *Conversion* is the opening, the deals and the adders.

| Run | Passes (s) | Core-µs | Assignment bytes per row-pass | Conversion (s) | Tournament (s) | One-hot and sums (s) | Prepare (s) | Upload (s) | CPU wait (s) |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Before | 53.49, 29.36 | 1,455 | 38,774 | 41.5 | 28.8 | 4.4 | 3.7 | 33.1 | 866 |
| After | 36.35, 24.38 | 1,291 | 32,421 | 28.1 | 20.8 | 3.5 | 5.0 | 28.6 | 91 |
| No rotation | 34.55, 24.39 | 1,266 | 36,947 | 29.3 | 19.3 | 3.3 | 3.9 | 22.2 | |
| Before | 30.52, 26.98 | 1,169 | 38,805 | 27.1 | 21.8 | 3.0 | 2.7 | 20.2 | 224 |
| After | 35.64, 28.27 | 1,359 | 32,406 | 29.7 | 22.5 | 3.2 | 5.2 | 32.3 | 380 |
| No rotation | 32.39, 24.37 | 1,195 | 36,942 | 28.1 | 19.2 | 3.1 | 3.3 | 21.6 | |
| Before | 29.78, 21.40 | 1,096 | 38,815 | 26.3 | 16.4 | 2.9 | 2.8 | 20.4 | 1 |
| After | 30.45, 19.92 | 1,084 | 32,395 | 23.5 | 17.4 | 2.9 | 3.8 | 22.6 | 2 |
| No rotation | 28.90, 21.84 | 1,086 | 36,931 | 25.1 | 16.9 | 2.9 | 3.2 | 18.7 | |

The two middle commits were not timed at this size; each step has its own stages, which give its time. In the quiet round:

| Step | Time over two passes |
|---|---|
| Tournament, with its checksums | 0.5 to 1.0 s more: 12 further hops outweigh 12% fewer bytes in that stage |
| Triple products | None: 1.2 s less for the one-hot vectors, and 1.2 s more for the sums |
| Rotation code | 1.6 s less in the conversion, and 0.6 s more to prepare, once per process |

All three are smaller than the spread between the rounds. Validation also chooses the rotation code at this size, and
was slower with it in all three rounds, for no fewer bytes (12,991 against 12,937 per row).

## Other jobs

The same rounds, with one holder and 30,000 rows on 24 workers at T = S = 3, unless stated. Times are from the seal to the
last download, in execution order. The rotation code does not apply to these groups.

| Job | Before (s) | After (s) | Medians | Quiet round | Assignment bytes per row-pass |
|---|--:|--:|--:|--:|--:|
| 10,000 rows | 2.40, 4.28, 2.05 | 2.29, 2.34, 2.19 | -5% | +7% | 30,746 to 30,009 |
| k = 2 | 1.42, 2.69, 1.35 | 1.33, 1.37, 1.31 | -6% | -3% | 727 to 725 |
| k = 37 | 2.47, 4.93, 2.20 | 2.39, 2.43, 2.29 | -3% | +4% | 17,837 to 17,681 |
| k = 256 | 6.54, 6.43, 5.22 | 5.89, 6.16, 5.97 | -7% | +14% | 122,078 to 110,719 |
| d = 1 | 2.67, 2.33, 2.25 | 2.59, 2.67, 2.57 | +11% | +14% | 27,323 to 25,670 |
| d = 129 | 3.46, 3.06, 2.91 | 3.50, 3.48, 3.38 | +14% | +16% | 32,838 to 30,790 |
| 27 bits, the widest scores | 4.10, 3.76, 3.50 | 3.91, 3.94, 3.90 | +4% | +11% | 45,672 to 42,939 |
| 7 workers, T = S = 1 | 4.27, 4.87, 3.53 | 3.41, 3.75, 3.52 | -18% | 0% | 64,098 to 54,150 |
| `demo`, whole process | 4.92, 5.91, 3.85 | 4.01, 4.26, 3.82 | -18% | -1% | |

The medians favor the new commit, because the host disturbed the old one more. I trust the quiet round. Most of the loss is
in the first pass, and single runs of the intermediate commits on a shared machine show two causes:

- The triple products' local arithmetic. The `sums` stage rose from 0.03 to 0.21 s at d = 129, and from 0.04 to 0.39 s at
  k = 256, while the one-hot vectors saved only 0.04 and 0.14 s. The choice counts bytes, not CPU time.
- Building larger circuits, once per process: from 0.64 to 0.89 s at k = 256, mostly for the checksum gates.

These shapes were not timed at n = 150.

## After the tuning

`abf4090` takes triple products only where they outweigh their arithmetic, prices a hop at 1 MiB, and allows larger
batches. It also includes the native transport and fused local operations, so this comparison does not isolate the three
steps. It ran against `b07ddc0` as above, with CPU waits of 43, 25 and 3 s before and 14, 6 and 2 s after. Every run matched.

| Job | `b07ddc0` (s) | `abf4090` (s) | Medians | Assignment bytes per row-pass |
|---|--:|--:|--:|--:|
| 10,000 rows | 2.51, 2.17, 2.18 | 1.89, 1.87, 1.86 | -14% | 30,821 to 30,601 |
| k = 2 | 1.48, 1.36, 1.41 | 1.17, 1.09, 1.14 | -19% | 725 to 727 |
| k = 37 | 2.34, 2.28, 2.28 | 2.03, 1.97, 1.99 | -13% | 17,845 to 17,637 |
| k = 256 | 5.84, 5.47, 5.47 | 5.37, 5.36, 5.21 | -2% | 121,808 to 118,237 |
| d = 1 | 2.35, 2.39, 2.39 | 2.20, 2.17, 2.16 | -9% | 27,354 to 27,128 |
| d = 129 | 3.09, 3.19, 3.04 | 2.83, 2.79, 2.79 | -10% | 32,882 to 32,360 |
| 27 bits | 3.71, 3.57, 3.63 | 3.40, 3.39, 3.28 | -7% | 45,624 to 45,266 |
| 7 workers, T = S = 1 | 3.76, 3.78, 3.72 | 3.64, 3.46, 3.21 | -8% | 64,169 to 56,613 |
| 10,000 rows, n = 150, T = S = 15 | 48.50, 46.64, 43.72 | 35.58, 35.00, 34.20 | -25% | 42,447 to 42,307 |
| `demo`, whole process | 4.14, 4.16, 4.14 | 4.19, 4.22, 4.10 | +1%, ranges overlap | |

Much of the gain is in the update. The first pass alone is level at k = 256, and 3% slower at 27 bits.

The tuning gives bytes back in medium batches. These are computed by `predict_batch_cost` at `abf4090`, not measured:

| Rows per batch | 985,920 | 1,971,840 | 3,943,680 | 7,887,360 | 12,422,592, about the default limit |
|---|--:|--:|--:|--:|--:|
| Bytes per row, with sums | 36,159 | 36,141 | 34,309 | 34,024 | 33,822 |
| Hops | 235 | 235 | 243 | 255 | 273 |

The cost is not monotonic in the batch size. The main job's 25 batches per group average 33,863 B per row, and 4 of them exceed 34 kB.
