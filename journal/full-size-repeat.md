# Release 0.5.0 on separate machines

## Questions, written before the machines were borrowed

1. **The full-size job again.** [Commit b59dfb8](full-size-table.md) needed 1.6 to 1.9 times the CPU time per row of release 0.3.0. Larger batches, cheaper steps, faster kernels and a shorter k-means++ followed, all measured on one machine.
   Do they remove that regression with 600 million rows on 300 machines, from the wheel, and where does the time go now? The workload and the set-up stay the same.
   With that run's 245 MB/s and 41 ms per hop, `plan` of 2b7b5ced gives 176 s for the uploads and their validation, 105 s for k-means++, 209 s for a pass with masks, 5.2 s for an update and 408 s for a pass without.
2. **Eight cores.** Do whole iterations with 5% paused reach 0.88 of plain TCP's rate, and does `plan` predict them within 15%? `benchmarks/distributed/eight-cores.toml` has 12 million rows on 20 machines with T = S = 2.
   With an assumed 450 MB/s and 3 ms per hop, `plan` gives 30.4 s for an iteration with masks, and 45.4 s without. It runs first, because it also rehearses the larger run.

## The full-size run

The wheel of ec5b8216, which has the release's `src/`, **one run**. The machines, the workload and the definitions are those of [the previous table](full-size-table.md#the-full-size-run):
300 four-core machines in two groups with T = S = 15, default settings, and 15 workers paused from the seal on. These had AVX-512 and GFNI. `benchmarks/results/300-machines-wheel.json` has the figures.

- **One iteration of the 20 ran.** All 600 million labels and the 64 centers of all 40 holders equal the reference, which includes k-means++. No attempt or request failed.
- Masks served 94% of the first pass, and none of the second.
- **One machine of group 1 stopped answering 162 s into the first pass, and never returned.** The job continued. The cause is unknown, because its records were lost with it; every other machine always had 2.7 GiB of memory available.
  The means and limits are of the other 299.

![Traffic, busy cores, active runs and absent workers over time](full-size-repeat.png)

### Against the earlier runs

Each ran once on different hosts, so differences of a few percent mean nothing.

| | [0.3.0](full-size-slices.md#the-run) | b59dfb8 | This run | `plan` before the run; with its network figures |
|---|--:|--:|--:|--:|
| Plain TCP, MB/s: mean; 10th percentile | 244; 206 | 346; 245 | 315; 196 | |
| Uploads, to the last receipt, s | 391 | 415 | 246 | -28%; -12% |
| k-means++, s | | 258 | 145 | -27%; +10% |
| Pass with masks, s | 244 | 297 | 280 | -26%; -19% |
| Update, s | 4.5 | 7.9 | 7.1 | -27%; +13% |
| Pass without masks, s | 429 | 482 | 461 | -12%; -4% |
| Workers' core-µs per row: with masks; without | 111; 189 | 213; 307 | 167; 245 | |
| Slices of a pass: with masks; without | 2,294 | 4,594 | 2,346; 3,057 | |
| Busier coordinator's cores in a pass | 0.79 at its peak | 0.91 | 0.73 | |

**The regression is smaller, but it remains.** The CPU time per row fell by a fifth, and the passes by only 4 to 6%. They take 15 and 7% longer than in 0.3.0, with 1.5 and 1.3 times its CPU time.
k-means++ and the uploads are over 40% shorter than in b59dfb8.

### Time, limit and tail

The *limit* is the counted bytes at the mean rate of plain all-to-all TCP just before the job. The start and the update have one group's rate, and add 1 ms for each sequential hop.

| Phase | s | Limit, s | Ratio | TB counted; sent | Last led run: 50%; 90%; last | Last stored result | Long tail, s |
|---|--:|--:|--:|---|---|---|--:|
| Uploads, validation and masks for one pass | 536 | 202 | 2.6 | 19.1; 24.1 | 434; 458; 470 | 481; 486; 504 | 12 |
| The uploads' receipts, within that | 246 | | | | | 179; 238; 246 | 8 |
| k-means++ | 145 | 9 | 16 | 0.23; 0.25 | | 144; 144; 146 | 1 |
| Pass with masks | 280 | 103 | 2.7 | 9.7; 10.1 | 266; 273; 280 | 279; 280; 280 | 8 |
| Update | 7.1 | 0.1 | | | | 6.9; 7.1; 7.3 | 0.2 |
| Pass without masks | 461 | 207 | 2.2 | 19.5; 20.0 | 417; 444; 461 | 432; 461; 461 | 17 |
| Commit and the 40 downloads | 5.3 | | | | | 3.2; 4.4; 5.3 | 0.9 |
| **From the seal to the last download** | **898** | **319** | **2.8** | | | | |

At the 10th percentile of plain TCP, the passes' limits are 165 and 332 s. A plain hop that waits for all of group 0 took 64 ms, and the 4,483 hops of k-means++ took 32 ms each.
The update's use includes the start of the next pass's batches. The first row sent 5 TB that it does not count, which include the holders' shares and six preparations that the seal cancelled.

| Request | Count | Median, s | 99th percentile, s |
|---|--:|--:|--:|
| Upload; from its last segment to its receipt | 72 | 177; 125 | 244; 169 |
| Status, before the seal; after it | 456; 844 | 0.08; 0.04 | 1.4; 0.31 |
| Download | 40 | 2.2 | 4.1 |
| Validation; one of its runs | 65; 5,712 | 63; 17 | 79; 35 |
| Preparation; one of its runs | 18; 2,160 | 86; 29 | 151; 66 |
| Batch with masks; one of its runs | 30; 2,157 | 90; 52 | 123; 79 |
| Batch without masks; one of its runs | 34; 3,248 | 112; 59 | 134; 83 |
| Repair | 222 | 1.5 | 7.4 |

### What the machines did, up to the 90%

| % of the machines' time | Before the seal | k-means++ | Pass with masks | Update | Pass without |
|---|--:|--:|--:|--:|--:|
| Computing | 49 | 23 | 52 | 33 | 43 |
| Sending | 20 | 0 | 12 | 9 | 23 |
| On disk | 0 | 0 | 0 | 0 | 0 |
| Paused | 0 | 5 | 5 | 5 | 5 |
| Waiting for the followers' replies to its own runs | 11 | 0 | 19 | 0 | 16 |
| For other leaders | 5 | 0 | 1 | 0 | 1 |
| For a batch's inputs and pads | 11 | 0 | 1 | 0 | 1 |
| For memory or admission | 2 | 2 | 9 | 3 | 13 |
| For lockstep hops | 2 | 29 | 0 | 21 | 0 |
| For the other group, or the coordinator | 0 | 41 | 0 | 28 | 0 |
| Mean cores: the worker; the kernel and the tunnel; withheld | 1.2; 1.0; 0.4 | 0.3; 0.4; 0.3 | 1.2; 0.9; 0.4 | 0.7; 0.6; 0.4 | 1.1; 1.0; 0.4 |

| The last tenth of the leaders | Was paused during its last run | Got its slice late | Took over a slice | Was slower |
|---|--:|--:|--:|--:|
| Before the seal | 0 | 26 | 0 | 4 |
| Pass with masks | 20 | 7 | 3 | 0 |
| Pass without masks | 16 | 12 | 2 | 0 |

The groups ended 2 and 30 s apart. The later one had lost the machine. Repeated runs were 4 and 7%.

### What stands in the way

1. **Larger batches turned part of the saved CPU time into waiting.** Waiting for memory or admission rose from 2 and 5% to 9 and 13%. Without masks, only four batches fit, and they start and end in waves.
   Each needs 18 to 34 s from its admission to its first run, so no slice runs in the first 17 to 24 s of a pass.
   A group had fewer than 150 active runs for 32 to 40% of a pass. Its machines then sent 78 MB/s with masks and 108 without, against 152 and 182 with at least 300 runs.
   At the latter rates, both passes would be a fifth shorter. Staggered batches, or inputs and pads that overlap the previous wave, should come next. Neither was tried.
2. **The CPU time has no dominant part.** The table has `perf` samples of 20 s on two machines. Page zeroing and faults are 10 to 12 points of the kernel's part, so the engines still get fresh pages.
3. **The tunnel and the kernel's other work take almost as much CPU time as the worker.** That is these machines' cost, and no run has had a real network.
4. **35 workers exceeded their budget of 9,636 MiB**, the fullest by 3.6%. The median peak was 9,082. These are sampled sums of resident sizes, which count shared pages once per process.

| % of the workers' samples | Interpreter | Field kernels | Kernel | Copies and allocator | Transport and cipher | Seeds and checksums |
|---|--:|--:|--:|--:|--:|--:|
| With masks | 21 | 19 | 33 | 17 | 7 | 4 |
| Without | 23 | 28 | 26 | 14 | 5 | 3 |

### Projections

**None of these is a measurement.** The last pass without masks counts as 0.87 of another. The start, the 20 updates and the downloads take this run's 292 s, except in the limit and in `plan`.

| 20 iterations from k-means++ | With masks | Without |
|---|--:|--:|
| These machines | 1.7 h | 2.8 h |
| Their limit | 36 min | 72 min |
| 8 cores and 10 Gbit/s, if the workers' measured CPU time filled all cores, and the network took none | 19 min | 26 min |
| The same, with the cores 62% busy as here | 28 min | 40 min |
| `plan` for that, from given centers, with 1,150 MB/s and 2 ms per hop | 22 min | 39 min |
| The target | 15 min | 30 min |

The target with masks is out of reach even with full cores. The other needs them 85% busy. The run on eight cores had under half of them busy, with a tunnel as its network.

## Eight cores

The wheel of 2b7b5ced, **one run** on 20 machines with AVX-512 and GFNI, with default settings and one worker paused, another every 5 s. All labels and centers of three iterations equal the reference.
Plain TCP gave 483 MB/s on average, and 369 at the 10th percentile. The coordinator's trace was collected too early, so the waits are unknown. `benchmarks/results/20-machines-eight-cores.json` has the figures.

| | s | Sent, MB/s | Over plain TCP: 10th percentile; mean | Cores of the worker; all busy or withheld | `plan` before the run; with its network figures |
|---|--:|--:|---|---|---|
| Iteration with masks, with pauses from 15 s on | 41.3 | 250 | 0.68; 0.52 | 1.8; 3.6 | -26%; -16% |
| The next | 45.5 | 248 | 0.67; 0.51 | 1.1; 3.2 | -33%; -24% |
| Iteration without masks | 53.6 | 271 | 0.73; 0.56 | 1.3; 3.4 | -15%; -5% |
| The next pass, without its update | 45.3 | 310 | 0.84; 0.64 | 1.3; 3.5 | 0%; +11% |

**The target of 0.88 is missed, and `plan` misses its 15% with masks.** The sent bytes include repeated runs: 18.8 kB per row in the second iteration, of which 15.3 are counted.
Less than half of the cores were busy. All eight batches of a pass ran at once and ended together, so the rate fell from about 360 MB/s to below 180 in its last 10 s. The updates took under 1 s.
