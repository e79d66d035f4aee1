# The rate behind full uplinks

## Problem

With ten sites on 10 Gbit/s uplinks, a worker gets about 43 MB/s. The scheduler of slices had been tuned on links five times as fast, and knew nothing of sites.
The targets over the rate without faults were 0.9 with 5% paused, 0.75 with S paused, 0.8 with a site down and 5% paused, and 0.85 with a site at a tenth of its uplink.

## Method

| Tool | Covers | Omits |
|---|---|---|
| `experiments/slice_model.py --sites 10` | The production agreement and step sizes for 150 workers, with one group's half of each uplink. Its figures are **predictions**. | TCP, the prologue's traffic, the update, the attempts' timeouts |
| `python -m tests.sites` | Real processes, TCP and verified results, for 20 workers | The concurrency of a real site: 6 runs share an uplink, instead of 90 |

```sh
python experiments/slice_model.py --sites 10 --fault-threshold 23 --round-trip-ms 30 --million-rows 300 --link-factor 4 --cpu-factor 0.3 --earlier-passes 0
```

## Where the uplinks went

I expected idle links. In the model they were full in every case, but a fifth of the bytes was useless, **also without any fault**.

| Cause | Evidence | Change |
|---|---|---|
| The timeouts of runs were fixed at 1.5, 4 and 6 s, while the slower healthy steps queued for 2 s or more. | 1,503 runs for 1,237 slices without a fault, and 20.3 kB per row instead of 16.6 | The timeouts grow with the duration of healthy steps. |
| After a paused leader resumed, both runs of its slice continued to the end. | 1,613 runs and 19.7 kB with 8 paused for 30 s | A busy group cancels the run that is behind. |
| Workers that were down took the T seeds, because they had been silent the longest. | Every running follower got full shares: 135 per step instead of 120 | The arbiter names the workers that have left, and they get nothing. |
| Positions are contiguous by site, and leaders were taken in their order. | 0.94 of the uplinks without a fault, and dips to 0.92 in the middle of a pass | A leader's rank includes its site's runs per member. That alone: 411 to 400 s for 150 million rows. |

**The duration of a healthy step** is the latest step of the (S + 1)-th slowest leader, because at most S are faulty, or else the mean step of a finished run.
My first version also counted the age of the current step, while any run advanced. It still repeated 120 of 825 runs. In a unit test, nothing advanced in the gaps between steps, and the timeouts fell back.

**Skipping** could have included every silent worker. But a follower that misses one frame is lost to the run, so under rotating pauses each rotation would remove more of them, until no quorum remained.
So only workers that cannot rejoin the attempt are skipped. The paused ones beyond T get shares, which cost memory in the leaders' queues: at most (S - T) / n of an attempt's dealings.
A worker that has never connected to the coordinator may still join, so it counts as paused.

**A cancelled run** has used its pads. A slice therefore cancels only one, and none if no leader is left for another.

**A slow site** needed no rule of its own. Its followers are late, so they get the seeds, and both their lateness and their runs' speed keep them from leading. The inventory's uplinks only set the speeds
before the first run. They are no limit, because a cluster whose cores are the limit would then lose the leaders of its smaller sites.

## Predictions for 150 workers

One pass over 300 million rows with value masks and S = 23, in s. Each figure is one seed. Pauses rotate every 5 s.

| Fault | Before | After | Rate after, over no fault | Uplinks used, after |
|---|--:|--:|--:|--:|
| None | 954 | 775 | | 0.99 |
| 5% paused: 8 before, and 15 of 300 after | 866 | 768 | 1.01 | 0.98 |
| 23 paused | 956 | 801 | 0.97 | 0.90 |
| A site at a tenth | 929 | 821 | 0.94 | 0.98 |

Pauses can make a pass shorter, because a paused worker sends no surplus reply.

## Measured with 20 workers

Ten sites of two workers, T = 2, S = 3, 30 ms, 25 Mbit/s, 700,000 rows of 4 features, 8 clusters, stored masks, two passes and `--slice-factor 4`. Every result was verified.
Each is one run on four cores of a busy machine, so these are indications. The runs with S paused shared the cores with another run, and used 86 to 93% of them.

| Fault | From the seal, s | Rate over no fault | Target | Uplinks used |
|---|--:|--:|--:|--:|
| None | 114 | | | 0.76 |
| 5% paused | 121 | 0.94 | 0.9 | 0.70, against a target of 0.9 |
| S paused | 184; 162 | 0.62; 0.70 | 0.75 | 0.45; 0.52 |
| S paused, always the same | 150 | 0.76 | | 0.52 |
| A site cut off at the seal, and 5% paused | 140 | 0.81 | 0.8 | 0.62 |
| A site at a tenth from the seal | 125 | 0.91 | 0.85 | 0.73 |

The uplinks are idle because few runs share each, and a run uses its leader's uplink in one direction at a time. Without `--slice-factor`, a similar job without faults used 0.62.
The update's 7 s are another 6%, which would be 1.5% at full size. I expected the resumed workers' backlog to explain the loss with S paused, but a fixed set uses the uplinks no better.
My explanation, not traced: without slack each step waits for the longest queue of all sites, and a site with one paused worker of two fills only half its uplink.

The earlier code had similar ratios, at 50 Mbit/s and without `--slice-factor`: 0.95 with the slow site, and 0.77 with the site down. Steps are short at this size, so these runs do not show the model's gain.

## Where the time goes with S paused

`python -m tests.sites.step_trace` attributes each step of each run to the reply that completed its quorum. These are single runs with 20 workers, S = 3, 30 ms, 25 Mbit/s, leader masks,
500,000 rows of 4 features and 8 clusters, on 7 idle cores each. 37 runs were in flight in both.

| | No fault | S paused, every 5 s |
|---|--:|--:|
| From the seal, s | 65 | 94 |
| First pass: half of the largest batch's runs had finished; 90%; the last, s | 32; 36; 36 | 39; 47; 47 |
| The update, s | 6 | 11 |
| Seconds of all runs | 1,718 | 2,376 |
| The last dealing or reply is in transit | 1,666 | 1,490 |
| The leader is paused | | 389 |
| A follower that has resumed is needed, and catches up | | 489 |
| Followers and leaders compute | 51 | 8 |

So the workers wait for the network, and for four reasons.

1. **Paused leaders** stop 15% of the runs. The run whose leader was paused most often ends the pass, so the tail grows from 5 to 8 s.
2. **Each rotation restarts the steps in flight,** because a resumed worker must replace each newly paused one.
3. **A site with a paused worker fills half its uplink,** and the full sites set the rate of all. With 3 of 20 paused, that alone limits the rate to 0.85. With 23 of 150 it is about 0.88.
4. **Without slack, any burst delays every run.** In a job with 64 clusters at 12 Mbit/s, one step dealt 2.25 MB, which is 1.5 s of an uplink, and half of the steps dealt under 50 kB.
   The median reply to those took 0.04 to 0.15 s, and the last one typically 0.2 to 0.7 s, and up to 1.5 s. The uplinks were 55% used in those parts of the pass.

The fourth is mostly an effect of the small scale. Here one worker can fill its site's uplink. In the main job 30 share it, and the largest step is predicted to take 0.1 s of it.

| Trial | Seconds with S paused | Without a fault |
|---|--:|--:|
| CUBIC and a queue of 100 ms; 200,000 rows without masks, 5 or 6 idle cores | 78 | 56 |
| A queue of 1 s | 79 | 60 |
| BBR | 87 | 58 |
| Replies overtake dealings, with a `TCP_NOTSENT_LOWAT` of 4 KiB; 12 Mbit/s, 16 runs in flight | 169, against 165 | |
| The same with leader masks, and 34 runs | 151, against 150 | |

**Wrong guesses:** that retransmission timeouts, or replies behind their own sender's dealings, were the cause. A burst that is not dropped waits in the router, and so does everything behind it.
Pacing each connection would keep that queue empty, but the burst's frames would then block their connections for longer.

Not built: handing a run to another leader at its current step would shorten 1, but leader masks belong to one leader. Equal steps would remove 4, with more frames, and frames are what limits [the full-size job](full-size-table.md).

## Three runs of each fault

Ten sites of two workers, T = 2, S = 3, 30 ms, 25 Mbit/s, leader masks, 700,000 rows of 4 features, 8 clusters and two passes, with the default slices: one batch of 17 runs per pass.
Each run had a new cluster on four otherwise idle cores, eight side by side, and used 39 to 63% of them. Every finished job was verified. The two commits ran in separate series, not alternately.

```sh
python -m tests.sites --control-sites 1 --list-sites --stored-masks --uplink-megabits-per-second 25 --rows 700000 --features 4 --clusters 8 --seed 1 --fault paused
```

| Fault; seeds 1, 2 and 3 | 03aa2834, s | Rate over no fault | 27883753, s | Rate over no fault | Target |
|---|--:|--:|--:|--:|--:|
| None | 90.6; 89.3; 88.6 | | 89.6; 87.9; 90.2 | | |
| 5% paused | 95.7; 104.1; 104.3 | 0.95; 0.86; 0.85 | 97.5; 97.8; 93.2 | 0.92; 0.90; 0.97 | 0.9 |
| S paused | 130.4; 126.5; 126.8 | 0.69; 0.71; 0.70 | 123.9; 121.8; 136.3 | 0.72; 0.72; 0.66 | 0.75, **missed** |
| S paused, always the same | | | 116.2 | 0.77 | |
| A site cut off at the seal, and 5% paused | 115.0; 109.1; 115.0 | 0.79; 0.82; 0.77 | 116.4; 112.0; 122.4 | 0.77; 0.78; 0.74 | 0.8, **missed** |
| A site at a tenth from the seal | 97.7; 111.3; unfinished | 0.93; 0.80 | 126.7; 112.5; 108.5 | 0.71; 0.78; 0.83 | 0.85, **missed** |

The commits' ranges overlap in every row, so the changes below have no measured gain in rate. The unfinished run was stopped 290 s after its cluster's start.

**Without slack.** A site and one paused worker are S too. Three workers that never change already cost 0.77, with no paused leader and no catching up. That is close to the product of the two losses that need no rotation:
0.85 for the half-filled uplinks, and 0.88 for [a step without a spare follower](full-uplinks.md#where-the-time-goes). So 0.8 is at or above the limit at this size, and 0.75 leaves 2% for the rotation, which costs 7%.

**Wrong guess:** that more runs in flight would close the gap. With `--slice-factor 16`, 350,000 rows and 12.5 Mbit/s, a pass has five batches and 85 runs. Single runs on five cores, 62 to 82% used, took 81 s without a fault, and kept 0.89 with 5% paused and 0.67 with S.

**A slow site** costs mostly its detection. The first pass took 64 to 70 s instead of 50 to 52. In a trace, its two leaders completed one step in 50 s, and were replaced only when the other runs ended.
A step of the healthy leaders took up to about 10 s there, and a silent leader keeps its run for 40 s, so no timeout tells them apart much earlier, but [the other runs do](#lagging-leaders). The second pass kept 0.56, 0.87 and 0.93.

### Why the slow site's job did not finish

A repetition with a trace needed 240 s for the first pass. All three spare leaders had taken over healthy runs 2 s after the start. None was left for the slow site's two runs, so the batch was abandoned after two minutes, and repeated without masks.
The rules allow such early takeovers only in an idle group. While all runs wait for their pads each counted as 0.7, and a leader that missed one heartbeat as 0, so an overloaded start could be idle. The missed heartbeats are inferred, not recorded.

| Change | Evidence |
|---|---|
| Blocked runs and silent leaders count as busy. | A unit test loses spare leaders without it. All three later runs finished. |
| A run that has exceeded the median time is also judged by its mean rate. | My first guess at the cause, and wrong. But in a unit test, a leader with steps of 5 s that missed every tenth heartbeat was never replaced. |

## Lagging leaders

Two traces of the slow site's job recorded when each run completed each step. They showed two causes.

| Cause | Evidence | Change |
|---|---|---|
| A timely leader was judged only once three quarters of the slices had finished. | The healthy runs completed their first step in 3.1 to 5.2 s, and the slow ones in 31 s or more. The slow leaders were timely for at least 89% of the time, and were replaced after 44 s. | A run *lags* once it has taken three times the median time, and 6 s more, for a step that three quarters of the slices have completed. The takeover came after 11 s. |
| A batch starts when a quorum has the centers, and had a slice for each of those 17. | In one second pass, both slow workers led the last two slices while three healthy ones led none. The pass took 46 s instead of 36. That those three lacked the centers is inferred. | A slice waits up to 1.5 s for a timely worker's inputs rather than use a slow leader. |

Steps differ tenfold in size, so only the same step of other runs is a reference. A run's clock stops while its leader misses heartbeats or all runs are blocked, so pauses consume no spare leader. More than S lagging leaders count as an overload.
The takeover avoids the lagging leader's site, whose other worker has not been measured yet.

**My first version could stall.** Its 1.5 s began with the batch's first run. If all workers with inputs were slow and one other never got its inputs, no run started. A model-run review found that, and they now begin with the first waiting slice.

The command of the three runs ran alternately at 8e41ec5f and with both changes, before that correction. The four faults ran side by side, on six cores each of 32 idle ones, with seeds 1 to 3. All 24 jobs were verified.

| Fault | Before, s | Rate over no fault | After, s | Rate over no fault | Target |
|---|--:|--:|--:|--:|--:|
| None | 83.9; 83.9; 81.2 | | 85.7; 85.4; 80.6 | | |
| A site at a tenth | 106.1; 103.1; 102.7 | 0.79; 0.81; 0.79 | 95.1; 98.9; 96.7 | 0.90; 0.86; 0.83 | 0.85 |
| A site cut off, and 5% paused | 113.9; 111.5; 116.1 | 0.74; 0.75; 0.70 | 107.1; 107.0; 116.4 | 0.80; 0.80; 0.69 | 0.8, **missed** |
| S paused | 123.0; 118.1; 119.8 | 0.68; 0.71; 0.68 | 118.2; 130.5; 128.1 | 0.72; 0.65; 0.63 | 0.75, **missed** |

The slow site's median meets its target, and one run does not. The gain is in the first pass, 57 to 59 s instead of 64 to 68, so it is the first change's. No second pass had the second cause, so that change has no measured gain.
What remains is one spare follower instead of three, and 17 runs on nine uplinks.

**S paused was slower in two of three runs.** I repeated those two seeds with a trace: 124 and 121 s, with no lagging run, no slow leader and no takeover, so neither rule acted there. The run of 130.5 s sent 2% more, so it probably repeated a slice, for an unknown reason.
Earlier series took 122 to 136 s. In the traces a leader was paused for up to 20 s of a pass, and the last runs to finish had lost 9 to 19 s. The rules cannot explain the better runs with a site cut off either.

## Small passes on 150 machines

[Eight sites](full-size-table.md#eight-sites) repeated 42% of their runs, and kept 0.74 of their rate with a site down. The model reproduces the second and part of the first, so these are **predictions**, with three seeds unless a row has two.

```sh
python experiments/slice_model.py --direct --sites 10 --fault-threshold 23 --million-rows 2 --blocks 190 --round-trip-ms 30 --uplink-megabits 2600 --cpu-factor 4 --prologue-seconds 1.5 --earlier-passes 0 --paused 8
```

A group was idle while under half of its *workers* led a run. But 56 runs saturated all followers, so each repetition slowed the others, and an idle group continues both runs to their end.

| Rule | Seconds | Runs for 55 slices | kB per row |
|---|--:|--:|--:|
| Idle under half of the workers | 62.0; 59.6; 62.6 | 64; 64; 69 | 62.2; 61.9; 65.7 |
| Also cancel the run that is behind | 60.7; 58.8 | 66; 65 | 57.1; 56.4 |
| Cancel it only if its rate cannot overtake | 61.0; 58.9 | 66; 65 | 59.2; 57.5 |
| **Idle under half of the peak number of leaders, or with at most S** | 56.9; 56.8; 59.7 | 57; 58; 64 | 55.5; 55.5; 56.3 |

With pauses of 30 s the chosen rule takes 66 to 75 s instead of 63 to 80. With fast links and cores, and in [a full pass](pass-tails.md), it changes nothing.

| The same pass with the final rules | Seconds | Rate over 8 paused |
|---|--:|--:|
| 8 paused | 55.6; 56.7; 59.5 | |
| A site down | 51.2; 51.8; 51.4 | 1.11 |
| A site down and 4 paused | 57.0; 58.8; 61.6 | 0.97 |
| A site down and 8 paused, which is S | 76.4; 77.5; 74.7 | 0.75 |
| The same, if resumed workers caught up at no cost | 74.9; 76.0; 72.6 | 0.77 |
| The same with `--cpu-factor 0.3`, against 43.9; 44.2; 42.7 | 48.7; 49.1; 56.8 | 0.85 |

**Wrong guess:** that resumed workers' catching up was the loss. It is the last four spare followers: without them each step waits for the busiest event loop of all. The main job has 8 cores for that loop's lanes, and S = 25 leaves it 2.5 spares on average.

## Ten paused in a group

At full size a group with ten or more paused sent 0.79 of its usual rate. The model gives the same for 12 against 4, with one seed, S = 15 and `--million-rows 100 --blocks 632 --link-factor 1.2 --prologue-seconds 2 --lanes 4 --loop-cores 2 --batch-limit 8 --run-memory-fraction 0.4 --earlier-passes 0`.

| Paused | Predicted seconds |
|---|--:|
| 4; 8; 12 | 61.1; 67.7; 77.6 |
| 12, if resumed workers caught up at no cost | 72.3 |
| 12, always the same | 66.6 |
| 12 with S = 19 | 76.4 |

So three causes take about a third each: the slowest followers, paused leaders, and catching up. A higher S costs what it gains. With 15 of 300 paused, a group has ten or more in 15% of the periods, so this costs the job about 3%. Nothing was changed for it.

## The default fault threshold

S = 23 covers a site and 8 pauses. If 15 of the other 270 workers pause at random, a given group stalls in 30% of the periods. S = 30 never stalls.
But both groups cannot stall at once, and the other one then gets the whole uplink. So a stall costs little while the uplinks are the limit, and the workers can run at twice their usual rate.

| Pass of one group, predicted, in s | S = 23 | S = 30 |
|---|--:|--:|
| 15 of 300 paused | 768 | 843 |
| A site down and 15 of 270 paused | 643 | 821 |
| The same with pauses of 30 s | 929 | |

The 643 s are a draw in which the other group stalled more often. S = 30 costs every night 10%, and above 26 a group of 150 also loses the rotation code. 23 stayed, until [standby followers](standby.md#a-site-down-and-long-pauses) made 25 cheap.

## Plan

`plan` treated an uplink like each worker's own link, so S absent workers doubled the time, and the slowest site set every worker's rate. It predicted 11 h with a site down, where 4.7 h without.
The uplink is now a resource of its own. It behaves like one queue of a closed network: `r` runs keep it busy for `r / (r + c)` of the time.

| Runs per site | Source | Busy during the passes, without faults | With c = 1 | With S paused | With c = 4 |
|--:|---|--:|--:|--:|--:|
| 2.4 | 20 workers | 0.66 | 0.71 | | |
| 4.8 | 20 workers, `--slice-factor 4` | 0.82 | 0.83 | 0.49; 0.56 | 0.55 |
| 45 | The model | 0.99 | 0.98 | 0.90 | 0.92 |

Both values of c are fits to these few points. The workers' own limits keep the earlier factor for pauses, which still charges a worker that is down like a paused one.
For the main job on 8-core workers with 12,288 MiB and 10 Gbit/s uplinks, `plan` **predicts** 3.5 h with stored masks and 5% paused, and 3.7 h with a site down as well. Without masks it is 10.2 and 10.7 h.
