# Verifying a result whose centers are partly withheld

A holder cannot compute the distance to a withheld center, and three checks relied on doing so.

| Check | Options | Choice |
|---|---|---|
| `predict` | Raise; return -1 for every row, since any might be nearest to the withheld center; use the released centers | The released centers, with a warning. One outlier at another bank must not make the model unusable. That mislabelled fraud, so [estimates and marks](center-estimates.md) followed. |
| `download --verify` | Skip it; check what can be checked | A label that names a released center must be the nearest released one, which is exact. Other labels are counted and kept as downloaded. `labels.parquet` used to hold recomputed labels, which would have moved exactly the outliers to another cluster. |
| `synthetic verify` | Release all centers in synthetic jobs; take totals from the downloaded labels; recompute the center | Recompute it, from the seed and the previous centers. The first would leave the default path unverified at scale, and the second leaves labels unchecked. It costs one pass over all holders' rows for each iteration with a withheld center, and nothing otherwise. |

`synthetic combine` compares the withheld set with the reference's, so the recomputed center is never trusted by itself.
