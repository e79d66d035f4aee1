# Release 0.5.0 against both baselines

On one workload that is limited by CPU time, the least disturbed pairs give **1.27 times the rate of 1244745, and 1.99 times that of 411b9e8**.
The medians give 1.55 and 2.02, but other tenants of the host slowed the baselines more.

## Method

The final source is 09b7abdb. 1244745 is release 0.4.0, and 411b9e8 is the first version that ran the main job.
Each baseline ran alternately with the final source, baseline first, three times each and without a warm-up. Each series had its own virtual machine, with 32 otherwise idle cores of an AMD EPYC without GFNI.

```sh
make install && .venv/bin/python -m compileall -q src
.venv/bin/coded-kmeans benchmark --workers 60 --group-size 60 --privacy-threshold 6 --fault-threshold 6 \
    --paused-workers 3 --pause-seconds 5 --rows 1500000 --holders 13 --seed 4505 --json
time .venv/bin/coded-kmeans demo
```

The workload has the main job's 32 features and 64 clusters, thresholds of a tenth of the group, and 5% of the workers paused. The seed is new, and the largest holder has 25 times the rows of the smallest.
Memory budgets are each version's defaults. There are no stored masks, which 411b9e8 lacks. The group has 60 workers, because [150 on 32 cores](final-against-baseline.md#limits-of-the-result) mostly measure the fixed cost of frames.

## All runs, in execution order

All twelve benchmarks and all twelve demos matched centralized Lloyd. Bytes and core-µs are per row-pass, and the peak is the largest worker's. *CPU wait* is the time that the virtual CPUs waited for the host.

| Commit | Row-passes/s | Bytes | Core-µs | Peak MiB | Passes (s) | Update (s) | Upload (s) | Demo (s) | CPU wait (core-s) |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1244745 | 43,426 | 30,179 | 517 | 605 | 40.6, 23.1 | 1.8 | 29.5 | 5.1 | 688 |
| 09b7abdb | 62,254 | 30,662 | 382 | 597 | 26.4, 17.1 | 1.5 | 15.5 | 5.0 | 271 |
| 1244745 | 50,400 | 30,524 | 471 | 576 | 35.1, 19.6 | 1.7 | 20.7 | 5.1 | 300 |
| 09b7abdb | 78,146 | 30,372 | 353 | 602 | 22.7, 11.9 | 1.2 | 14.2 | 4.2 | 35 |
| 1244745 | 64,887 | 30,048 | 407 | 673 | 24.7, 17.5 | 1.4 | 15.5 | 4.5 | 2 |
| 09b7abdb | 82,660 | 31,068 | 340 | 597 | 20.8, 11.9 | 1.1 | 12.0 | 4.0 | 1 |

| Commit | Row-passes/s | Bytes | Core-µs | Peak MiB | Passes (s) | Update (s) | Upload (s) | Demo (s) | CPU wait (core-s) |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 411b9e8 | 21,696 | 39,912 | 730 | 894 | 83.5, 31.0 | 20.0 | 20.3 | 5.7 | 1,775 |
| 09b7abdb | 68,056 | 30,396 | 388 | 610 | 26.1, 14.0 | 1.3 | 17.1 | 4.4 | 124 |
| 411b9e8 | 33,666 | 40,032 | 607 | 833 | 38.9, 29.2 | 17.5 | 8.2 | 5.5 | 512 |
| 09b7abdb | 60,339 | 30,550 | 410 | 600 | 27.6, 17.2 | 1.7 | 17.3 | 5.0 | 251 |
| 411b9e8 | 38,317 | 40,174 | 565 | 853 | 34.9, 27.0 | 12.8 | 8.4 | 6.1 | 302 |
| 09b7abdb | 76,217 | 29,986 | 355 | 580 | 22.4, 12.9 | 1.2 | 15.3 | 4.9 | 39 |

## Ratios

| Final over baseline | 1244745, each pair | Medians | 411b9e8, each pair | Medians |
|---|---|--:|---|--:|
| Row-passes/s | 1.43; 1.55; 1.27 | 1.55 | 3.14; 1.79; 1.99 | 2.02 |
| Core-µs | 0.74; 0.75; 0.84 | 0.75 | 0.53; 0.67; 0.63 | 0.64 |
| Bytes | 1.02; 1.00; 1.03 | 1.02 | 0.76; 0.76; 0.75 | 0.76 |
| Upload time | 0.53; 0.69; 0.77 | 0.69 | 0.84; 2.11; 1.82 | 2.03 |
| Demo time | 0.96; 0.82; 0.90 | 0.82 | 0.76; 0.91; 0.82 | 0.86 |

## Limits of the result

- **The host was busy.** In five of six pairs the baseline waited at least twice as long for its CPUs, which favors the final source. Only the third pair against 1244745 was undisturbed. No run of 411b9e8 was, so 1.99 is probably too high.
- The update is 13 to 20 s of the time of 411b9e8, and does not grow with the rows. The passes alone are 1.52 and 1.75 times faster in the last two pairs.
- **Uploads take twice as long as in 411b9e8.** Later releases validate them before the seal, but that cause was not isolated here.
- With two workers per core and no capped link, neither engines nor leader masks take part. [Engines](engines.md#the-targets-exact-commands) and [leader masks](full-uplinks.md#measurements) have their own comparisons.
