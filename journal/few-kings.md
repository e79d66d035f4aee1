# Few kings for small exchanges

## Problem

On 300 machines, k-means++ took 258 s after the cutoff ([full-size-table.md](full-size-table.md)): 5,700 lockstep hops of 43 ms. A hop of plain TCP took 41 ms there, because each of
150 workers sent a frame to each other. So a frame cost 275 µs, as much as 95 kB. Most reshares of the start have less than 32 kB per worker, which is 280 bytes per frame.

## Options

Only the last was built. The other figures are counts on paper.

| Option | Assessment |
|---|---|
| One leader, as in a slice | n frames per hop, but a paused leader stalls the task, and 5% are paused at any time. |
| S + E + 1 = 18 kings that all decode the same masked value | No anchors, but every reshare needs a mask in two degrees, and so a new protocol. |
| Fewer hops per center | [start-latency.md](start-latency.md) left 4 of a round's 70. |
| Fewer stripes, and one king fewer for each | Chosen. The messages are those of the same code, so its privacy and its checks carry over. |

K' stripes need `T + K' + E + S` kings, 34 at the least. The 15 anchors among them receive nothing.

Each K' needs pads of its own degree for the second hop, and so one more frame to every worker in the deal. That is about half of what one reshare saves, so only 2, 8 and 32 stripes exist.
The size decides among them and K, at a price of 16 kB on a king per frame and worker.

## Counts

Per worker and task, for n = 150, T = 15, k = 64 and d = 32. The hops do not change.

| Task | Hops | Frames before | After, S = 15 | After, S = 23 | MB before; after, S = 15 | The same, S = 23 |
|---|--:|--:|--:|--:|---|---|
| 8 of the 64 rounds | 600 | 82,308 | 31,671 | 35,714 | 166; 180 | 213; 231 |
| Perturbation | 501 | 68,879 | 26,491 | 30,047 | 133; 155 | 176; 202 |
| Reseeding | 512 | 70,417 | 19,772 | 23,860 | 26; 39 | 33; 51 |
| Perturbation of a warm start | 520 | 71,252 | 25,405 | 29,003 | 83; 102 | 103; 127 |
| Order of 20 equally long uploads, k-means++ | 310 | 45,447 | 19,643 | 20,450 | 15; 26 | 17; 30 |
| The same, warm start | 252 | 37,103 | 16,168 | 16,789 | 8; 17 | 9; 20 |
| Validation of 5 million rows, after its slices | 91 | 12,219 | 4,503 | | 30; 32 | |

## The limit, and a model

A king must receive Q frames and send about as many, where every worker did both twice. If consecutive steps have the same kings, the time of a reshare can therefore only halve.
With other kings, these receive while the previous ones still send, and the limit is a quarter. So the kings change with each step. The anchors do not: their sets follow the pads' widths.

`python -m experiments.few_kings` runs the production code on a modelled network, with 8 workers stopped and no time for local work. These are **predictions**, in ms per reshare, with few kings and with all.
The first line has the frame cost of the 300 machines, where two hops took 82 to 86 ms.

| Network | 256 bytes per worker | 4 kB | 32 kB | 128 kB |
|---|---|---|---|---|
| 275 µs per frame, 346 MB/s | 27; 76 | 32; 76 | 41; 76 | 42; 76 |
| 25 µs per frame, 10 Gbit/s | 2.5; 6.9 | 3.0; 6.9 | 3.9; 7.0 | 4.3; 7.2 |
| Ten sites, 30 ms, 10 Gbit/s each, S = 23 | 31.8; 33.5 | 32.2; 33.5 | 32.8; 33.5 | 33.9; 34.0 |
| The same with 1 Gbit/s each | 31.8; 33.6 | 32.5; 34.1 | 39.8; 39.8 | **73; 62** |

Few kings lose at the largest size on slow uplinks, and tasks do not know the bandwidth. With 8 stripes, 32 kB took 33 ms in the first line, but 53 ms in the last, so I did not raise the price of a frame.
`plan` takes 0.22 of a hop plus the rest in proportion to the frames, which fits the first line.
