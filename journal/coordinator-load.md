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

The mocks now have engines, the workers' own delays of reports, audit copies, and runs that share a rate of bytes. Each group is a process.

## Not tried

An etcd watch in place of polling, and one report per worker for all its attempts.
