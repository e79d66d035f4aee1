# The cost of the fixes in 0.4.0

## Method

The comparison is of 94723cb (0.3.0) and ad4fb49, which has most of the fixes in 0.4.0. [A later commit](#a-later-commit) follows. Nothing was tuned.

Both were built with `make install`. They alternated three times, 94723cb first, without a warm-up. The virtual machine had 32 AMD EPYC cores with AVX2,
without GFNI or IFMA, 126 GiB and Python 3.11.7. It ran nothing else, but its host had other tenants. Each run executed these commands in order,
with the seeds 84101, 84102 and 84103 in the three rounds:

```sh
.venv/bin/coded-kmeans benchmark --workers 48 --privacy-threshold 7 --fault-threshold 4 --paused-workers 2 --rows 1500000 --json --seed "$seed"
.venv/bin/coded-kmeans benchmark --workers 7 --privacy-threshold 2 --fault-threshold 2 --paused-workers 2 --rows 20000 --json --seed "$seed"
```

Each job had one group, 40 holders, 32 features, 64 clusters, one iteration and no stored masks. Cells list all runs in order.
**All 12 jobs matched centralized Lloyd**, and no worker restarted. A job's rate, traffic and CPU times cover the seal to the last download.

| Both commands together | 94723cb | ad4fb49 | Ratio of medians |
|---|---|---|--:|
| Wall time, s | 87.8; 82.0; 84.9 | 91.5; 95.9; 89.6 | 1.08 |
| Core-seconds | 1,969; 1,824; 1,891 | 1,943; 2,045; 1,900 | 1.03 |
| Core-seconds of waiting for the host | 2.2; 1.4; 1.5 | 6.3; 16.0; 1.9 | |

## 48 workers, with surplus answers

| | 94723cb | ad4fb49 | Ratio of medians |
|---|---|---|--:|
| Row-passes/s | 60,628; 65,223; 62,412 | 61,587; 57,877; 63,707 | 0.99 |
| kB per row-pass | 34.9; 34.9; 34.9 | 34.9; 34.9; 34.9 | 1.00 |
| Core-µs per row-pass | 453; 418; 435 | 438; 468; 427 | 1.01 |
| Coordinators' core-seconds | 6.98; 6.71; 7.21 | 8.35; 8.97; 7.89 | 1.20 |
| Peak MiB per worker | 696; 681; 681 | 682; 674; 670 | 0.99 |
| Start-up, s | 2.32; 1.88; 1.74 | 2.25; 1.81; 2.25 | 1.20 |
| Upload and validation, s | 21.76; 20.86; 21.26 | 22.51; 22.60; 21.99 | 1.06 |
| First pass, s | 26.28; 24.14; 25.27 | 25.00; 27.25; 24.46 | 0.99 |
| Update, s | 0.91; 0.90; 0.88 | 0.94; 1.00; 0.99 | 1.10 |
| Last pass, s | 16.19; 15.07; 15.56 | 16.41; 17.17; 15.45 | 1.05 |
| Download, s | 6.07; 5.76; 6.21 | 6.20; 6.34; 6.01 | 1.02 |
| From the seal to the last download, s | 49.48; 46.00; 48.07 | 48.71; 51.83; 47.09 | 1.01 |
| Verification, s | 0.92; 0.89; 0.91 | 0.92; 1.04; 0.93 | 1.02 |

The traffic is unchanged, and the medians of the rate and of the total CPU time lie within the old ranges. Three costs rose with ranges that do not overlap:
the coordinators' CPU time by 20%, the update by 10% and the upload by 6%. They were not attributed to individual fixes.
The slowest run also waited longest for the host.

## 7 workers, without surplus answers

| | 94723cb | ad4fb49 | Ratio of medians |
|---|---|---|--:|
| Row-passes/s | 8,187; 8,749; 8,112 | 5,064; 4,504; 4,719 | 0.58 |
| kB per row-pass | 69.5; 69.0; 69.3 | 147.5; 147.3; 146.6 | 2.12 |
| Core-µs per row-pass | 490; 468; 494 | 1,005; 1,109; 1,029 | 2.10 |
| Coordinators' core-seconds | 0.78; 0.71; 0.79 | 1.00; 1.15; 1.04 | 1.33 |
| Peak MiB per worker | 657; 632; 693 | 789; 897; 846 | 1.29 |
| Start-up, s | 0.82; 0.78; 0.73 | 0.92; 0.89; 0.85 | 1.13 |
| Upload and validation, s | 3.81; 3.54; 3.64 | 4.42; 4.79; 4.19 | 1.21 |
| First pass, s | 2.12; 1.99; 2.24 | 3.13; 3.73; 3.34 | 1.58 |
| Update, s | 0.30; 0.32; 0.30 | 1.13; 1.07; 1.29 | 3.72 |
| Last pass, s | 0.74; 0.70; 0.75 | 1.93; 2.20; 1.88 | 2.61 |
| Download, s | 1.65; 1.49; 1.60 | 1.64; 1.73; 1.81 | 1.09 |
| From the seal to the last download, s | 4.89; 4.57; 4.93 | 7.90; 8.88; 8.48 | 1.73 |
| Verification, s | 0.43; 0.39; 0.41 | 0.42; 0.42; 0.42 | 1.04 |

Such a group now [computes everything twice](checks-without-surplus.md). **Its rate fell by 42%**, with 2.1 times the traffic and the CPU time.
The update and the last pass took more than twice as long, which was not investigated.
The first two runs of 94723cb each sent 292 kB for repairs after the seal. No other job sent any.

## A later commit

The same commands compared 94723cb with d629bec, which adds the linear checksums, the second degree check and the fence for absent workers. The seeds were
84201 to 84203. **All 12 jobs matched centralized Lloyd.** The host was busier: the runs waited 126, 12 and 1 core-seconds for it with 94723cb, and 34, 4 and 3 with d629bec.

| | 94723cb | d629bec | Ratio of medians |
|---|---|---|--:|
| 48 workers: row-passes/s | 47,297; 52,443; 60,674 | 52,965; 58,275; 55,744 | 1.06 |
| kB per row-pass | 34.9; 34.9; 34.9 | 35.0; 34.9; 34.9 | 1.00 |
| Coordinators' core-seconds | 9.89; 9.29; 7.61 | 10.35; 9.39; 9.93 | 1.07 |
| Upload and validation, s | 28.6; 25.4; 22.1 | 26.8; 25.1; 24.7 | 0.99 |
| Download, s | 6.84; 7.14; 6.19 | 7.46; 7.42; 7.57 | 1.09 |
| 7 workers: row-passes/s | 7,250; 6,622; 7,987 | 3,836; 4,643; 4,141 | 0.57 |
| kB per row-pass | 70.8; 70.3; 70.2 | 142.3; 142.7; 144.6 | 2.03 |
| Upload and validation, s | 4.29; 4.9; 3.85 | 6.06; 4.75; 5.39 | 1.26 |

With 48 workers, the rate lies within the old range, and the download is slower in every run. The small group's rate is as in the first comparison.

## With the fixes to fences and replacements

The same commands compared 94723cb with bda832a, with the seeds 84301 to 84303. **All 12 jobs matched centralized Lloyd.** The runs waited 69, 19 and 1 core-seconds
for the host with 94723cb, and 37, 3 and 5 with bda832a.

| | 94723cb | bda832a | Ratio of medians |
|---|---|---|--:|
| Both commands: wall time, s | 94.7; 87.7; 81.3 | 99.9; 91.2; 92.7 | 1.06 |
| 48 workers: row-passes/s | 54,444; 60,299; 66,087 | 57,076; 62,904; 61,293 | 1.02 |
| kB per row-pass | 34.9; 34.9; 34.9 | 34.9; 34.9; 34.9 | 1.00 |
| Coordinators' core-seconds | 7.93; 6.99; 6.57 | 9.42; 8.49; 8.54 | 1.22 |
| Upload and validation, s | 23.3; 22.1; 20.6 | 24.9; 23.6; 23.3 | 1.07 |
| Download, s | 6.47; 6.64; 5.86 | 7.50; 6.57; 6.94 | 1.07 |
| 7 workers: row-passes/s | 7,717; 8,164; 7,952 | 4,310; 4,863; 4,617 | 0.58 |
| kB per row-pass | 70.0; 69.7; 69.8 | 146.7; 142.8; 143.6 | 2.06 |
| Coordinators' core-seconds | 0.84; 0.77; 0.77 | 1.37; 1.16; 1.34 | 1.74 |
| Upload and validation, s | 3.98; 3.94; 3.83 | 5.33; 4.83; 4.75 | 1.23 |

With 48 workers, the rate again lies within the old range, and the coordinators need about a fifth more CPU time.

## With the fixes to disk space and etcd's terms

The same commands compared 94723cb with f1ec5b1, with the seeds 84401 to 84403. **All 12 jobs matched centralized Lloyd.** The runs waited 14, 2 and 30 core-seconds
for the host with 94723cb, and 1, 33 and 47 with f1ec5b1. The traffic was not recorded.

| | 94723cb | f1ec5b1 | Ratio of medians |
|---|---|---|--:|
| Both commands: wall time, s | 93.0; 85.9; 95.6 | 94.1; 105.7; 109.7 | 1.14 |
| 48 workers: row-passes/s | 57,234; 61,192; 56,553 | 61,958; 54,324; 52,039 | 0.95 |
| Coordinators' core-seconds | 7.55; 7.20; 7.94 | 8.68; 10.08; 10.80 | 1.34 |
| Upload and validation, s | 23.6; 20.8; 24.1 | 23.4; 24.9; 26.6 | 1.06 |
| Download, s | 6.35; 6.13; 6.84 | 6.79; 8.32; 8.39 | 1.31 |
| 7 workers: row-passes/s | 7,858; 8,033; 7,075 | 4,556; 3,819; 4,002 | 0.51 |
| Coordinators' core-seconds | 0.82; 0.80; 0.95 | 1.38; 1.74; 1.62 | 1.98 |
| Upload and validation, s | 3.89; 3.79; 4.39 | 5.23; 5.76; 5.85 | 1.48 |

With 48 workers, the median rate is now below the old range. For both commits, the rate falls with the time waited for the host, so these runs cannot separate that from the fixes.

## Not measured

Separate machines, several groups, stored masks, k-means++, rotating pauses, and the traffic of uploads.

## 300 local workers

One run on a 32-core machine, with the coordinator and workers of 7f44548, **matched centralized Lloyd**, and no worker restarted:

```sh
coded-kmeans benchmark --workers 300 --privacy-threshold 15 --fault-threshold 15 --rows 200000 --holders 4 \
    --iterations 2 --paused-workers 15 --pause-seconds 5 --worker-memory 512 --json
```

The upload took 51 s, the job 181 s from the seal to the last download, and a worker at most 222 MiB. Other tests ran beside it.

One run of 45527e3 had the same cluster and pauses, and the main job's defaults: k-means++, the default release rule, 64 clusters, 32 features and 20 iterations, on 80,000 rows
of 4 holders with seed 2027. It passed that job to `run_local_benchmark`. **All 20 iterations equal the reference**, and no worker restarted. The job took 1,357 s from the seal
to the last download, of which about 970 s preceded the first commit. A worker needed at most 227 MiB. Other tests ran beside it.

On 15cbc14, the first command with 100,000 rows matched the reference too. It took 550 s and 4,783 worker core-seconds, at a load average of up to 570.

On 96aa9c3, the job of 45527e3 ran with seed 20270109. **All 20 iterations equal the reference**, and no worker restarted. It took 1,883 s from the seal to the last download,
while other tests used up to half of the cores.

### The durability fixes of 0.5.0

The first command with 100,000 rows ran alternately on 1244745 and on d8bbc1d, which has the audit copies, the replacement fence and the new recovery.
The machine was a 32-core AMD EPYC that ran nothing else. All six runs matched centralized Lloyd.

| Commit | Seconds from the seal to the last download | Upload, seconds | Coordinators' core-seconds |
|---|---|---|---|
| 1244745 | 191, 95, 119 | 78, 24, 24 | 26.8, 16.6, 19.3 |
| d8bbc1d | 87, 87, 93 | 26, 25, 25 | 15.7, 16.0, 15.9 |

The host withheld 2,525 core-seconds from the first run. No change was meant to be faster, and the pauses are random, so this shows only that the fixes have no visible cost here.
Such a run has small frames, and says nothing about the rate at full size.
