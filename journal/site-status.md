# Status by site, and the finish estimate

With two of ten sites throttled, a job took three times as long while every worker showed ready. A partition of two sites used all the slack while the margin showed 2.
The estimate extrapolated the time since the seal, so after k-means++ it said 10 minutes with 22 s left.

All runs below used real processes in `tests/sites/` on a busy machine, once each. They are indications.

## What is measured

| Option | Verdict |
|---|---|
| The fraction of steps in which a follower gets seeds, or misses the quorum | Not built. Some T or S workers always do, so the furthest healthy site looks like a throttled one. It exists only for slices, and only on the coordinator that drives the group. |
| Each reply's delay at its leader | Not built. It adds work to every frame, and says nothing about lockstep tasks, transfers or repairs. |
| Probe frames behind the data | Not built. An idle cluster of 1,000 workers would send 75,000 more frames a second, and every seeded simulation would change. |
| **TCP's counters** | Chosen. Two system calls per connection every 2 s, no new frame, and nothing on the path of a frame. Byte counts and times are all that a listener on the link sees too. |

`TCP_INFO` gives the acknowledged bytes, and `TIOCOUTQ` with the transport's queue gives the backlog. Their ratio is the time that a byte waits (Little's law).
Each worker averages both over 15 s, and reports the traffic-weighted median link to each site: a sum would be decided by the backlog to one paused peer.
The coordinator takes the median over a site's outgoing links and over its incoming ones, and the greater of the two. It keeps no state, so all coordinators agree.

| Ten sites of two workers, 100 Mbit/s, 30 ms, T = S = 2 | Healthy sites | Throttled sites | Marked slow |
|---|---|---|---|
| No fault | 0.2 to 0.85 s | | None |
| One site at 10 Mbit/s | 0.2 to 1.0 s | 3.2 to 4.3 s | That one, within 10 s of the next pass's start |
| Two sites | 0.1 to 0.7 s | 1.3 to 6.8 s | Both |
| One worker paused, in rotation | 0.1 to 0.95 s | | One sample in five marked a site, after the throttled phase |

The reported rates were 4.8 MB/s against 5.1 at the router, which counts headers. The lateness of a healthy site is that of its leaders' bursts, far above the round trip,
so no absolute limit works, and a site is slow only relative to the median site. That fails if half of the sites are slow; their rates and the estimate still show it.

Two wrong guesses:

- A mean would be quiet from its first sample. But one burst in a link's first sample counts as 2 s of backlog, and marked a healthy site at the start of two runs. A link is now reported after three samples.
- A throttled site would always be late. During an update, its messages are small, and the mark lapsed for some seconds. So `SiteSlow` averages it over five minutes.

## Failing links

A connection that drops every packet stays open for about 60 s, so `connected_peers` alone is late. The kernel counts unanswered retransmissions and keepalive probes, and the kernel of a paused process answers both.
Five of the first or two of the second make a link *silent*. A partition of two sites during a job showed as margin 0 after about 14 s. With a further worker stopped, the margin was -1, and the job paused.

The margin subtracts a greedy vertex cover of the failing links, because the scheduler omits one end of each. It is exact for a partition and for isolated workers.
The scheduler's own margin stays without links: it decides pauses and leases, and connections are missing for a moment after every restart.

An engine starts with its first plan. With 300 workers, the margin was -113 for the first seconds of the first job, while those lanes connected. A delay of 5 s before a lane reports missing links
also hid a link that had been refused, so it was dropped. Now a link without a connection is silent once a dial has failed, and **a silent link fails only if its other end agrees**:
that end must report it as silent too, or lack the lane's connection. A dial to a worker whose engine has not started therefore does not count either.

The same run counted up to five healthy workers as unlinked under load. Its heartbeats were not recorded, so the cause is inferred: a group had 56,000 connections, and one end's counters decided.
`tcpi_probes` also counts the probe that is in flight, so one lost packet can suffice. I sampled the counters of 5,000 idle loopback connections as the workers do, with nftables dropping packets:

| Links that count as silent | By either end | By both |
|---|--:|--:|
| 1% loss, the most in 30 samples | 13 | 0 |
| 600 with a full receive window, my first guess | 0 | 0 |
| 1,200 that lose every packet: all are found after | 10 s | 12 s |

## Cost at 1,000 workers

CPU time of the functions on written heartbeats, in six groups:

| | 10 sites | 1,000 sites |
|---|---|---|
| Report in each heartbeat | 108 bytes | 2 kB |
| Margins, for any status | 4 ms; 12 ms with no link up | The same |
| Sites, for an administrator or a scrape | 2.5 ms | 30 ms; 140 ms with no link up |
| The same with reports as dictionaries by name, the first version | 15 ms | 260 ms |

A worker needs 5 µs per connection and 2 ms for nine lanes' samples, every 2 s. `--wait-ready` polled 50 times a second, and now waits 1 ms per worker.

## The estimate

| Option | Verdict |
|---|---|
| The mean rate since the seal | It includes the start, and every past outage. |
| The rows of a recent interval | Concurrent batches finish together, so a short interval is noisy. With masks for a part of the passes, the rate halves when they end. |
| **The median of the last three passes, per predicted byte** | Chosen. The cost model gives the ratios: for the main job, 0.46 with stored masks and 0.86 for the last pass. Labels add 0.03%. |

Errors over the *remaining* time, on six workers, from the end of the first update until the last two passes:

| Job | Pass | During the second pass | Later |
|---|---|---|---|
| 7 batches, 6 iterations | 29 s | +11% | -7% to +11% |
| 2 batches, 20 iterations, masks for 28% | 6 s | +45% | 0% to +14% |
| 1 batch in an engine, 8 iterations | 12 s | +38% | 0% to +14% |

The first batches also start the engines and build the circuits, and no update hides their prologue. With few batches that is a large part of the pass.
So each result now records the time until its first run, and the first pass is timed from there:

| Job | Pass | During the second pass | Later |
|---|---|---|---|
| 2 batches, masks for 28% | 7 s | +17% | -5% to +9% |
| 1 batch in an engine | 18 s | -8% | -9% to +18% |

The first misses 15%: its masked passes took 0.92 of the time of the others, more than their bytes predict. The last passes of these small jobs are
shorter than predicted. That is the +18% of the second job, and it was at most 7 s in any run. No job of production size has been measured.

Omitting that prologue is right only if later batches start early. In a simulated job in which they did not, the first pass counted as 4.5 s and the later ones as 5.5 to 6.2 s.
The lower median of two samples took the first, and the estimate was up to 15.2% too low. The first pass is now a sample only until there is another, and the largest error there is 10%.

Bytes alone also mispredict the main job where CPU time is the limit. In the [full-size run](full-size-table.md), the pass with masks took 0.62 of the time of the last pass without, for 0.55 of its bytes.
With the price of a frame that already sizes the batches, 16 KiB, the predicted ratio is 0.62.

### The eight-site run

There the estimate was 53 to 226% too long in the first four passes, and 32 to 41% in the next four. `tests/status/test_forecast.py` replays the recorded phases, and the old rule shows about the same errors. It had two causes.

1. **It omitted the frames if the inventory's uplinks could limit the job.** They did not: the pass with masks used 21% of them. It had 0.26 of the bytes of one without masks, and took 0.66 of its time.
   A pass is now the time of its bytes on the uplinks, plus a rest that is measured per byte and frame. Full uplinks leave no rest, and without uplinks nothing changes.
2. **The median kept the passes of the outage** for two passes after its end. Now only passes with as many absent sites as at present count, if there are any. A wiped site is absent until a member holds the rows again.

| Error in the replay, % | Pass 1, before the loss | Passes 1 to 5, site absent | 6 | 7 | 8 | 9 to 18 |
|---|--:|--:|--:|--:|--:|--:|
| Old | +98 | +32 to +241 | +38 | +40 | +28 | -4 to +7 |
| With the first change | +2 | +2 to +56 | +38 | +40 | +28 | -4 to +6 |
| With both | +2 | +2 to +60 | +14 | +15 | +5 | -4 to +6 |

Single figures are the greatest of the pass. While the site is absent, the estimate assumes that it stays away, which explains 33 of the points. The rest is from converting a slowed pass with masks into one without.
The +2% is partly luck: the outage that followed offset an error of about +12%. Under the frames' price alone, the first pass would have predicted the later ones 8% too short, against 20% too long,
but it would misjudge full uplinks by the whole difference of the two ratios. No new run on separate machines has checked the change.

### The uplinks' and the workers' times overlap

That conversion added the two times, although concurrent runs overlap them. So it understated the workers' time of a pass with masks, and then added four times as many seconds on the uplinks.

| A pass without masks, predicted from one with masks, in s | All sites | A site down |
|---|--:|--:|
| Measured, after 38 and 61 s with masks | 58 | 78 |
| The sum | 69 | 101 |
| **The Euclidean norm** | 58 | 88 |
| The cube root of the cubes, as in `plan` | 55 | 86 |
| The maximum | 53 | 85 |

All agree where the uplinks are full or unlisted. I chose the norm nearest to the sum, because the others fall further short where the uplinks are the limit without being full. **It was chosen on this one record.**

| Error in the replay, % | Pass 1, before the loss | 1, after it | 2 | 3 | 4 and 5 | 6 to 18 |
|---|--:|--:|--:|--:|--:|--:|
| As recorded: the sum | +2 | +2 to +40 | +48 to +56 | +24 to +60 | +24 to +36 | -4 to +15 |
| The norm | -11 | -11 to +24 | +32 to +39 | +24 to +42 | +24 to +36 | -4 to +6 |
| If the site had stayed away: the sum | -17 | -17 to +13 | +19 to +25 | -2 to +26 | -3 to +2 | -4 to +3 |
| The norm | -28 | -28 to 0 | +7 to +11 | -2 to +12 | -3 to +2 | -4 to +3 |

The last two rows repeat the measured iterations 3 to 5 until the end. The two histories are the same until the site returns, and their remaining times differ by a factor of up to 1.3.
An estimate within 15% of both would have to guess the return. This one assumes that the site stays away, which is the case that can miss the window, and is within 12% of it from the pass after the loss.

A first version extrapolated a running update without limit. A job that paused in the first update that a restarted coordinator saw was then predicted to need 8 hours for 500 iterations of 0.3 s.

## `cluster check`, tried as an operator

The jobs behind static NAT with two workers per host, behind source NAT and without IPv4 were verified. 26 checks during a job passed, and the job logged no warning.

| Case | Before | Now |
|---|---|---|
| A revoked worker | The profile's check pointed at its host, whose check could not see a revocation. | The probe reads the peer's preamble and greeting, and withholds its own greeting, so the peer never registers it. That also shows another release or `cluster.toml`. |
| A bank whose firewall admits only the coordinators | Only a coordinator was asked. | It connects to every responsive worker. |
| A host with only a coordinator | It probed the workers' ports, which the documented firewall closes to it. | Only workers probe workers and coordinators. |
| A replaced worker | Its link failed for ever. | The workers' placement records name it. |
| Disks | Not checked. A worker with a full disk showed as ready. | The mount, a write and the free space. `cluster status` lists write errors. |
| A memory limit of a cgroup | Ignored | Counted |

The column "Before" is from reading the code.
