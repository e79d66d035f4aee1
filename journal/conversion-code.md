# The conversion code

## Problem

The conversion to binary multiplies 128 coordinates by a generator of RM(3, 7): 372 word additions for 64 outputs.
At n = 150, T = S = 15, d = 32, k = 64 and 16 bits, `predict_cost` gives the conversion 29,464 of the pass's 42,815
bytes per row, and the adders alone are 57% of the pass. Any other 0/1 matrix works if each output is the sum of at most
16 coordinates, its row space has distance 16, and some columns are invertible. The search minimized
`(additions + 0.62 * coordinates) / outputs`.

## Result

A [128, 62, 16] code over F_p with 325 additions lowers the conversion by 7.7% and the pass by 5.3%, to 40.6 kB, at the
same hop count. Bytes are predictions of `predict_cost` for a batch of 6.5 million rows, not measurements on a network.
`python -m experiments.conversion_code_search` prints the table.

| Code of length 128 | Outputs | Additions | Cost | Rotations | Conversion, bytes per row | Distance 16 over F_2 |
|---|---|---|---|---|---|---|
| Reed-Muller | 64 | 372 | 7.05 | 2 | 29,464 | yes |
| Without the last [16, 1] block | 63 | 357 | 6.93 | 2 | 28,904 | yes |
| Without the last [32, 6] block | 58 | 316 | 6.82 | 1 | 30,786 | yes |
| F_p leaves | 68 | 381 | 6.77 | 2 | 28,470 | no |
| F_p leaves, without the [16, 1] block | 67 | 366 | 6.65 | 2 | 27,929 | no |
| **F_p leaves, without the [32, 6] block** | 62 | 325 | 6.52 | 2 | **27,201** | no |
| Lowest cost of all Plotkin splits | 60 | 310 | 6.49 | 1 | 29,459 | no |
| The same at length 135 | 63 | 324 | 6.47 | 1 | 29,125 | no |

**Each direction needs the distance only over its source field.** The conversion to binary solves `B z = values` over
F_p, where distance 4 takes 4 parity checks at lengths 16 and 32. F_2 needs 5 and 6. The distance-4 blocks of the
Plotkin recursion become *leaves*: [16, 12, 4] with 27 additions in place of [16, 11, 4] with 25, and [32, 28, 4] with
61 in place of [32, 26, 4] with 56. A leaf's parity-check columns start with four unit vectors. Each row adds a column
`-(h_a + h_b + h_c)` such that any three columns stay independent, and reuses an earlier pair `(a, b)` where it can.

**The conversion to F_p must keep Reed-Muller.** Over F_2 the leaves have repeated columns, so their distance is 2.
The results would be correct and the labels would leak.

## Proof

- `(u, u + v)` has distance `min(2 d_u, d_v)` over every field, and removing rows cannot lower a distance.
- All 4,960 triples of a leaf's 32 columns have a non-zero 3 x 3 minor. The minors are at most 84 in magnitude, so none
  is a multiple of p. The leaf of length 16 uses the first 16 columns.
- Every output is a sum of exactly 16 distinct coordinates, so the argument for the guard bits is unchanged.
- The first coordinates of the rows are distinct, so the pivot matrix is unit triangular. The solver's entries are
  integers of magnitude at most 10.

The product's `BinaryConversion` gave exact results with this code on 150 in-memory workers, for 4-bit values. A run
with 37-bit values did not finish within its timeout of 70 seconds.

## What failed

- **The cost formula is wrong beyond 67 free coordinates.** Every worker deals one free coordinate, and two rotations
  need `2 * free <= Q`. With one rotation, the dealing of free coordinates doubles per output. So the two codes with the
  lowest cost gain almost nothing, and removing the [32, 6] block from Reed-Muller, 3.3% better by the formula, is 4.5%
  worse. The chosen code has 66 free coordinates and needs `Q >= 132`.
- **Lengths 130, 132 and 135** lower the cost by at most 0.3% against 128, and leave fewer spare pivot owners.
- **Adding a row to a Reed-Muller block.** Over F_p, every further 0/1 row of minimum weight lowers the distance of
  [8, 4, 4], [16, 11, 4], [32, 26, 4] and [16, 5, 8] (exhaustive, in floating point). The leaves had to be built afresh.
- **Leaves with 3 parity checks.** Ten seconds of random 0/1 matrices at each of the lengths 8, 9 and 10 gave none.
- **Random restarts.** The best of 100 seeds saves one addition, in the leaf of length 32: 0.3%. The first choice that
  fits is kept because it needs no seed.

## Considered and not run

- Other variable orders and other bases of 4-flats. Each sub-block sums along a direction that the later ones do not
  contain, so I saw no partial sum that two of them could share. This is not a lower bound.
- Generators `(1 - X**a)(1 - X**b)(1 - X**c)(1 - X**e)` cost about 4.5 additions per output. But any relation such as
  7 + 11 = 2 * 9 gives a codeword of weight below 16, and exponents large enough to avoid that lose the rate.
- `(u + v, u - v)` over two differently permuted [64, 42, 8] codes would cost 6.13. An estimated 1,000 pairs of
  minimum-weight words overlap in 6 coordinates, which gives weight 14.
