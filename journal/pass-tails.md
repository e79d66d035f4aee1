# The tails of passes

## Problem

On 20 machines with one paused, the links idled for 8 to 9 s per iteration, and whole iterations reached 0.80 of plain TCP, or 0.72 with stored masks. The target is 0.88.

## Method

| Tool | What it is | Limit |
|---|---|---|
| `python -m tests.sites.capped_workers` | 20 real workers with 4 engines each and one capped link each. One is paused at a time. Every job is verified. | It ran on 7 shared cores that were 74 to 87% busy, so its links reach at most about 88%. |
| `experiments/slice_model.py --million-rows 100 --blocks 632 --link-factor 1.5 --cpu-factor 0.6 --prologue-seconds 1.5 --lanes 8 --paused 8 --batch-limit 12 --run-memory-fraction 0.4` | The production scheduler on 150 modelled workers, with masks: one batch per lane | **Its figures are predictions.** It has no early batches and no conversion. |

## Where the links idled

A log of the arbiter's decisions beside the links' use showed this for a pass of 52 s, whose bytes need 29 s:

| Seconds | Links | What happened |
|---|---|---|
| 0 to 9 | 40 to 90% | The exchange of coordinates. An owner paused after 4 s, and four of seven batches waited for it. Its replacement would have come only after twice the others' time. |
| 9 to 32 | 66 to 84% | All 105 runs advanced at the same rate. A paused leader fell behind in all its runs, **and never caught up**, because a step's time is that of the followers' queues. |
| 32 to 40 | 37 to 58% | The last rounds of the tournament, whose frames are small. All lanes reach them together. |
| 40 to 52 | Under 50%, mostly the next pass's pads | Two leaders that had been paused ran six or seven runs each, while the others had none. One paused again. No takeover started. |

The rules for an idle group predated lanes. They compared with the time of a run that shares its leader with five others: 35 s. So the grace period of 9 s exceeded every pause.
A run that had its leader to itself took 1.3 to 3 s. Each batch also chose its leaders without regard to other lanes, so some workers led in every lane.

## Changes

| Change | Model: mean of three seeds, s | kB per row |
|---|--:|--:|
| None | 54.5 | 15.2 |
| A leader's runs in other lanes count in its rank | 52.3 | 15.3 |
| Earlier takeovers: a group is idle once under half of its leaders have runs, and its timeouts are divided by the runs that share the leader | 51.7 | 16.3 |
| Both | 48.6 | 16.1 |

With speeds that an earlier pass had measured, four seeds gave 49.9 to 63.2 s before, and 45.2 to 48.3 s with the final rules, for 3% more bytes. Those bytes use idle links.
With links of 1 GB/s and two batches per lane, the gain is only 2%: 36.4 to 35.7 s. A run is then limited by its leader's core, so a takeover takes as long as a pause.

An owner that misses a heartbeat now loses its pivots at once, if a quorum is timely. In the two passes after an update, the links' lowest second after the exchange rose from 10 and 30% to 48 and 50%.
All three changes together shortened the real job from 193 to 187 s, in one run each. That had an earlier form of the takeovers, and five of its eight batches were too small to leave lane 0.

A leader that was overtaken after a pause is no longer marked as slow. It would have led nothing at the start of the next pass.

## What failed, or was not built

| Idea | Result |
|---|---|
| Dividing the median time by the leaders' earlier load | A test caught it: young runs whose steps are slow regardless of load were all repeated. Only a run that has exceeded the median now qualifies, by its leader's current load. |
| Ranking by the runs of all lanes alone | 46.8 s against 47.2, within the seeds' range. It needs a special case for a full lane. |
| Idle once a quarter of the leaders are free | 46.1 s, for 30% more takeovers. Not adopted. |
| Fewer runs per leader | Not built. A link that `r` runs share is busy for about `r / (r + 1)` of the time ([site-rates.md](site-rates.md)), so the middle would lose what the tail gains. |
| Handing a run to another leader at its current step | Not built. It would remove the lag of pauses, which is about 5 s per pass on fast links. It needs an agreement on the step that a quorum holds, and cannot work with leader masks. |
| Reading the first pass's masks before the seal | Not built. It would save 3 s once per job, and reading a mask deletes it. |

## What stands in the way of 0.88

The middle of a pass does not reach it. With 6.4 runs per leader, the rule above allows 0.86; the model has about 0.8, and the real workers 0.80 to 0.89 in their best phase.
More runs need more memory or smaller frames, and [at full size](full-size-table.md) frames already limit the job: its links were 36 to 42% used, and its tails were 7 and 10 s of 297 and 482.
The run on separate machines with fast links was not repeated.
