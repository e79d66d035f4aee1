# Alternatives to running everything on shares

## Problem

The product sends a predicted 42.8 kB per row-pass. Two simpler designs compute the same centers and labels. What does
each save, and which promise does it give up?

The promises are: (1) an acknowledged upload survives S worker losses; (2) committed results never change, and clients
see only their own labels; (3) the result is bit-identical to centralized Lloyd; (4) any T workers, and any listener,
see only uniform field elements; (5) every iteration finishes with at most S workers down.

## Method

Both are built on the product's `fields/` and `coding/`, and nothing in `src/` imports them. **All parties run in one
process: bytes are counted payload, and CPU time excludes sockets, TLS and disks.** The data are 300,000 synthetic rows
of 40 uneven holders, with n = 150, T = S = 15, d = 32, k = 64, 16 bits and 4 iterations. Each decoding omits a
different 15 workers. The centers and labels of all 5 passes equalled `lloyd/reference.py` for each of 3 seeds.
Ranges cover the seeds, run alternately on a shared 32-core AMD EPYC VM with a load average above 25.

```sh
OPENBLAS_NUM_THREADS=1 python -m experiments.compare_alternatives
python -m experiments.recover_rows
```

| Design | Role | Bytes sent per row-pass | CPU µs per row-pass |
|---|---|---|---|
| Product (predicted) | Workers | 42,815 | not measured here |
| SecFC | Workers | 1,476 | 3.8 to 5.8 |
| | Server | 152 | 1.6 to 2.4 |
| | Holders | 8 | 0.02 |
| Online holders | Holders | 5.1 | 0.33 to 0.48 |
| | Workers | 5.1 | below 0.001 |

SecFC and the product also upload the rows once: 758 bytes per row.

## SecFC: 26 times fewer bytes, and the server learns the rows

Workers compute coded squared distances. A server decodes all of them from any `2 D + 1` answers and announces the
labels. There is no degree reduction and no conversion, and a pass takes 4 hops against 227.

`experiments/secfc.py` follows the paper's abstract and restatements of it, not its full text, and makes two choices.
Slots hold different rows, as in the product; slots that held the features of one row would cost `k * 8 * n` = 76.8 kB
per row-pass. And one holder decodes the totals and encodes the rounded centers, because bit-identity needs the
rounding. The server never sees a center.

**It gives up promise 4, and the second half of promise 2.** Every worker learns all labels, and thus the cluster
counts. The difference of two squared distances is linear in the row, so with `k > d` the server's view of one pass
determines every row:

| Side information of the server | Rows recovered exactly |
|---|---|
| The centers, which every holder receives | 100,000 of 100,000 |
| No centers, but `d + 1` = 33 known rows and their indexes | 100,000 of 100,000 |

So the server needs only one holder's help, or to be a holder. With `k <= d` it gets each row's projection onto the
span of the centers. The server is also one receiver for 1.45 kB per row-pass: 1.3 GB/s at the required 875,000
row-passes per second.

## Online holders: traffic independent of the rows, and every holder in every iteration

Each holder labels its own rows and shares its `k (d + 1)` totals. Workers add the shares, and the holders decode the
pooled totals. That is 48 kB per holder in each direction, or 3.84 MB per iteration, whatever the row count: 4,200 times
fewer bytes than the product in this run, and 6.7 million times fewer at 600 million rows. A holder of 50 million rows
would compute for 17 to 24 core-seconds per pass (extrapolated).

**It gives up promises 1 and 5.** Nothing is uploaded, so one holder that is offline stops the job. Continuing without
that holder gives up promise 3 instead. Promise 4 holds. Holders also learn the pooled sums and counts, which the
product hides; its `CenterUpdate` would hide them for a predicted 1.35 GB per iteration.

## Decision

Neither is in the product, because holders must be able to go offline after uploading and no party may learn the rows.
Where all holders can stay online for the whole job, the second design is better by orders of magnitude.
