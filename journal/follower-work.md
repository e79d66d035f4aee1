# A follower's work

## Problem

Followers used 60% of the event loop's thread on 150 machines ([slices.md](slices.md)), and 4.3 of a batch's 7.2 CPU seconds in
`benchmarks/local_work.py masks --rows 31000000`. Gates, copies of wires and pads led the profile. A run's state leaves the cache between its steps.

By the kernels' measured rates, the arithmetic of one batch needs about 1.4 s: triple products 0.5, gates 0.3, pads 0.3, scores 0.15 and masks 0.15.
I expected to halve the time by removing memory traffic. **It fell by 12%**, so it is still over twice that bound.

## Changes

Each line includes those above. The five versions shared one core, so that other load slowed them equally. There were two such cores, with two batches each.

| Change | Followers' CPU s per batch | Its own gain |
|---|---|--:|
| None (4c11ff4) | 5.95; 6.33; 4.63; 6.13 | |
| A seed's first read uses AES-GCM: 5 instead of 16 µs for 32 KiB | 5.95; 6.39; 4.56; 6.12 | 0% |
| Gates read dealt products in place, write into the reply, accumulate products, and prefetch whole rows | 5.64; 6.12; 4.42; 5.80 | 4.5% |
| One circuit for the subtraction and the tournament, whose first round compares from the lowest bit. A carry is one product gate, and needs no stored wire. | 5.34; 5.51; 4.14; 5.43 | 7% |
| Pads in tiles of four rows, with streaming stores and digests from the kernel | 5.29; 5.51; 4.08; 5.42 | 0.6% |

The merged circuit also cuts a slice from 147 steps to 134, and its predicted bytes from 15.08 to 14.84 kB per row.
The benchmark's worker is never late, so it expands few seeds from their start. Leaders expand 30 per step.

Three constants have no separate measurement: the gates' line includes `SHRINK_FACTOR` 1.8 (was 2), and the pads' line includes `TRIPLE_COLUMN_COUNT` 2**10 (was 2**14) and `MAXIMUM_COMBINED_COUNT` 32 (was 16). Loading rows without a copy was not timed either.

A follower that knows later dealings now skips the products of the steps that it has missed. That leaves 41% of the tournament's gates and 57% of the adders'.
Its gain in time is not measured. The [queueing model](slice-scheduling.md) predicts at most 6%, and only with S workers paused.

## What failed

| Trial | Result |
|---|---|
| The pad kernel alone | 4.7 instead of 12 ns per binary line for 16 leaders, and 24 instead of 41 in F_p. Almost none of that reached the batch. My guess is that the streamed pads are then read from memory instead of the L3 cache. |
| A new GCM nonce for every 32 KiB, so that masks at an offset gain too | `cryptography` releases the GIL in each call. Beside a busy thread, 200 kB took 26 ms instead of 5. |
| Wires aligned to cache lines | 6 to 13% of `run_gates`, or 1% in all. Not built. |
| Pads combined 8 exchanges ahead instead of 6, as in the table's last line | Reverted: memory limits the batches in flight, which matter more. |
| Timing the versions on separate cores | Runs of one version differed by 70%, and the order changed each time. |

By estimate, reading stored masks in place would save 7% of a batch's memory. The remaining profile is flat: gates 17%, pads 19%, triple products 17%, masks 10%.
