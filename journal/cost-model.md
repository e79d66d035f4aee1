# The cost model of `plan`

## Problem

An operator must size a cluster before it exists. Traffic, hops, batch sizes and disk can be counted by the code that
the coordinator uses. Time and memory need a model, and there were only two runs on separate machines to fit it to.

## Time

A batch needs `b` seconds of the link and `h` seconds of hop latency. With two batches in flight, at 193 MB/s and
17.5 ms per hop (the measured update divided by its 302 hops):

| Model | Pass on 150 machines, 6 batches | Two batches on 50 machines |
|---|---|---|
| Measured | 76.2 s | 12.7 s |
| Latency never overlaps the link (by hand) | 70 s | 15.0 s |
| Latency always overlaps the link (by hand) | 58 s | 11.0 s |
| **Mean value analysis of a closed queue, plus the staggered start** | 68.9 s | 12.7 s |

The first model is about as close, but gains too little from a further batch in flight when the link is not saturated.
Neither has been checked with three in flight. Pauses are one factor, 1.28: the mean of three passes.

## Memory

I first used the ratio of memory to traffic from `memory.md`, 0.45. It predicted 28% and 16% too little for the two
local runs below, which report the maximum over workers on an overloaded machine. 0.52 is within 20% of all runs, but it
was chosen after seeing them, so they do not validate it. With pauses, the backlog limit is added.

## Results

| Run | Figure | Predicted | Measured |
|---|---|---|---|
| 150 machines | Pass; last pass; update | 68.9; 60.1; 5.3 s | 76.2; 74.1; 5.0 to 5.7 s |
| | Pass with pauses; whole job | 88.2; 545 s | 92 to 107; 557 s, with pauses in three passes |
| | Largest upload | 13.4 s | 14.8 s |
| | Bytes per row of a full pass | 40.2 kB | 40.1 kB |
| | Memory; with pauses | 1.90; 3.93 GiB | 1.6 to 1.9; 4.7 GiB |
| 50 machines | Memory | 1.12 GiB | 1.0 GiB |
| 12 local workers, 500,000 rows, 5 batches | Bytes per row-pass; disk; memory | 37.6 kB; 44.3 MB; 624 MB | 36.4 kB; 44.4 MB; 767 MB |
| 20 local workers, 1 million rows, d = 8, k = 16 | The same | 6.94 kB; 12.3 MB; 289 MB | 6.83 kB; 12.4 MB; 313 MB |

The last pass is 19% off: it sends 13% fewer bytes than a full one, but took only 3% less time. The first pass after a
start, 86.1 s, is 20% off, since the model has no page faults (`memory.md`). The sizing rule has changed since both runs
on separate machines, so the predictions use budgets that give the same batches: 4608 and 2600 MiB.
