# Starting batches before their centers exist

## Problem

On 150 machines, a pass began with 10 s of nearly idle links, and 15 to 25 s under pauses: reading rows and masks, their checks, the deal and the first epoch.
None of that needs the centers, and the links are also idle while the previous pass ends.

## Design

The first two batches of the next pass start without centers. Their program reads the centers at their first use. Before that read, it agrees on
its first epoch and waits for a decision that names the object. The decision enters the tags of the reshare of the norms, which precedes every other use.
A worker reports when it has the slices' inputs, and no run starts until a quorum has. Other batches keep their order of operations, except that they read their masks before the norms.

| Option | Why not |
|---|---|
| Name the centers in advance, and let workers wait for the object | The name contains the update's attempt id. A fixed name could mix the outputs of two attempts. |
| Wait before the first epoch | Smaller, but the epoch is most of the prologue's bytes: 328 MiB per batch with masks. |
| Start as soon as memory allows | The deal would compete with busy links, and the masks would be exposed to faults for longer. Batches start at one pending run per worker. |
| Cancel an early batch whenever a retry lacks memory | That discards its masks, and a batch without them sends twice the bytes. The retry first waits for the other attempts. |
| Start batches that have a copy early | They would be claimed before it is known which group is faster. |

A connection sent the oldest attempt's frames first, which would have put the update behind the early deals. The update now comes first.
A failed early batch is retried only with its centers.

## Gain

**The gain on separate machines is not measured.** I predict 5 to 9 s per pass with masks and without pauses: the norms still take three hops.
Without masks, the opening of the scores remains after the centers.

In the simulation, with 9 workers, a latency of 15 ms and two batches with masks, passes 1 and 2 took 0.65 and 0.50 virtual seconds instead of 0.95 and 0.84.
The updates took 1.47 and 1.32 s instead of 1.28 and 1.45.

On 8 local workers the difference is within the noise. They are bound by CPU time, which does not change. Each line has three alternating runs of
`benchmark --stored-masks --rows 130000 --worker-memory 768` with T = S = 1, all verified. An earlier series is omitted, because its first pass fell from 38 to 3 s with the machine's load.

| Total seconds | Load average | Without early batches | With them |
|---|---|---|---|
| Passes 1 to 3 | 50 to 90 | 5.8, 4.4, 5.9 | 4.2, 6.8, 5.5 |
| Passes 1 to 6 | 45 to 285 | 14.2, 14.7, 23.9 | 10.8, 12.9, 25.8 |
| Their 6 updates | 45 to 285 | 2.1, 2.0, 2.6 | 1.8, 2.8, 2.8 |

## Cost

A change of coordinator, or the loss of a quorum, at the end of a pass discards the masks of two more batches.
An early batch sends the same messages, with the first epoch before the norms. `tests/privacy/test_assignment.py` has rank tests of that order.
