# Feature transforms

Each bank scaled its own export, and nothing checked that forty banks used the same constants. A bank on another scale
shifts every center, and no other bank can see why. The transforms are now part of `JobParameters`, which the service
stores and sends to each client.

All times are from a shared 32-core AMD EPYC with a load average of 40 to 130, so they are CPU seconds and still noisy.

## Formula and units

The first draft was `(function(x) - offset) / scale`, as a scikit-learn pipeline would do it. The released guide scales
first, `arcsinh(x / 1000)`, which that form cannot express. An offset after the function does not affect k-means, but a
factor does, so the formula became `weight * function((x - offset) / scale)`.

| Units of centers and bounds | Consequence |
|---|---|
| Input | Readable. But a download that starts the next job passes through `expm1` or `sinh` and back, and need not return to the same grid point. One bound for all features has no meaning. |
| **Transformed** | The service, `Reference` and warm starts are unchanged. A second file, `centers_in_input_units.npy`, is for reading. |

`null_value` is in input units, so "a missing count is 0" is written as 0.

## Where they apply

A wrapper around each source would have needed every caller to remember it, and `simulate`, which passes opened sources
to `upload`, would have applied it twice. The transform is instead in the one function through which an upload quantizes.
A caller that forgets `open_job_sources` only gets a refusal of nulls; that happened once during development, visibly.

A client of release 0.1.0 would ignore the unknown field. It speaks protocol version 2 and fails the handshake, which
`tests/upgrade/test_procedure.py` checks with that release's own `upload`.

## The same bits everywhere

On one machine, numpy 2.4.6 (AVX-512) and glibc disagreed on 1 million values between 0 and 2**23:

| Function | numpy differs from libm | Ours, largest error | Ours | numpy |
|---|---|---|---|---|
| `log1p` | 32,355 | 3.2 ulp | 15.5 ns | 4.4 ns |
| `arcsinh` | 113,457 | 3.8 ulp | 22.0 ns | 4.8 ns |

A last-bit difference changes a 16-bit quantized value rarely: about once in 10**11 values by estimate, and a night has
2 * 10**10. Higher precision makes it likelier. It would fail `download --verify` on a bank's second machine and the
comparison with `reference`, and could not be reproduced.

| Option | Verdict |
|---|---|
| numpy, with the limit documented | Breaks bit-identity now and then. |
| numpy, and recompute values near a rounding boundary | Faster by prediction, but needs an error bound for every libm, and the exact path too. Not built. |
| A C kernel | Depends on the compiler's contraction of multiply and add. Not built. |
| **A series in separate numpy calls of +, -, \*, / and sqrt** | IEEE 754 fixes every step. |

A test pins a digest of the results, with and without numpy's SIMD extensions. We ran it on x86-64 only.

## Cost

One scan of 1.5 million rows of 32 features, medians of 5 alternating runs with one pyarrow thread. An upload scans twice.

| Format | Before | After, no transforms | 16 logarithms, 8 offsets and scales |
|---|---|---|---|
| `.npy` | 0.97 s | 0.83 s | 1.66 s |
| Parquet | 0.96 s | 1.10 s | 1.61 s |
| CSV | 2.94 s | 3.05 s | 3.45 s |

Without transforms, the only new work is one call per chunk. Fifteen further Parquet runs of each gave 0.77 s before and
0.71 s after, so the first two columns differ by noise.

## Nulls in CSV

A line of only delimiters was skipped as blank. If every column is a feature with a `null_value`, pandas writes a row of
nulls in exactly that way, and skipping it would shift all later labels. That case is refused. A null in the first
feature used to send its block through the slow search for blank records; now only a row with all features null does.

Of 47 generated variants of a small file with nulls, 27 gave the same result, 16 were refused with the row or cause, and
4 that change a value to null gave the result for the `null_value`.
