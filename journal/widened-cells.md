# Cells that hide discrete features

## Problem

[perturbed-start.md](perturbed-start.md) measured only continuous rows. The mean of the rows nearest to a seed point is shifted towards it, and a 0/1 feature
needs only the sign of that shift. [Protocol](../docs/protocol.md#perturbation) defines the result.
The measurements below precede [a further change](shrunk-seed-points.md).

## Options

From a floating-point prototype, with 3 to 5 seeds. A cell of ratio r has the rows whose squared distance to its seed point is at most r times that to their nearest one.
Inertias are against version 1, after 15 or 20 iterations.

| Option | Leak | Inertia |
|---|---|---|
| Ratio 1.5 for all cells | Up to 21 of 113 rare seed points | Up to +1.6%, not tried on the next rows' data |
| Ratio 2 for all | 5 of 21 on very sparse flags | +7% to +11% with more natural clusters than k, whose rows join every cell |
| Ratio 3 for all | None | +26% on sparse flags, whose common rows are good centers |
| Ratio 2 and half the offsets | 9 of 12 in a reseeding | Up to +7% |
| Ratio 2, limited by the cell's or the sample's mean error | 90 of 93 with 99% zero rows | Up to +7% |
| Ratio 2.5, each row's weight divided among its cells | 19 of 678 | Up to +3.7%. It needs a pass over all cells first. |
| Ratio 3, only with fewer than 4 neighbors | None in a sample of 8,192, but 19 of 130 in one of 32,768 | Up to +2.4% |
| The same with `4 + n // 1024` neighbors | None | **Wrong guess** that this suffices: +7% and +9% with rare, remote clusters, whose few rows merge |
| **The same, only if the widened cell has 32 rows** | Below | Below |

No option hid the seed points when almost all nonzero sampled rows were seed points. In the sample, such rows look like rare, remote clusters, which need their own centers.
The table omits that data, and that of [a later bug](bugs/perturbation-loses-sparse-clusters.md).

## Recovered rows

`python -m experiments.discrete_seed_leaks 32768 3`, with 32 clusters. It counts the rare seed points that any threshold yields from the exact centers of iterations 0, 1 and 20.

| Data | Version 1 | Without widening | With it | Inertia after 1, 5, 20 iterations |
|---|---|---|---|---|
| 64 flags, 10% set | 70, 70, 4 | 64, 55, 0 | 0, 0, 0 | +5.2%, +0.9%, 0.0% |
| 32 flags, 20% | 52, 52, 1 | 44, 34, 1 | 0, 0, 0 | +4.8%, +1.7%, -0.3% |
| 128 flags, 3% | 40, 40, 1 | 53, 52, 3 | 0, 0, 0 | +6.7%, +0.7%, 0.0% |
| Unequal features | 47, 47, 1 | 34, 27, 0 | 0, 0, 0 | +4.1%, -0.8%, -0.8% |
| Unequal rows | 63, 59, 3 | 23, 15, 1 | 0, 0, 0 | +2.6%, +0.7%, -0.1% |
| Noisy prototypes | 24, 17, 8 | 9, 4, 1 | 0, 0, 0 | +1.4%, +0.8%, +0.4% |
| 90% zero rows | 88, 88, 16 | 60, 46, 5 | 0, 0, 3 | +3.4%, +1.7%, 0.0% |

The thresholds are thousands of guesses, so some hit other rows. In total they hit 63 rare rows of the jobs and 49 holdout rows after iteration 1, and 91 and 50 after iteration 20.
A start from independent rows gave 68 and 56, and 78 and 50: exact means depend on their rows under any start. That is evidence, not a proof.
Partial recovery of a row, counts, and flags beside continuous features were not measured.

In one audit, an exact mean of 168 rows yielded a seed row after iteration 1, and did not without that row. That is no effect of the start: the row was in another seed point's cluster.
Over 200 data seeds of that shape, thresholds yielded 2 of 2,856 rare seed rows, and 6 of 2,847 rows that only another job seed would have chosen. Of about a million rare rows each, they yielded 216 of the jobs and 189 of the holdouts.

## Inertia

On the first five data sets of [perturbed-start.md](perturbed-start.md#inertia), with 4 seeds and 20 floating-point iterations, the mean is between -0.5% and +0.5%.
**On the sixth it is +5.4% over 11 seeds, above the goal of 3%,** and +18.8% at worst; it was +0.8%. The sample misses most of its very remote clusters. The cause was not found, and the leak weighs more.

**The first iterations are worse wherever clusters overlap.** On 32 overlapping clusters of 32 features the prototype had +33% after one iteration, +1.2% after 5 and -0.2% after 20.
Heavy-tailed rows had +15%, +5.4% and +2.5%. Normal rows with about 7 per cluster stay worse: +3.4% for 60 rows and +4.2% for 200, with 8 features, against +2.2% and +2.0% without widening.

## Cost

Counted from the program, for 150 workers, T = 15, k = 64 and d = 32: 846 hops instead of 768. Two further comparisons per sampled row and center, so a task takes about half as many centers.

## Audit

The perturbation and the lexicographic order open nothing new: they consist of reshares, conversions and circuits, which have rank tests. Both are nonlinear, so a rank test of a whole task
could not show the absence of a leak. Their distribution tests have negative controls.
