# One worker's local work in a batch

## Problem

On 150 machines a batch took 8 to 12 s to reach its first adder hop, a worker peaked at 5,092 of 5,120 MiB, and the
network's tunnels left two of four cores. Earlier profiles were of small batches, where the interpreter dominates.

`benchmarks/local_work.py` runs one worker of a group of 150 through the production program, for 12.2 million rows. Its peers
are copies of its own messages, which lie on constant polynomials, so every check runs. It has no transport.

At that size the interpreter's fixed cost is only 0.22 s per batch. The time was in matrix products at their
[roofline](field-kernels.md), and in checksums and copies at the memory's. So only less work could help.

## Result

CPU seconds on an otherwise idle AMD EPYC virtual machine **with AVX2 only**. `dd24669` and `3f28a3a` ran alternately, three times
each; these are medians. `2276825`, which adds the check of the scores, ran on another such machine, beside a job.

| Stage | Direct: before | `3f28a3a` | `2276825` | Masks: before | `3f28a3a` | `2276825` |
|---|--:|--:|--:|--:|--:|--:|
| Deal | 0.79 | 0.83 | 0.86 | 0.23 | 0.18 | 0.17 |
| Read and scores | 0.40 | 0.41 | 0.27 | 0.38 | 0.41 | 0.26 |
| Opening | 1.14 | 1.00 | 0.99 | 0.93 | 0.84 | 0.77 |
| Adders or subtraction | 5.61 | 3.32 | 3.18 | 1.70 | 1.14 | 1.10 |
| Tournament | 2.52 | 1.49 | 1.44 | 2.40 | 1.47 | 1.42 |
| Conversion to F_p | 1.33 | 0.78 | 0.75 | 1.37 | 0.17 | 0.16 |
| One-hot and sums | 2.86 | 1.20 | 1.15 | 2.68 | 1.20 | 1.16 |
| **Total** (range) | 14.9 (14.7-15.1) | 9.2 (9.0-9.2) | 8.6 (8.6-8.8) | 9.9 (9.7-9.9) | 5.4 (5.4-5.6) | 5.0 (5.0-5.1) |

The compact form fell from 10.8 to 6.5 s. Preparing a batch's masks fell from 9.4 to 7.1 s, although it now includes the label masks.
With GFNI and IFMA, which the 150 machines had, the direct batch fell from 5.8 to 4.3 s, and the masked one takes 2.5 s. Those are single
side-by-side runs on a shared machine.

## Each change by itself

Kernel times of the direct batch, from the AVX2 runs above unless stated.

| Change | Gain |
|---|---|
| Stripes in a systematic basis: 4,000 to 6,000 multiplications per column, not 16,000 to 18,000 | Encoding 3.0 to 1.2 s, decoding 3.0 to 0.6 s. With GFNI, 1.2 to 0.7 s together |
| The triple products as one kernel per part, with Freivalds's test. Before, the rows were checksummed 24 times | 1.86 to 0.79 s |
| Freivalds's test for the scores | 0.37 to 0.23 s, and 110 MiB |
| A view inherits its array's checksum, and the adders emit their bits in the tournament's order | 0.21 s to nothing |
| The rotation code as one native call | Solving 0.16 to 0.09 s; expanding masks 0.31 to 0.23 s, with twice as many masks |
| A wire's checksum next to its use, not at the ends of a layer | 1.04 to 0.92 s. It also covers flips within a layer |
| Pads dealt and checked in blocks of 128 KiB | The deal's peak from 362 to 200 MiB, for 0.03 s **more** |
| [Label masks](stored-masks.md#label-masks) | 0.78 to 0.17 s, with masks only |

## The start of a batch

**Wrong guess:** that most of the 8 to 12 s was arithmetic. With GFNI the stages before the adders take about 1.2 s, and that hardly
changed. The multiplications alone, at the kernels' measured rates, take about 0.35 s, and expanding 0.8 GB of seeds 0.1 s. The rest is
passes over arrays of 50 to 240 MB at about 10 GB/s. The same stages send 400 of the batch's 2,750 MB, which is 2 s for each batch on
the links, wait for two agreements, and in the first pass touch 2 GB of new pages.

## A whole job

`benchmark --workers 64 --privacy-threshold 6 --fault-threshold 6 --rows 1200000 --holders 1` ran under `perf` on an idle AVX2 machine with 32
cores, three times alternately. `b67d53a` took 437, 409 and 414 core-µs per row-pass, and `d6cb5ee` 383, 396 and 391. The host disturbed
the first run. Every run was verified. **The target of 250 is missed.** The later commit also has other changes, to the sending of hops among them.

| Part | Before, µs | After, µs | Floor |
|---|--:|--:|---|
| Field kernels | 137 | 110 | Products near the AVX2 roofline. GFNI and IFMA run them about four times as fast |
| Interpreter | 65 | 79 | Per message and hop, so it falls with the batch size. I did not isolate the increase |
| Kernel: TCP, and the Python threads' calls and faults | 73 | 78 | 31 for the bytes, at the rate of a benchmark without TLS |
| libc: copies and allocation | 57 | 50 | One copy of each byte sent, about 3 |
| TLS | 42 | 43 | The cipher's rate. Predicted: 5 with the AES-GCM of a newer OpenSSL on a CPU with VAES |
| Checksums, numpy and seeds | 31 | 24 | The memory's rate |

The gain is small here because a group of 64 has 2.3 times smaller matrices, and this batch has smaller messages than the main job's. For the main
job's shape with GFNI, the measured parts add up to about 160 µs: 53 of local work, 85 for 34 kB at 2.5 µs per kB, and 18 for 39,000 messages per worker. That is a
prediction: the batch does not fit one machine 150 times.

A job of 10,000 rows on 24 workers took 5.5, 3.3 and 5.5 s before and 5.0, 3.7 and 5.7 s after, on a disturbed host. That excludes no loss below
about 10%. Building the circuits, once per process, takes up to 0.06 s longer.

## Floor

With AVX2, the kings' two dense products are now the largest part, at 2.7 s, and run at about 70% of the GF(2**8) roofline.

| Idea | Why not |
|---|---|
| A radix-2 step or an additive FFT for the kings | Predicted: 30% fewer multiplications, but more passes over memory, which lose with GFNI. |
| Both products of a stripe step in one kernel | Predicted: 0.3 s with GFNI, for a second blocked kernel. |
| Sending without a copy | A paused peer would pin whole hops ([native-transport.md](native-transport.md)). |
| Our own AES with VAES, for seeds or TLS | Cryptography stays in libraries. |
