# Checking a download

## Problem

Release 0.1.0 decoded from D + 1 shares, waited 0.25 s for two more, and corrected one error from those D + 3. Reading the
code showed two faults. A slow group gave no check at all. And two wrong shares among D + 3 can lie on one polynomial with
D correct ones, so that a correct share is dropped and a wrong result returned.
`test_double_error_that_looks_like_a_single_one_is_never_corrected_from_the_minimum` builds that case.

## Options

| Option | Verdict |
|---|---|
| Never correct, as the workers do | A worker's attempt is repeated with fresh shares, but a stored share stays wrong. One such share would block a committed result. |
| Drop each share in turn and test the rest | Finds one wrong share only. Not built. |
| Decode random subsets and count the agreeing shares | Predicted, not built: with 15 wrong shares of 135 and D = 66, about 1 subset in 70,000 is clean. |
| Berlekamp-Massey on one inconsistent column, then test all columns again | Chosen. Deterministic, for any number of wrong shares up to half the surplus. |

The remaining shares are accepted if they all agree, and number at least D + 3 and D + 1 + e, for e excluded ones. The second
bound makes the polynomial unique. The first means that a wrong one needs three wrong shares that agree. The price: a group
of 4 (D = 1) used to correct one wrong share from its 4, and now refuses. It cannot tell that case from a double error.

For jobs with E < 2, the wait for surplus shares is 5 s up to the quorum, because that many workers answer unless more than
S are down. Beyond the quorum it stays 0.25 s, or every paused worker would cost each read 5 s.

A share with a value of p or more is dropped before any arithmetic: the kernels leave the result for it unspecified.

## The client's own decoding

The client decodes twice, on two threads, from the first and the last D + 3 shares that have arrived. These are the same
shares if only D + 3 have, and then only a transient fault is found. `--verify` remains the end-to-end check of labels.

## Measurements

On a shared 32-core machine with a load average of about 10. In one process, with n = 150, D = 66, 6 label bits and 3.8 million
rows, one decoding takes 40 to 60 ms of CPU, and locating one wrong share among 135 takes 16 ms.

`Client.download` from 12 local workers, old and new alternately, three runs, each the median of 9 downloads, in ms. The new
figures include the request that confirms the cluster.

| Rows | Before | After |
|---|---|---|
| 1,000 | 13.3, 18.0, 14.8 | 17.8, 26.8, 16.5 |
| 2,000,000 | 46.9, 56.0, 46.8 | 54.6, 67.1, 54.1 |

So a download takes 2 to 11 ms longer. The `download` command took 0.81 to 1.02 s before and after.
