# Field kernels

## Problem

Encoding, decoding and resharing are matrix products over F_p (p = 2^61 - 1) or GF(2^8): a matrix of about 150x135 that
may change on every call, times rows of 8 bytes to 200 KiB that arrive as separate network messages. numpy has neither
field. Earlier figures from other runs were 181 G multiply-adds/s for GF(2^8) and 2.1 G/s for F_p through float64 BLAS.

Figures below are for one vCPU of an AMD EPYC (Zen 5) VM with GCC 12, in G multiply-adds/s of thread CPU time unless
stated. The machine was shared (load average 7 to 67 on 32 vCPUs), and the same binary varied by up to 2x between
runs. Variants were therefore loaded into one process and timed alternately (median of 9; of 5 for gates). Compare
figures within one table only.

## Roofline

Register-only instruction loops, at a measured clock of 3.15 GHz:

| Kernel | Limiting instruction | G instructions/s | Multiply-adds per instruction | Roofline |
|---|---|---|---|---|
| GF, AVX-512 | `vgf2p8mulb` (`vgf2p8affineqb` is no faster) | 6.3 | 64 | 400 |
| GF, AVX2 | `vpshufb` with `vpxor` | 5.6 | 16 | 90 |
| F_p, AVX-512 | `vpmadd52` | 6.3 | 2 | 12.6 |
| F_p, AVX2 | `vpmuludq` with `vpaddq` | 5.6 | 2/3 | 3.7 |

## F_p product

| Option | Multiplications per product | 150x135, 16 KiB rows |
|---|---|---|
| Three 21-bit limbs, nine float64 BLAS products, recombined in numpy | 9 | 1.26 (the BLAS calls alone: 2.5) |
| Portable: six 32-bit products in generic vectors | 6 | 0.25 to 0.5 |
| **Portable: scalar 128-bit sums, folded every 32 terms** | 1 | 1.5 to 2.4 |
| **AVX2: six `vpmuludq`** | 6 | 3.4 |
| IFMA, schoolbook on 52 + 9 bits | 7 | not built; predicted roofline 7.2 |
| **IFMA, residue and estimate** | 4 | 11.5 (12.0 in the run with the BLAS figures) |
| IFMA with a third residue modulo 2^26 - 1 | 3 | not built: needs a reconstruction every 85 terms |

The chosen method never forms a whole product. One instruction accumulates the sum modulo 2^52, and another
accumulates its top bits with a bounded error. Together they give the exact sum; `avx512.c` derives the bound.

Wrong guess: that the portable path could share the AVX2 limb code. Without a 32x32 vector multiply it was 4 to 6 times
slower than scalar code. Clang 23 compiles the scalar version badly (0.6 to 0.9); that was not investigated.

`multiply_transposed` (64x33x50,000) cannot amortize operand preparation. It reaches 9.5 with IFMA and 2.2 portable.
With AVX2, rotating one operand in the inner loop gave 1.9, and one pass per limb gives 2.2: no gain over scalar code,
against a predicted 3.2.

## Blocking

The first version packed one register tile of columns (192 bytes) at a time. The second packs a strip of many tiles,
so that input and output are accessed in runs of about 1 KiB.

| AVX-512 variant | GF 150x135, 200 KiB | GF 53x135, 200 KiB | GF 64x33, 200 KiB | GF 24x21, 20 kB | F_p 24x21, 200 KiB |
|---|---|---|---|---|---|
| One panel, input and output prefetch | 315 | 239 | 219 | 270 | 7.7 |
| **128 KiB strip, input prefetch, 6x3 tile** | 340 | 280 | 291 | 248 | 9.7 |
| 128 KiB strip, output prefetch | 326 | 262 | 256 | 258 | 8.5 |
| 128 KiB strip, both prefetches | 330 | 270 | 288 | 244 | 9.7 |
| 64 KiB strip, both | 325 | 264 | 293 | 228 | 9.8 |
| 256 KiB strip, both | 335 | 280 | 272 | 246 | 9.5 |
| 128 KiB strip, both, 4x4 tile | 319 | 261 | 286 | 231 | - |
| 128 KiB strip, both, 8x2 tile | 326 | 263 | 297 | 235 | - |

Strips cost up to 10% on small matrices with cached rows and gain up to 33% on wide rows. The output prefetch, expected
to help, only cost time. The chosen variant reaches 85% of the GF roofline and 90% of the F_p roofline at 150x135.

## Gates

G gate-bytes/s for 3,000 gates on 8,000 rows. "Local" gates read a recent result and one of 1,000 input rows.

| Column block | Random, width 10,000 | Random, 100,000 | Local, 10,000 | Local, 100,000 |
|---|---|---|---|---|
| 128 B | 5.8 | 5.6 | 10.8 | 7.6 |
| 128 B, prefetch | 4.3 | 4.2 | 8.9 | 6.4 |
| 512 B, prefetch | 10.3 | 9.8 | 16.4 | 13.4 |
| 2 KiB | 10.3 | 9.2 | 15.3 | 12.4 |
| 4 KiB, prefetch | 9.8 | 9.6 | 17.4 | 13.3 |
| 16 KiB | 9.5 | 7.6 | 19.8 | 11.4 |

Wrong guess: that 128-byte blocks would win because all 8,000 rows then fit in L2. They were the slowest. Everything
from 512 B up is similar, so the kernel uses 4 KiB without a prefetch (10.0 and 9.2 on random gates in a later run). The
size of the whole array matters more: width 1,000 runs at 25 to 36. Callers should keep `wires` to a few megabytes.

## Result

`python benchmarks/kernels.py --instruction-set NAME`, best of 7, including the Python call and output allocation:

| Case | AVX-512 | AVX2 | Portable |
|---|---|---|---|
| GF 150x135, 8 B rows (microseconds) | 12.9 | 15.4 | 21.3 |
| GF 150x135, 1,000 B / 200 KiB | 285 / 304 | 71 / 75 | 21 / 22 |
| The same, `bit_transposed` | 283 / 304 | 69 / 73 | 22 / 22 |
| GF 64x33, 1,000 B / 200 KiB | 176 / 241 | 64 / 70 | 14 / 14 |
| F_p 150x135, 8 B rows (microseconds) | 38 | 81 | 38 |
| F_p 150x135, 1,000 B / 200 KiB | 9.5 / 10.8 | 3.2 / 3.9 | 1.4 / 1.5 |

An earlier run of the first version, at load average 67, gave 154 to 226 (GF) and 6.2 to 8.2 (F_p) for 150x135. Expect
rates like those when every vCPU is busy.

`RandomStream` reads 6.5 to 7.5 GB/s (4.5 under that load). The same library's AES-GCM ran at 12.8 GB/s. It was not
adopted: its keystream ends after 64 GiB per nonce, which needs extra state, and no profile has shown the need yet.

## Verification

The tests compare each instruction set with Python integers and numpy. They also passed with AddressSanitizer and
UndefinedBehaviorSanitizer, and with a Clang 23 build. The sources cross-compile for AArch64 but were not run there.
