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

With more free cores, the old version's coordinators both reached 0.97 core during the validations, of which each group runs up to 8. The new version's
reached 0.72 in one run under more load, so that is not shown to be solved. On machines half as fast, three groups per coordinator are
predicted to be near the limit in the passes too.

## Not tried

An etcd watch in place of polling, and one report per worker for all its attempts.
