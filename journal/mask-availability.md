# Availability of stored masks

## Problem

A site runs up to T workers of a group, and a restart discards a worker's masks. A mask was unusable once more than S / 3 members
lacked it, so one site's reboot doubled the bytes after the cutoff. An open job deleted all its masks 20 s later and began again.
Masks also needed `expected_row_count`, and no preparation started within a second of an arriving share or beside any other attempt.

Scripted simulations of 6 workers with S = 1 reproduce each (`tests/masks/test_availability.py`):

| Case | Before | After |
|---|---|---|
| S workers restart, and the job is sealed before any new preparation | 0 of 3 batches use masks | 3 of 3 |
| Least coverage while an open job replaces its 3 objects | 0 | 1, or 2/3 with an exhausted disk budget |
| Coverage after 6 s with an upload every 0.5 s, with or without one worker paused | 1/6 | 1 |
| Coverage in the status while one worker lacks the masks and another is paused for 10 s | 0 | 1 |

**Nothing was measured at n = 150, on capped links or for time.** The statements on the main job below are predictions.

## States of an object

One rule served three purposes: whether a batch takes an object, whether an open job needs another, and whether to delete it.
They are now separate (`coordinator/masks/availability.py`). *Present* members have responded in the last minute.

| State | Condition | A batch | An open job |
|---|---|---|---|
| Complete | A present quorum stores it, and at most S / 3 present members lack it | Takes it first | Keeps it |
| Degraded | A present quorum stores it, and more lack it | Takes it if that quorum is responsive | Replaces it, and then deletes it |
| Unavailable | It has a quorum only with absent members | Cannot take it | Replaces it, and keeps it in case they return |
| Lost | More than S present members lack it | Cannot take it | Deletes it after 20 s |

- S / 3 remains the threshold for a replacement. With 0, one worker's restart would repeat a preparation of hours.
- Replacements made during an outage lack the absent site, so they are degraded when it returns. That is why the originals are kept.
- With an exhausted disk budget, the objects of one attempt are evicted at a time, those on the fewest workers first.
- A batch skipped a degraded object whose preparation still waited for paused members. That kept the fix of the
  [wrong first rule](stored-masks.md#sizes-and-readiness), until [those members could join it](#members-that-are-behind-in-a-preparation).
- Single use needed no change, because it never depended on the coordinator's choice. A worker that was silent during a batch keeps
  its copy, but at most S do.

## A pause during a batch

If S workers lack a batch's masks, every other worker is needed, and a pause blocks it.

| Option | Verdict |
|---|---|
| Repair the shares inside the attempt | Not built. The F_p part has the product degree, so Q senders would serve each target. It also depends on the mask's form. |
| Convert the remaining slices directly | Not built. An attempt's program has one conversion, and the omitted workers have none of its pads. It is the only option here that removes the abandonment. |
| Always wait | Rejected earlier: 32.2 s instead of 11.1 s for a pause of 30 s ([the bug](bugs/pause-abandons-batch-with-masks.md)). |
| Use only masks that every member stores | Rejected: it is the problem above. |
| **Wait while other batches advance** | Chosen. The links are busy, so the wait costs only the batch's memory. It is limited to 60 s, and to 8 s in an idle group. |

The first test of this failed: the batches that started after the pause took masks too, because a paused worker counts as responsive for 3 s.
They were all blocked, so the group had no other work. The selection now ignores workers that have missed one heartbeat, if a quorum remains.

Seed 50011 then abandoned a batch under rotating pauses, on some traces only. A worker had not caught up with a preparation on its slow link, and was paused again
when a batch took those masks. They had a responsive quorum only until the pauses rotated. A batch now takes degraded masks only if the members that lack them and the
paused ones are at most S together, counting twice one that is both. A first version waived that while more than S had missed a heartbeat, and seed 30011 failed
while a resumed worker caught up. A pause that begins later can still abandon a batch.

What remains: with 5% of the workers paused at all times, a group that has lost a whole site's masks *after the seal* almost never has a
responsive quorum for them. Only masks of a lower degree, or an S above a site's workers plus the paused ones, would change that.

## Members that are behind in a preparation

The rules above all chose *whether* to run a batch without some workers, and seed 50011 kept finding a trace on which the choice was wrong. But a pause destroys nothing.
The worker's frames of the preparation are queued, so it lacks the mask only because the batch does not wait for it, and because the first task of the job ended that preparation.

| Change | The test that failed without it, in `tests/masks/test_availability.py` unless named |
|---|---|
| A batch includes the members that still run the preparation of its masks. `take_masks` waits while this worker runs that preparation. | A worker misses 10 s, and must replace a paused one in the first batch. |
| After 60 s a finished preparation ends only if a task waits for memory, and no running batch has its masks. It ended for any task. | The same after 70 s, with memory for one batch |
| Degraded masks are judged by the pauses of the last minute too. The current count is 0 for 0.3 s after each rotation, and seed 50011 started a batch 0.2 s after one. | A batch starts between two pauses. |
| An attempt that a new one could replace waits for as long as it has run, from 8 to 60 s. A block of 8 s had ended all batches of a group together, since none then advances. At full size each has run for up to 100 s. | `tests/scheduling/test_attempt_state.py` |

Single use is unchanged: a worker still deletes a mask before it deals, and nothing is opened before Q have dealt. A mask that a late worker stores after its batch has ended is on at most S workers.

| Not built | Reason |
|---|---|
| Repair a restarted worker's shares in the memory of the batch | The F_p part has the product degree, so every holder must send. That is about 30% more traffic for each batch (an estimate), and the repair itself blocks on a pause. |
| Start a batch without masks beside the blocked one | It needs more memory than the blocked batch holds, and the finished slices are lost all the same. |

## Pauses longer than a minute

A preparation waited 60 s for paused members. With 2 of 9 workers (S = 2) always paused for 90 s at a time, every object lacked two workers, and was
replaced by one that lacked two others. Only an object on all workers is useful then.

| Option | Verdict |
|---|---|
| Replace an object only by one on more workers | Stops the waste, but leaves no usable mask. |
| Always wait longer | A waiting attempt keeps its memory, so one long pause would stop a preparation of hours. |
| **Wait up to 10 minutes, unless a task or a first preparation needs the memory** | Chosen. Replacements wait their turn, and so reach every worker. |

| That simulation, with a need of 12 objects | Before | After |
|---|---|---|
| Objects prepared | 36 | 12 |
| Batches with masks, with the seal at 200 s | 0 of 12 | 12 of 12 |
| With the seal at 265 s | 12 of 12 | 12 of 12 |

A job whose first preparations exceed the memory still prepares twice what those pauses miss. If absent workers return within the 10 minutes,
up to 16 attempts' replacements remain as spares beside the originals.

## Preparation beside uploads

Uploads of the main job are about 0.44 TB, and their validation about 15 times that, against some 300 TB of preparation (counts).
So yielding to every arriving share saved the uploads little and could cost the whole preparation. Now preparations yield only
when a validation waits for a slot or for memory, which is when they would delay the seal. Beside any other attempt, one runs at a time.
A duty cycle of one half was considered, and dropped because it would halve the rate for one slow holder.

The delay between preparations used to grow to 60 s whenever paused members missed one. Now it grows only if the result is
unusable, or if the job has all its objects and the replacement is degraded too.

## The default size

The coordinator writes the previous job's row count into `expected_row_count` at the creation. The stored format is unchanged, all
coordinators derive the same format of masks, and deleting the previous job changes nothing. Deriving it at each use would have none of these properties.

- The previous job is the newest sealed one of that name, whatever its outcome. Row counts are already in every status.
- No margin is added: an open job prepares more as soon as its rows exceed the count, and a shortfall costs in proportion.
- Below 100,000 scores per pass there is no default. That limit is a judgement: at k = 64 and n = 150 it is about 25 MB saved per pass in the whole group.

## The status

`coverage` counts the objects of a present quorum, so rotating pauses no longer make it alternate with 0. `cutoff_coverage` extrapolates the
objects that the answering coordinator first saw in the last ten minutes, so it needs no metadata. In the simulation it predicts 0.5 within 0.05 from a
coverage of 0.25. It does not foresee the end of a running job: until then it is too low.

A first version let `maximum_coverage` fall after each eviction, because the inventory arrived up to 0.5 s before the heartbeat with the
freed budget. A client then took the preparation for ended. A worker now sends that heartbeat first.

## Independent test

A model that had not written the change tested it on real processes, through the CLI and the Python client: 10 workers, T = 1, S = 2, k = 16, and
four nights of one named job with 8,200 to 30,200 rows. It ran without engines, with two engines per worker, and with every attempt forced into an engine.

| Night | Result |
|---|---|
| The first, without `expected_row_count` | No masks |
| Two workers always paused for 5 s, and 11 uploads in a row | The previous night's row count, a coverage of 100%, and masks in every batch |
| Two workers restart, and two others just before the seal | The coverage stayed at 100%, with the part being replaced in the status. Masks in every batch. |
| Two workers restart after the seal | Masks in every batch |

All 12 jobs had the reference's centers. In the run with forced engines, the workers logged each mask that they took: each of 99 served one attempt.
There, the job after the four restarts took 42 s instead of about 17 s, without an abandoned attempt. The cores were shared, and a repetition took 21 s against 19 s.

The fault histories now also wait for `degraded_coverage` to be 0. That is the condition that they had before, since `coverage` then excluded degraded masks.

Three faults were found and fixed: the long and the rotating pauses above, and too few objects if no upload fills a segment, which gives fewer and larger batches than were planned.

Not measured: on capped links with 5% paused, the preparation's rate, the latency of uploads and repairs beside it, and whether masks that 6 to 10
of 150 workers lack gain more than their blocked batches cost.
