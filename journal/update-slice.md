# The update as one slice

## Problem

The update took 4.6 to 10 s on 150 machines. Its time is that of about 360 lockstep hops, in each of which every worker sends a frame to every other.

## Options

| Option | Result |
|---|---|
| One slice with the same sharings | By estimate no faster: all L slots hold the same value, so 270 MB would pass through one leader. |
| 8 to 16 such slices | An estimated 3.5 s, and a paused leader in a third of the updates. Not built. |
| Spread the values over the slots, and run one slice (chosen) | The division has 10 units instead of 512 at n = 150. Packing is local, and unpacking is one slot sum. |
| The conversions in the slice too | They would need masks. They are a tenth of the hops, and stay in lockstep. |

## Measurements

`benchmark --workers 48 --privacy-threshold 7 --fault-threshold 4 --rows 2000 --holders 2 --iterations 3`, alternately on a 32-core AVX2 virtual machine
whose host was busy. Every run matched centralized Lloyd.

| | Lockstep (10d7e8d) | One slice |
|---|---|---|
| Median update of each run, s | 11.2; 7.6; 7.3 | 2.6; 3.2; 1.9 |
| Workers' CPU s of the job | 496; 441; 421 | 207; 231; 194 |
| The demo, s | 11.4; 5.4; 7.7 | 7.8; 7.4; 5.9 |

On separate machines the gain is far smaller. I predicted 1.3 s, and [the full-size run](full-size-slices.md) took 4.1 s in both updates, with 15 of 300 workers paused.
The next pass's first batches were dealing at that time. I did not separate their effect from the latency of 180 round trips.

## A third of the steps

At [full size](full-size-table.md) an update took 7.9 s, and 14 s at sites. 332 of its 353 hops were the slice: 51 steps of ripple adders, and 7 for each of 16 quotient bits.
Only 10 units are in use, so gates are nearly free. The slice now has shallow adders, and subtracts 15 multiples of the divisor side by side. Both follow the price of a step, so a large update keeps the cheap circuits.

| n = 150, 600 million rows | Hops | MB per worker |
|---|--:|--:|
| Before | 353 | 2.7 |
| **Shallow adders, and four bits per step** | **117** | **3.8** |
| With ripple adders | 195 | 3.5 |
| With three bits; two; one | 133; 171; 273 | 3.1; 2.8; 3.0 |

The circuit of all shallow adders took 2.2 s to build, in every worker and on the coordinator's event loop. The additions of one depth are now the units of one small circuit. The first program of a process takes 0.33 s for an update, instead of 0.65, and 0.2 s for k-means++, instead of 2.3.

| Three alternating runs, all verified | 03aa283 | After |
|---|---|---|
| `python -m tests.sites --rows 1000 --iterations 4 --fault-threshold 2 --uplink-megabits-per-second 10000`: 20 workers, 30 ms, mean of four updates, s | 5.04; 5.05; 5.07 | 2.50; 2.59; 2.39 |
| `python benchmarks/start_time.py 60 6 3`: no latency, s | 0.9; 0.9; 0.9 | 0.7; 0.6; 0.6 |

These jobs have fewer rows, and so shorter words, than the nightly one. **Separate machines were not measured.**

- **What failed:** Shallow adders for the final update's counts by holder saved 44 hops, but their memory split an update of 1,024 clusters and 200 holders into twice the tasks.
- **What the shorter traces exposed:** [an idle lease that did not move](bugs/idle-lease-stays-with-silent-link.md), and a test of the audit log that failed with 3 of 12 seeds before the change too.
  It expected a recovery to keep a tombstone with one copy, and now tests one copy and two.
- **What stands in the way of 0.4 s:** An update is still about 165 one-way trips at 30 ms, of which 96 are the slice. The others are nine round trips to the arbiter, 21 lockstep hops, and the store's write and read.
  With two groups, the gather and the scatter add about 15 each, by count. Starting the attempt before its totals exist, with its masks, would save about 35. The multiples as further converted words would save 12.
