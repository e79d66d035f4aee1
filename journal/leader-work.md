# A leader's step and a batch's prologue

## Problem

On 150 machines, slices were limited by the CPU and the GIL ([slices.md](slices.md)). A leader's steps took a quarter of a worker's CPU time. `benchmarks/local_work.py`
had hidden a part of that: its quorum never changed, so every matrix was cached. It now draws one per step and derives seeds from pair keys.

In the same run, the stage `read` of all assignments took 24 s on the median worker, 50 s at the 90th percentile and 92 s at most. The median worker then
waited 46 s for a quorum in the next stage.

## Method

One worker's part in a batch of 31 million rows with stored masks, at n = 150, T = S = 15, d = 32 and k = 64. A script called `deal_answers` for each step of one slice, with a random quorum
and a flushed cache, and `_generate_pads` for one epoch. A preloaded library timed the intervals without the GIL. The variants ran alternately, three times. The machine, an AMD EPYC with
32 cores, had a load average near 150, so single figures vary by about 20%.

## Dealing

CPU seconds per batch. Each row includes the changes above it.

| | Leader, AVX-512 | Of that, with the GIL | Leader, AVX2 | Pads, AVX-512 | Pads, AVX2 |
|---|---|---|---|---|---|
| `896dba7` | 2.24; 2.11; 2.31 | 0.53; 0.49; 0.54 | 7.98; 8.21; 9.30 | 0.48; 0.33; 0.41 | 1.01; 1.06; 1.24 |
| Fewer passes | 2.11; 1.60; 1.90 | 0.32; 0.26; 0.34 | 5.68; 6.89; 5.97 | 0.34; 0.25; 0.35 | 0.71; 0.76; 0.82 |
| Additive FFTs | 1.52; 1.86; 1.74 | 0.26; 0.36; 0.34 | 4.27; 3.88; 3.93 | 0.24; 0.29; 0.25 | 0.51; 0.49; 0.38 |

**Fewer passes** are four changes, which were not timed separately.

- `matmul` returns the digests of its inputs and outputs. An error in an outgoing buffer is then found by its receiver, as any error after the digests always was.
- All dealings of a step are computed in their messages' buffer, so nothing is joined.
- An interpolation matrix needs one product over the table of differences. A parity check is derived from that of all points, which still depends on no table of the interpolation.
- An anchor computes its pads' shares and slots from one expansion of the seeds. Its check still expands them anew.

**Additive FFTs.** The wrong first guess was that cache misses dominate. The dense products were half of the time with AVX-512, and took four times as long with AVX2, where they were already near
their roofline. Only fewer operations could help. `fields/cauchy.py` needs about 1,600 multiplications per column to decode, in place of 7,290, and about 3,000 to deal, in place of 9,045.

Milliseconds for rows of 121 kB with their digests, from one quieter run:

| | Decode, AVX-512 | Deal, AVX-512 | Decode, AVX2 | Deal, AVX2 |
|---|--:|--:|--:|--:|
| Dense | 4.0 | 4.3 | 14.0 | 15.6 |
| FFTs of 16 points | 2.1 | 2.7 | 5.2 | 9.0 |

| Also tried | Result |
|---|---|
| Two, four or eight vectors per row and pass | No faster, and longer code |
| Prefetching runs of 256 to 1,024 bytes per row | No clear gain over one line per row |
| Non-temporal stores to aligned rows | 10 to 20% of the kernel. They need AVX-512 code of their own, so they were left out. |
| Blocks of 512 KiB in place of 128 KiB for uniform dealings and checks | The same CPU time, a third of the long GIL releases, and four times the memory |
| A width that is no power of two in `compress` | No gain |

## Reading

A batch reads 119 masks of 4 MB, and 158 objects of 1 MB twice. Every object of rows had its own thread switch, and every system call gave up the GIL. Now four threads read 16 objects per switch,
with four system calls each. Seconds with the real store on four cores, under the same load:

| | Masks, before | After | Rows, before | After |
|---|---|---|---|---|
| From the disk | 0.90; 0.94; 0.99 | 0.57; 0.60; 0.66 | 0.36; 0.38; 0.36 | 0.16; 0.26; 0.15 |
| From the page cache, into new heap pages | 1.52; 0.89; 0.97 | 1.33; 1.09; 1.33 | 0.46; 0.39; 0.41 | 0.33; 0.31; 0.26 |
| From the page cache, beside a busy event loop | 0.38; 0.43; 0.36 | 0.36; 0.38; 0.74 | 1.50; 2.31; 0.99 | 2.75; 0.49; 0.81 |

Only the first row, and the rows' objects in the second, show a gain beyond the noise. The effect on separate machines was not measured.

## What remains

- Products in F_p are dense, and take about 0.4 s of a leader's batch with AVX-512 and 1.4 s with AVX2, by their measured rates. The points are consecutive integers, so finite differences could replace most multiplications.
- Every expansion of a seed releases the GIL, 30 times per dealing of a leader.
- Building the program takes 4 ms, so it is not cached. Copying and checking the masks takes 0.2 s, and building the pads' tables 0.1 s.
