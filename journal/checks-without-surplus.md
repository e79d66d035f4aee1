# Checking products without surplus answers

## Problem

With E = 0 and S workers down, exactly Q answers determine a product. One wrong bit in a stored share gave wrong centers and `succeeded` in 18 of 18
jobs in a group of 4. Such groups must keep running with S workers down, and their stored shares keep their degree, so a larger quorum is no option.

## Options for products

| Option | Verdict |
|---|---|
| A secret random multiple of every wire (Chida et al., CRYPTO 2018) | Not built. The RMFE's map is only F_2-linear, and the conversions are not arithmetic gates. |
| Repeat the task, and open the difference | The difference is an error times a share or a value. A rank test shows the leak, also with public factors. |
| Compute twice in sequence, and open a zero test with secret factors | Built first. A pass went from 187 to 383 hops, and a test of swapped pauses took 10.2 s against its limit of 7.5 s. It remains for the initial centers. |
| The same, side by side | Chosen for passes and updates: twice the slices, in one agreement. |

Side by side, the two computations were at first not independent. I found that by reading, not by a test:

- With T = 1, all leaders of an epoch have the same pads, so one wrong pad share gives all their runs the same error. Each computation now has its own epochs.
- The same holds for masks that one epoch prepared. A preparation therefore runs each slice in two epochs, and compares.
- A wrong free coordinate changes several rows of its tile alike, and a wrong seed all tiles of its chunk. Each computation has its own tiles and chunks.

Fresh sharings make a fault that depends on its operands differ between the computations. A fault that adds the same error at the same index does not
differ, and two different wrong scores can still give the same wrong label. So each kind of step also has a check against a repeating error:

| Step | Check |
|---|---|
| Local product, layer of gates | A second run on factors scaled by a constant. That scales the product, but not the error. |
| Solution for the pivots | Their product with B, which does not use the cached solver |
| Lockstep reshare, transfer, repair | Random combinations travel as further polynomials. |
| Answer to a leader or an owner | A checksum |

Each has a test in which the result is wrong without it. Not covered: an error that repeats exactly in a local linear function between a product and its
reshare, and in no other call of that kernel.

## Repairs: three promises that cannot all hold

In a group of 3 S + 1, an upload is acknowledged by Q = 2 S + 1 workers, and S losses leave D + 1 shares. I first required D + 2 for every repair.
Six of 275 simulation tests then failed: a job failed with lost inputs, results were lost, and jobs paused under S paused workers.

No check can help there. In a group of 4, let workers 1 and 2 hold the only remaining shares, 5 and 7. Either the line is `2 z + 3`, with the secret 11,
or it is `3 z + 1`, with the secret 13, and worker 1's share of 4 has one flipped bit. The bytes are the same.

A repair therefore uses D + 2 shares whenever that many workers that hold them are timely, and otherwise D + 1. Its exchange is then checked by the combinations. The stored
shares are checked only by their files' checksums, which were compared with the checked result when it was written. An object whose D + 2 shares have failed one repair is not
repaired from D + 1 by that coordinator. At first that took ten failures, which an independent review found. A wrong share that such a repair spreads is not found later: the right share
of a returning worker then looks like the wrong one.

The same holds in a group of 3 with S = 0. It first needed all three shares, and an independent test lost an upload to one damaged file.
Other groups without surplus answers need D + 2, so beyond their promise they survive one loss fewer than before.

A second checksum in each file was rejected: it has the same author and the same memory as the first. A salted digest of every share in the metadata would
close the gap for new objects. It changes every result's format, and was not built. Downloads always need D + 2 shares.
[linear-checksums.md](linear-checksums.md) later closed it for new objects.

## Cost

Predicted by `predict_cost`, for 100,000 rows, 16 clusters, 8 features and 16 bits. Each entry is before and after.

| n, T, S | MB per worker in a pass | Hops of a pass | Hops of an update | Hops of a validation | Blocks per batch at the default budget |
|---|---|---|---|---|---|
| 4, 1, 1 | 143, 306 | 187, 202 | 283, 295 | 147, 158 | 241,578, 123,108 |
| 7, 2, 2 | 375, 776 | 191, 206 | 287, 299 | 153, 164 | 100,405, 51,575 |
| 7, 1, 2 | 70, 151 | 181, 196 | 283, 295 | 149, 160 | 291,200, 173,400 |

The fault scenarios have a budget of 768 KiB. Their batches shrank from 165 to 75 blocks, so a pass had four times the messages. Budgets of at most 8 MiB now size the batches as before.

A pass needs twice the stored masks, and each takes twice the work to prepare. A stored job keeps its batch size, so its batches need twice the memory.
The same review predicted frames of up to 665 MiB for the copy of such a batch. Cutting the reshare into chunks left a deal of 448 MiB.
An input whose messages would exceed 64 MiB is therefore not reshared: both computations read the same checked shares of it.

Measured once each on an overloaded machine, with the sequential version: four simulated schedules took 1.6 to 1.9 times the CPU time, and three small runs of
k-means++ 2.3 to 3.3 times. [cost-of-fixes.md](cost-of-fixes.md) has the times of real processes.
