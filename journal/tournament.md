# The tournament's depth

## Problem

The tournament reshared both winners of every match: 4,997 gates at depth 60, a fifth of a pass. Resharing only the XOR of the winners saves gates and adds depth.
The variants known beforehand were extremes: 4,514 gates at depth 67, 4,114 at 123, and 3,914 at 151.

## Run lengths give the points between

A scan in `r` runs has depth about `37 / r`, and each run costs only a few gates. So the first runs are nearly free, and the last ones expensive. `plan_tournament` picks the run length of each round, and
whether it selects its winners, from the price of one level of depth. All variants are therefore one circuit with parameters, and none needed to move to `experiments/`. For 64 scores of 37 bits:

| Price, gates per level | 0.01 | 1 | 3 | 7 | 15 | 30 | 60 | Very high |
|---|---|---|---|---|---|---|---|---|
| Gates | 3,792 | 3,821 | 3,956 | 4,073 | 4,193 | 4,341 | 4,613 | 4,997 |
| Depth | 236 | 167 | 104 | 86 | 75 | 68 | 62 | 60 |

The price follows from `HOP_PRICE_BYTES` and the batch size, so a small job keeps the old circuit.

## The price of a hop, on 150 machines

Consecutive passes of one job: 45 million rows in 7 batches, no pauses, one pass each. Bytes and hops are predicted.

| `HOP_PRICE_BYTES` | Bytes per row | Hops | Pass |
|---|---|---|---|
| 2**18 | 33,600 | 315 | 79.0 s |
| 2**21 | 34,340 | 243 | 73.8 s |

**Wrong guess:** I expected other batches to hide a hop's latency, and so a price of 2**18. A hop costs about 13 ms even with seven batches in flight, which is 2.8 MB at these machines' rate. My explanation, not
measured, is that their network is limited by packets as well as by bytes. The default is 2**20, with batches twice as large: 273 hops and 33,840 bytes. By this estimate 2**21 would be 0.8% faster, which one pass cannot
resolve, and sends 34,040 bytes. `pass-steps.md` has the step's gain on one machine.

## Considered and not built

All figures are estimates.

| Idea | Effect | Why not |
|---|---|---|
| Compare the first round from the lowest bit, beside the adders | 18 fewer hops, same bytes | Needs one circuit for both, with pairs of scores in the same columns. Worth it now that hops are known to be expensive. |
| All pairs in the last rounds | 20 fewer hops for 50 gates | The same. It was [built later](follower-steps.md#the-tournament). |
| Matches of three | 8 comparisons' worth per 6 candidates, against 7 | More gates |
| The scores' lowest bit from the parity of the center's norm | 0.6 kB less | Needs another stored object per iteration, and a fallback for initial centers |
| Convert the label as one root of unity of order 66 | 1.4 kB less | Needs adders modulo 66 and a third conversion |
| Not uploading the weights | 3% of the upload | Nothing in a pass; a new stored format |
