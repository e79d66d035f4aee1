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

## Transactions that can be repeated

A transaction was sent only once, so a read through the leader first had to show that the member was alive. That read took 2 R of 5.
It can be omitted if a second copy is harmless. I had expected that to need a key per transaction, and a lease that ends delayed copies. It needs neither.
A transaction writes its outcome to one of 4,096 keys, and runs only if that key's revision is at most one that the store had before the first copy. Revisions only grow, so the condition never holds again.
If another transaction has written the key first, the key's history shows which one was first. No copy is sent once a read has found the store replaced or rolled back.

Without a read in the last 0.25 s, the read through the leader remains. A coordinator reads 20 times a second.

## The rest of a creation

A trace of the real commands found the 2 s that the simulation lacks.

| Part | Seconds | Change |
|---|--:|---|
| The session's fence: two transactions and their copies | 0.94 | It runs in advance while every worker is up, because it then marks none as unverified. The other coordinators' first fences also conflicted with the first upload's acknowledgement, for 1.2 s. |
| A second request, only to print the job's name | 0.43 | The response to the creation has it. |
| The handshakes with the workers, the revision, a second status and a third | 0.75 | They overlap, or are omitted. The groups get their centers concurrently. |
| The interpreter's last garbage collections | 0.10 | `gc.freeze` at exit |
| Building the circuits, from which the batch size follows | 0.48 | None. It recurs only for other parameters. |
| Imports | 0.4 | None |

## Rejected

| Option | Reason |
|---|---|
| A copy of the store in each coordinator, fed by a watch | A watch follows one member, which may be the divergent one. |
| Send every transaction to a majority at once | It doubles the writes, and saves nothing over one copy and a confirming read. |
| Send it to the leader | 2 R instead of 3 from a follower's site. But the leader need not have been in the latest read's majority, so it may be the divergent member. |
| Dial the workers before the first status | It saves 1 R of a creation, but contacts the workers of a cluster that differs from the client's file. |

## Measurements

`tests/simulation/test_round_trips.py` limits these counts. They include the client's and the workers' round trips, with 1 R per read.

| Cumulative change | First creation of a session | Later creation | With a name | Status by name | Upload |
|---|--:|--:|--:|--:|--:|
| Reads from a majority, and 5 R per transaction | 42 | 32 | 54 | 10 | 135 |
| 3 R per transaction, and the client's overlapping requests | 31 | 24 | 39 | 9 | 132 |
| Fences in advance, no second status, and one refresh less per query | 23 | 20 | 38 | 8 | 111 |

A name costs two further fences, which keep a delayed request from undoing the creation. About 65 R of an upload are the hops of its validation.

`python -m tests.sites.request_latency --job unnamed --job named` ran three times at commit 03aa2834, with R = 80 ms, each on ten otherwise idle cores.

| Command | Seconds | Target |
|---|--:|--:|
| `job create`, the cluster's first change | 3.23; 3.19; 3.18 | 3, **missed** |
| `job create` with a name | 3.50; 3.87; 4.11 | 3, **missed** |
| `job status`, six times | 1.43 to 1.64 | 2 |
| `upload` of 5,000 rows, twelve times | 13.4 to 14.2 | 15 |

The first creation's 23 R are 1.84 s, and the imports and the circuits 0.9 s. With a name, 38 R alone exceed the target.

## Two round trips less

| Step of a creation | R | Change |
|---|--:|---|
| The client's handshakes, two statuses and the initial centers | 8.4 | |
| A refresh, and another directly before the transaction | 2 | |
| The transaction and its refresh | 4 | |
| The copies on a quorum | 1.2 | |
| The record of what a response may have shown | 3, was 4 | The creation writes that key at the job's revision, so the first transaction needs no read. If another coordinator was first, it fails and the read follows. |
| The confirmation's refresh | 0, was 1 | The confirmation now precedes the status, which uses its refresh. |
| The check that the store has lost nothing, and the response | 1.5 | |
| A name: its fence key, the open jobs and their confirmation | 3, was 4 | One refresh directly followed another. |
| A name: two increases of the generation number | 12 | |

Every write and every copy still precedes the response. In the simulation, a first creation takes 20 R instead of 22, and a later one 18 instead of 21.

| `job create`, s | Unnamed | With a name |
|---|--:|--:|
| 8e41ec5f; eight cores, beside four emulations on the other 24 | 3.61; 3.30; 3.37 | 4.21; 4.33; 4.53 |
| With the change, alternately | 3.29; 3.69; 3.35 | 3.87; 3.99; 3.80 |
| ec5b8216; seven cores of a busy machine, two runs | 3.37; 3.07 | 3.95; 3.98 |
| 09b7abdb; alone on 32 idle cores | 2.90; 3.14; 2.90 | 3.40; 3.76; 3.85 |

**An unnamed job meets 3 s only on the idle machine, in two runs of three. A named job misses it.** The predicted 0.16 s are within the spread of the unnamed runs. The 20 R are 1.6 s, and imports and circuits 0.9 s. The other 0.4 s or more were not traced again.

**The first job with a name cannot meet 3 s with this protocol.** Its four transactions, their three refreshes and copies, and the client's 8.4 R are 27 R, or 2.2 s. Imports and circuits add 0.9 s.
[Both increases are needed](request-order.md#rollbacks-that-no-coordinator-notices), also for a name's first job: after an unnoticed rollback, a delayed creation could otherwise open a second job of that name.
Not built: writing the job's report and the first increase in one transaction, which would save 3 R but change the recovery's state machine.
