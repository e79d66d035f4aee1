# What the checks and the validation cost

The targets were at most 5% in bytes and 10% in time per pass for the checks, and 0.4 of a pass for validation.
[answer-checks.md](answer-checks.md) and [range-check.md](range-check.md) have the designs.

| Target | Measured | Verdict |
|---|---|---|
| Checks, bytes | +3.6% | Met |
| Checks, time | Medians: +11% in the first pass, +7% in the second, +9.5% in CPU | At the limit, and not resolved by these runs |
| Validation, bytes | 0.31 of a pass with sums | Met |
| Validation, time | 1.4 passes with 4 holders, about 0.55 with one | **Missed** on one machine |

## Method

Release 0.1.0 (`32210c0`) against `5d8a5df`, which has the checks and none of the later byte savings. They ran
alternately, without warm-up, on an otherwise idle 32-core virtual machine (AMD EPYC), over loopback. Each pass is one
batch, and only the first has sums. Every run matched centralized Lloyd.

```sh
coded-kmeans benchmark --workers 150 --privacy-threshold 15 --fault-threshold 15 \
    --rows 980000 --holders 4 --worker-memory 1024 --json
coded-kmeans benchmark --rows 10000 --holders 4 --json
time coded-kmeans demo
```

Validation precedes the report's timed window. Its bytes are the workers' `validate/*` counters at the seal, and the
upload's CPU is that of all service processes. *CPU wait* is the time that the virtual CPUs waited for the host.

## All runs, in execution order

| Commit | Passes (s) | Update (s) | Core-µs per row-pass | Assignment bytes per row-pass | Peak MiB | Upload (s) | Upload (core-s) | Validation bytes per row | CPU wait (s) |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `32210c0` | 37.46, 23.12 | 19.15 | 1,233 | 37,462 | 250 | 4.5 | 14 | | 116.1 |
| `5d8a5df` | 33.67, 23.37 | 19.26 | 1,223 | 38,808 | 272 | 52.3 | 1,549 | 13,003 | 30.9 |
| `32210c0` | 29.20, 21.78 | 17.38 | 1,100 | 37,473 | 243 | 3.5 | 12 | | 9.4 |
| `5d8a5df` | 32.52, 23.52 | 18.92 | 1,205 | 38,824 | 266 | 50.4 | 1,493 | 13,004 | 27.9 |
| `32210c0` | 26.22, 19.56 | 16.59 | 1,002 | 37,463 | 242 | 3.2 | 12 | | 1.3 |
| `5d8a5df` | 29.45, 23.24 | 17.85 | 1,139 | 38,814 | 261 | 42.5 | 1,275 | 12,972 | 2.8 |

The medians of both passes together are 51.0 and 56.0 s (+9.9%), within the release's own range. The last pair had the
quietest host and is the worst: +15% in pass time and +14% in CPU. No stage stands out: in that pair the adders, the
tournament and the deal gain 1.4, 2.6 and 0.9 s.

| Commit | 10,000 rows on 24 workers: seal to download (s) | Upload (s) | Assignment bytes per row-pass | Demo (s) |
|---|--:|--:|--:|--:|
| `32210c0` | 2.31, 2.15, 2.31 | 0.5, 0.4, 0.4 | 24,173 | 3.29, 3.26, 3.38 |
| `5d8a5df` | 2.41, 2.38, 2.47 | 1.8, 1.7, 1.9 | 30,896 | 4.21, 3.81, 4.22 |

A small group pays much more: 28% in bytes at n = 24 and T = S = 3, where the two surplus answers are a tenth of the
quorum.

## Validation's time

The prediction of 0.3 of a pass counted bytes, and holds for them. It ignored that each upload is an attempt of its own,
with about 175 hops among 150 workers however few rows it has. On one machine those messages cost more than the
arithmetic. With one holder and 985,920 rows, the runs of `b07ddc0` in [pass-steps.md](pass-steps.md) took 722, 533 and
536 core-seconds. That is about 0.55 of a first pass, and implies about 250 core-seconds for each further upload, or
under 2 per worker. The two series ran on different virtual machines. Separate machines were not measured.

`a05e2d3` then removed one of validation's two conversions to binary. The cost per upload remains.

## The wire checksums

`7e89998` added them after the comparison above. I timed `run_gates` over all layers of one worker's circuits for a batch
of 985,920 rows, in one process on a loaded machine. Each value is the least CPU time of 40 repetitions.

| Circuit | Instructions, before and after | `60ae177` (ms) | `7e89998` (ms) |
|---|--:|--:|--:|
| Adders | 76,468 and 119,497 | 9.2, 12.3, 9.3 | 12.9, 14.2, 13.4 |
| Tournament | 32,759 and 56,774 | 6.1, 10.7, 7.3 | 10.2, 17.4, 12.5 |

The kernel takes about 1.5 times as long, but that is 9 ms of a worker's 6 CPU seconds per pass. Colder caches in a real run
may raise it. Building the program, once per process, rose from 0.72 to 0.88 s (one run). They add no bytes.

## The main job's shape on 300 local workers

One run of `1c132b1` on the idle virtual machine, with every check on and 15 workers paused, different ones every 5 s:

```sh
coded-kmeans benchmark --workers 300 --privacy-threshold 15 --fault-threshold 15 --rows 800000 --holders 4 \
    --iterations 2 --paused-workers 15 --pause-seconds 5 --worker-memory 512 --json
```

It **matched centralized Lloyd**, on two groups of 150, and no worker restarted. From the seal to the last download it took
151.9 s: passes of 44.0, 37.9 and 32.8 s, and updates of 16.5 and 15.7 s. It sent 36,035 bytes per row-pass, including 78 MB
of repairs in total, with a peak of 179 MiB per worker. The upload took 48.0 s and 1,411 core-seconds, with 12,905 bytes per
row of validation. That is 1.1 first passes, so validation's time target is still missed on one machine.

## Small jobs against the release

`32210c0` and `1c132b1` ran alternately, with 4 holders on 24 workers. This precedes the tuning in
[pass-steps.md](pass-steps.md#after-the-tuning), which was not timed against the release.

| Job | `32210c0` (s) | `1c132b1` (s) | Medians |
|---|--:|--:|--:|
| 10,000 rows, seal to download | 2.25, 2.21, 2.17 | 2.46, 2.51, 2.63 | +14% |
| Its upload | 0.5, 0.4, 0.5 | 1.5, 1.6, 1.5 | 3 times |
| 30,000 rows, k = 256 | 5.25, 5.25, 4.77 | 6.20, 6.93, 6.19 | +18% |
| 30,000 rows, d = 129 | 2.69, 2.83, 2.82 | 3.68, 3.69, 3.56 | +30% |
| `demo`, whole process | 3.16, 3.54, 3.32 | 4.36, 4.55, 4.24 | +31% |

The 10,000-row job's passes and update are 6% faster than the release's. Its loss lies outside them, in the seal or the
downloads (0.8 against 0.4 s), and was not isolated.

## Against the same code without checks

`experiments/without_checks` removes the surplus answers and all local checks. `2276825`, which has the cheaper checks of
[local-work.md](local-work.md), ran with and without it, three times alternately, on an idle AVX2 machine with 32 cores. Every job was verified.

| Measurement | Without | With | Medians |
|---|--:|--:|--:|
| 64 workers, T = S = 6, 500,000 rows: both passes (s) | 14.1, 13.1, 13.3 | 15.9, 15.2, 16.5 | +20% |
| Its core-µs per row-pass | 482, 445, 456 | 529, 514, 557 | +16% |
| Its bytes per row-pass | 30,411 | 32,997 | +8.5% |
| n = 150, 12.2 million rows, one worker's local CPU seconds, direct | 7.3, 7.9, 7.8 | 8.6, 8.6, 8.8 | +10% |
| The same with stored masks | 4.3, 4.8, 4.3 | 5.0, 5.0, 5.1 | +17% |

The local benchmarks ran beside the job's start, which disturbed some runs. **At n = 64 the target of 10% is missed.** Two surplus answers alone cost
8.5% there, against 3.6% at n = 150. With GFNI the products shrink and the checks' passes over memory do not: 3.1 against 4.3 s, in one run on a
shared machine. Most of that is the second expansion of every seed, the second translation and the wires' checksums.

A pass at n = 150 was not timed again. The prediction is 3.6% if the network limits it. If the CPU does, it is about 13% with GFNI.
