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
