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

## Measurements

`python benchmarks/start_time.py 100 10 5`: 100 local workers on an idle 32-core machine, T = S = 10, 5 paused, three alternating runs. Every warm start equalled the reference.
The second column also has the validation's adders below, which only the last line uses.

| Seconds | All kings | Few kings |
|---|---|---|
| Warm start, from the seal to its centers | 44.9; 47.7; 39.9 | 29.9; 31.5; 28.3 |
| Its order, with the building of the circuits | 12.9; 13.2; 11.4 | 8.6; 8.8; 7.8 |
| Its reseeding | 15.3; 16.6; 14.4 | 9.8; 10.4; 9.6 |
| Its perturbation | 15.6; 16.4; 12.9 | 10.3; 11.1; 9.9 |
| The first task of k-means++ rounds | 13.5; 15.3; 12.8 | 11.3; 12.4; 10.5 |
| Two uploads of 2,048 rows, with their validations | 5.9; 6.6; 5.8 | 3.9; 3.9; 3.8 |

The workers share the cores there, so local work limits the gain. Groups of fewer than `2 (T + S + 4)` workers send the same messages as before. Round trips of 30 ms were only modelled.

## The tail of a validation

The change first exposed the [abandonment of a batch with masks](bugs/pause-abandons-batch-with-masks.md) in `test_schedule_with_masks_and_a_later_seal[50011]`, and waited as a patch until that was fixed.

Validations spent a median of 20 s in lockstep after their slices. Of those 91 hops, 68 were the ripple adders of the subset sums, which are 0.2% of the attempt's bytes. The adders of k-means++ take 24.
The exchange before them is the same, so no opened value changes. [upload-validation.md](upload-validation.md#merged-attempts) had rejected such adders for tripling the bytes, when they would have served every value.

| Group, rows | Hops of the attempt with ripple adders; with shallow ones | MB per worker |
|---|---|---|
| 150, T = 15, 5 million | 168; 124 | 409.6; 409.3 |
| 20, T = 2, 500,000 | 156; 106 | 158.8; 158.8 |
| 4, T = 1, 100,000 | 157; 107 | 127.1; 127.8 |

With both changes, the tail at n = 150 has 47 hops and 3,668 frames.

## Left

All figures are counts, for n = 150. [shared-hops.md](shared-hops.md) has since built the first three.

| Lead | Gain |
|---|---|
| Let independent reshares share their frames | The cipher of a perturbation (96 to 100 hops) could run beside its comparisons, and 6 of a round's 70 hops would go. |
| Masks in the `order` task | About 90 of 252 hops, only for equally long uploads. It opens other values, so it needs rank tests. |
| Tournaments of four in a reseeding and in the gaps | About 40 hops each, for twice the comparisons. |
| Gather the sample | It took 9 s, in attempts of 1 to 2 s. An upload's sampled rows depend on the total row count, so it cannot precede the cutoff. |
| The first 11 s of a validation | Not examined. It has 4 hops, a deal and 49 MB of coordinates per worker. |
