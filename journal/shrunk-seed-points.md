# Seed points that are alone in the sample, and small clusters

## Problem

[Widened cells](widened-cells.md) left two bugs. A seed point whose widened cell has fewer than 32 rows [revealed its flags](bugs/rounded-centers-reveal-seed-rows.md),
and some data [lost small clusters](bugs/perturbation-loses-sparse-clusters.md). [Protocol](../docs/protocol.md#perturbation) defines the result.

In the sample, a rare row of flags looks like a rare, remote cluster. But the cluster's center need only be nearer to it than the other centers are, which takes a few bits
about the row, while recovery takes all features. A center that keeps `1 / sqrt(d)` of the row, with an offset of a third of the distance to the next seed point,
shows the row with a total signal of about 3 standard deviations, for any d.

## Options

From a floating-point prototype on 41 data sets with 8 seeds, and on the affected ones with 24. Inertias are against version 1 after 20 iterations.
Leaks count the rare seed rows that any threshold yields from the exact `C_0`, with 32 nonzero sampled rows unless stated.

| Option | Result |
|---|---|
| No widening | Dense rows stay at +25%, so widening was not their cause. |
| **A cell ends at 3 times the gap, and the neighbors grow with the widened cell** | Dense rows -0.1%, small clusters +0.2% instead of +3.4%. The other leak counts change by at most 2. |
| Shrinking in place of all widening | 10 of 219 rows of plain flags leak, instead of none. |
| The ball's mean, with nothing of the seed point | No leak, but +6% to +50% with clusters of about 3 sampled rows. |
| Shrinking to `1.2 / sqrt(d)`, with the earlier offsets | 21 of 692, instead of 687. Those offsets' magnitudes lay in a narrow band, so after the reflection at 0 a flag fell outside it. |
| To 1.2, 1.6 and 2 over `sqrt(d)`, with nearly normal offsets | 5, 14 and 59 of 692, for at most 1.4 points of inertia. |
| **To `1 / sqrt(d)`, with triangular offsets** | 1 of 692, and 10 of 708 in a sample of 64 rows, of which 8 also after iteration 1. |
| To `0.75 / sqrt(d)` | 0 and 3, but up to 6 more points of inertia. |
| Shrinking below 4 neighbors instead of **2** | The same leak, and up to 4 more points. |
| Shrinking in every job | **Wrong guess.** If the sample is the whole job, outliers are clusters of their own: +8%, and +60% with 50 nonzero rows. |
| **Only if less than half of the rows are sampled** | Without shrinking, clusters of at least 10 rows revealed 0, 0, 19 and 113 of about 2,200 seed rows after iteration 1, with 1, 2, 4 and 8 rows per sampled row. |

## Result

`python -m experiments.perturbation_quality 20`. Rows are those of at least 5 flags, from the exact `C_0` and from the clusters of at least 10 rows after iteration 1.

| Data | Inertia before | After | Rows before | After |
|---|--:|--:|---|---|
| Dense rows among sparse ones | +24.1% | 0.0% | 0, 0 | 0, 0 |
| 28 sampled rows per small cluster | +6.5% | -0.7% | | |
| About 2 | +1.1% | +1.8% | | |
| 32 sampled nonzero rows | -1.9% | -2.6% | 501, 128 | 0, 0 |
| 64 sampled rows | -0.2% | -0.2% | 517, 435 | 1, 1 |
| 50 nonzero rows, all sampled | +1.9% | +2.0% | 599, 0 | 599, 0 |
| Lognormal, a third sampled | +0.3% | +2.9% | | |
| 8 outliers, a third sampled | -2.4% | **+4.0%** | | |
| 7 rows per cluster | +4.7% | **+5.0%** | | |

Two jobs on 6 local workers equalled the reference: the dense rows, with an inertia of 4,295 against version 1's 4,296, and 600,000 rows of which 0.02% are nonzero,
whose `C_0` yields 0 of 5 seed rows, and 4 without shrinking.

That is evidence, not a proof. Partial recovery of a row, and estimates from labels with these data, were not measured.

The prototype of the final rule was within 3% on 38 of 41 data sets. The others have 7 rows per cluster, about 2 sampled rows per small cluster (+4.2%), or the following shape.

With very remote clusters that the sample mostly misses, the prototype had +8.6% without shrinking and **+12.1%** with the final rule. Perturbing only the remote seed points gave -0.3%,
and one plain Lloyd step on the sample, without any offset, already gave +4.9%. So that loss comes from replacing the common clusters' rows by means.
With 7 rows per cluster, no variant was below +3.0%.

## Cost

Counted from the program, for 150 workers, T = 15, k = 64 and d = 32: 824 hops instead of 846. Four comparisons per sampled row and center instead of three, so a task takes about two thirds as many centers.
