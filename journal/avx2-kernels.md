# The field kernels without AVX-512

## Problem

[At full size](full-size-table.md#findings) a row cost 213 core-µs with stored masks, and the target needs about 140. Earlier work had looked for the difference in the interpreter and the transport,
mostly on processors with GFNI and IFMA. But all 252 machines of a later cluster had only AVX2, and a step waits for the slowest member of its quorum.

`perf` profiles of `benchmarks/loopback_worker.py --engines 1`, on an Intel Xeon (model 207) at a load average near 100. The instruction set was selected for the kernels only, so OpenSSL and numpy used AVX-512 in all columns.

| Before the changes | With masks, AVX-512 | With masks, AVX2 | Without, AVX2 |
|---|--:|--:|--:|
| Million rows per batch | 25 | 25 | 15 |
| Core-ns per row | 587 | 980 | 1,958 |
| Field kernels, % | 38 | 58 | 59 |
| Of those: products in F_p; inner products | 7; 6 | 15; 11 | 14; 6 |
| Cauchy products; binary pads; gates | 7; 2; 4 | 11; 6; 5 | 12; 8; 7 |
| The interpreter and numpy, % | 19 | 14 | 14 |
| Copies, % | 14 | 9 | 8 |

So with AVX2 the kernels are the largest part. The changes below alter no result and no frame.

## Changes

Both versions were loaded into one process and timed alternately. Each figure is the old median time over the new one, of 21 calls. There were three such runs, on the same Xeon.

| Change | Case | AVX2 | AVX-512 |
|---|---|---|---|
| Three signed multiplications per product in F_p, instead of six. A prefetch also covers the last line of an unaligned row. | 54x135, rows of 64 kB | 1.18; 1.20; 1.24 | 1.01; 1.02; 0.95 |
| | 135x67 | 1.32; 1.28; 1.23 | 0.98; 1.01; 1.06 |
| With that, a tile of two rows for IFMA | 2x150, rows of 131 kB | 1.47; 1.46; 1.45 | 1.32; 1.35; 1.28 |
| Inner products use the same tile, on packed rows | 64x33x1,024 | 1.46; 1.70; 1.68 | 1.01; 0.98; 0.99 |
| | 33x1x5,000, which checks them | **0.57; 0.57; 0.57** | 1.08; 0.99; 0.99 |
| The leaders of one pass over the pads share the split into nibbles | 12 leaders | 1.52; 1.48; 1.46 | 0.97; 0.98; 1.01 |
| A product of two vectors in GF(2^8) shares four doublings between both nibbles | 50 kB | 1.29; 1.32; 1.28 | 0.99; 1.01; 0.94 |
| With that, a gate's last vector overlaps the previous one, instead of three partial accesses | Tournament, 1,255 columns | 1.26; 1.28; 1.28 | 1.00; 1.01; 1.00 |
| The Cauchy product takes blocks of 128 bytes, and five target cosets share a split | Decode, rows of 100 kB | 1.15; 1.23; 1.20 | 0.99; 1.03; 0.88 |
| | Deal | 1.18; 1.17; 1.17 | 1.00; 0.94; 0.94 |
| | Deal, rows of 16 bytes | **0.89; 0.86; 0.88** | 0.98; 0.97; 0.95 |
| Digests keep their sums in registers | GF(2^8), in the cache | 1.85; 1.63; 2.29 | 1.17; 1.20; 1.25 |
| Digests in F_p also fold only once | In the cache | 2.79; 2.80; 2.87 | 2.09; 2.16; 1.96 |

The slower check costs 0.3% of a batch. Packing a row is as much work as multiplying it by one other row.

### Three multiplications

Karatsuba's method on limbs of 31 bits leaves no room to add products. With signed limbs, each of the three terms is at most 2^60, so a word holds seven. The product of the limbs' sums may wrap around,
because only its difference from the other two is used. After seven terms, a residue and an estimate take the sums, as in the [IFMA kernel](field-kernels.md#f_p-product).
That is 7.1 vector operations per four products, against 12. I expected 1.7 times the rate. Rows from memory and the reduction of the results take the rest.

| Option, counted only | Operations per four products |
|---|--:|
| Unsigned limbs, with sums of four terms | 8 |
| An estimate of the top bits by `vpmaddwd` | 8 |
| An estimate of the whole sum in float64 | 7, and another form of each operand |
| Winograd's inner product, which halves the multiplications | The same, for twice the range |
| Two levels of Toeplitz splitting, since the points are consecutive | 16% fewer in a decoding, with its scaling |

The first version gained only 1.1 to 1.2 times. GCC had merged the loads of two limbs into a load and a shuffle, and stored each total twice. The compiler barriers in `avx2.c` prevent both.

## Result

The loopback worker with one engine, in core-ns per row. Both versions ran at the same time on one core of the Xeon. Batches had 18 million rows with masks, and 15 million without.
The benchmark checks its messages, but has no meaningful result to verify.

| | Before | After | Gain |
|---|---|---|---|
| AVX2, with masks | 1,047; 1,039; 1,053 | 908; 882; 893 | 13; 15; 15% |
| Its warm-up batch | 1,069; 1,051; 1,032 | 950; 961; 942 | 11; 9; 9% |
| Their preparation | 1,227; 1,229; 1,217 | 1,099; 1,104; 1,097 | 10; 10; 10% |
| AVX2, without masks | 1,644; 1,650; 1,676 | 1,477; 1,472; 1,479 | 10; 11; 12% |

Earlier pairs separate two groups of changes. The products and the pads gained 7.7 and 8.4% with masks, and 5.8% without. The Cauchy product, the gates' last vector and the digests then gained 0.6 and 3.2%, and 2.9%.
**With AVX-512 neither group gained anything**: 698 against 700, and 616 against 618.

**An otherwise idle AMD EPYC without GFNI showed a smaller gain.** The versions alternated three times, the old one first. Each run had six loopback workers with four engines, on separate cores.
The table has those with glibc's default settings. The first old run waited for the host's CPUs. The machine also became faster from run to run, which favors the new version.

| Core-ns per row | Before | After | Gain |
|---|---|---|---|
| With masks, mean of two workers | 875; 778; 748 | 804; 736; 732 | 8; 5; 2% |
| Their preparation | 1,529; 1,320; 1,190 | 1,227; 1,220; 1,068 | 20; 8; 10% |
| Without masks, one worker | 1,845; 1,518; 1,407 | 1,549; 1,393; 1,368 | 16; 8; 3% |

With masks, that gain is no larger than the drift. **So these changes do not close the gap to the target.** Their effect on separate machines is not measured by itself.

Peak memory is unchanged. The kernels' tests passed with AddressSanitizer and UndefinedBehaviorSanitizer, for all three instruction sets. Only GCC 12 has compiled them.

## What failed, or was not built

| Idea | Result |
|---|---|
| Storing the Cauchy product's polynomials as nibbles | 0.99 and 1.03, for a quarter fewer operations. It doubles their size, so I suspect the L1 cache. |
| Blocks of 64 and 256 bytes in that product | 0.97 and 0.89 to decode, 1.07 and 1.04 to deal |
| Prefetching its inputs into L1, or while it writes the outputs | 0.87 to 0.99. I had taken it to be limited by memory, but it is nearly as slow on rows in the cache. |
| Building the pads' tables from 16 dealers at a time | 109 against 123 ms in GF(2^8), and 16 against 12 in F_p |
| Removing OpenSSL's copies | Not built. A timed `memcpy` gave 2.3% of the CPU time for the copy into a new frame, 1.1% for that from the sender, and 1.4% for the two of ciphertext. The first two are mostly cache misses, which the cipher would inherit. |
| Copies without `rep movsb`, on the AMD EPYC without GFNI | No gain beside the default, in the runs above: 807; 742; 733 with masks, against 804; 736; 732. |
| Releasing only a part of the free heap | Not built. Three engines at 80% of their budget released 2 to 4 GB every 3 to 12 s, and the kernel's share rose by 4 points. That run already peaked 0.6% above its budget, and a fuller heap would do so more often. |
| Passing objects to engines without TLS | Not built. The worker process had 4% of a pass with masks. |
| Cheaper hops in k-means++ | One task of rounds took 3.6 core-s on each of 80 local workers: 43% in the interpreter and numpy, and 16% in the kernels with AVX-512. Building its program was 9% of the samples with the GIL. No other part stood out. |
