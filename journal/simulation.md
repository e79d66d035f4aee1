# Deterministic simulation

## Problem

The system ran end to end, but no test had exercised its fault handling. Tests with real processes cover few
interleavings per second and cannot replay a failure. `tests/simulation/` runs the production `Worker`, `Coordinator`
and `AsyncClient`, with the real mesh, RPC and protocol, on a seeded clock, network, metadata store and disks.

```sh
python -m tests.simulation --seeds 0:5000 --jobs 12    # a range of schedules
python -m tests.simulation --seeds 644 --verbose       # replay one, with its events
```

## Design

| Choice | Alternative (not built) | Why |
|---|---|---|
| One event loop per process under one scheduler | One loop, with a context variable per node | A pause is "do not run this loop". No callback can be attributed to the wrong process. |
| A kill cuts the process's devices, then cancels its tasks at once | Drop the tasks | The garbage collector would run their `finally` blocks at a time that depends on the heap. |
| Tasks hash to a counter | Avoid `TaskGroup` in production | `TaskGroup` cancels in hash order, which otherwise follows memory addresses. |
| `choose_batch_block_limit` is patched to 3 to 8 blocks | A tiny memory budget | The budget also limits early frames and repairs, so frames would be dropped that a real worker keeps. |
| Faults start at the n-th event of a phase | Random times | Seal and commit last milliseconds. |
| Only S fixed positions per group lose data | Renew the allowance after each repair | Every promise holds in every schedule, so no failure has to be excused. Any number of machines may be down. |
| Direct regression tests | Failing seeds only | Any change to a message or a timer changes a seed's schedule. Seed 75 stopped failing within a minute, through an unrelated edit. |

The last digit of a seed selects the mode:

| Digit | Mode | Liveness requirement |
|---|---|---|
| 0, 1 | S workers always paused, rotating every 0.2, 1, 5 or 30 s | The job ends, is never `paused`, and abandons no attempt. |
| 2 | S + 1 workers down | `paused` within 10 s, at most one more commit, automatic resume. |
| 3, 4 | One permanent fault and up to 3 short ones | The job and all downloads end while the fault lasts. |
| 5 to 9 | 2 to 10 overlapping faults | Everything ends within 120 s of the last fault. |

Every transaction and disk write is checked: manifests, results and commits name only objects that Q workers stored,
none is overwritten, and a repaired share equals the original. Every holder compares every iteration with the reference.
At the end, each disk must hold exactly the committed objects, nothing after the deletion, and no process may keep an
attempt, a task or a queued frame. Any exception or error log record fails the schedule. Seven planted bugs show that
these checks can fail. The trace digest covers the time and bytes of every frame, and is equal across hash seeds.

## Bugs found

No schedule gave a wrong result, lost an acknowledged upload or changed a commit. Seeds are those of the code at the time.

| # | Symptom | Seeds | Cause | Fix |
|---|---|---|---|---|
| 1 | A coordinator spins for ever and answers nobody. | 917 | A closed link counted as responsive until its close callback ran. The repairer chose it as a target, the attempt returned without awaiting, and the callback never ran. | `get_responsive_workers` skips closed connections. |
| 2 | The job never ends, although one coordinator reaches every worker. | 644, 1023, 1413 | Another coordinator was cut off from one group and kept the lease of a second. A transfer needs both. | After 5 s, a coordinator that reaches a strict subset of another's groups loses its group leases. |
| 3 | The job never ends, and the reason blames the links between workers. | 453 | Heartbeats reached the lease owner, but its plans did not reach the workers. | A stalled attempt closes the links of members whose heartbeats omit it. |
| 4 | A pause alone abandons an attempt, at the moment the awaited worker resumes. | 491, 551 | 30 s accumulated under the 60 s timeout were compared with the 8 s timeout. | The stall accumulates as a fraction of the timeout in force. |
| 5 | An object is on disk but not in the inventory, so it is never used or collected. | 29, 75 | A read or deletion ran before a write of the same name, and its thread returned after it. | One disk operation per name at a time. |
| 6 | A deleted job's records stay in the metadata store. | 316 | The deletion failed after the tombstone, and retention never repeats it. | Each coordinator finishes the deletion of each tombstone once. |
| 7 | `delete` succeeds and reports that the job does not exist. | 219, 327, 549 | The request's copy on a second coordinator read no tombstone, and then no job. | Read the job first. |
| 8 | `ValueError` or `RuntimeError` in the log when an attempt ends. | 40, 50, 67 | `end` emptied the inboxes while a king's duty was already runnable. | Empty them after the cancellation. |
| 9 | "Task exception was never retrieved" on a full disk. | 276, 569 | A shielded write failed after its caller was cancelled. | Retrieve the exception. |

For bug 2, the first idea was to move a lease only when its owner reports a stall. That misses a partition during a
transfer, because an attempt without a responsive quorum waits without reporting one. Bug 3 needs more data to pass a
one-way partition than TCP's congestion window usually allows; a proxy on the path would pass it.

Four failures were faults of the simulation:

- Seed 91: a worker was paused before it had ever connected. It is in no plan, so abandoning the attempt was right.
- Seed 2758: a sender with a full window never learned that its peer had lost power. TCP's window probe tells it.
- Seed 373: a rotation's last pause outlasted the end of its fault.
- Seed 1862: the check forbade any commit while `paused`. The group had stored its batch before it lost its quorum, so
  the other group completed a correct iteration.

## Open: a resumed worker waits for a paused dealer

Frames for a paused worker stay in the sender's queue. If the worker resumes just as that sender is paused, and the
sender is an agreed dealer, the worker cannot get its deal, and only Q - 1 workers advance. In seed 491 the attempt
stood still for a whole period of 30 s. The job still ends. The table gives job time as a multiple of the time without
pauses (median and maximum of 10 seeds; n = 4, S = 1, 3 iterations, 50 ms latency, about 26 virtual seconds without
pauses). A buffer of 128 bytes is smaller than a deal, as real socket buffers are for a large batch.

| Rotation period | Socket buffer of 128 bytes | Unlimited buffer |
|---|---|---|
| 0.2 s | 1.42, 2.13 | 1.28, 1.34 |
| 1 s | 2.03, 2.28 | 1.44, 2.04 |
| 5 s | 2.85, 3.62 | 1.60, 2.13 |
| 30 s | 2.13, 3.17 | 1.39, 1.94 |

This is the case of exactly S paused workers in one group. The remedy belongs in the protocol: a late worker needs its
shares of the agreed deals from workers other than the dealer.

## Not simulated

TLS and framing, the real `ObjectStore`, etcd itself, loss or restore of the metadata, concurrent jobs, graceful
shutdown, groups of more than 7 workers, and kernels large enough to run on a thread.

## Result

Seeds 0 to 3999 pass at commit 5e84ac1: 13,815 faults in 266 combinations of kind and phase, 87,459 virtual seconds,
0.49 CPU seconds per schedule, and 169 s on 12 processes of a shared 32-core machine. Seeds 0 to 149 gave equal trace
digests under three values of `PYTHONHASHSEED`. `pytest tests/simulation` takes 56 s on 2 processes.
