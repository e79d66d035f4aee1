# The final commit against the baseline

The speed changes were timed on different workloads, so [their ratios](speed-levers.md) do not give the total gain.
This comparison measures the total on one workload: **1.37 times the row-passes per second, with 24% fewer bytes**.

## Method

- Baseline: `411b9e88d4b6f6a4365cf13bbddc0903115257d3`, the tag `baseline`.
- Final: `eec13a800a1dccbcc67c32ade414d73a86913eea`, the head of `main` when the measurement started.

Both commits were built in their own virtual environments on an otherwise idle 32-core virtual machine (AMD EPYC), and
run alternately, baseline first, three times each, with no warm-up. All processes ran on that machine, over loopback,
with no paused workers.

```sh
python3 -m venv .venv && .venv/bin/pip -q install uv && .venv/bin/uv pip install -q -p .venv .
.venv/bin/coded-kmeans benchmark --workers 150 --privacy-threshold 15 --fault-threshold 15 \
    --rows 1000000 --iterations 1 --holders 4 --json
time .venv/bin/coded-kmeans demo
```

Bytes, assignment bytes (the `assign/*` stages) and core-µs are per row-pass. Peak MiB is the largest worker's. The
batch count covers both passes. *Demo* is the wall time of the demo's process, and *wall* covers both commands.
*CPU wait* is the time that the virtual CPUs waited for the host, which has other tenants.

## All runs, in execution order

All six benchmarks and all six demos matched centralized Lloyd.

| Commit | Row-passes/s | Bytes | Assignment bytes | Core-µs | Peak MiB | Passes (s) | Update (s) | Batches | Upload (s) | Demo (s) | Wall (s) | CPU wait (s) |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `411b9e8` | 13,883 | 50,629 | 49,089 | 2240.0 | 360 | 57.12, 41.80 | 43.37 | 2 | 4.81 | 5.67 | 169.2 | 13.1 |
| `eec13a8` | 21,677 | 38,457 | 37,392 | 1434.7 | 238 | 42.09, 31.58 | 16.82 | 4 | 3.55 | 3.93 | 111.8 | 1.2 |
| `411b9e8` | 16,188 | 50,629 | 49,089 | 1919.8 | 362 | 44.74, 39.71 | 37.30 | 2 | 3.32 | 6.31 | 145.7 | 1.7 |
| `eec13a8` | 21,194 | 38,450 | 37,384 | 1466.3 | 242 | 43.16, 32.08 | 17.22 | 4 | 3.87 | 3.89 | 115.2 | 2.4 |
| `411b9e8` | 15,800 | 50,629 | 49,089 | 1971.2 | 369 | 48.03, 36.55 | 40.22 | 2 | 3.25 | 4.56 | 146.8 | 2.0 |
| `eec13a8` | 24,132 | 38,419 | 37,357 | 1284.6 | 244 | 37.78, 27.98 | 15.29 | 4 | 3.26 | 3.59 | 100.9 | 0.5 |

## Medians and ranges

| Figure | Baseline | Final | Final over baseline |
|---|--:|--:|--:|
| Row-passes/s | 15,800 (13,883 to 16,188) | 21,677 (21,194 to 24,132) | 1.37 |
| Bytes per row-pass | 50,629 in every run | 38,450 (38,419 to 38,457) | 0.76 |
| Core-µs per row-pass | 1,971 (1,920 to 2,240) | 1,435 (1,285 to 1,466) | 0.73 |
| Peak MiB | 362 (360 to 369) | 242 (238 to 244) | 0.67 |
| First pass (s) | 48.03 (44.74 to 57.12) | 42.09 (37.78 to 43.16) | 0.88 |
| Second pass (s) | 39.71 (36.55 to 41.80) | 31.58 (27.98 to 32.08) | 0.80 |
| Update (s) | 40.22 (37.30 to 43.37) | 16.82 (15.29 to 17.22) | 0.42 |
| Upload (s) | 3.32 (3.25 to 4.81) | 3.55 (3.26 to 3.87) | 1.07 |
| Demo (s) | 5.67 (4.56 to 6.31) | 3.89 (3.59 to 3.93) | 0.69 |

Only the upload's ranges overlap. The three pairs give throughput ratios of 1.56, 1.31 and 1.53.

## Limits of the result

The update accounts for 23 of the 37 seconds saved. Its cost does not grow with the row count, so the ratio of 1.37
applies only to a job this small. The two passes alone are 1.15 times faster (medians of their sum: 84.6 and 73.7 s).

The prediction was about 170 s per run for the baseline and 70 s for the final commit; the medians were 147 and 112 s.
The final commit splits each pass into two batches where the baseline has one. Each batch has a fixed number of
messages, which dominate with 150 workers on 32 cores. That is the likely cause of the small gain in the passes, and of
part of the lower peak memory; it was not isolated.
