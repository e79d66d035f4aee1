# The coordinators' CPU time at 1,000 workers

## Problem

On 150 machines the coordinator used 0.3 core in the middle of a pass, 0.7 at its start and 0.9 during the uploads, including about
50 status requests per second of the measurement. At 1,000 workers each of two coordinators drives three groups on one event loop.
Many small local groups do not show that load, because it grows with the group size.

`benchmarks/coordinator_load.py` therefore runs two real coordinators and three etcd members against 1,000 mock workers in 6 groups of 166,
with 540 million rows. The mocks send heartbeats, inventories and reports over TLS at the real intervals.

## Profile of the passes

| Part | Share before | Change |
|---|--:|---|
| The event loop's wake-ups, and receiving | 38% | A signal creates its event only for a waiter. |
| `SliceAgreement.decide` | 12% | None |
| Comparing each worker's peer list, 8 times a second | 8% | Only after a new connection or placement. It was quadratic in the worker count. |
| Building ticks | 9% | Two loops over the members in place of eight |
| Scanning the inputs of running batches, 20 times a second | 5% | 4 times, while none is missing |
| Broadcasting decisions | 3% | None |
| `_schedule_tasks`, inventories, leases, etcd requests | Each under 3% | None |

## Result

Cores per coordinator with `--run-seconds 10`. Old and new ran at the same time, three times, on an overloaded machine. The changes were not timed separately.

| Phase | Old | New |
|---|---|---|
| Two passes | 0.48, 0.46, 0.41 | 0.41, 0.40, 0.37 |
| Upload and validation | 0.53, 0.62, 0.60 | 0.51, 0.56, 0.56 |

The passes took 56 to 58 s with both versions. The group leases were spread evenly, judging by the equal loads. The etcd member that answers used 0.2 to 0.3 core,
even when idle, because each coordinator reads the version 20 times a second.

## Uploads

In the [full-size run](full-size-table.md), both coordinators used 0.93 core during 72 uploads to only 300 workers, and one `CommitUpload` got no response for 60 s.
The mock holders had omitted two requests of real ones: each upload asks every coordinator for the cluster's status once a second, and one of them before each segment, to learn of revocations.
With those requests, the profile of the uploads was different.

| Part | Share before | Change | Share after |
|---|--:|---|--:|
| The cluster's status. It inspects every link and clock, and listed all certificates once per group. | 45% | Uploads ask for a brief one, with the settings, the placement and the revocations. It needs one read of the store instead of three. | 2%, and less since it omits the responsive workers |
| Ticks of attempts, once the status was cheap. Each report woke its attempt, and the search for dealers ran before a quorum had reported. | 22% | In a group above 64 workers, a sliced attempt collects reports for 50 ms. The search waits for a quorum. | 9% |
| The bitmap of all workers, built for each record that is sent to one | 4% | It is cached. | |

One run each, on four cores of a busy machine, with `py-spy` attached:

| Version | Uploads | Upload and validation, s | Cores per coordinator | Two passes, s | Cores per coordinator |
|---|--:|--:|--:|--:|--:|
| With the full status | 40 | 139 | 0.91 | | |
| With the brief one | 40 | 88 | 0.85 | 36 | 0.78 |
| With all three changes | 72 | 91 | 0.90 | 38 | 0.70 |

The mock holders and workers are a closed loop, and finish 4.5 times as fast as the real ones did, so the coordinators stay busy. In the last run the mocks' own process used 0.92 core.
What remains is spread out: receiving 28%, requests 14%, the periodic scans 15%, and the requests to etcd 12%.

The slowest `CommitUpload` of the last run took 22 s, and the median 1.6 s. I found no starvation in the code. The response with the receipt needs up to a dozen refreshes of the view in a row,
and a saturated event loop makes each take seconds. Submissions and acknowledgements are also serial, because each is conditional on the job's revision.
That is the next limit. It would need one transaction for several uploads.

## Fast workers

In the full-size run both coordinators used 0.9 core, and the target's workers are several times as fast. The mocks above had no engines, a fixed slice count, and no audit copies.
Now they have four engines, the programs' slice counts, the workers' own delays of reports, and runs that share a rate of bytes per worker. Each group is a process.
They still have no stored masks, pauses, repairs or k-means++. A group is *busy* for the time that its runs' bytes need at that rate; the rest includes the ends of the passes and the update.

```sh
python benchmarks/coordinator_load.py --workers 1000 --rate 1100    # MB/s per worker; the full-size run had 133
```

### Counting first

A worker reports each attempt at most every 0.4 s, however fast it steps. So I guessed wrongly that the reports follow the step rate: a group sends about 2,000 a second at 1,100 MB/s.
Only the number of batches grows with the rate. The uploads are different: every staged segment, validated segment, record and audit entry is a message from each worker to each coordinator.

| 1,000 workers at 1,100 MB/s | Uploads | Passes |
|---|--:|--:|
| Inventory changes and digests per second, to both coordinators | 37,000 | about 3,000 |
| Reports; heartbeats | 4,300; 4,000 | 11,600; 3,900 |
| Receiving and handling them, % of a coordinator's samples | 37 | 25 |
| Agreements' decisions; periodic scans | 4; 19 | 20; 12 |

### The limit

One run each, on an idle machine with 32 cores, four side by side. Rows with several values are the three runs of the next table. All have the changes below, and the second had `py-spy` attached.

| Workers; MB/s; coordinators | Rows | Uploads, s | Cores | Two passes, s | Busy | Cores | Median status, s |
|---|--:|--:|--:|--:|--:|--:|--:|
| 300; 135; 2 | 50M | 26 | 0.85 | 92 | 0.83 | 0.30 | 0.01 |
| 300; 1,100; 2 | 400M | 41 | 0.86 | 82 | 0.90 | 0.40 | 0.01 |
| 300; 4,400; 2 | 600M | 57 | 0.79 | 37 | 0.74 | 0.55 | 0.01 |
| 1,000; 1,100; 2 | 600M | 73 to 80 | 1.0 | 43 to 44 | 0.76 | 0.85 | 0.02 |
| 1,000; 1,100; 6 | 600M | 65 | 0.92 | 42 | 0.79 | 0.57 | 0.01 |
| 1,000; 2,200; 2 | 600M | 74 | 1.0 | 27 | 0.62 | 0.82 | 0.03 |

- **The passes are not limited by the coordinators here.** At 1,000 workers on full 10 Gbit/s links, six coordinators gain 4% over two. No attempt was abandoned in any run.
- **The uploads are.** 72 simultaneous uploads of 600 million rows to 1,000 workers take over 70 s with two coordinators. The largest holder needs about 40 s to send its shares, and all validations 7 s. More coordinators gain little, because each gets every inventory change. That time is before the cutoff.
- **The benchmark does not reproduce the full-size run's 0.9 core in the passes**: it shows 0.3 at that rate. Those machines were shared, paid for a tunnel, and ran the tracing, but I have not separated these causes.
  If a coordinator's CPU is three times slower, these figures predict saturation at 300 fast workers. Then give each group a coordinator on its own fast core.

### Changes

1,000 workers at 1,100 MB/s, three runs each. Each row adds one change. The four ran side by side.

| Version | Uploads, s | Slowest `CommitUpload`, s | Two passes, s | Cores of the first coordinator in the passes |
|---|---|---|---|---|
| Before | 84.7, 83.1, 75.9 | 37, 35, 29 | 43.4, 43.0, 44.5 | 0.89, 0.85, 0.87 |
| A tick reads liveness that its group shares, and progress that heartbeats have pushed | 88.4, 80.9, 77.0 | 29, 49, 33 | cut off by my time limit, 42.9, 43.9 | 0.84, 0.83 |
| Concurrent refreshes share reads, and resume together instead of through a lock | 78.4, 73.7, 71.1 | 33, 28, 22 | 43.5, 43.6, 43.7 | 0.85, 0.82, 0.85 |
| A poll for a verdict reads the store once, not after every change | 80.1, 76.7, 72.8 | 29, 39, 27 | 43.4, 43.4, 44.0 | 0.85, 0.84, 0.85 |

Only the shared reads gain clearly, 8 to 11% of the uploads in each round. The ticks had 9% of the samples, but their change saves about 0.03 core, which is within the noise. **The last change gains nothing**, and was 2 to 4% slower in each round; the shared reads had already removed its cost.

The slowest requests wait in the queue of upload transactions. Its length no longer fails them: [a queued upload](bugs/queued-upload-times-out.md) and [slow record copies](bugs/slow-copies-never-confirm.md) now time out only without progress.

### What stands in the way

Neither of these was built.

- **One message per object.** A worker could merge a validation's outputs, and a record with its audit entry, into the message that follows them. By count, that is at least a third of the messages.
- **Three serial transactions per upload.** One for several uploads needs the admission's disk check to see the uncommitted ones; it reads the view.

I also did not try an etcd watch, or one report per worker for all its attempts. The requests to etcd and the passes' reports were not the limit.

## A question for 1,000 machines

Do six groups keep 0.9 of one group's rate per worker, relative to plain TCP in the same run? `benchmarks/distributed/six-groups.toml` has 996 one-core workers, 4 million rows per group, given centers and one iteration.
`six-groups-baseline.toml` then runs on one group's machines. Use T = S = 15, `--worker-memory 2400`, and three further machines for etcd and the coordinators.

**Prediction.** With 68 MB/s, `plan` gave 68 s from the seal for six groups and 67 s for one. [The last such run](scaling-with-slices.md) suggests about 1.4 times that, and 5 s more between the passes for six groups.
I expect 0.90 to 0.95 of one group's rate, with the slowest group deciding, and uploads of 1.5 to 3 minutes on saturated coordinators. Both jobs together should need under 10 minutes after the machines' start.
With one batch per group, this does not load the coordinators as a full job does.

**The set-up, decided before the run.** Starting 999 machines would take 11 minutes, which is 180 core-hours before any job. So the workers run four to a machine, on 249 machines with four cores, and the baseline on 42 of them.
Each of three further machines has two cores, an etcd member and a coordinator. All run the wheel. `plan` of 0f6f4e4d gives 59.1 s from the seal for six groups and 58.8 s for one: 30.2 s, 4 s and 24.7 s.
A rehearsal on seven machines first checks the commands.

### The run of 996 workers

The wheel of 0f6f4e4d, **one run each**, on AMD EPYC machines without AVX-512 or GFNI. All labels and centers equal the reference, and no attempt or request failed.
`benchmarks/results/996-workers-six-groups.json` and `166-workers-six-groups-baseline.json` have the figures.

| | Six groups | One group | Ratio of rates per worker |
|---|--:|--:|--:|
| From the seal to the last commit, s | 73.8 | 47.6 | **0.64** |
| Plain TCP per machine, mean MB/s | 278 | 310 | 0.90 |
| The first row over the second | | | **0.72** |
| First pass, s: the fastest group; the slowest | 39; 45 | 30 | 0.78; 0.67 |
| Update and transfers, s | 4.9 | 2.3 | |
| Last pass, s: the fastest group; the slowest | 19; 24 | 15 | 0.80; 0.63 |
| Median run of a slice, s | 16.8 | 12.2 | 0.73 |
| Core-seconds per worker: its own; kernel and tunnel; withheld | 20.8; 16.3; 4.0 | 18.3; 10.6; 2.2 | |
| Sent per worker, GB | 1.59 | 1.56 | |
| Busiest coordinator in the first pass: cores; 99th percentile of its loop's delay, s | 0.59; 0.17 | 0.47; 0.01 | |
| `job create`, s | 13.8 | 3.1 | |
| Uploads: count; s until the last receipt | 101; 207 | 42; 28 | |
| Median upload: s until its first progress; from its last segment to its receipt | 77; 39 | 3; 21 | |
| From the last pass to the last download, s | 15.3 | 2.3 | |
| `plan` for the first row, before the run | -20% | +24% | |

**The target of 0.9 is missed, and my prediction of 0.90 to 0.95 was wrong.** The 26 s of difference have three parts:

- **12 s: even the fastest group was slower than the group alone.** The bytes were the same, but the workers needed 14% more CPU time, and more was withheld. The machines were 56% busy, against 65%.
  A pass has only 53 slices per group, so it lasts as long as one run's steps, and each step waits for a quorum of machines. `cluster init` spreads a host's workers over the groups, so a group depended on 166 machines instead of 42.
  That is the probable cause, and an effect of the set-up. The run does not separate it from slower hosts or later coordinator replies.
- **11 s: the slowest of six groups decides.** With one batch per group, no work can move to a faster group.
- **2.6 s: the sums and the centers travel between the groups.**

**Requests scale worse than passes.** Uploads were admitted at about one per 1.9 s, while the workers' machines were a third busy and their links almost idle. [The serial transactions](#what-stands-in-the-way) are the limit that the mocks predicted,
but at 2 s per upload, not 1. The coordinators' machines were too small for a fair figure: of two cores, 1.2 were busy before any job, and 1.4 with 0.3 withheld during the uploads, of which the coordinator got 0.5.
In its samples, handling the workers' messages had 34% and the periodic scans 22%.

**The run found a bug in `cluster measure-network`.** With several workers on a host, it reported 466 MB/s per worker for the one group, whose machines sent 310 in all: it counted loopback connections.
The six groups were measured in three successive waves, because the first group's traffic delayed the others' hops. Both are fixed. The table's rates are from the interface counters while each machine was sending,
so 278 MB/s is of times in which a third of the machines could be idle. The true rate may be lower, and 0.72 too low.
