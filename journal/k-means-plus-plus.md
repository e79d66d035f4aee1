# k-means++ on shares

## Problem

Initial centers came from one holder's rows. In a trial with four banks whose customers differ, the inertia was 7% above scikit-learn's pooled k-means++ when
the largest bank chose them, and 43% above when a specialized one did. Targets: within 3% of scikit-learn's median, at most 5 minutes at the consortium's size,
a result that depends only on the seed and the rows, and no opening. [Protocol](../docs/protocol.md#k-means) defines the result.

## Gain

`experiments/seeding_quality.py`: 300,000 synthetic rows with four uneven holders. A quarter of the clusters are rare, each with one holder, and their centers are
scaled by a factor. Inertia after 20 iterations, against the median of scikit-learn's `KMeans(n_init=1, max_iter=20)` on all rows; median and worst of 11 seeds.
The script runs the reference, to which the tests pin the service.

| k, d | Rare cluster: fraction, factor | scikit-learn's worst | **k-means++ on the sample** | With scikit-learn's trial count | Largest holder's `fit-centers` | Smallest holder's |
|---|---|---|---|---|---|---|
| 16, 8 | 1e-3, 2 | +2.1% | **-2.8%**, +5.3% | -2.7%, +0.5% | +11.6% | -2.5% |
| 64, 32 | 1e-3, 2 | +9.1% | **-4.3%**, +0.6% | +1.9%, +11.6% | +47.2% | +16.8% |
| 64, 32 | 1e-4, 2 | +0.9% | **-0.2%**, +1.5% | 0.0%, +1.1% | +17.3% | +12.9% |
| 64, 32 | 1e-4, 5 | +4.0% | **-1.0%**, +3.8% | +0.8%, +8.2% | +7.1% | +38.0% |
| 64, 32 | 2e-5, 10 | +4.4% | **-1.7%**, +2.7% | -0.2%, +1.6% | +45.7% | +7.4% |
| 64, 32 | 1e-5, 50 | +9.9% | **+144%**, +208% | +164%, +236% | +266% | +283% |

**The last line is a miss.** Its clusters have about three rows each, and dominate the inertia. A uniform sample cannot find them. A pass over all rows that samples by
distance would, but it needs an oblivious compaction of 600 million rows; I did not build it. Single seeds also exceed 3%, as scikit-learn's do.

**Wrong guess:** that the sample's size would decide the quality. With scikit-learn's `kmeans_plusplus` on samples of another mixture (500,000 rows, k = 64, 7 seeds), the median inertia
per row was 41.5 with all rows, 41.0 with 4,096, 41.1 with 16,384 and 41.3 with 65,536. Twelve trials in place of six gave 40.4 and 40.5 with the last two. Trials run side by side, so
they cost bytes and almost no hops. I doubled them, and took 32,768 rows for the rare clusters. That is also the most whose potential fits 53 bits at 16 bits and 32 features.

## Cost

The 64 rounds are sequential, each with three conversions, so hops decide. These counts are from the programs, for 150 workers, T = S = 15, k = 64 and d = 32. **The times are predictions.**

| Adders of the conversion | Hops of all rounds | MB per worker | At 13 ms per hop and 200 MB/s | At 17.5 ms per hop |
|---|---|---|---|---|
| Ripple, as in a pass | 24,144 | 430 | 316 s | 423 s |
| **Carry-save, then parallel prefix** | 8,912 | 563 | 119 s | 156 s |

17.5 ms is the update's time per hop on 150 machines, with its deal and agreements. Packing adds 80 hops and 22 MB, each batch's extraction 6 hops and one read of its rows, and building the
three circuits 4 to 5 s once per process. Two more choices save a conversion per round each: the minimum takes one sign bit and a product in F_p, and one conversion yields both the
potentials' order and their bits, from which a threshold is an inner product.

Measured with `experiments/seeding_time.py`, all on one 32-core machine that other work loaded, so only ratios mean much:

| Run | Rounds | Update in the same job | Ratio per hop |
|---|---|---|---|
| 50 workers, T = S = 8, k = 8, 10,000 rows: 1,098 and 283 hops. Four jobs. | 14.3 to 17.4 s | 2.6 to 4.2 s | 1.0 to 1.5 |
| The same, at a load average of up to 245. Two jobs. | 39 and 42 s | 10.3 and 4.2 s | 1.0 and 2.6 |
| 3 workers paused, others every 5 s | 13.1 s | 2.7 s | 1.3 |
| 8 workers paused, others every 5 s | 17.5 s | 2.7 s | 1.7 |
| 150 workers, T = S = 15, k = 24: the first two tasks of 8 rounds | 153 and 163 s | | |
| 150 workers, k = 4, with the building of the circuits | 98 s | not finished after 29 s | |

The second job of each run with 50 workers was compared, and equalled the reference. Both runs with 150 workers reached their timeouts (560 and 200 s, at load averages of 150 to 200) with no failed attempt and
before a result could be compared. That group's conversion was checked on the in-memory network instead, and a test checks its circuit in plaintext. A round's local work takes 2.4 ms per hop, against 1.2 ms in a small batch.
**Prediction for the consortium: 3 minutes, and 4.7 at the ratio of 1.7. It has not run on separate machines.**

Small groups have few slots, and pay in bytes: a round of a full sample sends 170 MB per worker with 7 workers and T = 1, and 1.1 GB with 48 workers and T = 15, where it needs 457 MiB.
The sample cannot shrink with the group, because the reference does not know the group.

## A result that depends only on the rows

`reference` has files, and knows neither holders' names nor the order of arrival.

| Order of the sample | Verdict |
|---|---|
| By acknowledgement | Differs from run to run. |
| By holder and upload name | The reference would need the names, and the default name of an array is random. |
| By a hash that the client publishes | It would confirm a guess of the rows. |
| All sampled rows sorted on shares | 120 comparison stages of a bitonic sort, by count; about two thirds of the rounds' own 192. |
| **By row count, and equal counts by a shared key** | Two conversions, once. |

## Leak conditions

`tests/privacy/test_seeding.py` has a negative control for each of the first three.

| Condition | Otherwise |
|---|---|
| No comparison is opened, neither in the sort nor in a round. | Workers learn the chosen rows' positions, and so their holders. |
| The draws depend on a secret sum of the sample. | The first center is at one of a few public positions. Running sums are nearly linear, so I expect later ones to be predictable too. |
| Extraction reshares at the product degree. | The product with a slot's indicator reveals other slots. |
| The chosen rows start flagged. | A cluster that is never recomputed releases a record. `tests/starts/test_processes.py` checks this. |

The secret sum is no cryptographic key. It hides the choice from whoever is unsure of that sum, and a party that knows all sampled rows can run the reference. A center that stays
a row, as under a large `minimum_cluster_size`, still shapes the holders' own labels, which constrain its position.
