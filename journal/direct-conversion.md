# Direct conversion in slices

## Problem

A slice without stored masks computed a mask just in time, opened its masked scores to the leader, and subtracted. That sent more than lockstep's
33.9 kB per row, and ran at 0.68 of its rate ([slices.md](slices.md)).

## Decision

The group solves `B z = scores` once per batch, and opens the pivots to owners, which deal their bits. Each slice's scores are one *tile* with its
own `z`, so the slice runs its own adders. That removes the opening to the leader, the subtraction and one guard bit. Validation does the same.
Label masks are still computed in the slice, because the labels do not exist before it.

An owner of two pivots deals 450 MB per batch. The exchange is therefore cut into eight chunks, which share one agreement and the same owners.

Predicted bytes per row at n = 150, T = S = 15, d = 32, k = 64, for a batch of 31.5 million rows:

| Stage | Just in time | Direct | With masks | Preparation | Validation, before | Validation |
|---|--:|--:|--:|--:|--:|--:|
| Deal | 3,737 | 1,471 | | 3,646 | 1,665 | 600 |
| Opening, and dealing of its bits | 3,075 | 3,170 | 3,075 | | 1,418 | 1,464 |
| Adders | 15,817 | 15,431 | | 15,817 | 6,776 | 6,583 |
| Subtraction and tournament | 9,302 | 5,993 | 9,085 | | 1,393 | |
| Label masks, conversions to F_p and sums | 3,261 | 3,261 | 1,736 | 1,525 | 869 | 869 |
| Pads | 2,404 | 2,096 | 939 | 1,448 | 680 | 548 |
| Total | 37,596 | **31,422** | 14,834 | 22,436 | 12,803 | 10,065 |
| Steps per slice | 237 | 182 | 133 | 91 | 74 | 35 |

Validation costs 0.32 of a pass without masks. Chunks of unequal size saved the preparation 91 B of padding. The other stages need another
protocol to shrink. The preparation's 28.6 kB on 150 machines are 6 kB above its program, and that difference was not examined here.

## Measurements

All are from 28 cores of an overloaded machine, so only CPU times are given. `benchmarks/local_work.py direct --rows 31500000`, alternately:

| | Just in time (24d9289) | Direct (ff0c9a3) |
|---|---|---|
| CPU s per batch | 16.2; 16.8; 15.6 | 14.2; 11.2; 13.7 |
| Of that, the deal | 2.0; 1.8; 1.6 | 0.7; 0.7; 0.7 |
| Peak MiB | 3,021 | 2,518 |

The exchange peaks at 1,410 MiB there, without send queues. Adding all its messages to the memory estimate cut the batch by a quarter, so the estimate
counts only those for S absent workers.

The 48-worker job of [slices-on-one-machine.md](slices-on-one-machine.md) ran at 369ffeb, which also has faster followers. Every run matched centralized Lloyd.

| | kB per row-pass | Core-µs per row-pass | Peak MiB |
|---|--:|---|---|
| Just in time (f6275ea), on another machine | 40.2 | 599; 512; 524 | 853; 837; 860 |
| Direct | 35.0 | 331; 319 | 676; 691 |
| Direct, `UNITS_PER_FRAME_PRICE` × 4 | 38.3 | 302; 322 | 787; 794 |

Fewer slices send 9% more for no clear gain, so the constant stays. 0.1.0 took 330 to 399 core-µs on that other machine. **The target of 1.2 times
its rate is not shown.** A direct comparison with 24d9289 was stopped after 280 s per side, at load averages of 170 to 350.

## The cost: a second agreement

A fluid model of the links drove the production arbiter, with 16 pause schedules per cell. It has equal links, no socket buffers and no other batches.
These are its **predicted** mean seconds until a batch's slices can begin, at 200 MB/s:

| Paused, and interval | 8, 5 s | 15, 1 s | 15, 5 s | 15, 30 s | Most rounds of owners |
|---|--:|--:|--:|--:|--:|
| Just in time: only the deal | 5.5 | 6.3 | 5.4 | 4.4 | |
| Direct, with the earlier timeout | 16.4 | 14.0 | 22.2 | 8.9 | 26 |
| A replacement gets the time that the first owners took. **Kept.** | 16.3 | 14.0 | 22.6 | 8.9 | 4 |
| And owners must not have missed a heartbeat | 16.3 | 13.7 | 21.7 | 8.9 | 4 |
| And silent owners are replaced at once | 15.0 | 13.8 | 21.5 | 8.0 | 6 |
| Owners are never replaced | 17.0 | 14.0 | 22.9 | 31.0 | 1 |

Without pauses the times are 4.4 and 7.7 s. So under pauses a pass starts up to 17 s later, and later batches must be admitted that much earlier.
Each full batch saves 6.5 s of link time, so a pass of only one or two full batches may lose under pauses of 5 s.

The earlier timeout gave a replacement 0.1 s, since only the first round has owners that finish. That used up the eligible workers.
A worker that resumes after the decision now also skips its openings and its deal, up to 760 MB.

## What failed

The first version packed a short last slice at its own width, so its centers' scores were misaligned. The corruption campaign's reference run showed
the wrong labels. `tests/masks/test_direct.py` now always has a short last slice.
