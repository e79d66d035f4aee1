# Availability of stored masks

**This design is not in the product yet.** `experiments/mask_availability.patch` has its code, tests and docs, and the text below
describes the patched system. [The state of the patch](#state-of-the-patch) lists what was tested.

## Problem

A site runs up to T workers of a group, and a restart discards a worker's masks. A mask was unusable once more than S / 3 members
lacked it, so one site's reboot doubled the bytes after the cutoff. An open job deleted all its masks 20 s later and began again.
Masks also needed `expected_row_count`, and no preparation started within a second of an arriving share or beside any other attempt.

Scripted simulations of 6 workers with S = 1 reproduce each (`tests/masks/test_availability.py`):

| Case | Unpatched | Patched |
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
- A batch skips a degraded object whose preparation still waits for paused members. That keeps the fix of the
  [wrong first rule](stored-masks.md#sizes-and-readiness).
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

What remains: with 5% of the workers paused at all times, a group that has lost a whole site's masks *after the seal* almost never has a
responsive quorum for them. Only masks of a lower degree, or an S above a site's workers plus the paused ones, would change that.

Pauses longer than the 60 s for which a preparation waits also remain a problem. With 2 of 9 workers (S = 2) always paused for 90 s at a time,
the patch changed nothing in two simulations. With the seal at 200 s, none of 12 batches used masks. With it at 265 s, all did, and one was abandoned.
In both, 36 objects were prepared for a need of 12.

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

## State of the patch

It is complete, and passes ruff and mypy. It was not applied because no time remained for the whole test suite.

| Tests | Result |
|---|---|
| The 14 new ones in `tests/masks/test_availability.py` | Pass, in about 40 s on one core. 11 fail with the unpatched coordinator. The test of the longer wait also fails with only that wait disabled. |
| `tests/masks/`: `test_simulation.py`, `test_preemption.py`, `test_store.py` | Pass |
| `tests/simulation/`: `test_early_batches.py`, `test_rotating_pauses.py`, `test_slow_disks.py`, the mask, role and degradation seeds of `test_schedules.py`, and the tests with masks in `test_disk_faults.py` and `test_faulty_roles.py` | Pass |
| `tests/scheduling/`: `test_attempt_state.py`, `test_group_memory.py`, `test_validation_slots.py`, `test_clock.py`, `test_fault_handler.py`. `tests/coordinator/test_view.py`, `tests/test_layering.py` | Pass |
| `tests/known_issues/test_pauses.py` | Its 3 expected failures remain. |
| On real processes: `tests/masks/test_processes.py`, `tests/scheduling/test_paused_jobs.py` | Passed before three later edits: the earlier heartbeat, the rule for missed heartbeats, and the condition for the delay. |
| Simulation seeds 300,006 to 300,021 | Stopped after 400 s without a result. |
| Everything else, including the fault histories, the CLI, `tests/unattended/` and the guides | Not run |

The patch changes one fault test: `tests/faults/workload.py` also waits for `degraded_coverage` to be 0, since `coverage` now includes degraded masks.

Next steps, in order:

1. Apply the patch, delete the first paragraph and this section, and run the whole suite and `interrupt_jobs_with_masks`.
2. On real processes, run a named job of at least 100,000 scores twice, read `job status`, and restart S workers before and after the seal. None of that has been done.
3. On capped links with 5% paused, measure the preparation's rate, the latency of uploads and repairs beside it, and whether masks that 6 to 10
   of 150 workers lack gain more than their blocked batches cost.
4. Masks that belong to one leader will need each object's own bitmap when an attempt is planned. `find_objects` returns them, and `add_masks` passes on only their intersection.
