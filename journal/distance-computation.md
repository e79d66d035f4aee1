# Distance computation

## Problem

Each row needs `k` values that order the centers as the exact squared distances do, in a form that the conversion to
binary accepts. Bytes are the bottleneck, then hops, then CPU.

## Decision

`lloyd/assignment.py` computes the score `<(x, weight), (2**b - 2 c, |c|**2)>` as one local matrix product. It differs
from the squared distance by a per-row constant, and has 37 bits at d = 32 and b = 16, as the distance has. The norms
`|c|**2` are reshared once per batch. The scores have degree `2 D < Q` and enter the conversion without degree reduction.

## Options

`python -m experiments.distance_options` prints the figures, for n = 150, T = S = 15, d = 32, k = 64 and 16 bits. Bytes
and hops are predictions of `predict_cost` for a batch of 6.5 million rows with the Reed-Muller conversion code. The pass
costs 42,815 bytes per row in 227 hops: conversion 29,464, argmin 8,030 and summation 5,325. CPU time is one worker's
kernel time on 4,096 columns, scaled to all 150 workers; ranges cover three alternated runs on a shared AMD EPYC VM.

| Option | Change in bytes per row | Change in hops | Local CPU, µs per row |
|---|---|---|---|
| **Inner product with the weight column** | | | 0.87 to 0.91 |
| Inner product without it, plus `\|c\|**2` at degree `2 D` | -0.08 | -2 | 0.85 to 0.86 |
| Squared distances, as `\|x\|**2 - 2 <x, c> + \|c\|**2` | -0.08 | -2 | 1.02 to 1.05 |
| Squared differences per center, added locally | -0.08 | -2 | 11.8 to 12.0 |
| Squared differences, each reshared | +109,433 (256%) | 0 | |
| Reshare the scores before converting | +3,420 (8.0%) | +2 | |
| Convert `k - 1` differences | +448 (1.0%) | +2 | |
| Open the distances to a server | -41,179 (96%), counted | -223 | 5.4 to 8.2, the whole pass |

**Squared differences per center** send no more bytes, as long as the sum precedes any reshare. But they are elementwise
operations in place of a matrix product, and take 13 times the CPU time.

**Resharing the scores** gains nothing, because the conversion opens its pivots from a quorum at any degree below `Q`.
At degree `D`, a dealer could also derive only 68 of the 150 shares of a free coordinate from seeds, against 135.

**Converting `k - 1` differences** `s_j - s_0` looked like a saving of 1/64 of the conversion, which is 460 bytes. But a
difference has a sign, so it needs 38 bits: the conversion costs 29,711 and the argmin 8,230. The latter still treats
candidate 0 as a variable; a constant would save at most one of its 63 comparisons and selections, 131 bytes. The
option loses either way.

**Opening the distances** is SecFC. The server then recovers every row: see [alternatives.md](alternatives.md).

**The weight column** keeps padding rows out of the counts. It adds 1/32 to the stored and uploaded shares. In the
scores it makes every score of a padding row 0, so padding has label 0 whatever the centers are. That costs the reshare
of the norms, since `weight * |c|**2` would otherwise have degree `3 D`: 0.08 bytes per row and 2 hops. The scores do not
need it for correctness: a padding row with any label adds nothing to the totals. Using it only in the totals would save
0.9% of the hops, and the holder would then receive, as the padding's label, the index of the center nearest to the
origin, which it can compute from the centers. That variant has not been run.
