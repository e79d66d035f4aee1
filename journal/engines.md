# Engine processes

## Problem

One event loop ran every step of a worker. In a loopback harness with the frames of a group of 150, a worker sent 519 MB/s on 4 cores
and 525 on 8. A 10 Gbit/s link carries 1,175. Eight local workers used 12 of 32 cores.

## Roofline

| Limit for one worker of 150 | MB/s |
|---|--:|
| One event loop, measured | 525 |
| A 10 Gbit/s link | 1,175 |
| 4 and 8 cores at the harness's 3.8 core-seconds per GB, computed | 1,050 and 2,100 |
| The same at the estimated floor of 1.35 | 2,960 and 5,930 |

So 8 cores fill the link with engines alone, and 4 cores also need fewer cycles per byte.

## Options

| Option | Result |
|---|---|
| Threads on free-threaded CPython | 1,032 MB/s in the harness on 8 cores, against 2,011 for processes. |
| The slices of one attempt over several processes | Not built. All runs of an epoch read the same pads, so these would need shared memory, and a failed process would cost every attempt. |
| Several workers per host | Each would hold a share of its own, and count towards T. |
| Whole attempts in child processes | Chosen. `WorkerAttempt` and everything below it are unchanged. |

## Design

**Lanes.** The engines that run one attempt must be connected to each other, but workers have different numbers of them. So a plan names a *lane*, a set of
connections, and each worker maps lanes to its processes: lane 0 to the worker process, and lane `l` to engine `(l - 1) % count`. A worker without engines runs
every lane itself. No worker needs another's count. Plans with each member's count would need no more connections, but a count could then never change.

- A group uses as many lanes as all but S of its connected members have engines. The first rule was the count that a quorum has. It fell to 0 whenever
  S members were down and one other had no engines.
- Only sliced attempts of at least 64 MiB per worker leave lane 0, and an engine starts with its first plan. So the demo starts no process and opens no further
  connection. Updates, transfers and repairs have an event loop and connections that no batch uses. On a saturated link they now compete as TCP flows, and not by
  priority within one. That is not measured.
- Each lane has its own limit of three runs per leader, its own stagger and its own batch's worth of waiting slices. Speeds and lateness belong to the worker.

**One port.** OpenSSL cannot move a session between processes, so the socket must move before the handshake. A dialer sends one byte with the lane, and the
worker process passes the descriptor on. The byte is not authenticated: it starts no process, and changing it only loses frames, which anyone on the path can do. ALPN would
look like plain TLS to a middlebox, but needs a parser for the ClientHello. `SO_REUSEPORT` cannot select a process by lane.

**One owner.**

| State | Owner | Why a restart of an engine repeats nothing |
|---|---|---|
| Attempt ids | The worker process | It forwards a plan to one process, once. A lost attempt stays known until it has ended. |
| Pair keys | The worker process, which gives its secret to each engine | Seeds also depend on the attempt id. A secret per engine would be wrong: a receiver would derive seeds from the previous process's key until the new one arrived. |
| Masks and files | The worker process | An engine gets masks only from `take_masks`, after their durable deletion. |
| Revocations | The worker process | An engine gets all of them before its first socket, and later ones as they arrive. It may apply one slightly after the worker has confirmed it. |

The two processes talk over an ordinary TLS connection on a Unix socket. That reuses the framing, the priorities and the I/O threads, and the simulation needs no second
transport. It costs an encryption and several copies of each object. Rows are 5% of a pass's traffic in a group of 8. Stored masks are more, and were not profiled.

**Failures.** An engine reports every 0.25 s. After an exit or 10 s of silence, the worker kills it, fails its attempts and starts another. The silence is counted in polls, so
a pause of the whole worker does not count. `PR_SET_PDEATHSIG` also ends a stopped engine with its worker, and `oom_score_adj` makes the kernel kill engines first.
The first version only reported no engines after a failed start. With S others down, that worker's lanes would have had no quorum. It now runs them itself.

**Memory.** There is one budget. Admission reserves 96 MiB per lane, an estimate. A job's batches are sized at its creation so that one per lane and a further one fit.
Each process releases its free heap when the sum of all is near the budget.

**Simulation.** `EngineSupervisor` and `EngineService` run unchanged on child event loops. Only `engine_process.py` needs real processes.

## Measurements

`coded-kmeans benchmark --workers 8 --privacy-threshold 1 --fault-threshold 1 --rows 2000000 --holders 13 --worker-memory 5120`, on 32 virtual cores of an AMD EPYC that ran
nothing else. The versions ran alternately, and every result was verified. The default was 4 engines per worker.

| | Row-passes per second | Core-µs per row-pass | Busy cores | Peak MiB of a worker | Batches per pass |
|---|---|---|---|---|--:|
| 1244745 | 63,100; 68,400; 79,500 | 188; 165; 147 | 11 to 12 | 2,580 to 2,840 | 3 |
| With engines | 121,600; 123,000; 133,400 | 235; 224; 217 | 28 to 29 | 4,620 to 4,820 | 8 |

The median is 1.8 times the old one, and the three pairs give 1.9, 1.8 and 1.7. **The target of 3 times is missed.** The peak adds that of the worker process to the largest sampled sum of its engines.
The comparison also includes the other changes since 1244745.

The limit is now CPU time. My guess was that the time per row would stay the same, which would have allowed 2.7 times. It rose by 36%, and at 224 µs, 32 cores allow 143,000.
Three times would need about 150 µs on all cores. [The profile](#where-the-time-goes) is below.

Single runs on another such machine, in this order. The first three waited for the host's CPUs, so only the last three compare well.

| Variant | Row-passes per second | Core-µs per row-pass | Seconds waited for the host |
|---|--:|--:|--:|
| The default, as the machine's first run | 93,100 | 256 | 241 |
| 3 engines | 121,300 | 204 | 61 |
| 6 engines | 118,200 | 241 | 56 |
| Every kernel on the event loop | 131,300 | 207 | 16 |
| One I/O thread per process | 130,500 | 209 | 2 |
| Both of these | 136,300 | 201 | 4 |

Neither of the last two changes was made: single runs in a group of 8 do not show what a leader's long kernels would do to the followers' steps in a group of 150.

## Where the time goes

`benchmarks/pass_timeline.py --rows 2000000 --perf FILE` repeated the first run at commit 8f30220, on 32 virtual cores of an AMD EPYC. It gave 117,300 row-passes per second
and 209 core-µs per row-pass, and 84,200 as the machine's first run. The largest worker had 4,451 of 5,120 MiB. The machine waited for its host's CPUs during a fifth of its CPU time.

| Part | Samples |
|---|--:|
| The kernel, idle time included | 33% |
| Field kernels | 20% |
| The interpreter | 19% |
| The C library, mostly copies | 12% |
| The transport and TLS | 10% |

No single cost explains the rise of 36%. The first pass took 18.4 s and the second 14.2 s, with about an eighth fewer bytes. First-touch page faults were 10% of a short local run.
An engine's imports and first circuit take 0.7 s, which is under 3% of the run. Both happen once per process, so neither matters for a night.
**Three times needs fewer cycles per byte everywhere**: about 26 of the 32 cores are busy, and the update takes 0.5 s.

With stored masks, the worker process had 5% of the CPU time of `benchmarks/loopback_worker.py masks --engines 3`. That is the reading, checking and encrypting of the masks and rows.
Passing descriptors would save the encryption and the copies, at most about twice that, but the engine would then need the file format. It was not built.
One engine with one batch used about one core, so the default stays at one per core.

## The memory budget

A batch in a group of 150 has one epoch, so the size of its frames is proportional to its memory, and every lane needs a batch. These are counts of the programs.

| Budget, MiB | Lanes | Million rows per batch | kB per frame | kB per row |
|--:|--:|--:|--:|--:|
| 5,120 | 0, rounded to whole epochs as before | 7.9 | 51 | 32.0 |
| 5,120 | 0 | 11.4 | 92 | 32.7 |
| 5,120 | 4 | 7.0 | 50 | 32.4 |
| 5,120 | 6 | 3.1 | 46 | 35.6 |
| 5,120 | 8 | 2.2 | 26 | 39.5 |
| 9,830 | 4 | 14.4 | 94 | 32.2 |
| 19,660 | 8 | 15.8 | 95 | 31.8 |

- **Engines.** One per 768 MiB allowed the fourth row, which would have slowed every cluster that its links limit. It is now one per 1,280 MiB.
- **The rounding step.** Slices of the rotation code have whole periods, so only multiples of 7.9 million rows fill an epoch. The limit is now the cheaper of the rounded size and the largest that fits.
  The harness took 4.52 and 3.8 core-seconds per GB with frames of 51 and 95 kB, so a frame costs as much CPU time as 27 kB. It costs a link nothing, so its price is 16 KiB.
- **The host's memory.** `cluster init` runs on another machine, so it cannot know it. A key of the inventory would be a setting that nobody updates.
  Each worker therefore reports 60% of its share, and a group uses the lowest report. The budget in `cluster.toml` remains as a floor. It still sizes updates, because the tasks of a job must be a function of its records.
  A member that is absent at a job's creation is not considered. A batch has at most 26% of the budget, and admission follows a smaller member once it connects.
- **Stored masks** are counted before the seal, so their batches ignored the lanes: five batches on four lanes take as long as eight. The job's record now has the lane count.
  Rounding 19 batches up to 24 costs about 2% more bytes, because each has fewer slices for its epoch.

## Idle links within and between passes

`experiments/slice_model.py` now has lanes. **All figures here are its predictions**, one seed each, for 300 million rows, 8 workers paused for 5 s, and links of about 1 GB/s:

```sh
python experiments/slice_model.py --million-rows 300 --blocks 632 --link-factor 4.6 --cpu-factor 0.6 --prologue-seconds 1.75 \
    --earlier-passes 0 --lanes 8 --paused 8 --direct --batch-limit 12 --run-memory-fraction 0.4
```

| Variant | Pass, s | Timeline |
|---|--:|---|
| The links alone | 55 | |
| `--batch-limit 11 --run-memory-fraction 0`: a batch holds all its memory until it ends | 96 | Three waves. Each ends with 10 s of idle links, while all batches wait for a few paused leaders. |
| The command above, as production admits | 79 | 10 s at the start, 10 s at the end, 4 s in between |
| `--starting-limit 2` or 4: batches of different lanes also start in turn | 78; 78 | |
| `--lanes 4` | 80 | |

I had expected that lanes in the same phase would leave the link idle together, and that a stagger across lanes would cure it. The waves came from the model's memory instead.
Production frees the memory of finished runs, so the next batches start during a wave's end. The stagger was not adopted.

The same rule lets about four early batches deal their pads during the last wave, and four fill the link. So the start is mostly hidden, and the end and the update remain.
The end is the wait for the last paused leaders, and for runs that their leaders' own links limit. It shrinks with the link's rate and the size of a slice: it was 24 s with 31 million rows per batch at 206 MB/s.
Nothing else of a pass is independent of the centers, except masks. Preparing some while the link is idle would save a job without them about 0.8 of that time. It is not built.

## Faults and limits

| Subject | Result |
|---|---|
| NAT | Engines lacked the routes of their site, so no lane connected. `tests/worker/test_engine_processes.py` now runs behind a route. |
| A link that fails only in a lane | Heartbeats name it for 60 s after an attempt needed it. It is not part of `connected_peers`: a restarted worker has no engine until it gets a plan, so it would never be ready, and attempts would avoid it for ever. |
| Killed and stopped engines | `interrupt_engines` is a fault history with real processes. A longer version with stored masks, two engines and killed workers passed once. For its time, the variant with masks is only in the soak test. |
| The demo | 4.4 to 6.3 s, against 4.8 to 7.0 s for 1244745, in six alternating runs each |
| 300 local workers | A verified job used 30 GB of the machine, and started no engine. |
| 150 local workers, 1.5 million rows | The default budget of 520 MiB gives attempts of 25,000 rows. The validations alone took over 220 s on 28 busy cores. |

The last row is only small frames. Those 60 validations send 140 million frames of about 300 bytes, so the 6,500 core-seconds are about 45 µs per frame. A batch would have frames of 2.3 kB, and 83 kB per row.

An idle engine frees its heap, but does not exit. `max_open_file_count` is that of the worker process; the limit applies to each process, and an engine has fewer files.

## Separate machines

**Question.** With engines and 5% of the workers paused, which part of plain TCP's rate do whole iterations reach, and where is the link idle? The target is 0.88.
One machine cannot answer it: its cores are the limit, and no link. A group of 20 with T = S = 2 and one paused worker is the smallest with the main job's proportions.

**Prediction, before the run.** For 20 million rows on 8 cores with the default budget, and an assumed 400 MB/s and 4 ms per hop, `plan` gives 93 s for a pass without masks, 63 s with them, and 1.2 s for an update.
That is 0.62 of the link for both. Without pauses it gives 75 and 50 s.

**Result.** The raw data of this run is not kept, so only these figures remain. On 20 machines, with one verified job each, whole iterations reached 0.80 of plain TCP without masks and 0.72 with them.
**The target is missed.** Plain TCP varied from 417 to 172 MB/s during the run, so both are only indications. Each iteration left the links idle for 8 to 9 s.
An optimistic projection gave 26 minutes for the main job without masks and 15 with them, where `plan` gave 42 and 24.

A group of 20 did not show the cost of smaller batches in a group of 150. [At full size](full-size-table.md#findings), passes on four cores were slower than before engines.

## Larger batches

[At full size](full-size-table.md), engines made a pass with masks slower: 297 s against 244, at twice the CPU time per row. Four lanes had cut the batches to 12.5 million rows, and ten ran at once.
`benchmarks/loopback_worker.py masks --engines 1` separates the two causes. The variants ran side by side, once each.

| Million rows per batch | Concurrent batches | Core-ns per row |
|--:|--:|--:|
| 12.5 | 3 | 792 |
| 12.5 | 1 | 699 |
| 18.7 | 2 | 700 |
| 25 | 1 | 629 |

So concurrency costs 13% and the smaller frames 11%. The rest of the factor of two is not reproduced here; [wakeups](cycles-per-byte.md#polling-at-intervals) are one part.
Another is the heap: the workers stayed near 80% of their budget, so they kept releasing pages and touching them again, for about 7% of their samples. The fullest was 1% over its budget, so that threshold stays.

Two rules had made the batches small. Each was sized with a spare epoch of its own, although admission shares two among all. And a job with masks had the batches of a job without, which need half as much memory again.

| Counted for the main job | Batches per group | Frames per 1,000 rows, before | Now |
|---|---|--:|--:|
| 4 lanes, 9,830 MiB, with masks | 24, now 12 | 297 | 167 |
| The same without | 24, now 20 | 343 | 330 |
| 8 lanes, 19,660 MiB, with masks | 24, now 16 | 297 | 209 |
| The same without | 24, now 16 | 343 | 240 |

A batch that lacks its masks then needs more memory, and at least three quarters of the lanes still have one.

The effect on a pass is a **prediction** of the queueing model, with `--cpu-factor 2 --link-factor 1.2 --lanes 4`. That gave each lane a core of its own, and was 37% too fast for the measured pass.
With `--loop-cores 1.4`, a value chosen for that pass, the lanes share their cores, and it also has the measured rates and batch times.

| Pass with masks, s | 24 batches | 16 | 12 |
|---|--:|--:|--:|
| A core per lane | 186 | | 228 |
| Shared cores, two seeds | 307; 311 | 284; 278 | 269; 274 |
| 8 lanes with a core each, links of 1 GB/s, `--cpu-factor` 0.6 and 1.2 | 48; 62 | 48; 64 | |

So larger batches gain 12% where the cores are the limit. **Where neither cores nor links are, they lose**, because five batches leave lanes idle during their starts and tails.
The model omits the caches and the tunnel's cost per frame, which both favor the larger batches. It does not predict a return to the 244 s of release 0.3.0.

Fewer and wider slices would save more frames: 58 instead of 96 per batch save a quarter, for 3% more bytes. In the model the leaders' engines then become the limit, and a pass takes 55 s instead of 48. They were not adopted.

A real cgroup with a CPU quota of 2.5 cores gives 2.5. A real memory limit and a kernel's OOM kill remain unchecked.

## The targets, against 1244745

Commit 7fdcf94 and 1244745 ran alternately on 32 otherwise idle virtual cores of an AMD EPYC **without GFNI**. The targets were set on one with it. Every job was verified. All runs are listed, in their order.

| `benchmark`, 8 workers, 2 million rows | 1244745 | Now | Ratio | Target |
|---|---|---|---|---|
| Row-passes per second | 65,100; 74,000; 78,200 | 123,900; 146,400; 157,500 | 1.90; 1.98; 2.01 | **3: missed** |
| Core-µs per row-pass | 182; 159; 150 | 229; 196; 182 | | |
| First pass, s | 37.7; 31.0; 30.1 | 19.7; 15.8; 14.9 | 1.9; 2.0; 2.0 | |
| Last pass, s | 22.2; 21.5; 19.8 | 11.0; 9.9; 9.3 | 2.0; 2.2; 2.1 | |
| Peak MiB of a worker, of 5,120 | 2,570 to 2,670 | 4,490 to 4,640 | | |

**What stands in the way: the cores are full.** About 29 of 32 are busy, against 12. A row-pass costs 22 to 26% more CPU time than in 1244745, whose 12 busy cores share less hardware and touch 40% less memory.
Three times the median needs 144 core-µs with all 32 cores busy throughout, against 196. [The profile](cycles-per-byte.md#second-round-where-the-time-goes) has no part that large which could be removed:
the interpreter is a quarter of it, and first touches of pages an eighth.

| One worker of 150 on loopback | 1244745 | Now | Ratio | Target |
|---|---|---|---|---|
| MB/s on 4 cores | 339; 343; 377 | 638; 774; 807 | 1.9; 2.3; 2.1 | **1,800, or 3.5 times: missed** |
| MB/s on 8 cores | 336; 349; 369 | 1,339; 1,508; 1,529 | 4.0; 4.3; 4.1 | **3,300, or 6.3 times: missed** |
| Core-seconds per GB on 8 cores | 5.8; 5.7; 5.3 | 5.8; 5.0; 5.0 | | **2.0: missed** |

Now is `benchmarks/loopback_worker.py direct --repeats 1`. 1244745 lacks it, and ran its prototype with three batches of the same size, which has no worker process and no disk.
The two core counts ran at the same time, on separate cores. This benchmark checks its messages, but has no meaningful result to verify.
With GFNI, IFMA and VAES, single runs beside other load gave 901 MB/s on 4 cores, at 3.8 to 4.2 core-seconds per GB.

**What stands in the way: the cost per byte.** The rate doubles with the cores, 7.6 of 8 are busy, and 8 cores exceed the 1,175 MB/s of a 10 Gbit/s link. With GFNI, the field kernels, seeds, checksums, the cipher and the kernel
alone take 2.3 core-seconds per GB. So 2.0 is out of reach even without the interpreter, OpenSSL's copies and the allocator. It needs fewer operations in the protocol, or a network stack without copies.

Whole iterations on separate machines were not measured again at their target's size; [pass-tails.md](pass-tails.md#what-stands-in-the-way-of-088) has their limit. [cost-model.md](cost-model.md#calibration-for-engines) projects the night.

## The targets, after cheaper steps

The versions ran alternately on 32 otherwise idle virtual cores of an AMD EPYC without GFNI, after [these changes](follower-steps.md). All runs are listed, in their order. **Every target is still missed.**
The jobs are of commit f1149844, and were verified. For lack of machine time, **they had fewer rows than the targets' commands**: 1 million instead of 2, and 500,000 instead of 3 million. Smaller jobs have smaller frames.

| Job | | 1244745 | Now | Ratio | Target |
|---|---|---|---|---|--:|
| 8 workers | Row-passes per second | 72,000; 74,000; 64,800 | 143,100; 139,400; 132,000 | 1.99; 1.89; 2.04 | 3 |
| | Core-µs per row-pass | 156; 150; 170 | 181; 182; 197 | | |
| 48 workers, 2 paused | Row-passes per second | 40,400; 48,400; 37,300 | 53,100; 58,400; 48,800 | 1.31; 1.21; 1.31 | 1.6 |
| | Core-µs per row-pass | 567; 486; 554 | 406; 394; 448 | | |

The loopback worker ran an earlier state of the same changes, whose leader still kept a step's replies. The first two pairs waited for the host's CPUs, and the third did not.

| One worker of 150 on loopback | 1244745 | Now | Ratio | Target |
|---|---|---|---|--:|
| MB/s on 4 cores | 210; 197; 380 | 490; 506; 767 | 2.3; 2.6; 2.0 | 1,800 |
| MB/s on 8 cores | 209; 195; 368 | 923; 956; 1,431 | 4.4; 4.9; 3.9 | 3,300 |
| Core-seconds per GB on 8 cores | 7.9; 8.3; 5.1 | 7.6; 7.8; 5.3 | | 2.0 |

These ratios show no gain over the previous section. The benchmark now sends replies as a real follower does, which costs about as much as the changes save. The prototype of 1244745 still sends them together.

| Target | What stands in the way |
|---|---|
| 8 workers | 26 of 32 cores are busy, at 182 core-µs per row-pass. Three times needs 148 with all of them busy throughout. |
| 48 workers | 1244745 already used 21 to 24 cores, so engines add nothing, and this version uses 22 to 23. At that use, 1.6 times needs about 345 core-µs against 406. |
| Loopback | With GFNI, the transport, the kernel, the field kernels, the seeds and the checksums are 70% of the time, and follow the bytes. Without any interpreter, 5.3 core-seconds per GB would still be about 4. |
| The night | No run at full size has these changes. With 8 cores, 19,660 MiB, 10 Gbit/s and 5% paused, `plan` **predicts** 25 minutes with masks and 41 without, from given centers. With the loopback benchmark's CPU times it predicts 16 and 30. |

`plan` counts the fewer frames from the programs. Its CPU times were not lowered: the other changes are worth an estimated 50 of its 450 µs per frame, and it already underestimates the full-size run by a sixth.

## The targets' exact commands

Commit 0f6f4e4d and 1244745 ran alternately on 32 otherwise idle virtual cores of an AMD EPYC without GFNI, with the targets' row counts. All runs are listed, in their order, and all were verified. **Both targets are missed.**
That commit precedes the last changes of the AVX2 kernels.

```sh
coded-kmeans benchmark --workers 8 --privacy-threshold 1 --fault-threshold 1 --rows 2000000 --holders 13 --worker-memory 5120
coded-kmeans benchmark --workers 48 --privacy-threshold 7 --fault-threshold 4 --paused-workers 2 --pause-seconds 5 --rows 3000000 --holders 13 --worker-memory 2048
```

| Job | | 1244745 | 0f6f4e4d | Ratio | Target |
|---|---|---|---|---|--:|
| 8 workers | Row-passes per second | 68,400; 70,000; 73,400 | 127,900; 146,800; 149,600 | 1.87; 2.10; 2.04 | 3 |
| | Core-µs per row-pass | 170; 166; 159 | 220; 194; 188 | | |
| | Upload, s | 16.6; 15.5; 14.3 | 14.5; 13.8; 13.0 | | |
| | Peak MiB of a worker, of 5,120 | 2,662; 2,491; 2,609 | 4,628; 4,707; 4,729 | | |
| | Wait for the host's CPUs, core-s | 4; 3; 1 | 22; 7; 3 | | |
| 48 workers, 2 paused | Row-passes per second | 55,100; 68,400; 64,200 | 76,800; 79,800; 87,000 | 1.39; 1.17; 1.36 | 1.6 |
| | Core-µs per row-pass | 481; 421; 449 | 354; 361; 329 | | |
| | Bytes per row-pass | 34,270; 34,230; 34,470 | 35,280; 35,630; 35,000 | | |
| | Upload, s | 45.6; 27.6; 28.0 | 31.2; 22.7; 19.9 | | |
| | Peak MiB of a worker, of 2,048 | 1,285; 1,275; 1,307 | 1,289; 1,418; 1,417 | | |
| | Wait for the host's CPUs, core-s | 710; 36; 56 | 324; 47; 33 | | |
| The demo, twice per run | Seconds | 4.7, 4.9; 4.7, 4.7; 4.2, 4.4 | 4.7, 5.0; 4.3, 3.9; 3.8, 3.8 | | No slower |

The medians' ratios are 2.10 and 1.24. Peak memory is the worker's own report, with its engines, and is within the budget. The demo is no slower.
Both jobs keep 27 to 29 of the 32 cores busy. With all 32, the targets need 152 core-µs per row-pass against 194, and 312 against 354.
