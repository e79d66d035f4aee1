# Reseeding the empty clusters of a warm start

## Problem

A bad export pulls centers to where no later row is. An empty cluster keeps its center, so a chain of warm starts loses those clusters for ever.
[Protocol](../docs/protocol.md#reseeding) defines the replacement.

## Options

Only the chosen ones were built. The other verdicts come from reasoning.

| Which centers are empty | Verdict |
|---|---|
| Those without a row in the new job's first pass, replaced in its first update | Stores nothing, and acts one night sooner. But `C_1` would be a row, and `labels_1` are delivered: a holder's labels trace the bisector between that row and a released center. |
| The same, with an additional pass | Exact, for the time and the masks of a whole pass every night. |
| Those that no sampled row is nearest to | Removes rare clusters, which are the fraud clusters. |
| Those without a row in the source's final update | Removes the clusters of a bank that missed one night. |
| **Both of the last two** | The sample's nearest centers come from the tournament that the distances need anyway. A rare cluster of a bank that missed a night is still replaced. |

| The new centers | Verdict |
|---|---|
| Open the number of empty centers, and run that many rounds | A leak. |
| One round per cluster | All of k-means++ every night: 8,912 hops. |
| One draw per cluster, side by side | No limit on their number, but no greedy choice, and two draws can fall into one cluster. A misplaced center is not empty, so it stays. |
| **Four greedy rounds** | The existing rounds, unchanged. More than four empty centers take several nights. |

The final update stores its counts as they are, so the source pays no hop. The test for zero shares a conversion with the bits of the potential. The counts are
an object of their own: in the release, holders would decode them. Sources of 0.1.0 and 0.2.0 have none, so a chain starts to reseed on its second night.

## Gain

`python -m experiments.reseeding quality` runs the reference on 100,000 new synthetic rows per night, with k = 64, d = 32, four uneven holders and 10 iterations.
On night 2 the smallest holder's values are three times too large. Without reseeding, the empty clusters of night 3 remain through night 7.

| Seed | Empty clusters with reseeding, nights 3 to 7 | Inertia per row, night 1 | Night 7, without | Night 7, with |
|--:|---|--:|--:|--:|
| 0 | 8, 4, 0, 0, 0 | 34.9 | 40.1 | 33.7 |
| 1 | 8, 4, 1, 0, 0 | 33.8 | 40.1 | 34.1 |
| 2 | 7, 3, 0, 0, 0 | 36.1 | 44.1 | 36.3 |
| 3 | 12, 8, 4, 0, 1 | 34.9 | 42.2 | 33.4 |
| 4 | 7, 3, 0, 0, 0 | 39.1 | 42.5 | 38.1 |

Night 3 is not helped, because those clusters had rows in its source.

## Cost

At n = 150 the packing and the `reseed` task have 992 hops, against 347 for one update. **Predicted** at 13 to 17.5 ms per hop: 13 to 17 s. Each batch also has one
short attempt that reads its rows. Their total at 600 million rows has been neither measured nor predicted.

`python -m experiments.reseeding time 20 2 40000` alternates a start from a file and a warm start, on 20 local workers with k = 64, d = 32 and one iteration. The
32-core machine had a load average above 200, so only ratios mean much. All four warm starts equalled the reference.

| Seconds after the seal | First pair, which builds the circuits | Second | Third | Fourth |
|---|--:|--:|--:|--:|
| End of the reseeding | 16.7 | 12.0 | 10.0 | 10.7 |
| End of the warm start's last pass | 34.7 | 29.0 | 24.4 | 24.0 |
| The same for the start from a file | 19.3 | 15.0 | 13.3 | 13.3 |

The sample is a tenth of this job, so it pays 80 to 93% more. The rounds do not grow with the row count or the iteration count.
