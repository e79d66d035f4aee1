# Checking slices with recorded histories

## Problem

A slice may have several runs at once, and a leader that was given up may resume at any step. A run that is counted twice
gives a wrong result. A run that is mixed with another, or that reuses its pads, may give a correct result and a leak.
The seeded simulation could not show either: its batches have at most 8 blocks, which is one slice. Its
schedules passed on the first version of slices, which had the four faults below.

## Options

| Option | Result |
|---|---|
| The in-memory network of `tests/support/` | It has no heartbeats, timeouts or send queues, so a takeover there is not the real one. Not used. |
| The whole simulation with the smallest slices | 5 to 10 s for the longer schedules, and a fault cannot be aimed at a step. Kept for 20 seeds. |
| Real workers, mesh and attempts in virtual time, under a coordinator that only repeats one batch | About 0.5 CPU seconds per history at n = 6. Chosen. |

A *point* is the opening of an epoch, a hop of its deal, its agreement, the start of a run, a step, or the selection. The
first leader or anchor to reach it gets one of 11 faults: a pause, also within a hop; a kill; five cuts, also one way; a
reset of connections; or one lost frame in either direction. The fault lasts until the batch has finished; or it ends
during the second run, so that the victim resumes as a zombie; or S other workers are down, and it ends within 12 s.

The checker reads only messages, decisions and stored objects:

- Each epoch is agreed once, with whole sets of anchors. Each epoch and leader starts one run.
- The selection has one finished run of each slice. All stored shares decode to the reference.
- All replies to a step lie on one polynomial, including the late ones that no leader decodes. So do the dealt shares.
- A reply follows every earlier dealing of its own run, and a dealing follows a quorum of replies.
- Runs open identical shares exactly if they have the same slice. No seed and no padded reply occurs twice.
- With S <= T, only a worker that replied to a step gets shares of it. A new epoch gives a known paused worker only seeds.

It detects each of 12 planted bugs by the expected rule. It sees a reused pad only if the inputs are equal too; the
[rank tests](privacy-audit-of-slices.md) cover the rest. A wrong guess: it first required different pads for different
leaders, and flagged 3 of 710 histories. With T = 1 the pad code is a repetition code, so equal pads are correct.

## Counts

`python -m tests.slices` runs every combination. No history broke a rule. Times are virtual seconds for one batch, which
takes about 1 s without a fault at a latency of 10 ms.

| n, T, S | Batch | Histories | Runs | Messages | Median, maximum s | Abandoned attempts with slack, with S others down |
|---|---|--:|--:|--:|--:|--:|
| 6, 1, 1 | 8 blocks, two epochs | 1,617 | 15,172 | 5,277,139 | 1.9, 22.8 | 3, 444 |
| 9, 2, 2 | 8 blocks, stored masks | 1,419 | 13,448 | 6,533,756 | 1.5, 14.3 | 0, 349 |
| 7, 1, 2 | 6 blocks, every second case | 809 | 5,838 | 2,725,091 | 1.6, 15.2 | 0, 221 |

No pause cost an attempt. 814 of the abandoned ones are retries, once a second, while S + 1 workers were dead. A leader that
sends heartbeats but is cut off from its peers costs about 4 s, and a paused one about 1 s. With S others down, one lost
frame can cost the attempt, and about 10 s.

During a pause of 600 s with 30 batches, the peers never held more for the paused worker than in the first two batches.
The bound is the end of each attempt: without `Mesh.discard` the same test sees the queues grow.

## Faults found

All four concern progress. Reading the code suggested the first three, and tests then reproduced them.

| Fault | Evidence | Fix |
|---|---|---|
| Two attempts each waited for leaders that the other's dead runs occupied, and a waiting attempt has no timeout. | Three batches, with connections reset for 4 s: 1 of 10 seeds never finished, and 3 took 38 to 41 s. After the fix all took at most 19 s. | An attempt counts as queued only behind one that advances or does not wait itself. |
| Runs went to workers that had not reached the slices. They were always the least loaded. | The agreement's model needed further runs without any fault of a leader. | Only workers that have reported may lead. |
| A follower lost a request that overtook a dealing, and the leader never repeated it. | Random delivery orders with S followers paused stopped a run. | The follower compares step numbers. |
| The first frames of each futile takeover reset the stall timeout, and a stall in slices named no links. | With S + 1 workers cut off, the job showed a pause after up to 25 s, and the links after up to 41 s. Now it shows both within 12 s. | Only a completed step of a takeover is progress. A blocked leader reports whose replies it lacks. |

## The supply of masks

Before the last upload, the number of objects assumed equal batches. The seal then tapered them and cut them at segments, so at
n = 30 it was too low for 4 of 7 job sizes, by up to 2.2%. A shortage of one object makes a whole batch compute its masks.

The count is now an upper bound over all positions of the segments' ends: the smaller of each batch's largest count, and of
all units plus each batch's largest remainder. With 40 uneven holders, k = 64 and 10 million to 1 billion rows, the
batches need 96.8% to 100% of the objects, and 95.1% to 98.8% of their units, at n = 30 and 150. These figures come from the
planner, not from runs. In the simulation, every prepared object was used under pauses of 1, 5 and 30 s, if the
preparation ended before the seal. A seal during the preparation discards the running attempts: with socket buffers of
256 bytes, four such jobs used only 38% to 57% of the objects that they had started.

Batches are now equal. Masks planned for the block limit gave smaller batches too few slices, so I compared three sizes in the planner,
at n = 100, k = 64 and 10 million to 1 billion rows. An epoch has 80 slices. At n = 150 the rotation code's period gives one format for all three.

| Format planned for | Slices of a mean batch | Prepared units beyond the need |
|---|--:|--:|
| The block limit | 56 to 78 | 2.1% to 4.3% |
| The mean batch | 80 | 3.7% to 5.0% |
| The mean batch and one segment (chosen) | 78 to 79 | 2.7% to 5.1% |

The number of preparations was fixed at 8, and a resumed worker runs all of them at once. With a budget of 1 GiB that was
predicted to take 1.9 budgets. It now follows from their predicted memory, between 4 and 16.
