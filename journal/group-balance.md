# Copying batches to the faster group

## Problem

Rows stayed in the group to which they were uploaded, and every pass ends with an update that needs all groups. On 150
machines a group with 15 paused workers sent 80 MB/s per worker, against 150 without pauses, so the other group would be
idle for almost half of each pass.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Move or copy | Copy, with the transfer that totals and centers use. The source keeps its rows. | Moving: the rows must come back when the other group slows down, and a lost copy would lose acknowledged data |
| Who runs a copied batch | Both groups have the task, after their other batches and from opposite ends. The first result counts. | An owner per pass: it needs a prediction, and a hand-over when the owner stalls |
| Duplicate work | A coordinator lists the shared tasks in their first attempt in its leased record | A stored claim per batch: it outlives a stalled group and needs its own recovery |
| When to copy | Once the receiver has finished half of its rows, while it would finish the batch before the source, at their speeds in this pass | When the receiver is idle: it then waits for each transfer, which a slow source sends |
| The groups' speeds | Their times for the same number of rows | The rows finished at one instant, as at first: concurrent batches of slices finish together, so a lead of a second looked like 6 batches against 3, and caused a copy |
| Totals | A gather's key is a digest of the batches that it adds | The group's index, as before: a batch whose result was lost may run again in the other group, and would count twice or not at all |
| Labels | They stay in the group that computed them, which the commit names | Transferring them back: one more attempt at the end of every pass |
| Failed transfer | One attempt, no suspect, and a delay that doubles up to 5 minutes | The retry policy of tasks: it discards inputs and excludes workers, for optional work |
| Lost metadata | Copies are forgotten, made again if useful, and deleted with the job's rows | Records on the workers: nothing depends on a copy |

The rejected options were not built. A transfer gives the receiving group a fresh sharing from extracted pads, so T
colluders in each group learn nothing; tests/privacy/test_rank.py checks that for shares sent to two groups.

## Measurements

`python -m tests.balance`, in the simulation: two groups of 6 workers with T = S = 1, 60 batches per group, 3 passes, and
an uplink that every frame occupies for the same time. Times are virtual seconds from the first batch to the last. The
difference is the largest between the groups' finishing times in any pass, relative to the later one.

| Second group | Seeds | Without copies | Difference | With copies | Difference | Copies |
|---|---|---|---|---|---|---|
| Equal | 1 | 277 | 1.4% | 278 | 1.0% | 3 |
| S paused, rotating every 30 s | 1 | 299 | 9.6% | 287 | 1.2% | 4 |
| S paused, rotating every 5 s | 3 | 345 to 350 | 25% | 309 to 310 | 2.2% | 10 |
| Links 1.5 times slower | 3 | 410 to 411 | 34% | 334 | 1.3% | 15 to 16 |

With slower links the ideal is 1.2 times the equal groups' time, or 333 s. Nothing was measured on separate machines.

With 6 batches per group and a home group 4 times slower, I expected a gain of over 20% and measured 16%. The update runs
in the home group and is not shortened, three batches always stay with the source, and in one pass the slow group took
the last shared batch half a second before the fast one was free.

## Limits

- Only jobs with E > 0 are copied: a transfer would turn unvalidated, inconsistent shares into consistent ones.
- A batch has at most one copy, and the home group is its source or its receiver, because only it is connected to all
  others. With three or more groups the balance is therefore partial.
- A receiver must keep as much disk free as the job's rows occupy on it. Copies stay until the job's rows are deleted.
- A copy does not replace lost source rows: the job fails as before.
- Masks are prepared for a group's own rows, so a group that takes batches runs out of them sooner.
