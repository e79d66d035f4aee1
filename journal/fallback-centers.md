# Warm starts that never use a withheld center

## Problem

Seeding version 2 perturbed each withheld center in every warm start, with new offsets. Over 100 chained jobs, the mean initial center came within 1.2% of a remote row
that stayed in the data, so the advice to start each job from the previous one [did not help](bugs/offsets-cancel-over-many-jobs.md). The offsets' key was also a hash
of those centers and of the sample, against which holders could [test each guess](bugs/offset-key-can-be-enumerated.md) of a few rows.

Both have one cause. `reference` reproduces a start from the rows and the public seed, so noise is a function of its inputs. If it depends on the row, the row can be enumerated.
If it depends on anything else, it changes between jobs and cancels. A start is safe from both only if it does not depend on the row.
[Protocol](../docs/protocol.md#fallback-centers) defines the result, seeding version 3.

## Options

| Option | Verdict |
|---|---|
| A secret key of the workers | Not built. `reference` could not reproduce a real job. A persistent offset also needs a persistent amplitude: two amplitudes determine the row. |
| A [grid](grid-rounding.md) | Rejected earlier: it determines 0/1 features. |
| Treating a small cluster as empty | Not built. The reseeding would choose the row again each night, with new offsets. |
| An exact copy of a withheld center of at least 10 rows | Not built. A dominant holder that estimates it subtracts its own rows. |
| The earlier start for small clusters. For large ones a new perturbation, only if the center has moved by more than half the distance to the next one and half its offset's amplitude | Prototype in the reference. Stable indexes, below, but 17 new perturbations among 32 clusters in six nights, and the key still depends on withheld centers. It needs the projection, the small offset and a further comparison in every job. |
| **The earlier start or released center for every withheld one** | No job depends on a withheld value, so nothing is left to estimate or to enumerate. A warm start needs no projection and no small offset. Both remain for sources of earlier releases, and for a file's centers when a holder joins. |

The prototypes' exchanged indexes in the first three warm starts after k-means++, with 32 overlapping clusters, 10 iterations and 4 seeds:

| Rows of two holders | Version 2 | New perturbation after a move | Always the fallback |
|---|---|---|---|
| 10,000 and 80 | 1.0, 0, 0 | 1.8, 0.2, 0.5 | 8.5, 3.0, 0 |
| 4,000 and 80 | 8.5, 6.0, 8.0 | 3.2, 1.5, 1.0 | 5.2, 3.8, 1.5 |
| 1,500 and 80 | 16.2, 14.2, 14.2 | 8.2, 3.5, 3.2 | 8.2, 3.5, 3.2 |

**Wrong guess** that the unconditional fallback would exchange indexes every night. A cluster that is released once has a good fallback from then on.

**Wrong guess** that a file's centers, which may be rows, can be perturbed by every warm start from that job. The cell's mean comes from the new sample, which has the
remote row: 100 warm starts from one source still gave errors of 0.04 to 0.12. They are now perturbed only when a holder joins.

For the sample, the options were a secret, or ignoring the rows that are few enough to enumerate. Uploads of fewer than 10 rows are ignored. The rule uses
row counts and not holders, so k-means++ still does not depend on holders. It ends at 64 such rows in all, or a job of many tiny uploads would lose its sample.

## Leaks

`python -m experiments.warm_start_chains leaks`: 100 jobs with 200 new rows each and one remote row, in the reference, with the exact `C_0`. The error of the mean of
the centers near the row is relative to its distance from the other rows. The ranges cover those of 10 seeds in which the row has a cluster of its own.

| The cluster's first center | Later jobs | Version 2: copies | Error | Version 3: copies | Error |
|---|---|--:|---|--:|---|
| k-means++ | A chain | 61 to 100 | 0.03 to 0.05 | 1 | 0.24 to 0.48 |
| | One source | 100 | 0.03 to 0.05 | 1 | 0.24 to 0.48 |
| A file, at 0.375 | A chain | 100 | 0.02 to 0.05 | 1 | 0.375 |
| | One source | 100 | 0.02 to 0.05 | 1 | 0.375 |
| Reseeding | A chain | 61 to 100 | 0.02 to 0.05 | 1 | 0.22 to 0.53 |
| Reseeding in every job | One source | 71 to 89 | 0.02 to 0.06 | **71 to 89** | **0.02 to 0.06** |
| k-means++ in every job | | 53 to 69 | 0.03 to 0.07 | **53 to 69** | **0.03 to 0.07** |

The last two remain. Such jobs share no state, and each samples and chooses the row. That needs a job or an upload that is mostly sampled, or an unchanged upload.
Denying an isolated sampled row its center would end it, but [cost 6% to 50%](shrunk-seed-points.md) in inertia with rare clusters.

`python -m experiments.warm_start_chains enumeration`: a holder of 1,000 rows simulates the job for each of the 128 values of the only foreign row, and compares its final download.
In version 2, one value remained for all 10 seeds, after k-means++ and after a warm start. In version 3, 6 to 40 remain for nine seeds, and one for the tenth.
A start from a file leaves 15 or 16. That remainder is the row's effect on the iterations: all 128 values give the same `C_0`.

## Empty centers converged on the row

A model-run review found that the first version 3 still leaked, and faster than version 2. The tests above have two clusters, and so no spare empty center.
A withheld cluster restarts at an offset from its row, so that row looks uncovered, and an empty center is reseeded onto it. The new offset is a third of the distance to the
previous copy. The losing copy becomes empty, and the next job repeats that. In version 2, the seed point was the row itself, whose distance was 0.

`python -m experiments.warm_start_chains convergence`: 32 clusters after k-means++, and 200 new rows a night. The error is that of a single initial center, and the median of 10 seeds.

| Deviation of the rows | Seeding | Warm starts 1 to 5 | Chains that fell below 0.1 in ten |
|--:|---|---|--:|
| 0.1 | Version 2 | 0.37, 0.32, 0.39, 0.38, 0.37 | 0 |
| | Version 3, choosing among all rows | **0.36, 0.14, 0.07, 0.05, 0.04** | **10** |
| | Version 3 | 0.37 in each | 0 |
| 0.4 | Version 3, choosing among all rows | **0.35, 0.33, 0.23, 0.15, 0.12** | **5** |
| | Version 3 | 0.35 in each | 0 |

The rounds now ignore each row whose nearest seed point is flagged. That needs one reshare, since the other products go into steps that accept the product degree.
Ignoring only small clusters was not built: a record with 10 copies at one holder is withheld too, and would still be approached.
A row can get a second copy if a released center is nearer to it than its first copy. That was not seen in these chains.
If every center is withheld, no row is eligible, and an empty center's seed point is at the lower bounds.

## An independent check

A model that had written none of this checked the last fix.

| Check | Result |
|---|---|
| Its rule, added to the [independent model](recovery-histories.md) from the protocol page | No difference in 40 chains of 5 jobs. 51 of the 160 warm starts ignored rows while a center was empty. |
| 60 nights with a row that stays, 2 or 32 clusters, deviations of 0.1 and 0.4, a `minimum_cluster_size` of 5; and 150 nights beside new outliers; 4 seeds each | At most one initial center near the row. Its error was 0.24 to 0.48. |
| A row that occurs on every third night, beside outliers that occur once | **Up to 8 copies in 150 nights, whose mean had an error of 0.10** with one seed. |

In the last case the row's center is empty after one absence, and is reseeded after a second. On its return, the row is chosen for another empty center.
`python -m experiments.warm_start_chains recurrence` has a variant with up to 4 copies. The row must be sampled on each return, which has a probability of
about 4,096 in 600 million in the main job.

This, repeated k-means++ and the enumerable key have no fix within the promises. `reference` must compute `C_0` from the rows and the public seed, so holders who know
the other inputs can test each value of a row unless `C_0` ignores it. And if a start depends on an isolated row, its noise is either a function of that row alone,
which can be enumerated, or differs between jobs, and cancels. Never reseeding a center that once had a row would end the last case, but each outlier would then keep a center for good.

## Quality

`python -m experiments.warm_start_chains indexes`: clusters whose rows mostly have another label than in the source, in six warm starts after k-means++. Means of 8 seeds,
with 32 overlapping clusters unless stated. The inertias differ by at most 0.5%, and by 1.3% in favor of version 3 with separated clusters.

| Rows of two holders | Withheld | Version 2 | Version 3 |
|---|--:|---|---|
| 50,000 and 200, 64 clusters | 22 | 1.1, 0.1, 0, 0, 0, 0 | **9.9, 3.1,** 0.5, 0.2, 0.1, 0 |
| 10,000 and 80 | 15 | 1.0, 0.6, 0.5, 0, 0, 0 | **6.4, 2.4,** 0.9, 0, 0.1, 0.2 |
| 4,000 and 80 | 15 | 8.2, 6.4, 6.6, 6.1, 6.4, 5.8 | 6.4, 2.5, 1.9, 0.6, 0.2, 0.1 |
| 1,500 and 80 | 15 | 15.9, 14.0, 15.9, 14.9, 14.2, 14.1 | 7.8, 4.2, 3.0, 2.5, 0.9, 0.6 |
| 10,000 and 80, bounds of 100 deviations | 14 | 13.4, 14.2, 13.9, 13.8, 13.0, 14.9 | 6.2, 2.8, 1.2, 0.5, 0.2, 0.2 |
| 5,000 each, `minimum_release_size` 300 | 10 | 8.6, 9.2, 8.2, 8.2, 9.4, 6.5 | 3.9, 1.6, 0.9, 0.5, 0.6, 0.6 |
| The same with 1,000 | 32 | 30.1, 28.8, 29.6, 29.5, 29.4, 29.1 | 14.2, 13.0, 12.9, 13.2, 11.0, 13.4 |
| 10,000 or 1,500 and 80, separated clusters | 15 | At most 0.4 | At most 0.4 |

The first two rows are worse for two nights: large clusters with a dominant holder restart from the centers of k-means++, which are far from converged. That is the price of the guarantee.

One perturbed copy of such a center, made once and then carried as its fallback, was prototyped in the reference. It gave 1.1, 0.4 and 1.0, 0.5 for these two rows, but 8.2, 1.6 and 15.9, 5.9 for the next two.
It prevents averaging, but `C_0` depends on a withheld value again, so holders who know the sample can enumerate a few foreign rows. It also needs a further secret flag per center. It was not built.

`python -m experiments.warm_start_chains patterns`, 40 seeds: a new, remote pattern has 3 rows for three nights and then 30. It had a cluster of its own in 0, 8, 10, 28 and 28% of the chains
in version 2, and in 0, 10, 8, 18 and 18% in version 3, or 0, 10, 15, 25 and 25% while it chose among all rows. On lognormal rows with about 9 of 32 centers withheld, five warm starts had a 4% lower inertia than in version 2, over 12 seeds.
**An omitted upload of 8 remote rows beside 4,000 others raised the inertia by 52%,** over 20 seeds. Its center would have been withheld.

## Cost

Group 0 keeps one more object of k centers per job. Every commit names it, because task results do not survive the loss of the metadata.
A commit does not wait for its repair, and its loss fails only a warm start from that job.
The reseeding and its perturbation have about 1,870 hops instead of 1,818, counted from the programs for 150 workers, T = 15, k = 64 and d = 32.
