# Which centers are released

## Problem

Release 0.2.0 withheld only the center of a one-row cluster. A holder could still compute foreign rows from its ordinary downloads:
it subtracts its own rows from a small cluster, or reads the row that changed clusters off the shift between two iterations.
The estimators of `experiments/center_leaks.py`, run against 0.2.0 with its defaults, recovered 316 rows in 18 heavy-tailed jobs (40 within
4 steps) and 438 in 18 jobs on transformed data. No estimate matched a second draw from the same model, so these are not chance.

## Options for the rule

| Option | Assessment |
|---|---|
| Only raise `minimum_release_size` | A holder with 99 of a cluster's 100 rows still computes the last, and shifts remain. |
| Release only the final iteration | Removes the shifts, and with them every convergence report, also at sizes where one row is below the rounding. Subtraction remains. |
| Noise | The only cure for differences between jobs, but the result would no longer be Lloyd's. |
| **Size, and either `2**precision_bits` rows or a final center without a dominant holder** | No row recovered in the same 36 jobs. |

Against 0.2.0, the chosen rule withholds 1 to 9 more of the 64 final centers on the heavy-tailed data (median 5; 273 in all against 187),
and one center in the 18 other jobs. `docs/threat-model.md` has the current figures, and what remains.

## Options for the counts by holder

| Option | Assessment |
|---|---|
| A separate task on the stored labels | A second conversion of every label, and a new kind of task. Not built. |
| Batches that never mix holders | Needs no new arithmetic, but gives a small job one attempt per holder, and old jobs have their batches already. Not built. |
| One number per cluster: the pairs of rows with different holders, `(n**2 - sum(c**2)) / 2` | One conversion per cluster, but inexact: the splits (3, 3) and (4, 1, 1) both have 9 pairs. |
| **One more weight row per holder in the sums** | The counts are columns of the totals, so gathers, checks and repair need nothing new. |

Predicted from the programs' declared hops, per worker, at n = 150, T = S = 15, d = 32, k = 64 and 600 million rows:

| Attempt | Without counts | 40 holders | 4,096 holders |
|---|--:|--:|--:|
| Update | 9.35 MB, 347 hops | 10.25 MB, 441 hops | 80.2 MB, 441 hops |
| Batch of 4,000 blocks | 224.34 MB | 224.39 MB | |

Only one update and one pass of a job pay this. The number of dominant holders enters the division circuit in the unused high
bits of the previous center, so the circuit's size does not depend on the holder count.

## Jobs of earlier releases

Workers served `commit.releases or commit.centers`, because commits of 0.1.0 have no releases. Any commit that lost the field would have
released everything. `releases` is now required, and `api/migrations.py` fills it for the commits of 0.1.0.

The first guess was to recognize those by format version 1. But 0.2.0 rewrote them as version 2, with empty `releases` and
`label_groups`, whenever it copied one to a worker or recovered it. That exact form is converted too.

A running job's uncommitted results may follow the old rule, or lack the counts. Telling which do would put the rule into the migration, so the
catalog deletes all results of passes and updates that have an earlier version. That repeats at most two passes, once.

An old job with the default size would now read as size 10, although its flags stand for 2. Each commit therefore records the size whose
rule it satisfies, and an old one counts as 1: a warm start from it flags every center until it is recomputed.

## Consequence for tests

Under the default, a small job's intermediate centers are all withheld, so comparing them asserts little. Synthetic jobs use size 1, and the
exactness tests run each case with both sizes.
