# No single clock decides a seal or a deletion

## Problem

Each coordinator compared cutoffs and retention periods with its own clock. With one of two coordinators 2 days fast, a
result committed seconds earlier was deleted, and two jobs were sealed 7 hours early. A slow clock is as dangerous: it
stamps `ended_at` in the past, and a correct coordinator then deletes the result.

## Options

Only the last one was built; the others were rejected by argument.

| Option | Why not |
|---|---|
| Compare the coordinators' clocks | Two coordinators have no majority. |
| Measure retention with etcd leases | It does not cover cutoffs or SQLite, and etcd extends leases at each election. |
| Refuse to work while the local clock differs from the workers' | A wrong clock would cost the night on a cluster with one coordinator. |
| The median of the connected workers | With few connected, one or two wrong clocks are the median. |
| A majority that agrees within a tolerance | Without NTP no majority agrees, and no job is ever sealed. |
| **Bounds from a majority of all clocks** | Chosen. |

Heartbeats carry the wall clock. Of the N clocks of the group members and the coordinator, known or not, take
`k = N // 2 + 1`. The k-th latest known clock is a lower bound of the true time, and the k-th earliest is an upper bound,
provided that fewer than half are wrong. Seals and deletions use the lower bound, from responsive workers only. Stamps
and the refusal of late uploads use the upper bound, which extrapolates silent workers' clocks with the monotonic clock.
So a job can still be cancelled with all workers down, and uploads after the cutoff stay refused while nothing is sealed.

A heartbeat's delay makes a worker's clock look slow. The local clock therefore replaces a bound that it leads by at
most 1 s. That second is the most by which one clock can advance a decision.

## Consequences

- A coordinator that has never seen a majority cannot stamp a commit. A job's lease now moves away from a coordinator
  that reaches fewer groups than another, as a group's lease already did.
- If silent workers and wrong clocks together are half of all, a stamp can be late and a seal waits. Neither loses data.
- A majority of wrong clocks is believed. On one machine all processes share a clock, so nothing is gained there.

## Evidence

The case above now keeps the result and accepts both uploads (`tests/scheduling/test_faulty_processes.py`). A
property-based test checks both bounds for 3 to 12 workers. Each corruption seed of the simulation skews a minority of
clocks by 1 minute to 400 days, and a planted bug that trusts the local clock is detected.
