# The cost of a slice's steps

## Problem

[At full size](full-size-table.md) a row cost 213 core-µs with stored masks, of which about 150 did not depend on the size of the frames. The target needs about 140 in all.

## Counts

One worker's batch of 18.75 million rows with stored masks had 96 slices of 114 steps, 2.5 GB in 28,000 frames each way, and 3.8 million Python calls without the transport.

| Cause, in `benchmarks/loopback_worker.py masks` on a busy AMD EPYC with GFNI | Share | Depends on |
|---|--:|---|
| The transport's native code, TLS and the kernel | 37% | Mostly bytes |
| Field kernels, seeds and checksums | 33% | Bytes |
| The interpreter and numpy | 25% | Steps |

A Python call took about 0.8 µs there, and 0.3 in a loop. My explanation, without hardware counters, is that a step moves about 1 MB, which evicts the interpreter from the L2 cache.
