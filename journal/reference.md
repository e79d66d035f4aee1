# The centralized reference

## Problem

Every coded result is compared bit for bit with centralized Lloyd, up to 600 million rows x 32 features x 64 clusters
over 21 passes. The reference must be exact, must stream, and must not share a defect with the coded path.
scikit-learn does not qualify: it neither rounds centers to `b` bits nor keeps the center of an empty cluster
(see [fixed-point-encoding.md](fixed-point-encoding.md)).

## Decision

- Scores are `|c|**2 - 2 <x, c>` in float64 BLAS while `2 d (2**b - 1)**2 <= 2**53`, which is up to 23 bits at 32
  features. Every partial sum is then an exactly representable integer. Wider jobs use numpy's int64 product.
- Totals are int64 arrays that merge with `+`, so chunk size, order and thread count cannot change the result.
- It has its own quantization, a different score from the protocol's, and a different form of the rounded division
  (quotient and remainder). A test checks that it imports nothing from the coded path.

It is tested against Lloyd in Python integers, with near-ties on both sides of the float64 limit, and against
scikit-learn on the digits data.

## Measurements

32 features, 64 clusters, 16 bits, float32 rows in chunks of 65,536, numpy 2.4. The machine was a 32-core AMD EPYC VM
shared with other work (load average 7 to 66), so the figures are noisy. Each range covers three consecutive runs; the
variants were not alternated.

| Variant | Million rows/s | Million rows per CPU second |
|---|---|---|
| One product per block, OpenBLAS's default threads, one Python thread | 1.3 to 2.8 | 0.04 to 0.09 |
| The same with 16 Python threads | 1.7 to 2.1 | 0.05 to 0.07 |
| Tiled products, blocks of `2**18` values, 16 threads | 3.0 to 3.5 | 1.1 to 1.2 |
| Tiled, `2**22` values, 16 threads | 8.8 to 9.5 | 1.0 to 1.2 |
| Tiled, `2**20` values, 8 threads (chosen) | 5.7 to 6.7 | 1.3 to 1.4 |
| The same at a load average of 66 | 2.4 to 6.1 | 0.5 to 1.5 |
| Chosen, one thread, `compute_totals` | 3.0 to 3.1 | 3.0 to 3.1 |
| Chosen, one thread, `assign` | 3.7 to 3.8 | 3.7 to 3.8 |
| Chosen, one thread, int64 scores (26 bits) | 0.63 to 0.68 | 0.64 to 0.68 |
| `SyntheticData` generation alone, one thread | 5.8 to 8.8 | 5.8 to 8.8 |
| Generation and `run_iteration` in one process | 2.6 to 3.6 | 1.0 to 1.6 |
| Generation and `compute_totals`, one holder per task, 8 processes | 14.6 to 15.0 | not measured |

**OpenBLAS's threads were the first failure.** They used about 20 times the CPU time and were slower than one thread.
Setting the thread count is process-wide and needs another dependency, or an environment variable before numpy is
imported. A stack of products of at most `2**18` multiplications stays in the calling thread, whoever calls it.

**Wrong guess:** that threads over chunks would scale with the cores. Timed alone, the matrix product and `argmin`
became 4 to 5 times faster on 8 threads, but the sums did not:

| Cluster sums by | ns per row, 1 thread | ns per row, 8 threads |
|---|---|---|
| `bincount` on flat indexes (chosen) | 57 | 64 |
| `add.at` | 52 | 68 |
| Sort and `add.reduceat` | 51 | 86 |
| One-hot matrix product | 147 | 45 |

The one-hot product scales, but costs 2.6 times as much on one core and grows with the cluster count. Blocks of `2**22`
values on 16 threads are faster than the chosen setting, but need 32 MB of scores per thread instead of 8 MB, and twice
the chunks in flight. Processes scale better than either: `Reference` is small and totals add up.

Predicted from these rates, 21 passes over 600 million generated rows take 60 to 80 minutes in one process and about
15 minutes in 8. The largest pass that was run had 40 million rows.
