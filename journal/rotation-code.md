# The rotation code

## Problem

The conversion to binary evaluates a code with ripple adders. At n = 150 and T = S = 15, the adders and the deals were
about 25 of a pass's 41.6 kB per row. The code needs distance 16, and the 0/1 code of [conversion-code.md](conversion-code.md)
takes 5.24 additions per output.

## Options

Rotating a coordinate's units is free in both fields, so rotations can be coefficients.

| Code | Additions per output | Pass with sums, bytes per row | Status |
|---|--:|--:|---|
| The 0/1 code | 5.24 | 38,888 | Kept for small batches, other groups and scores above 56 bits |
| [124, 79, 16], from two shift codes | 4.43 | 34,353 | Chosen where it sends less |
| The full [128, 113] rotation code | | Predicted 1.4 kB less | Not built: its distance is unproven, and a lower distance leaks |

The bytes are from `predict_batch_cost` for 985,920 rows. The stage counters of 150 real workers agree: per pass, the adders
fell from 21,991 to 18,580 bytes per row, and the deals by 1,126. The hops are unchanged. On loopback the gain in time is within the
noise ([pass-steps.md](pass-steps.md)).

The code pads a batch to a multiple of 197,184 rows at k = 64, so the gain depends on the batch:

| Job | Bytes per row saved |
|---|--:|
| 100,000 or 400,000 rows | None: the 0/1 code is chosen |
| 591,552 rows, an exact multiple | 4,521 |
| 980,000 rows | 4,396 |
| 1,000,000 rows, k = 256 | 14,882 |
| 1,000,000 rows, k = 37 | 2,315 |
| 1,000,000 rows, d = 129, just above a multiple | 332 |

The conversion to F_p keeps Reed-Muller, because the rotation code has no such distance over F_2.

## The proof of the distance

A lower distance leaves every result correct and leaks. Sampling coalitions proves nothing: with the unproved slopes
(57, 95, 0) planted, the sampled rank tests still passed.

`python -m experiments.prove_distance` reads the generator from the production code's impulse responses, checks that it is
Plotkin's construction of the two shift codes, and tests every 7 x 7 minor of their parity checks at each of the 128
frequencies. All were nonzero: 2,629,575 minors per frequency at length 31, and 491,796,152 at length 62. The run took
136 s on 4 processes, and 8.2 core-minutes.

The test suite cannot afford that. `tests/experiments/test_distance_proof.py` takes 2 s. It compares a digest of the prime and
the whole generator with the one that the proof printed, proves two frequencies of the short code again, and has negative
controls: changed slopes, slopes without rotations, a broken Plotkin step and planted zero minors.
