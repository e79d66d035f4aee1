# Scheduling slices

## Problem

On 150 machines, a pass with masks took 86, 110 and 168 s with 0, 8 and 15 workers paused ([slices.md](slices.md)). In the last pass, two
batches had 283 runs for 192 slices, and all had started by second 33: no run had advanced for 6 s after the start, so all were overdue.
There was no machine time for tuning. **Every figure below is a prediction, unless it is called measured.**

## The model

`experiments/slice_model.py` drives the production agreement, leader pool and admission with the production program's step sizes. Its core
follows every frame through both links, the follower's event loop and the leader. It has the measured spread of link rates and CPU times.
It omits TCP's dynamics, the CPU time that tunnels take from workers, the traffic of the prologue, and attempts' timeouts. Memory is a number of batches.

The costs per step come from a profile. Two factors were fitted to the passes with masks: links at 0.9 of plain TCP, and loop costs times 1.2.

| 100 million rows, in s | Masks | 8 paused | 15 paused | No masks | No masks, 8 paused |
|---|--:|--:|--:|--:|--:|
| Measured | 86 | 110 | 168 | 202 | 300 |
| Model | 87 | 102 | 174 | 170 | 195 |

So the model is too optimistic without masks. Those passes were measured with 41 to 44 kB per row, and modelled with 35. Both computed their masks in the slices.

## Result

CPU times are 0.67 of the calibrated ones. The pool knows the leaders from one earlier pass of 150 million rows. Each figure is one seed, and
differences under 5% are noise, or 10% with 15 paused.

| Pass, in s | Before | After | Rate after, relative to no faults | Target |
|---|--:|--:|--:|--:|
| 100 million rows, masks | 80 | 62 | | |
| 8 paused for 1; 5; 30 s | 86; 92; 108 | 76; 77; 96 | 0.82; 0.81; 0.65 | 0.85 |
| 15 paused for 1; 5; 30 s | 106; 159; 173 | 92; 131; 141 | 0.67; 0.47; 0.44 | 0.7 |
| 15 down throughout; killed at 25 s | 120; 111 | 83; 84 | 1 s more | 20 s more |
| 15 links at a quarter of their rate | 101 | 99 | 0.63 | |
| 30 ms round trip | 82 | 68 | 0.91 | |
| No masks: no faults; 8 paused for 5 s | 186; 217 | 153; 201 | 0.76 | 0.85 |
| 300 million rows, masks | 177 | 158 | | |
| 8 paused for 5; 30 s | 217; 220 | 190; 215 | 0.83; 0.73 | 0.85 |
| 15 paused for 5 s | 353 | 302 | 0.52 | 0.7 |
| No masks, 8 paused for 5 s | 501 | 464 | | |

The targets for pauses stay out of reach. A run stops with its leader, and a takeover needs at least 20 s. With 15 paused, every step waits
for the slowest link and for the replay of every resumed worker. The links are under half used for about 15 s of a pass without
pauses, and 30 s or more with 8 paused, against a target of 10 s.

## Rules that were kept

| Rule | Its own effect, in s |
|---|---|
| Leaders are chosen by the speed of their earlier runs, relative to the other runs of the same batch. Lateness alone says nothing while paused workers take all seeds. | Against a pool without history: 79 to 62; 94 to 77 with 8 paused |
| Large batches start in turn while more are pending. Otherwise they end together. | 300 million rows: 180 to 163; 225 to 208 with 8 paused; 524 to 476 without masks |
| Three runs per leader instead of two. Blocked runs already allowed three, so the memory bound is the same. | 173 to 163, and 90 to 83 at 100 million rows with 8 paused. None without masks. Without the previous rule it loses 3 to 7%. |
| Runs are not repeated while more than S + 1 leaders wait for their first step. | Aims at the 91 measured repetitions above |
| A paused leader has a grace period of a quarter of its run's time. | With 30 s pauses it costs about 3%. With the other rules, 5 s pauses cause a third of the further runs. |
| At most S remaining leaders can be overdue at any time. | Fixes a batch of few slices that waited for an isolated leader while other attempts advanced |

## Without gain

| Trial | Effect |
|---|---|
| `MAXIMUM_HOP_BYTES` halved or doubled | 1 to 8% slower |
| `ROUND_TRIP_PRICE_BYTES` times or divided by 4; `REQUEST_WINDOW` 1 | Within 6% |
| Resumed workers serve current runs first, and catch up in a common order, by least progress or by fewest missed steps | Within 6% |
| Followers prefer older batches, or runs with more steps left | Within the noise |
| With 15 paused, one seed goes to the last follower of the quorum | 1 to 4% faster, but shares queue for a paused worker |
| No takeovers for paused or slow leaders | The same with 5 s pauses, 2 to 33% slower with 30 s |
| Replay at 0.3 of its CPU time | 6% faster with 15 paused, the same with 8 |

## Not built

- Without masks, memory for a fourth batch: 476 to 440 s.
- Half-size slices, 240 per batch, so that a leader sends in one run while it receives in another: 463 to 429 s, for 16% more time on the event loop.
  Smaller slices were measured to cost more CPU time than that. Pipelining the hops of a layer would overlap the same transfers, and was not modelled.
