# Round trips to the store

## Problem

With three etcd members in three sites and a round trip R of 80 ms, `job create` took 20 to 28 s, `job status` 8.6 s and an upload of 5,000 rows 48 to 50 s. The targets were 3, 2 and 15 s.
A trace of the store's operations in the simulation, with constant latency, showed three causes.

| Cause | Change |
|---|---|
| A read asked a majority of the members, and each asked its leader, which asked a majority: 2 to 3 R, and more behind other reads. A transaction had two such reads. | Members answer from their own state, and must agree on one revision: 1 R. |
| A refresh of the view made up to seven reads in a row under a lock, and each request refreshed three to ten times. | The check of the version takes no lock. A change is loaded from one snapshot, whose ranges are predicted from the cached jobs and the coordinator's own writes. |
| After 1 s a client copied its change to the next coordinator. Each copy fenced its own session, and their transactions conflicted. | The delay is 20 times the fastest response, from 1 to 5 s. |

## Why reads stay linearizable

Every write already ended only when a majority had applied it. Every read now does too, so any later majority contains a member with that revision or a later one. A member serves no client after a start or a rejoin until it has caught up.
A member whose memory is rolled back could make a read stale while another lags. That is a rollback of the store, which the coordinators detect as before.

**Wrong guess:** that equal contents would suffice, as they did before. A key can be absent at revisions 5 and 12 and present at 9. One read could then return the state of 12, and a later one that of 9. So the revisions must be equal, and a concurrent write costs a second request.

A store with one endpoint has no majority to compare, and still reads through the leader.

## Rejected

| Option | Reason |
|---|---|
| A copy of the store in each coordinator, fed by a watch | A watch follows one member, which may be the divergent one. |
| Skip the read before a transaction if another is recent | A member that has just stopped would make the outcome unknown. |
| Send an idempotent transaction to a majority | It would take 2 to 3 R instead of 3 to 5. It needs a receipt key per transaction, and a lease that ends delayed copies. Not built; it is the next gain. |
| Fence a session before its first change | It would mark absent workers as unverified without need. |

## Measurements

`tests/simulation/test_round_trips.py` limits these counts. They include the client's and the workers' round trips, with 1 R per read and 5 R per transaction.

| First creation of a session | Later creation | With a name | Status by name | Upload | Seal | Download |
|--:|--:|--:|--:|--:|--:|--:|
| 42 | 32 | 54 | 10 | 135 | 42 | 16 |

About half of a creation is its transactions: its own, the record of what a response has shown, and two fences for a session's first change or a name. About 65 R of an upload are the hops of its validation.

`python -m tests.sites.request_latency --sites 5 --workers-per-site 1 --threshold 1`, on two cores of a busy machine, one run each. Every time includes about 0.5 s for the start of the command.

| Seconds | First creation | Later creation | Status | Upload | Cancellation |
|---|--:|--:|--:|--:|--:|
| Before | 28.3 | 19.6 | 8.5 to 8.7 | 46.6 to 50.2 | 19.7 to 20.0 |
| After | 6.7 | 4.6 | 2.3 to 2.4 | 16.3 to 18.0 | 5.3 to 5.4 |

A read took 85 ms, and a transaction 0.32 s beside the leader and 0.45 to 0.52 s elsewhere. A health check is one read.
