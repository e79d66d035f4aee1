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
Three times would need about 150 µs on all cores. The cause is not profiled. The candidates are virtual cores that share physical ones, first-touch page faults on 1.8 times the memory, and batches of under half the size.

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

## State

Engines first lacked the routes of their site, so a lane could not connect behind NAT. `tests/worker/test_engine_processes.py` now runs behind one.

Known gaps:

- Test clusters with the default budget on many cores now report engines, and so get smaller batches. Tests that expect `choose_batch_block_limit` without lanes may fail.
- `plan` still predicts one event loop, and its batch sizes ignore lanes.
- Heartbeats report only the connections of lane 0. A connection that fails in another lane alone is replaced only after its TCP timeout, and no attempt avoids it.
- `max_open_file_count` omits the engines. An idle engine frees its heap, but does not exit.
- Not run: a real out-of-memory kill, a real hung engine, real cgroup limits, the fault histories with engines, the demo's time, 300 local workers, any group above 8 with engines, and any link but loopback.

## Next steps

1. Add engines to one fault history and to `tests.faults.memory`.
2. Profile the run above. Then limit the batches in flight: all 8 started at once, two per lane, where one per lane and a further one were intended. The seal rounded 5 batches up to 8.
   Choosing the limit so that a pass has one batch per lane would double their size, and touch less memory.
3. Make the loopback harness a benchmark of the real worker, with the frames of a group of 150. Decide the engine count, the I/O threads and the kernels' threads there.
   In that group a batch is one epoch, so more lanes mean smaller frames: take the default budget from the host first, and remove the rounding step of the batch size.
4. Fewer cycles per byte: pooled frame buffers without a copy, larger hops, the fused follower step, and AES-GCM with VAES. A group of 48 on 32 cores has no engines, and gains only from these.
5. Profile passes with stored masks. If the copy between the processes matters, pass the descriptors of the unlinked files instead. Let the mask plan know the lane count, so that such jobs get balanced batches too.
6. Keep the link busy between passes. Early batches now start one per lane; the ends of a pass and the update remain.
7. Teach `plan` the engine count, by dividing the event loop's limit by it and scaling the batches in flight. Predict a run on separate machines, and then measure it with pauses, including an update's time beside saturated lanes.
