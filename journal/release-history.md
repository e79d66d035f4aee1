# How a chain finds the centers that one or two rows have moved

## Problem

One job withholds the shifts between its iterations. A chain of warm starts continues those iterations and released every job's last one, so it
[revealed rows that no holder had changed](bugs/warm-start-reveals-unchanged-row.md), as well as [changed ones](bugs/two-jobs-reveal-differing-rows.md).
Results stay bit-identical, so the only remedy is to withhold. The workers must find such centers on shares, after the earlier rows are deleted, and whatever the order of the rows.

## Options for the test

| Option | Verdict |
|---|---|
| Compare the uploads | Misses a row that changes its cluster. |
| Compare each holder's cluster counts with those of the latest release | A plaintext prototype removed 590 of 613 revealing releases. It misses a row that replaces another, such as an edited one. It also withholds a center whenever many changes nearly cancel: with two holders, a predicted 30% at 5% turnover of 1,000 rows each, and 7% if all are replaced. |
| The counts, and one linear hash of each holder's sums | Not built. It misses nothing, but withholds even more by chance. |
| A limit on the shift | Not built. One outlier shifts a center further than a hundred ordinary rows, and a holder can subtract its own changes. |
| Four power sums of a row fingerprint, with one identity per net count | Not built. A fifth fewer columns, but nine reshared products per holder and cluster instead of five. |
| **Five power sums, and their Hankel determinant** | The decoder's test for at most two errors in a Reed-Solomon syndrome. The sums are linear, so those of a holder's others, and of a difference of two nights, are subtractions. |

**Wrong guess** that a zero determinant suffices. It counts distinct rows, so it would withhold a cluster of categorical data after any change. The net count must also be at most 2.

**Wrong guess** that larger changes never have a zero determinant. It is zero if the added rows are the removed ones mirrored at a point, as two of the first tests' arithmetic sequences were. That only withholds a center.

## What a later job computes from such a center

Nothing. It is withheld like any other, so the next job starts from its [fallback](fallback-centers.md), which is its latest release. That differs from it by one or two foreign rows and one holder's own changes.
Continuing from the withheld center would keep those too, but would make later jobs depend on a withheld value. The table shows no loss that would justify it.
A chain in which `minimum_release_size` withholds nearly every center still keeps no progress: those centers have no earlier release.

## Measurement

`python -m experiments.chain_leaks leaks`: 10 chains of 6 jobs in the reference, seeding version 3 against 4, with 32 clusters and 4 iterations. The estimators are those of `center_leaks.py`,
and the intersection of two centers' lines. An exposing release differs from the latest in one or two rows of the first holder's others. There are 1,600 final centers of warm starts.

| Nightly change of each holder | Rows, holders | Recovered rows | Exposing releases | Withheld | Exchanged indexes | Last inertia |
|---|---|--:|--:|--:|--:|--:|
| None, heavy tails | 4,000, 2 | 2 to 0 | 66 to 0 | 387 to 829 | 17 to 17 | 83.500 to 83.504 |
| | 4,000, 8 | 3 to 0 | 83 to 0 | 334 to 782 | 16 to 16 | 84.766 to 84.762 |
| 1 row added | 4,000, 2 | 91 to 0 | 164 to 0 | 82 to 722 | 15 to 14 | 18.075 to 18.078 |
| 3 rows replaced | 4,000, 2 | 197 to 0 | 294 to 0 | 62 to 879 | 17 to 14 | 17.962 to 17.967 |
| 5% replaced | 4,000, 2 | 144 to 0 | 265 to 0 | 77 to 481 | 18 to 22 | 17.982 to 17.997 |
| | 40,000, 8 | 0 | 0 | 0 | 0 | 18.191 |
| All replaced | 4,000, 2 | 0 | 0 | 79 to 79 | 27 to 27 | 18.100 |

Where the rows no longer change, a center that converges one row away from its latest release stays withheld. No rule can release it: it would reveal that row.

## Cost

`python -m experiments.chain_leaks cost`, per worker, counted from the programs at n = 150, T = 15, 64 clusters and 32 features:

| Attempt, once per job | Version 3 | Version 4 |
|---|--:|--:|
| Final update of a warm start, 40 holders | 6.4 MB, 211 hops | 13.8 MB, 309 hops |
| The same, 1,024 holders | 27.1 MB | 109.6 MB |
| Batch of 4,000 blocks of two holders, in the pass before it | 235.4 MB, 207 hops | 238.1 MB, 213 hops |

On six worker processes that shared five cores with other work, a warm start of 4 holders with 1,000 rows each, 32 clusters and 2 iterations ran alternately at 7e23089c and with the history.
Its final update took 0.32, 0.26 and 0.32 s before, and 0.25, 0.35 and 0.61 s after. From the seal to the end it took 7.0, 6.6 and 8.3 s, and then 5.2, 7.4 and 10.1 s. The load explains more than the change.

The totals of that pass are five times as wide per holder, so a batch of many holders is split sooner. Each part of the update reads them whole. With 1,024 clusters and 1,024 holders they have 40 MiB,
and the predicted memory of a part exceeds the limit of a 512 MiB budget in a group without surplus answers.

## Sums over clusters

**Wrong guess** that the table's zeros meant that no row is determined. Its estimators look at one shift at a time. An independent review [added up clusters](bugs/sums-over-clusters-reveal-a-row.md).
The changed rows are the edges of a graph on the released clusters, and a sum isolates each of its bridges. The history tests only the degree of each vertex.

`python -m experiments.chain_sums` tries stricter rules in plaintext, each repeated until nothing fails. The cells have the determined rows, and the withheld centers of 800, in 5 chains of 2 holders.

| Rule | Split components, identical rows | The same, 1 row added | 3 rows replaced | 5% replaced | On shares |
|---|--:|--:|--:|--:|---|
| None | 68, 5 | 76, 21 | 134, 39 | 81, 32 | |
| **Single clusters** | 19, 364 | 34, 379 | 10, 431 | 1, 252 | Built |
| Also pairs | 5, 514 | 7, 545 | 3, 520 | 0, 265 | 32 times the tests at 64 clusters, in each of up to k rounds |
| Any sum | 0, 669 | 0, 612 | 0, 534 | 0, 255 | `2**k` tests, or the graph, which needs every row's earlier label |
| All changed centers if one fails | 0, 715 | 0, 746 | 0, 672 | 0, 768 | One more sum |

So even the rule that knows the graph leaves a small, static chain a sixth of its centers. Pairs cost the most and still leak. The last rule is cheap, and nothing was determined under it, though a bridge
between two pairs passes it. But one small cluster with two changed rows would withhold every cluster below 4 million rows, 96% of the centers at 5% turnover, and the chain would stop converging. None was built.

## What remains

An edit counts as two rows however small it is. A fingerprint of fewer bits would only move the boundary, and the sums do not show the size of each edit.

A holder with a new name has no history. Testing every holder against each absent one's entries multiplies the cost by their number, and the workers cannot tell which of them is the same organization.

Only the latest release is compared. Comparing all earlier ones would need a history per night, and a test for each. Jobs outside one chain share no state, and no index by which to match their clusters.
[The threat model](../docs/threat-model.md#chains-of-warm-starts) lists these cases.
