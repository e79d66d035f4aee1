# A holder's view of the result's quality

A download gave centers and labels, and no way to tell whether the job had converged or wasted clusters. Pooled inertia
or cluster sizes would be new outputs of the protocol, and with the centers, counts give sums that can be differenced
between iterations. The report therefore uses only what `download --iteration` already gives. A test multiplies another
holder's rows by 50 without moving a center, and the report stays the same.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Label changes | Recompute every iteration from the rows, or download each iteration's labels | Download: it needs no files, and stays right when centers are withheld. |
| Memory | Two whole iterations of labels, or windows of about 2**20 rows through all iterations | Windows |
| Distance of a clipped row | From the clipped value, or the original | The original. Clipping would cap the scores of the rows that matter most. |
| Distance in a withheld cluster | NaN, or to the nearest released center | The latter, with a flag. Such a row is nearly alone, and NaN would drop it from a list of the top scores. The inertia excludes it. |
| "Never moved" | Compare with the initial centers, or with iteration 1 | Iteration 1, because holders do not receive the start. An empty cluster and one that was stable at once look the same, and the note says so. |
| Plot | Our own SVG, or matplotlib | matplotlib, imported only by `save`. |

## Speed and memory

1.5 million rows of 32 features with 16 logarithms and 5% nulls in those columns, 64 clusters, on a shared 32-core AMD
EPYC with a load average of 15 to 130. The data was generated after the code was written.

The worst gap was `compute_distances` on `.npy`: 3.6 to 3.9 s, against 1.9 to 2.2 s on Parquet, which has to be decoded
too. We attribute it to page faults of the 2 MiB temporary arrays.

| Scoring alone, `.npy`, single runs | Wall | CPU |
|---|---|---|
| 4 threads, chunks of 8,000 rows | 1.84 s | 3.74 s |
| 4 threads, chunks of 4,000 rows | 1.79 s | 3.46 s |
| 2 threads, chunks of 4,000 rows | 1.45 s | 2.18 s |
| 1 thread, chunks of 8,000 rows | 2.00 s | 2.02 s |
| **1 thread, chunks of 2,000 rows** | 1.76 s | 1.77 s |

We expected threads to divide the time. They doubled the CPU time and gained little, and on Parquet nothing; an idle
machine was not available. With small chunks in large blocks, `compute_distances` on `.npy` takes 1.9 to 2.4 s, and
`predict` 1.8 to 2.6 s instead of 2.7 to 3.4 s, in three alternating runs. Parquet is unchanged.

Memory was not flat on Parquet. Over 45 million rows, the reader alone grew from 620 to 920 MiB with 32 pyarrow threads,
and stayed at 310 MiB with 4 and at 225 MiB with one, while pyarrow's live buffers never exceeded 45 MiB: the allocator
retains memory per thread. Scoring is slower than one decoding thread, so it now uses one.

| Verification with `labels.parquet`, 15 million rows, 3 runs | Time | Peak memory |
|---|---|---|
| 32 decoding threads | 18.2 to 22.7 s | 785 to 828 MiB |
| **One** | 18.8 to 23.2 s | 289 to 297 MiB |

Uploads keep the threads, because their scan is fast enough to wait for a single decoder of a slower codec (a
prediction; with Snappy both were equal under this load).

On 5,000 rows with 64 clusters and 20 iterations, `report` takes 1.4 s, and 2.1 s with the rows and the plot. A report of
20 iterations of 15 million rows from 150 workers was not measured; the prediction is 20 times one download.
