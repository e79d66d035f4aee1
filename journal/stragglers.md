# Stragglers: what a paused worker needs in order to catch up

## Problem

With 5% of the workers paused in rotation, a group of 150 has about 7.5 paused and 7.5 that have just resumed. That is all of
S = 15. Resumed workers must catch up within about one period, or the group stalls.

## Retention: queues in place of a replay log

My first plan had kings keep all second-hop messages until the attempt ends, and drop first-hop messages that a slow peer no
longer needs. On paper that fails in the case that matters. Let A be paused and then B. A needs Q second-hop messages for each
old step. B's copies are stuck in B's queue, so A's own members must serve as kings for those steps, and for that they need the first
hop. So nothing is dropped. Messages simply stay in the per-peer queue, copied, until they are sent or the attempt ends. That
retains only the paused peers' share of the traffic, not half of all of it.

## Skipping what is known to be unneeded

Two skips lose nothing: no first-hop message to a king that has answered, and no second-hop message to a worker that has begun a
later step. A worker that is catching up then sends almost nothing. With 2 of 31 local workers paused every second, this raised the
rate by 10% (`speed-levers.md`).

## Deals stuck in a paused dealer

The fault harness and the simulation both found that a resumed worker could lack a deal that was still queued in a dealer who had
been paused next. In the simulation one seed stood still for a whole 30 s period. In steady rotation this is the normal case, not a race:
everyone who is paused when A resumes was running while A was paused.

| Option | Verdict |
|---|---|
| Restart the attempt after a time proportional to its age | Loses half an attempt per event; useless for short periods |
| Large kernel socket buffers | Holds about 1 s of traffic, and only against SIGSTOP |
| A second connection for small messages | Doubles the sockets, and only against SIGSTOP |
| Repair the dealt sharings | Works for degree D, but not for pads of degree Q - 1 |
| **Seeds that the receiver derives from a pair key** | Built |
| **A further batch while one is blocked** | Built, for workers that pause in the middle of a deal |

A dealer may choose T shares of any sharing. The coordinator names up to T late workers, in the plan and in each pivot assignment,
and those get seeds from every dealer. They need no message at all. In the simulation, resumed workers finish within 7.5 s while the dealers are
paused for 30 s, and take over 30 s without the keys. It also saves 1% of the bytes. The independent review found that a key sent only
once could be lost with its connection; every attempt now sends it.

## Pivot owners

The specification has a last resort for a failed pivot: convert the slice afresh under T new terms. It is not built. Replacement owners
are workers with no role in that instance of the code, and there are at least S. If they run out, either an earlier owner resumes, or the
set of absent workers is stable and a new attempt succeeds. So this costs time, up to the stall timeout, but cannot starve a job. A
test with n = 6, one slow owner and two crashes reaches that state.

## Result

150 four-core machines, 42 million rows, two batches in flight, one pass each (`separate-machines.md`):

| Rotation period | Pass | Share of the fault-free rate |
|---|---|---|
| No pauses | 76.2 s | 1 |
| 1 s | 94.3 s | 0.81 |
| 5 s | 91.7 s | 0.83 |
| 30 s | 107.2 s | 0.71 |

No attempt was abandoned. My explanation for the 30 s case, not measured: when two consecutive sets together exceed 15, the group waits while
the resumed workers receive most of two attempts. Repairing their live wires would bound that, at about 7 layers' worth of bytes. It is not built.
