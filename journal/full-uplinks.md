# What keeps a capped uplink idle

## Problem

With leader masks, jobs on the emulated sites used 0.55 to 0.70 of their uplinks from the seal to the end. The target is 0.9.
All runs here have 10 sites of 2 workers, T = 2, S = 3, 30 ms, one worker paused, k = 64, d = 32 and two passes, and all were verified.

## Where the time goes

`python -m tests.sites.step_trace` gives each step's time to the follower that completed its quorum. This is one run at 6 Mbit/s with 200,000 rows, eight batches and 855 s, which uses 0.83 of the uplinks.
Its passes take about as long as the main job's.

| The runs wait for | Part of their time |
|---|--:|
| A reply or a dealing in transit | 72% |
| The same, for a follower that has just resumed | 13% |
| A paused follower or leader | 12% |
| Computation | 2% |

| Phase of the first iteration | Seconds | Uplinks used |
|---|--:|--:|
| Until the first run; 20 workers build their programs on four cores | 19 | 0.21 |
| Until half of the runs have finished | 394 | 0.91 |
| Until 90% | 50 | 0.55 |
| Until the last | 20 | 0.60 |
| The update, and the pads of the next pass | 20 | 0.64 |

So the runs wait for the network, while the network is idle. `experiments/step_replay.py` shows that this needs no worker: it replays the main job's frame sizes over plain TCP, without an end of the pass.
A run uses its leader's uplink only while it deals, and each step waits for nearly the longest queue of all sites. Only further runs fill the gaps. These are single runs on a busy machine.

| Runs per site | Blocks per slice | Mbit/s | Variant | Uplinks used | Payload |
|--:|--:|--:|---|--:|--:|
| 5 | 250 | 40 | | 0.82 | 0.77 |
| 5 | 250 | 40 | No spare follower | 0.72 | 0.66 |
| 5 | 250 | 40 | BBR | 0.72 | 0.67 |
| 12 | 100 | 40 | | 0.88 | 0.82 |
| 12 | 250 | 40 | | 0.92 | 0.85 |
| 14 | 65 | 20 | | 0.95 | 0.85 |
| 14 | 65 | 20 | Replies on connections of their own | 0.91 | 0.83 |

The earlier benchmarks had one batch per pass, which is 1.7 runs per site. A worker could lead three, which is 5. The main job has 76, and the model predicts 0.96 to 0.97 for its pass.

## Change

A job with leader masks divides its memory and its pass among as many batches as give each site 16 runs, up to eight. A worker may lead that many, and they start a sixteenth of a run apart.
A partly filled batch uses all its leaders: one had 13 slices, so that three sites had twice the work of the others. The main job's batches do not change.

**My first version made the slices too small.** With 90 blocks instead of 490 they sent 13% more, mostly because the totals of triple products are a fixed cost per slice. The bytes took most of what the uplinks gained.
A slice now keeps about 250 blocks, and 180 are counted at 4% more. So eight batches need a million rows here.

## Measurements

`experiments/mask_forms/compare.sh` with `--uplink-megabits-per-second 64 --rows 200000 --fault paused`, three alternating runs on 16 idle cores each. The last two rows ran at the same time.

| Version | Seal to end, s | Rate over 1244745 | Payload per row-pass | On the uplinks, per site | Uplinks used | Preparation, s |
|---|--:|--:|--:|--:|--:|--:|
| 1244745 with masks | 146; 141; 135 | | 18,100 to 19,400 | 1,850 to 1,980 | 0.68 | 12 to 14 |
| Leader masks, without standby, packing and overlap | 108; 100; 105 | 1.35 | 11,430 | 1,164 | 0.54 to 0.58 | 28 to 31 |
| 8da93126: all three, with the small slices | 106; 97; 101 | 1.40 | 12,130 | 1,243 | 0.59 to 0.64 | 39 to 44 |

Two later series ran each pair of versions at the same time, on 16 cores each, with seeds 1 to 3. All jobs were verified. In the second, the host withheld 1,058, 512 and 57 core-seconds; in the first, at most 64.

| Version | Seal to end, s | Rate over 1244745 | Payload per row-pass | On the uplinks, per site | Uplinks used | Preparation, s and bytes | MB per worker |
|---|--:|--:|--:|--:|--:|--:|--:|
| 1244745 with masks | 145; 141; 147 | | 18,830; 18,930; 19,370 | 1,919; 1,932; 1,977 | 0.66 to 0.68 | 15 to 19; 14,150 | 57 |
| 03aa2834: the larger slices | 103; 100; 101 | 1.41; 1.42; 1.45 | 11,570; 11,670; 11,480 | 1,177; 1,185; 1,168 | 0.57 to 0.60 | 32 to 38; 28,550 | 46 |
| 1244745 with masks | 148; 135; 137 | | 18,550; 17,930; 17,300 | 1,888; 1,826; 1,764 | 0.64 to 0.68 | 17 to 26; 14,170 | 57 |
| 3780aa3b: [fewer bytes](fewer-bytes.md), and a shorter update | 103; 94; 94 | 1.43; 1.44; 1.45 | 11,760; 11,150; 11,460 | 1,191; 1,132; 1,166 | 0.58 to 0.62 | 36 to 52; 27,490 | 46 |

**That misses the targets of 1.5 and of 0.9 at this size.** The bytes on the uplinks would give 1.51 to 1.61, but the uplinks are 0.89 to 0.96 as full as with 1244745.
With `--timeline`, the last series has 21 to 33 s below half of the uplinks, at 0.26 on average. Nearly all are in the two passes' tails and the update. The other 70 to 72 s average 0.70, with two batches per pass, or 3.4 runs per site.
The cores were under a third busy. The cheaper sums serve only the first of the two passes, so their counted 1.6% is within the runs' spread.

The [earlier series](arithmetic-tournament.md#real-processes), at 16 Mbit/s, gave 1.8, because 1244745 repeated more runs there.
The comparison where CPU is the limit was not repeated with these sites. Such a cluster gets no leader masks.
Standby and packing have no timing of their own either: [their gains](standby.md) are counted and predicted.

Passes of 40 s have the same update of 6 s and the same round trips as long ones. At 6 Mbit/s, one run each took 962 s at 0.73 of the uplinks before these changes, and 855 s at 0.83 with the small slices.
Those two shared four cores.

**Bytes on the wire.** The routers count every header and retransmission. Per byte that the workers send between sites, they counted 1.07 with slices of 250 or 490 blocks, and 1.08 to 1.10 with the small ones.
Ethernet, IP and TCP headers are 4.6% at an MTU of 1,500, and the rest is acknowledgements, TLS, retransmissions and the coordinator's traffic.
The main job had a counted 10.89 kB at T = S = 15, and standby takes about 0.2 kB from that. So the **prediction** on the wire was 11.5 kB, and 12.2 kB at S = 25. [Both have since fallen](fewer-bytes.md#changes) by 0.4 kB.

### Longer passes with the release's source

The source of 09b7abdb ran the same job at 16 Mbit/s, with seeds 11 to 13, so that its passes last three times as long. The six clusters ran at the same time on 3 cores each, beside other tests on other cores.
All jobs were verified. The preparation had no cap, and its times are those of shared cores.

| Version | Seal to end, s | Rate over 1244745 | Payload per row-pass | Uplinks used | Preparation, s and bytes | MB per worker |
|---|--:|--:|--:|--:|--:|--:|
| 1244745 with masks | 767; 962; 922 | | 30,120; 39,450; 38,310 | 0.81 to 0.85 | 66 to 68; 16,300 | 57 |
| Leader masks | 321; 334; 318 | 2.39; 2.88; 2.90 | 11,250; 11,340; 11,120 | 0.70 to 0.72 | 181 to 185; 27,500 | 46 |

**The target of 1.5 is met at this cap, and that of 0.9 is still missed.** The protocol accounts for about 1.6 of the ratio: 1244745 sent about 18 kB per row-pass at 64 Mbit/s.
Its further bytes here are probably runs that it repeats on saturated links; they were not traced.

## What stands in the way of 0.9

- **With two workers per site,** the middle of a long pass reaches 0.9, and the replay at most 0.95. The tail and the update then take a fifth of an iteration at 0.6.
  The next pass needs the centers, so only its pads, 5% of its bytes, can fill that time.
- More runs need smaller slices, which send more, or more rows. A higher utilization bought with bytes is no gain.
- **With 30 workers per site,** only the model has run. The tail and an update of 9 s leave it 0.95.

## What failed

| Attempt | Result |
|---|---|
| Separate connections for replies, so that they pass the dealings | No gain in the replay. They still wait in the router. |
| BBR | Fewer retransmissions, and an eighth less throughput |
| My first replay | It showed 0.79 with 12 runs per site, and I began to suspect TCP. Its sites started before they had accepted all connections, so some runs never had a quorum. |

## Where CPU is the limit

The target is no loss against 1244745. Both versions ran alternately on 32 otherwise idle virtual cores of an AMD EPYC without GFNI, over loopback and without pauses. Such a cluster lists no uplinks, so it gets no leader masks.
All runs are listed, in their order. All were verified, and had masks for every row-pass.

```sh
coded-kmeans benchmark --workers 48 --privacy-threshold 7 --fault-threshold 4 --stored-masks --rows 2000000 --holders 13 --worker-memory 2048 --seed 41
```

| | 1244745 | dddd9207 | Ratio of the medians |
|---|---|---|--:|
| Seal to the last download, s | 43.4; 40.4; 38.2 | 35.0; 31.5; 29.9 | 0.78 |
| Core-µs per row-pass | 294; 278; 265 | 228; 208; 206 | 0.75 |
| Bytes per row-pass | 17,590; 17,540; 17,560 | 18,420; 18,390; 18,370 | 1.05 |
| Uploads and preparation, s | 64.1; 62.8; 56.6 | 52.7; 54.4; 45.8 | 0.84 |
| Of that, until the last upload ends | 43.3; 37.3; 40.7 | 52.7; 47.5; 34.7 | 1.17 |
| Preparation bytes per row-pass | 24,650; 24,670; 24,690 | 25,040; 25,060; 24,650 | 1.02 |
| Masks per worker, MB | 233; 233; 233 | 237; 235; 233 | 1.01 |
| Wait for the host's CPUs, core-s | 159; 80; 11 | 196; 117; 20 | |

**The target is met:** the three pairs have 1.24, 1.29 and 1.28 times the rate. Two figures are worse, and neither cause was isolated. The job sends 5% more bytes.
The uploads ended later in two pairs of three, perhaps because preparation takes more of the same cores while they run.
