# Initial centers that must not be a record

## Starting from a download with withheld centers

A nightly job starts from the previous download, where a one-row cluster's center is now NaN. Refusing would let one
outlier cost the next night. Dropping the row would change `cluster_count` and shift the indexes. A copy of a released
center would take over that whole cluster if its index is lower, because ties go to the lowest index.

The replacement may use only the released centers and the bounds. We simulated 15 released centers and one withheld, with
5,000 new rows from 15 uneven Gaussian clusters, 10 iterations of floating-point Lloyd and 20 seeds. A cluster is *empty*
if it ends with fewer than 2 rows; *moved* is the mean fraction of rows whose label differs from the released centers'.

| Replacement | Empty of 20, d = 2 | Moved | Empty of 20, d = 32 | Moved |
|---|---|---|---|---|
| Midpoint of the bounds | 0 | 13.0% | 20 | 0% |
| Corner of the bounds | 20 | 6.2% | 20 | 0% |
| Halfway from the most isolated center to its neighbor | 0 | 11.5% | 20 | 0% |
| **1/16 of that way** | 0 | 10.3% | 0 | 3.5% |
| 1/256 of that way | 0 | 10.3% | 0 | 3.9% |

An empty cluster keeps its center, so with the first three every outlier would remove one cluster from all later nights.
Splitting keeps all clusters in use, and the price is that part of one released cluster changes its label. 1/16 needs
less precision than 1/256 to stay a distinct grid point. The warning lists the restarted indexes, because they do not
continue the earlier clusters. Continuing from the true center would need the workers' shares of the earlier job.

## Fitted centers

`fit_initial_centers` returned means of at least 20 rows that are not all equal, and we took that to hide every record.
It did not: the best split puts an outlier with exactly 19 ordinary rows. With 600 standard normal rows and the outlier
(5000, 7000, 9000), one center times 20 was (5012, 7024, 9031).

A row with more than 75% of its set's squared error is now omitted, and the split is repeated. Equal rows count as one
unless there are at least `minimum_row_count` of them. In the same example, no center has a second coordinate above 1.
One row's share is at most (n - 1) / n, so the rule does nothing for sets of fewer than 5 rows.

The first version failed on 100 equal rows beside 400 others: each split added one row to the equal ones, that row
dominated and was omitted, and so on until too few were left. A part that ends in equal rows now takes up to 10 others.

With 100,000 rows, 32 features and 64 clusters (one run each, loaded machine), fitting took 5.3 s instead of 3.7 s on
normal rows, and 20.6 s instead of 15.6 s on Cauchy rows. Two outliers of similar size in one set still showed as their sum, until [a later fix](bugs/fit-centers-reveals-outlier-pair.md).
