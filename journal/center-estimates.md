# Scoring rows beside a withheld center

## Problem

`score` chose among the released centers. With 52 rows of a fraud pattern at one bank, its center was released and new frauds got its label. One
more row at a second bank withheld the center, and on a local cluster of release 0.4.0 all 93 new frauds then got an ordinary cluster's label and
fraction. The only sign was a warning on stderr.

## The estimate

The holder's labels name the withheld cluster, so the mean of its own rows there estimates the center. The verification already reads every row
with its label, and computes the mean in that pass. A cluster is withheld because it is small or almost wholly one holder's, so the holder who
has most of its rows has a good estimate.

| Question | Options | Choice |
|---|---|---|
| Where to save it | In `centers.npy`; a second `.npy`; `result.json`; a JSON file of its own | The last. The mean of one row is that row. An array could be named as `initial_centers`, which start as released, and `result.json` goes with the centers to whoever creates such a job. The other files keep their bytes and their format version. |
| A file that an earlier release left beside a newer result | A flag in `result.json`; a digest of job, iteration and labels | The digest. It also lets the verifications of several uploads add to one file, and lets a holder delete the file. |
| `center_distance` | To the estimate; to the nearest released center | The latter, as in `labels.parquet`. A lone outlier is its own estimate, and would get the distance 0. |

## The mark

Without an estimate, no label is provable: a withheld center at the row itself would win. The holder's labels exclude that only inside the convex
hull of its rows with the same label, because cells are convex. In 32 dimensions almost no new row is in that hull, so a proof marks everything.
`is_label_uncertain` therefore uses an ellipsoid around 99% of those rows as evidence.

| Range of a cluster | Outcome |
|---|---|
| Half the distance to the next released center, which needs no rows | Not built. It leaves unmarked every withheld cluster that is nearer to its neighbor than the released ones are to each other. |
| A ball around the center | Not built. The widest feature sets its radius, so a pattern in a narrow feature is inside it. |
| An ellipsoid along the features | Built first, on the guess that it would be enough. It missed whole patterns when features were correlated. |
| An ellipsoid along up to 32 principal axes, with one variance for the rest | Chosen. The limit keeps the file linear in the feature count. One axis per 20 sampled rows keeps a small cluster's range from excluding all new rows. |

`experiments/center_estimates.py --seeds 0 1 2 3 4`, for the holder without a row of the pattern, who gets every fraud's label wrong. The offset
is in deviations of the nearest ordinary cluster along its narrowest axis. Runs in which the center was released are omitted.

| Features | Shape | Offset | Wrong labels | Unmarked, along the features | Unmarked, along principal axes |
|--:|---|--:|--:|--:|--:|
| 4 | Spherical or elongated | 8, 12, 40 | 27,001 | 0 | 0 |
| 4 | Correlated | 8 | 4,001 | 2,650 | 0 |
| 4 | Correlated | 12 | 5,000 | 3,000 | 0 |
| 32 | Spherical | 8 | 5,000 | 14 | 6 |
| 32 | Elongated | 8 | 3,001 | 32 | 19 |
| 32 | Correlated | 8 | 3,003 | 3,003 | 99 |
| 32 | Correlated | 12 | 5,000 | 5,000 | 0 |
| 4, 32 | All other cases | 12, 40 | 29,000 | 0 | 0 |

The chosen range marked 1.1% to 2.1% of the ordinary rows. The holder with 52 rows got 2 wrong labels in all runs, one of them unmarked. The holder
with one row got 1,412, almost all with 32 elongated features at offset 8, and 8 were unmarked.

A download without the rows has neither a mean nor a range, and the centers and labels say nothing about a cluster's spread. Every label is then
marked, and the warning names `--verify`. An option of `score` that reads the uploaded rows was rejected: without the holder's key and the upload's
fingerprint, it would accept other rows as those, and derive estimates from them.

## Cost

CPU time for 1.5 million rows in memory, with 32 features and 64 clusters, in three alternating runs on a loaded machine. Nothing was optimized.

| Withheld centers | Verification | `Result.score` |
|--:|---|---|
| 0 | 1.2 to 2.2 s | 1.3 to 1.5 s |
| 4 | 2.3 to 2.6 s | 4.7 to 5.2 s |

## Independent check

A model that wrote none of the code repeated the problem's case on a local cluster, through the CLI and the Python client, and found no defect. Of 93 new frauds:

| Result | Labels | Marked uncertain | Of 1,000 ordinary rows |
|---|---|--:|--:|
| `participate` of the holder with 52 such rows | The withheld cluster, estimated | 0 | 9 |
| The same with 1 such row | The withheld cluster, estimated | 93 | 12 |
| `download` without `--verify`, also over a verified result | Two ordinary clusters | 93 | 1,000 |

The estimate was within one quantization step of the rows' mean, and was unchanged after `save` and `load`.
