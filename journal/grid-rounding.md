# Cell means on a grid: a failed attempt

## Problem

[Shrinking](shrunk-seed-points.md) left three bugs. The [offsets of many jobs cancel](bugs/offsets-cancel-over-many-jobs.md), a threshold [sometimes yields a shrunk row](bugs/rounded-centers-reveal-seed-rows.md),
and small jobs [have a higher inertia](bugs/perturbation-loses-sparse-clusters.md). The options in bold were built, in the reference and on shares, and then [rejected](#decision).

## Options

From a floating-point prototype on 22 data sets with 40 seeds; the options without widening ran on 10 of them. Inertias are against version 1 after 20 iterations, with standard errors
of up to 1.4 points, and 2.5 on one data set. Leaks count the seed rows that any threshold yields from the exact `C_0` of two sparse data sets, where version 1 gives 1,984.

| Option | Result |
|---|---|
| A second offset that depends only on the seed point | Not built. It does not cancel, but is a hash of the row, against which one job can test each guess of its flags. |
| Rounding the mean to the nearest multiple of the step | **Wrong guess:** 45 rows leak instead of 1. |
| **The midpoint of the mean's interval, with a step of half to all of the offset's width** | No row leaks from `C_0`, and 2 instead of 1 after iteration 1. Alone it costs up to 5 points. |
| Twice that step, for shrunk seed points and cells of up to 3 rows | No leak, but up to 11 points. |
| 40 trials per round | No gain with 7 rows per cluster. |
| **The larger of the amplitude's two terms instead of their sum** | With the grid: -0.1% instead of +2.1% with 50 nonzero rows, and +0.3% instead of +3.8% with 7 rows per cluster and 2 features. A row that is alone in its cell keeps its offset. |
| No widening | At most +0.2% with 7 rows per cluster and 2 to 32 features, so widening is that cause. But of 200 rows of flags, 109 seed rows leak instead of none, and 3 after iteration 1. |
| **No term for the cell's boundaries below 16 rows per cluster** | Measured only in the final rule, below. |

## Result of the attempt

With the reference.

| Measure | Before | After |
|---|---|---|
| Error of the mean of 100 warm starts, relative to a remote row's distance from the mean; 12 rows of 8 features | 0.02 to 0.05 | 0.13 to 0.24 |
| The same for a shrunk row, with the shrinking inverted | 0.04 to 0.15 | 0.41 to 0.74 |
| Inertia after 10 iterations with 7 rows per cluster and 8 features, 20 seeds | +4.9% | +1.7% |
| The same with 32 features | +4.0% | **+3.9%** |
| Seed rows from 200 rows of flags in 16 clusters, 40 seeds | 0 | 0 |
| `python -m experiments.perturbation_quality 20`: 7 rows per cluster | +5.0% | +2.5% |
| Lognormal, a third sampled | +2.9% | **+4.2%** |
| 8 outliers, a third sampled | +4.0% | **+4.7%** |
| Seed rows of the two sparse data sets, from `C_0` and after iteration 1 | 1, 1 | 0, 1 |

`python -m experiments.seed_leaks 8 16 400000 4` recovers no row from iteration 1 or the exact `C_0`; their lowest error is 1.3.
That is evidence, not a proof. The grid is public, so the mean of many jobs shows each feature's interval. If an unshrunk row's step is below the difference of a flag's values, that determines the flag.

The +12% with very remote clusters came from one data set. On 24 new ones of that shape, the prototype of the earlier rule had +0.3%, and one close to the final rule +3.1%, each with a standard error of 2 points.
The final rule was not run on that shape.

## Cost

Counted from the program, for 150 workers, T = 15, k = 64 and d = 32: 928 hops instead of 824, and each worker sends 109 MB instead of 102.

## Decision

A model-run review repeated `python -m experiments.perturbation_quality` on both rules with more seeds, because the differences above were within their standard errors.

| Data | Seeds | Without the grid | With it |
|---|--:|--:|--:|
| 7 rows per cluster | 200 | **+3.9%** | +1.2% |
| 8 outliers, a third sampled | 200 | **+4.4%** | **+5.5%** |
| Lognormal, a third sampled | 200 | +1.8% | **+3.1%** |
| Three others | 200 | +0.2% to +1.5% | +0.1% to +0.7% |
| Five others | 60 | -2.4% to +1.8% | -2.3% to +0.1% |
| Seed rows of the two sparse data sets from `C_0`, of 2,969 in version 1 | 60 | 4 | 2 |
| The same after iteration 1, of 1,001 | 60 | 3 | 4 |

The grid closes none of the three bugs, and as many data sets stay above 3%. Its gain is with tiny jobs and with the mean of a hundred jobs. Its loss is with heavy tails
that are partly sampled, as in any large job. It also pays for the rounding with smaller offsets, and takes 104 more hops. It was not merged.
