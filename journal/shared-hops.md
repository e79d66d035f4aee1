# Shared hops in the start

## Problem

The consortium's normal night is a warm start. After [masks](start-latency.md) and [few kings](few-kings.md), its reseeding and perturbation still took 1,032 hops, and k-means++ 5,301.
A count by stage showed that many of them waited for nothing. The cipher of a perturbation (104 hops) needs no comparison, and the draws of a reseeding need no distance. The programs ran in the order of their source.

## Options

| Option | Assessment |
|---|---|
| Interleave the independent parts by hand | Not built. The cipher would have to be cut into its rounds, between unrelated comparisons. |
| Give each independent exchange its own concurrent step | Not built. It saves no frame, and `has_passed` and the pads assume one order. |
| Order the operations by their dependencies, and concatenate equal exchanges | Chosen. The source keeps its order, and a step stays one operation. |
| Multiply by a comparison's result as `m g + (1 - 2 m) (r g)`, with `r g` reshared earlier | Not built. By count, it saves 2 of a round's 54 hops, and adds an exchange. |
| Precompute the products of four mask bits | Not built. By count, it saves 6 hops of a round, for 15% more bytes and four times the encoding of opened values. |
| Draw the next round's trials for all possible winners | The thresholds need the potentials' bits, which come from the same conversion as the winner. So nothing would overlap. |

A step runs the ready exchanges with the longest remaining path. Others join only if their field and map are already in the step, so an exchange with slack adds no frame.
Checks and agreements keep their order, and nothing moves before them.

With that, it paid to make more operations independent:

- A comparison opens products directly, so the reshares of its operands left the critical path.
- A round's winner took a reshare and an AND tree of 12 values: 10 hops. It is now one opening under a mask whose powers are known.
- A tournament compares all pairs of a match, up to 10,000 per slot and level. The 64 centers of a reseeding take two levels, and the gaps one.
- A perturbation had the same value in all 52 slots, outside its comparisons with the sample. It now has a center in each, which made a division by four bits per step affordable.
  It also computes the terms of all three kinds of cell while it chooses the kind.
- The sort of equally long uploads uses masks too.

## Counts

Per worker, for n = 150, T = S = 15, k = 64 and d = 32. The last rows turn off one change each.

| Hops; frames; MB | 8 of the 64 rounds | Perturbation | Reseeding | Perturbation of a warm start |
|---|---|---|---|---|
| Before | 600; 31,671; 180 | 501; 26,491; 155 | 512; 19,772; 39 | 520; 25,405; 102 |
| **After** | **476; 27,882; 166** | **263; 15,439; 87** | **322; 15,865; 48** | **236; 13,318; 46** |
| Without shared hops | 546; 28,998; 166 | 353; 17,060; 87 | 432; 17,989; 49 | 390; 15,503; 46 |
| With matches of two | | 309; 16,158; 81 | 382; 15,960; 34 | 290; 14,064; 40 |
| With the AND tree | 540; 28,942; 166 | | 354; 16,395; 48 | |
| With two bits per step | | | | 304; 14,710; 46 |

The sort of two uploads takes 242 hops and 8,874 frames, instead of 364 and 20,139. That of 20 takes 206 to 244, instead of 308 to 366. Each of their conversions also saves two agreements.

## Measurements

`python benchmarks/start_time.py 60 6 3` on 24 idle cores, in three alternating runs. Every warm start equalled the reference. The second column also has the [smaller circuits](update-slice.md#a-third-of-the-steps).

| Seconds | 03aa283 | After |
|---|---|---|
| Warm start, from the seal to its centers | 19.9; 16.8; 16.8 | 12.1; 12.7; 12.2 |
| Its order | 4.7; 3.8; 3.8 | 1.9; 1.9; 1.7 |
| Its reseeding | 6.7; 5.5; 5.4 | 4.3; 4.4; 4.0 |
| Its perturbation | 7.7; 6.7; 6.9 | 5.2; 5.7; 5.3 |
| The first task of k-means++ rounds | 12.2; 11.7; 12.1 | 12.0; 11.9; 11.2 |

**The rounds gained nothing there.** Those workers share their cores, so their time is their CPU time: 4.7 core-seconds per worker for that task, whose bytes fell by only 8%.

At ten emulated sites of two workers, with 30 ms, 10,000 rows and a coordinator and etcd at three sites: `python -m tests.sites.request_latency --round-trip-milliseconds 30 --job k-means++ --job warm --run`.
Three copies ran at once, each on 10 idle cores, and equalled the reference. k-means++ took 143.9, 144.8 and 144.0 s from the seal to its centers, and the warm start 24.9, 25.2 and 25.2 s.
The hops of k-means++ explain only 65 s of that. Its 20 workers sent 27 GB through TLS and the emulated links, which used about five cores.

The target was half the time of 1244745. That command later ran once for each version, one after the other on the same seven cores of a busy machine. All four jobs equalled the reference.

| From the seal to the centers, s | 1244745 | dddd9207 | Ratio |
|---|--:|--:|--:|
| k-means++ | 224.6 | 121.8 | 0.54, **missed** |
| Warm start | 51.4 | 23.4 | 0.46 |

With `--clusters 16`, both versions then ran alternately, three times each, on 32 otherwise idle virtual cores of an AMD EPYC. All runs are listed, in their order, and all twelve jobs equalled the reference.

| Seconds, 16 clusters | 1244745 | 09b7abdb | Ratio of the medians |
|---|--:|--:|--:|
| k-means++, from the seal to the centers | 65.0; 65.6; 65.1 | 32.9; 32.6; 32.5 | 0.50 |
| Warm start, the same | 40.2; 40.3; 40.2 | 17.3; 17.1; 17.3 | 0.43 |
| Its reseeding tasks | 14.4; 14.6; 14.3 | 6.6; 6.6; 6.7 | 0.46 |

The warm start meets the target at both sizes. k-means++ is at the target with 16 clusters, and misses it in the one run with the main job's 64.

80 ms was not measured. By count, that group's 64 rounds take 3,744 trips instead of 8,112.

## What stands in the way

The limit of the [table](full-size-table.md) counts 1 ms per hop. A hop of these tasks cannot be that short:

| Obstacle | Measurement or count |
|---|---|
| A king receives Q frames and sends n. | At the 275 µs per frame of the 300 machines, [the model](few-kings.md#the-limit-and-a-model) gives 14 to 21 ms per hop. That predicts 8 to 12 s for a warm start's two tasks, and 57 to 86 s for k-means++. |
| Local work does not overlap the hops. | Above, a worker used about 1.7 core-seconds for a reseeding and 2.1 for its perturbation. Building a task's program takes 0.1 to 0.4 s of that. |
| A round is three comparisons in sequence. | 46 of its 54 hops. Six AND levels each are the floor for products of two factors. |
| Every task computes its masks first. | 26 hops and 40% of the bytes. They could precede the cutoff, but would have to be stored, and used once. |
| The sample is gathered in one task per batch. | 9 s at full size. Each task reads its segments twice, and sends about 1,000 frames. |
