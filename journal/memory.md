# Memory: page faults and the batch size

## Page faults

On 20 four-core virtual machines, a worker's compute threads spent 0.09 core in user mode and 0.15 to 0.19 in the kernel.
Right after a restart, with 2, 3 and 6 batches in flight, the kernel's share was 0.41, 0.57 and 0.91 core, and traffic
was 97, 109 and 56 MB/s. I had expected more batches in flight to help. Instead each one touched new memory, and a page
that the guest has never used, or has freed, must also be faulted in by the host.

| Allocator setting | Result |
|---|---|
| glibc's defaults | Every hop's buffers are mapped and unmapped |
| Mapping threshold 32 MiB (glibc's largest), trim threshold 256 MiB | 3% faster on 31 local workers (`speed-levers.md`). On the virtual machines, arrays above 32 MiB still faulted: the figures above |
| **No mapping, no trimming, one arena; trim after 30 idle seconds** | Kernel share of the compute threads 0.02 core, on 150 machines |

The last two rows were measured on different clusters, one run each. The first batch after a start still pays for its
pages: 28 s against 20.6 s for the next one.

## Memory per row

A hop has a fixed cost of 15 to 20 ms on separate machines, so larger batches are faster, and memory sets their size.

| Version | Resident memory over the traffic of the batches in flight |
|---|---|
| Pads expanded at the deal, arrays held by their callers | 0.71 (1.96 GiB for 9.7 million rows, 150 machines) |
| Pads expanded per hop; scores and free coordinates released after use | 0.45 (50 machines); 0.43 (1.55 GiB for 14 million rows, 150 machines) |

The worst case is different: a worker that has fallen behind can hold all of a batch's messages. Reserving that for each of
three batches left 4.8 million rows per batch. Now one batch's messages must fit in half of the budget, and a worker whose
backlog exceeds that leaves its newest attempts. The oldest always survives, so shedding cannot starve a job.

## What is live

`benchmarks/local_work.py` traces one batch of 12.2 million rows at n = 150. It omits the transport's copies and any backlog.

| Peak MiB | Direct: before | After | Masks: before | After | Change |
|---|--:|--:|--:|--:|---|
| Deal | 362 | 200 | 119 | 52 | Seeds are expanded in blocks |
| Scores | 432 | 322 | 320 | 196 | No second run |
| Opening | 790 | 731 | 757 | 691 | The rows are read again for the sums |
| Adders or subtraction | 643 | 553 | 1,077 | 598 | No rearranged copies |
| Tournament | 607 | 390 | 586 | 366 | The same. Its wires also shrink as it proceeds |

An owner also frees its 150 MB of received shares before it sends, which this benchmark cannot show. The opening remains the peak: an
owner of two pivots holds their shares, their secrets and their dealing.

Six overlapping direct batches (`--batches 6`) reached 2,656 resident MiB before and 2,237 after, and with masks 2,846 and 2,505, in one run each.
Two batches at their peaks explain only about 1,500. The rest is presumably the other batches and gaps between large arrays, which the
heap never returned. So a worker now releases free memory above 80% of its budget. That cannot lower live data, and has not run on separate machines.

## Releasing memory without a stall

`malloc_trim` ran on another thread, but it holds the only arena's lock while the kernel frees the pages, so the event loop's next
allocation waited for it. It has no incremental form. More arenas were not tried: the event loop frees what the compute threads allocate,
and needs their arena's lock for that. Instead the worker allocates the free chunks, discards their pages with `madvise` on
another thread, and frees them again. `malloc_trim` then finds few resident pages.

The longest pause of an event loop while 3 GiB of freed arrays are released, in ms, three runs each. Both ended within 2% of the same resident size.

| Freed arrays | `malloc_trim` | Blocks first |
|---|---|---|
| 200 kB | 397, 588, 605 | 98, 84, 78 |
| 3 MB | 435, 433, 437 | 20, 12, 13 |
| 16 KiB to 64 MiB, mostly huge pages | 64, 81, 78 | 14, 10, 7 |

- Block sizes in steps of four left the first case at 379 to 439 ms, because it needed more blocks of one size than the limit allows.
- A release takes up to about twice as long in all.
- The allocator writes a header beside each block. In memory that was already released, that can fault in a huge page: up to 0.5 GiB
  for 3 GiB, until the same release discards it. A process below 256 MiB therefore calls only `malloc_trim`.
