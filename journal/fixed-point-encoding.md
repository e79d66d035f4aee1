# Fixed-point encoding

## Problem

Shares live in a finite field, so rows and centers must be integers. The encoding decides how close the result is to
floating-point k-means, how wide the scores are (and with them the traffic), and what "bit-identical" refers to.

## Decision

- One step for all features: `step = max(upper - lower) / (2**b - 1)`, with `b = 16` by default.
- `q = rint((float64(x) - lower) / step)`. A value outside the bounds is refused, never clipped.
- A new center is `(2 * sum + count) // (2 * count)`: the mean, rounded half up, again `b` bits wide.

## Precision

Data: `SyntheticData` with 200,000 rows, 32 features, 64 clusters and seeds 1 to 3, starting from 64 random rows.
The comparison is scikit-learn 1.9 in float64 from the same start. Ranges cover the three seeds. The last column is a
prediction of the traffic model (groups of 150, T = S = 15, plain variant), not a measurement.

| b | Equal labels, 1 iteration | Equal labels, 20 iterations | Largest relative inertia difference, 20 iterations | kB per row-pass |
|---|---|---|---|---|
| 8 | 96.4 to 96.6% | 83.3 to 87.1% | 2.0e-3 | 34.8 |
| 10 | 99.0 to 99.1% | 93.1 to 95.0% | 5.1e-4 | 39.2 |
| 12 | 99.71 to 99.72% | 96.7 to 97.9% | 3.4e-4 | 43.5 |
| 14 | 99.87 to 99.90% | 97.2 to 98.1% | 9.8e-5 | 47.8 |
| 16 | 99.96 to 99.97% | 98.1 to 98.8% | 7.2e-5 | 52.1 |
| 18 | 99.98 to 99.99% | 98.5 to 98.7% | 6.2e-6 | 56.4 |
| 20 | 99.997% | 98.7 to 99.1% | 4.6e-5 | 60.7 |

On scikit-learn's digits (10 clusters, 20 iterations), all labels are equal from 10 bits on, and 99.7% at 8 bits.

Each bit costs 2.15 kB per row-pass, 4% at 16 bits. From 16 to 20 bits, agreement after 20 iterations gains about half a
percentage point for 17% more traffic. Going down to 12 bits saves 17% and changed inertia by at most 0.04% here. But
this data fills its bounds well. With loose bounds, or features of different scales, the narrow features get fewer
bits, so the default keeps the margin of 16.

**Wrong guess:** that label agreement after 20 iterations would approach 100% with more bits. It stays near 99%. Lloyd
has not converged on these overlapping clusters (0.6% of labels still change in iteration 20), and a few different
labels grow into a different trajectory of equal quality. scikit-learn in float32 agrees with itself in float64 on only
99.4 to 99.7%. Floating-point k-means therefore cannot be the test oracle; the integer reference is.

## One step, or one per feature

A step per feature gives each feature all `b` bits, but it is min-max scaling and changes the distance. Measured at 16
bits and 20 iterations, with each column's minimum and maximum as bounds, against scikit-learn on the unscaled data:

| Data | Widest / narrowest range | Equal labels, one step | Equal labels, step per feature | Inertia ratio, step per feature |
|---|---|---|---|---|
| wine, k = 3 | 2,645 | 100% | 48% | 2.46 |
| breast cancer, k = 4 | 140,569 | 100% | 20% | 2.34 |

Weighting the terms by their squared steps would restore the distance, but widens every score by the bits of the
weights (not built). With one step, a narrow feature loses resolution, and it contributes equally little to the
distance. Holders who want scaled features scale them before the upload.

## Rounding or truncating the mean

Seed 1 of the data above. Bias is the median over all center coordinates of the difference from scikit-learn, in steps.

| b | Rule | Bias, 1 iteration | Bias, 50 iterations | Equal labels, 50 iterations | Relative inertia difference |
|---|---|---|---|---|---|
| 8 | round | +0.02 | +0.02 | 82.8% | +1.8e-3 |
| 8 | truncate | -0.51 | -0.51 | 80.5% | +2.3e-3 |
| 12 | round | +0.02 | +0.07 | 95.5% | +2.5e-4 |
| 12 | truncate | -0.51 | -0.52 | 96.3% | -3.5e-6 |
| 16 | round | 0.00 | +0.18 | 97.2% | -1.5e-5 |
| 16 | truncate | -0.50 | -0.37 | 97.0% | -1.5e-5 |

**Wrong guess:** that truncation would drift further with every iteration. The bias stays at half a step, because each
center is recomputed from the rows and not from the previous center. From 12 bits on, the choice is lost in the
divergence of trajectories. Rounding is kept because it removes the bias for one more bit in a division that runs once
per iteration, not per row.

The same argument shows why centers can return to `b` bits: the error never accumulates. Keeping exact fractions
`sum / count` would need scores multiplied by squared counts, 60 more bits at 600 million rows, which exceeds the field.

**Failed measurement:** the first run started from `SyntheticData.create_job`'s centers and showed a mean bias of
-30 steps for both rules at 16 bits. One cluster of seed 1 was empty. scikit-learn relocates an empty cluster and this
system keeps its center. Starting from data rows removed the effect.

## Degenerate bounds

`q` stays in `[0, 2**b - 1]` without clipping if the step is a normal float64; `lloyd/quantization.py` has the proof.
Job creation therefore refuses a zero or subnormal step and bounds above 1e300 in magnitude. Equal bounds for some
features are valid. A property test draws bounds from the whole accepted range.
