# The sums as triple products

The digits have since become [360 bytes cheaper](fewer-bytes.md#changes).

## Problem

A one-hot vector of 64 entries costs 57 reshared products per row. That was 3,252 bytes per row at n = 150 and
T = S = 15, 8% of a pass with sums.

## Options

| Option | Bytes per row, one-hot and sums | Local matrix products |
|---|--:|--:|
| One vector of k entries | 3,258 | 1 |
| Two digits of 8 values, and the sums of `u_a * v_b * x` | 1,597 | 3 |

Both are stage counters of 150 real workers on 985,920 rows. The digits are reshared at about half the degree, so that
three factors fit the product degree. A sharing of that degree holds a third of the slots, so there are three parts, with
one first hop and three second hops. Each part has its own pads, and its other slots are multiplied by zero on shares.

Both forms stay in `lloyd/sums.py`, and each batch takes the one that sends less. The step adds no hop at n = 150 and one at
n = 24. On loopback it gains no time at n = 150, and costs time at n = 24 ([pass-steps.md](pass-steps.md)).

## A wrong guess

The first choice between the forms counted only the bytes per row. But every part reshares its own `k * (d + 1)` totals,
which a small batch does not amortize. `predict_batch_cost` showed it, in bytes per row of the whole pass at n = 150:

| Job | One vector | Triple products |
|---|--:|--:|
| d = 129, 10,000 rows | 50,840 | 56,207 |
| k = 37, 10,000 rows | 29,202 | 29,639 |
| d = 129, 1,000,000 rows | 43,095 | 41,418 |
| k = 37, 1,000,000 rows | 24,473 | 23,890 |
| k = 256, 1,000,000 rows | 155,669 | 145,639 |

Since `a05e2d3`, the choice includes the totals. It still ignores CPU time, because the network limits the main job.

## When they are used

The first rule compared bytes only, and small jobs became up to 16% slower on one machine (`pass-steps.md`). The matrix kernel takes 0.2 ns per multiplication, and a byte takes 4.6 ns at 217 MB/s. The rule now
counts 32 further multiplications as one byte, and wants a net saving of 16 MiB per worker and batch. The main job takes triple products from about 4 million rows per batch; 129 features never do.
