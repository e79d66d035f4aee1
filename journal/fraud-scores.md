# Which score finds fraud

## Problem

The guide called `center_distance` the usual fraud score. k-means++ gives a compact, remote group its own center, so its rows have the
lowest distances. One trial had an AUC of 0.21, against 0.99 for the holder's own cluster size.

## Options

`experiments/fraud_scores.py --seeds 0 1 2 3 4`. The bank's guide has the AUCs. This is the mean part of the fraud within the top 1% of the holder's rows:

| Planted fraud | `center_distance` | `own_cluster_fraction` | The higher rank of both |
|---|--:|--:|--:|
| Scattered outliers | 98% | 2% | 97% |
| Compact group of 400 | 0% | 40% | 0% |
| Compact group of 5 | 100% | 0% | 96% |
| Compact group after the upload | 94% | 0% | 87% |
| Compact group among ordinary rows | 0% | 0% | 0% |

One combined score looked sufficient by its mean AUC, at least 0.98 on the first four kinds. But it had none of the group of 400 in its top 1%, which
is the case that it was for. So both columns are written, and the guide says to review clusters, not rows, by the fraction.
Even alone, the fraction's AUC of 0.99 overstates it: a holder also has small ordinary clusters, which often rank first.

The pooled cluster size would be a better score, but it is secret. The holder's own fraction needs only its own labels.

## Withheld clusters

`score` has no center for a withheld cluster, so its rows get the distance to the nearest released one, which is high, as the group of 5 shows.
`labels.parquet` has their true label, and therefore their true fraction. `score` later got [estimates](center-estimates.md) for that.

`result.json` had no bounds or precision, without which a label is not exact. Format version 3 stores the parameters. An earlier download loads with
its job file, which is checked against the stored pairs of quantized and real centers.

## Time

`benchmarks/holder_night.py`, on 18 cores of a shared AMD EPYC: Parquet rows of 32 features with an id, 64 centers, three runs each.
The last column used its `measure_scores` on a generated result directory.

| Path | 10,000 rows | 1.5 million rows | 15 million rows |
|---|---|---|---|
| `score` | 0.6 to 0.7 s, 113 MiB | 1.4 to 2.0 s, 233 MiB | 7.7 to 10.2 s, 276 MiB |
| `Result.load` and `save_scores` | 0.02 s | 0.7 to 1.1 s | 8.9 to 9.5 s |
