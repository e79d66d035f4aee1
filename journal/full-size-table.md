# Where the time goes at full size

[A later run](full-size-repeat.md) repeats the first question with release 0.5.0.

## Questions, written before the clusters were borrowed

1. **600 million rows on 300 machines.** Since the [last such run](full-size-slices.md), workers have engines, and a job starts with k-means++. How far is each phase from
   the limit of plain TCP, where does the rest go, and who is last? One machine cannot answer that: its cores are the limit, and it has no links.
   A rehearsal on 17 machines first checks the measuring tools on real interfaces and disks.
2. **One group of 150 at several sites.** Does it finish 20 iterations with default settings, 30 ms, capped uplinks and 5% paused, while a site is lost, wiped and repaired?
   The machines allow eight sites, so it has eight of 18 or 19 workers, and the default S is 27.
3. **One group of 150 with 150 million rows, after the first run's findings.** Do larger batches, interval polling and few kings lower the CPU time per row and shorten k-means++ on separate machines?
   `plan` of commit 948914a gives 127 s for k-means++, 117 s for the pass with masks, and 185 s for the last pass without them, with the first run's network figures.
   **This question is unanswered.** The machine that collected the run was shut down, and no record of it survived. `benchmarks/distributed/one-group.toml` is its workload.

**Prediction for the first, before the run.** With 206 MB/s, 20 ms per hop, four cores and 9,400 MiB, `plan` gives 200 s for the uploads and their validation, 121 s for k-means++, and 7.2 s for an update.
With 15 paused, it gives 244 s for a pass with masks, 473 s without, and 413 s for the last pass.

**Prediction for the second, before the run.** For 1 million rows on one core and 2,400 MiB, with uplinks of 2,100 Mbit/s, 30 ms per hop within a site and 8 paused, `plan` gives 386 s for k-means++,
13.7 s for an update, 21.1 s for a pass with leader masks, and 41.8 s without.

## The full-size run

Commit b59dfb8, **one run**. 300 virtual machines with four AMD EPYC cores and 16 GiB formed two groups with T = S = 15. Three more ran etcd, and two of them a coordinator.
All settings were the defaults, which gave four engines and 9,636 MiB. 40 holders sent all 600 million rows, with d = 32 and k = 64.
From the seal on, 15 workers were paused, a new random set every 5 s. `benchmarks/results/300-machines-engines.json` has the figures.

- **One iteration of the 20 ran**, because the machine time allowed no more. The job had two, and was cancelled once the first was committed. So both passes computed sums.
  All 600 million labels and the 64 centers of all 40 holders equal the reference, which includes k-means++.
- The job was sealed once it had masks for one pass. They served 96% of the first pass and 2% of the second.
- The holders ran on workers' machines, in 72 uploads of at most 12 million rows. The time before the seal had no pauses. The status requests of its last 75 s are missing.
- The network is tunnelled through the machines' own cores, and the hosts are shared. The hypervisor withheld 0.35 core from the median machine in a pass, and over 0.9 from a tenth of them. Speeds differ between clusters.

![Traffic, busy cores, active runs and absent workers over time](full-size-table.png)

### Time, limit and tail

The *limit* is the bytes that the successful attempts' programs count, with framing, at the rate of plain all-to-all TCP on the same machines just before the job.
That was 346 MB/s on average, 245 at the 10th percentile and 98 at the least. The start and the update have one group's rate, and add 1 ms for each sequential hop, which is half the least round trip.

Every worker follows every run, so all finish at nearly the same time. The table has two times for each: the end of the last run that it led, and its last stored result.

| Phase | s | Limit, s | Ratio | TB counted; sent | Last led run: 50%; 90%; last | Last stored result | Long tail, s |
|---|--:|--:|--:|---|---|---|--:|
| Uploads, validation and masks for one pass | 549 | 196 | 2.8 | 20.4; 23.0 | 501; 536; 540 | 537; 546; 576 | 4 |
| The uploads' receipts, within that | 415 | 66, for the validations | | 6.9 | | 388; 412; 415 | 3 |
| k-means++ | 258 | 10 | 25 | 0.23; 0.26 | | 257.9; 258.0; 258.1 | 0.1 |
| Pass with masks | 297 | 94 | 3.2 | 9.7; 10.4 | 274; 290; 297 | 285; 297; 297 | 7 |
| Update | 7.9 | 0.4 | 20 | | | 7.7; 7.8; 8.1 | 0.3 |
| Pass without masks | 482 | 186 | 2.6 | 19.3; 19.7 | 456; 471; 481 | 473; 482; 482 | 10 |
| Commit and the 40 downloads | 8.8 | | | | | 5.2; 7.2; 8.8 | 1.6 |
| **From the seal to the last download** | **1,053** | **290** | **3.6** | | | | |

At the 10th percentile, the passes' limits are 133 and 264 s. The limit of k-means++ ignores the cost of a message: a plain TCP hop that waits for all 150 took 41 ms in group 0, and its 5,700 hops took 43 ms each.

| Request | Count | Median, s | 99th percentile, s |
|---|--:|--:|--:|
| Upload | 71 | 386 | 413 |
| Of that, from its last segment to its receipt | 71 | 146 | 241 |
| Status, before the seal | 263 | 0.31 | 5.8 |
| Status, after the seal | 875 | 0.12 | 1.0 |
| Download | 40 | 2.8 | 5.6 |
| Validation; one of its runs | 116; 8,169 | 51; 12 | 100; 33 |
| Preparation; one of its runs | 38; 4,560 | 102; 35 | 128; 61 |
| Batch with masks; one of its runs | 47; 4,499 | 101; 58 | 137; 81 |
| Batch without masks; one of its runs | 49; 4,689 | 121; 63 | 155; 93 |
| Repair | 269 | 1.5 | 10 |

### What the machines did, up to the 90%

Computing, sending and disk overlap. So in each second a machine counts as busy for the share of its most used resource: its four cores, withheld time included, its own plain TCP rate, or its disk.
The rest is waiting. Its reason comes from the coordinator's state, sampled twice a second.

| % of the machines' time | Before the seal | k-means++ | Pass with masks | Update | Pass without |
|---|--:|--:|--:|--:|--:|
| Computing | 65 | 23 | 66 | 19 | 60 |
| Sending | 8 | 0 | 4 | 0 | 8 |
| On disk | 0 | 0 | 0 | 0 | 0 |
| Paused | 0 | 5 | 5 | 5 | 5 |
| Waiting for the followers' replies to its own runs | 14 | 0 | 18 | 0 | 21 |
| For other leaders | 3 | 0 | 1 | 0 | 0 |
| For paused leaders | 0 | 0 | 0.3 | 0 | 0 |
| For a batch's inputs and pads | 8 | 0 | 3 | 3 | 1 |
| For memory or admission | 0 | 1 | 2 | 0 | 5 |
| For lockstep hops | 1 | 30 | 0 | 27 | 0 |
| For the other group or its centers | 0 | 41 | 2 | 36 | 0 |
| For the coordinator | 0 | 0 | 0 | 9 | 0 |

| Mean use, which overlaps | Before the seal | k-means++ | Pass with masks | Update | Pass without |
|---|--:|--:|--:|--:|--:|
| Cores of the worker; of them on event loops | 1.4; 0.9 | 0.2; 0.1 | 1.5; 1.1 | 0.2; 0.1 | 1.3; 1.0 |
| Cores of the kernel and the tunnel | 1.0 | 0.4 | 0.9 | 0.3 | 0.9 |
| Cores withheld | 0.5 | 0.3 | 0.5 | 0.3 | 0.5 |
| Link, % | 43 | 1 | 36 | 0 | 42 |
| Disk, % | 3 | 0 | 1 | 1 | 0 |
| Cores of the busier coordinator | 0.93 | 0.72 | 0.91 | 0.85 | 0.86 |

### Why the last were last

| The last tenth of the leaders | Was paused during its last run | Got its slice late | Took over a slice | Was slower: over 1.5 times the batch's median run |
|---|--:|--:|--:|--:|
| Before the seal | 0 | 30 | 0 | 0 |
| Pass with masks | 20 | 10 | 0 | 0 |
| Pass without masks | 15 | 14 | 1 | 0 |

They led the last batch of the slower group. 46% of all runs had a pause of their leader, which added 6 s to the median run. The groups ended 18 and 11 s apart. In the first pass, one batch was copied to the faster group.
Slow machines were not last, because they led less: a tenth of the workers led at most 8 runs of a pass, and the median one 16 to 18. Repeated runs were 2.5%.

### Findings

**The machines were busy, and the tails are short. So each needs less to do.**

1. **Engines made these machines slower.** [Release 0.3.0](full-size-slices.md#the-run) took 244 and 429 s on slower links, with one event loop and 12,288 MiB. A row now cost the worker 213 and 307 core-µs, against 111 and 189.
   The probable cause is the size of a batch, 12.5 million rows: a pass has 4,594 slices for 2,294, and up to ten batches and 950 runs share the caches. The run does not isolate it.
   In one worker's pass with masks, the interpreter had 31% of the samples, the kernel 22%, the field kernels 19%, the C library 16% and the transport 6%.
2. **Pauses matter from about ten in a group.** In the pass without masks, a group sent 150 MB/s per machine with up to 7 paused, 143 with 8 or 9, and 118 with more.
3. **k-means++ takes 29% of the target of 15 minutes**, and group 1 is idle. 16 s of it ordered uploads of equal size, which this benchmark's split causes.
4. **A validation spends most of its time outside its slices.** The medians are 11 s before its first run, 18 s of runs, and 20 s of lockstep hops after them, beside about 15 others.
   The validations of all uploads are interleaved, so half of the receipts came in the last 30 s.
5. **The coordinators were saturated, and one upload failed at its client.** A poll for its verdict got no answer for 60 s. The service acknowledged it later.
   Each upload polled the full cluster status, which 045ca87 has since made brief. In a pass, 44% of a coordinator's samples were in the attempts' ticks.
6. **`cluster status` showed a margin of -113** just after the first plan, while the engines were connecting. Under load it counted up to five healthy workers of a group as unlinked.
7. **The fullest worker had 9,748 MiB**, 1% over its budget, and the median one 8,505. These are sampled sums of its processes.

No attempt failed. `plan` was wrong by -18% with masks, -2% without, -53% for k-means++, -9% for the update and -52% for the uploads. Those predictions assumed other network figures.
With the measured ones, it gives -28%, -16%, -10%, +88% and -58%.

### Projections

**None of these is a measurement.**

| 20 iterations from k-means++ | With masks | Without |
|---|--:|--:|
| These machines: the start, 21 passes, 20 updates and the downloads. The last pass without masks is 0.87 of another. | 1.9 h | 2.9 h |
| Their limit | 33 min | 65 min |
| 8 cores each, if the workers' measured CPU time filled all of them, and nothing else took time | 19 min | 27 min |
| The target, for 8 cores and 10 Gbit/s | 15 min | 30 min |

So this commit misses the target with masks on any network. The other one would need 90% of all cores for the whole time.

## Eight sites

### A first attempt

Commit e8be299 ran with the machines' default packets of 60,000 bytes. A worker has 131 connections to other sites, and two such packets on each overflow the queue of a capped uplink. So 15% of the bytes were retransmitted.
That is an artifact of the set-up, but it exposed [a bug](bugs/lease-moves-cancel-preparations.md): the group's lease kept moving, and no preparation finished after the uploads. The attempt was ended after seven minutes.

### The run

Commit 827b00f with that fix, **one run**, with packets of 4,500 bytes. 150 workers formed one group at **eight sites, not ten**, which is the most that these machines allow. T was 15, and S the default, 27.
Each had one core without AVX-512, and `--worker-memory 2400`, because the default's floor of 5 GiB exceeds a machine's memory. The other settings were the defaults. Three sites also had a coordinator and an etcd member.
`benchmarks/results/150-machines-sites.json` has the figures.

| | This run | The main job's group |
|---|---|---|
| Rows | 1 million, in one batch per pass | 300 million |
| Uplink | 2,100 Mbit/s per site, as 300 to each other site; 13.8 MB/s per worker | 41.7 MB/s per worker |
| Round trip; paused | 30 ms; 8, a new set every 5 s | The same |

The rows were scaled down 100 times further than the uplinks, so that 21 passes fit. The job was sealed with leader masks for three passes.
One site, with 19 workers, a standby coordinator and an etcd member, was cut off during pass 1. Its processes were killed and its data deleted. It returned after 379 s, during pass 5.

**All 20 iterations finished, 2,110 s after the seal. No attempt failed, and the job never paused.** The labels of all iterations and the final centers equal the reference.
The release rule withheld the earlier centers, as in the reference. The wiped workers' rows were repaired within 44 s of their return, and all 150 held the labels of all 20 iterations at the end.

![Traffic, busy cores, active runs and absent workers at eight sites](full-size-table-sites.png)

The limit is the counted bytes at the capped rate, plus 15 ms for each hop of the start and the updates. Rows with several phases are means.
**A later review found that the passes' limits and the uplinks' use are 14% too high**: they count the traffic within a site too, which no cap limits. So 57% is about 50%.

| Phase | Count | s | Limit, s | Last led run: 50%; 90%; last | Runs; slices | Uplinks used, % |
|---|--:|--:|--:|---|---|--:|
| k-means++ | 1 | 547 | 210 | | | 25 |
| Pass with leader masks | 1 | 38 | 6.5 | 30; 33; 38 | 124; 122 | 21 |
| The same, in which the site was lost | 1 | 58 | 6.5 | 39; 52; 57 | 147; 122 | 14 |
| The same, with the site down | 1 | 61 | 6.5 | 52; 56; 60 | 126; 122 | 21 |
| Pass without masks, with the site down | 3 | 78 | 25 | 70; 74; 78 | 80; 56 | 37 |
| The same, started before the repair had ended | 1 | 72 | 25 | 65; 69; 71 | 69; 56 | 39 |
| The same, with all sites | 13 | 58 | 25 | 52; 55; 58 | 80; 56 | 57 |
| Last pass | 1 | 44 | 22 | 40; 41; 43 | 85; 56 | 55 |
| Update, with all sites; with one down | 15; 4 | 13.9; 17.2 | 4.6 | | | 1 |
| Commit and downloads | 1 | 5.2 | | | | |
| **From the seal to the last download** | | **2,110** | **769** | | | |

| % of the machines' time, up to the 90% | k-means++ | With masks | Site down | Without masks | Site down | Update |
|---|--:|--:|--:|--:|--:|--:|
| Computing | 77 | 79 | 48 | 57 | 40 | 38 |
| Sending | 4 | 1 | 4 | 17 | 14 | 0 |
| On disk | 0 | 0 | 0 | 0 | 0 | 0 |
| Paused | 5 | 5 | 5 | 5 | 5 | 5 |
| Waiting for replies to its own runs | 0 | 5 | 25 | 2 | 8 | 0 |
| For other leaders; the lost site counts here | 0 | 8 | 17 | 18 | 24 | 0 |
| For inputs and pads | 0 | 2 | 1 | 2 | 8 | 0 |
| For lockstep hops | 14 | 0 | 0 | 0 | 0 | 55 |

| Request | Count | Median, s | 99th percentile, s |
|---|--:|--:|--:|
| Upload, beside preparations | 40 | 171 | 195 |
| Status, before the seal; after it | 278; 1,777 | 0.13; 0.15 | 4.2; 0.54 |
| Download | 40 | 2.4 | 4.1 |
| Batch without masks; one of its runs | 18; 1,037 | 58; 41 | 80; 59 |
| Repair | 155 | 1.3 | 10 |

- **The cores were the limit, not the uplinks.** The tunnel and the kernel used 0.4 to 0.5 of the one core, and the hypervisor withheld 0.16. `plan` was 28 to 45% too low for the passes and the start, and right for the update.
- **With a site down and 8 paused, the group kept 0.74 of its rate without masks, and 0.63 with them. The target of 0.8 is missed**, although both compare with 8 paused. Exactly S were absent, so every step waited for the slowest machine.
- **The last leaders were paused ones**: 65 of 78 in the passes with all sites. 12 had taken over a slice.
- **Repeated runs were 42% without masks.** The probable cause is that 56 slices counted as an idle group, which repeats a run after a short pause. That rule has [since changed](site-rates.md#small-passes-on-150-machines). At full size they were 2.5%.
- **The estimate of the remaining time** was 53 to 226% too long in the first four passes, and 32 to 41% during the next four, which the lost site had slowed. From the ninth on it was within 7%. The target of 15% after the first pass is missed.

### The night at ten sites

**This run cannot confirm the four hours, because its passes were too small to fill the uplinks.** The following is a projection. The main job's leader masks have a counted 12.2 kB per row.
The first pass here sent 1.05 times its count. Full uplinks would then take 553 s per pass. The start, the updates and the downloads are taken from this run, at 900 s together.

| Assumption | Night |
|---|--:|
| Full uplinks | 3.5 h |
| 0.86 of the uplinks, the least that meets the target | 4.0 h |
| A site down all night, with this run's loss of 0.74 to 0.63 | 4.6 to 5.4 h |

The last row is pessimistic: concurrent batches would fill the waits, and ten sites leave a margin of about two workers where these left none.

## Repeating it

[Performance](../docs/performance.md#repeat-a-run) has the commands. `tabulate.py` counts the programs, so it needs the package that ran.
The full-size run held its machines for 33 minutes, of which 5 were their start. The reference took 5 minutes on a busy machine with 32 cores.
