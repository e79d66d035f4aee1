# The scores' width from each feature's bounds

## Problem

All features share one quantization step, so a flag beside an amount uses few of its 16 bits. The scores still had `2 b + ceil(log2 d)` bits, and the
conversion and the tournament pay for each. With `M_f` the quantized upper bound, a feature adds `x (M_f - 2 c) + c**2` to a score. That is in
`[0, M_f**2]` if both `x` and `c` are in `[0, M_f]`. Neither was guaranteed, and a score that overflows its width gives a wrong label without any error.

1. The perturbation reflected into the widest range. With 4 amounts, 28 flags, uniform rows and k = 64, all 1,792 flag coordinates of `C_0` exceeded their
   bound of 1, up to 3,316. A small cluster keeps such a center, and warm starts inherit it.
2. The validation proved only `x < 2**b`.

## Centers

| Option | Verdict |
|---|---|
| Narrow scores only for centers from a file | Gains nothing in a nightly chain. |
| Leave the centers, and narrow only by the rows' bounds | The linear term alone spans `2 M sum(M_f)`, which is 36 bits with 4 ranges of 16 and 28 of 1. The norms would need a secret clamp in every pass, and another bit. No gain. |
| Reflect into each feature's range | Needs a remainder by a number that is no power of two. It is no function of the old value, so the leak analysis would have to be repeated. |
| **Clamp the reflected value** | Chosen. One comparison and one product per coordinate, once per job. |

The clamp is a public function of the old `C_0`. The leak analysis already assumes that a holder solves for the whole `C_0`, so it holds unchanged.
The clamp is also the projection onto a box that contains every row, so it moves no center away from any row.

It changes the results of seeding version 3, which was unreleased, and only with unequal ranges. A start from a file gives the same results as before.
With 20,000 rows of 4 amounts and 28 flags, k = 64 and 20 iterations, the final inertia was 0.993 to 1.002 times that without the clamp, over 10 seeds (mean 0.999).

A mean of rows within the limits is within them, so by induction only the start needs care:

| Center of a new job | Why it is within the limits |
|---|---|
| From a file | The administrator's client checks it. As before, nothing checks it on shares. |
| Perturbed | The clamp |
| Copied from a job of version 3, or its fallback | That job had the same bounds. |
| Copied from an earlier version | The copy is clamped. A withheld center may be an old perturbation, and a released one the mean of rows that only the wide validation saw. |

The first plan was to keep the wide scores in a job with an earlier source. But its kept centers and its fallback would pass the excess on, so the
consortium's chain would never have narrowed. The clamp of a copy needs at most 18 MiB and 73 hops, at 65,536 coordinates in groups of 4 to 150.

Jobs that an earlier release created keep `M_f = M`, so their stored uploads and centers need no new proof. The seeding keeps the wide
`distance_bits`, because its dropped bits decide `C_0`. So do the limits of a job.

## Rows

| Option | Verdict |
|---|---|
| Prove each feature's bit length | Free, but a range of half the widest quantizes to 32,768, which has all 16 bits. Such bounds are common, and would gain nothing. |
| Also convert `x + M - M_f` | Exact, but doubles the conversions of the narrow features. |
| Scale `x` before the test | The subset sums would then bound the scaled value, whose quotient need not be an integer. |
| **Compare the converted bits with `M_f`** | Chosen. A comparator of 16 bits follows the adders in the same slice, and its result joins the bits that must be zero. It runs only with unequal ranges. |

## Gain

`python -m experiments.narrow_scores` counts the payload of the workers' programs at n = 150, T = S = 15, k = 64 and 16 bits. No time was measured.

| Ranges | Bits | Bytes per row-pass: no masks | Binary tournament | In F_p | Its preparation | Validation, per row |
|---|--:|--:|--:|--:|--:|--:|
| 32 equal | 37 | 32,286 | 14,843 | 11,447 | 35,318 | 10,196 |
| 8 of 16, 8 of 8, 16 of 1 | 36 | 31,630 | 14,552 | 11,302 | 34,834 | 11,151 |
| 4 of 16, 28 of 1 | 35 | 30,833 | 14,299 | 11,174 | 34,351 | 11,151 |
| 4 of 65,535, 28 of 1 | 34 | 30,177 | 13,937 | 11,030 | 33,868 | 11,151 |

The estimate was 2.5% per bit. It is 2.2% without masks, 2.0% with the binary tournament, and only 1.2% with the one in F_p, most of whose bytes are whole
field elements. One bit repays the validation's 955 B within seven passes, and the validation precedes the cutoff. The benchmark's synthetic job has equal ranges, and gains nothing.
