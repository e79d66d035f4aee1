# Initial centers that determine no row

## Problem

k-means++ and reseeding started from rows, and only withheld them. A holder solves for an initial center from the centers of iteration 1, or from its own labels.
So the design assumes that holders learn `C_0` exactly. [Protocol](../docs/protocol.md#perturbation) defines the result.
The measurements below precede the [widened cells](widened-cells.md).

## Options

Only the last two were built. The other verdicts come from reasoning.

| Option | Verdict |
|---|---|
| Withhold iteration 1 | The labels remain, and a job of one iteration has no result. |
| The mean of the m sampled rows nearest to each chosen one | k-means++ prefers outliers, and one dominates that mean. A cluster with fewer than m sampled rows is lost. |
| The row plus an offset | Rounding removes a small offset from 0/1 features, for every center. |
| The cell's mean, plus an offset as large as its largest row's effect | **Wrong guess** that this suffices. Cell means are one Lloyd step, so they can be inverted again. With 8 features and 16 clusters, 2 to 8 inverse steps had relative errors down to 0.29, and down to 0.19 with 4 features. |
| **The same, with an offset of at least about a third of the cell's radius** | Inverse steps only increase the error. |

| Source of the offsets | Verdict |
|---|---|
| The workers' randomness | `reference` could not reproduce it, and a repeated task would give other centers. |
| The draws' key, the sample's sum | Can be enumerated. |
| A linear expansion of a longer key | A holder whose own rows are seed points learns offsets, and solves for the key. |
| SHAKE-128 on shares | 38,400 ANDs in a circuit that every worker builds. |
| **Simon64/128, keyed by four linear forms of the sample** | 1,408 ANDs and 88 hops. The key is no more secret than the other holders' sampled rows. |

## Estimators

`python -m experiments.seed_leaks 8 16 400000 4` and `32 64 1000000 2`: two holders of standard normal rows. An error is relative to the row's distance from its
cell's mean, and a row is recovered below 0.1. Knowing `C_0` exactly is stronger than any estimate of it.

| Features, clusters | Estimator | Version 1: recovered per data seed | Version 2: recovered | Version 2: lowest error |
|---|---|---|--:|--:|
| 8, 16 | Inversion of iteration 1 | 8, 0, 16, 6 | 0 | 0.75 |
| | Exact `C_0` | all | 0 | 0.74 |
| | Exact `C_0`, and 2, 4 or 8 inverse steps | | 0 | 1.50 |
| 32, 64 | Inversion of iteration 1 | 0, 0 (lowest error 0.32) | 0 | 1.01 |
| | Exact `C_0` | all | 0 | 1.02 |
| | Exact `C_0`, and 2, 4 or 8 inverse steps | | 0 | 1.26 |

That is evidence, not a proof. A row that is alone in its cell is hidden only by the offset, of 0.2 to 0.5 times the distance to the next seed point. Whoever learns that
center learns the row's region, and possibly its coarse features. That takes many own rows near a point where the sample has one.

## Inertia

`python experiments/seeding_quality.py versions`: version 2 against version 1 on the data of [k-means-plus-plus.md](k-means-plus-plus.md), 20 iterations and 11 seeds.

| k, d | Rare cluster: fraction, factor | Mean | Worst seed |
|---|---|--:|--:|
| 16, 8 | 1e-3, 2 | -0.01% | +0.02% |
| 64, 32 | 1e-3, 2 | +0.07% | +1.24% |
| 64, 32 | 1e-4, 2 | -0.01% | +0.71% |
| 64, 32 | 1e-4, 5 | -0.32% | +0.02% |
| 64, 32 | 2e-5, 10 | +0.18% | +2.01% |
| 64, 32 | 1e-5, 50 | +0.83% | +17.17% |

On eight other data sets of 4,000 to 10,000 rows and 1 to 32 features, the mean was between -3.3% and +0.9% after 1, 2, 3, 5 and 10 iterations.
**With 60 rows in 8 clusters it was +6.2% after one iteration and +3.2% after two,** then +2.6% after three and +1.2% after ten.

## Cost

Counted from the programs, for 150 workers, T = 15, k = 64 and d = 32: the perturbation adds 768 hops to the 8,912 of k-means++, and to the 914 of a reseeding, where each worker sends 29 MB more.
Sorting 40 equally long uploads takes 306 to 364 hops instead of about 75. A warm start with a new holder perturbs every center, and so loses some convergence; that was not measured.

Measured on 6 local workers with 3,700 rows, k = d = 8, alternately and at a load average near 90, from the seal to `C_0`: 4.5, 4.5 and 4.0 s before, and 6.4, 7.8 and 5.8 s after. All results equalled the reference.
The test of `plan` now allows a reseeding a fifth of the time of k-means++, instead of an eighth.

## Jobs of earlier releases

`seeding_version` defaults to 1, and the workers keep that path: a job that recomputes a lost `C_0` must get the same one. Such a job still has the leak, so the changelog advises creating open ones again.
In one manual run, the previous release cancelled a job between two tasks of k-means++, and a warm start. Both were retried after the upgrade, and equalled an independent implementation of version 1.
