# Finding a faulty worker without blaming a healthy one

## Problem

The first report of a failed check named the suspect. That worker was left out of one task only, and was taken back as
soon as the quorum needed it. Three reports without a suspect failed the job. But a report proves little: a dealer that
sends one wrong pad makes its *receiver* look wrong to everybody, and a faulty receiver points at healthy senders.

## Options

The counts are attempts of one task in the model of `tests/scheduling/test_retry_policy.py`: n = 150, S = 15. They are
not times.

1. **Exclude a worker that several receivers name in several attempts, after a repair of its inputs.** This was the
   original design. A dealer that always corrupts its message to one receiver, and then to the next, got 16 healthy
   workers excluded, and the job paused.
2. **Count reports per worker over the whole night.** Not built: transient faults would add up to an exclusion.
3. **Blame a worker without which attempts succeed.** Not built. It would name faulty dealers and receivers too, but a
   series of transient faults, each followed by a success, blames whoever happened to be omitted.
4. **Option 1 with a cross-check (chosen).** Further attempts omit as many other workers as the quorum allows, in turn,
   and keep the suspect. It is excluded only if it is still named after everybody else has been omitted twice. The same
   sweep finds a working quorum when nobody is named, as in groups with E < 2.

| Permanent fault | 0 down | 8 down | 14 down | 15 down | Excluded |
|---|---|---|---|---|---|
| Wrong stored share | 3 | 3 | 3 | 3 | Nobody; the share is repaired |
| Faulty sender | 24 | 46 | 274 | keeps retrying | The sender; with 15 down, nobody |
| Dealer with one victim | 9 | 13 | 67 | keeps retrying | Nobody |
| Dealer with random victims | 9 | 14 | 105 | keeps retrying | Nobody |
| Faulty receiver | 3 | 3 | 4 | keeps retrying | Nobody |
| No report locates it | 9 | 13 | 67 | keeps retrying | Nobody |

The last four depend on the faulty worker's index, here 77. The group remembers which omission helped, and each later
task tries half of it first. After five more tasks, the second attempt omitted only the faulty worker. The coordinator
logs that set.

## What the simulation found in the first version

The model passed at once. The simulation, with 3 to 10 flips in a job of a few seconds, did not.

| Seeds | Fault | Cause | Change |
|---|---|---|---|
| 100005 and 4 more | The job hung for ever. | A worker that had just paused still counted as responsive, so a retry omitted a running one. The stall timeout does not run without a quorum. | An attempt that needs an omitted worker is abandoned after 8 s, and the next one omits fewer. |
| 100055 | A dealer's victim was excluded. | Inferred from the log: a transient fault hit the one attempt without the dealer. | Two sweeps in place of one: 24 attempts in place of 14. |
| 100039 | The same. | A repair had no sender to spare, which counted as a finished sweep. | The cross-check is waived only if S workers are down. |
| 100041 | Deadlock. | Worker 3 had discarded its inputs, their repair used worker 6's wrong share, and worker 6 could not discard before worker 3 was restored. | Repairs ignore a suspect's shares. Lowering the number of copies that must remain was tried first; it did not help, and was reverted. |
| 100127, 100159 | Deadlock. | A repair could not omit the suspect, or its only target was the faulty worker and it stayed first in the queue. | Workers that do not send can be omitted, and a repair that keeps failing goes last. |
| 100059, 100063 | A valid upload was rejected. | Five attempts in a row failed. | At least 10 attempts, and two sweeps. |
| 100305 | The job paused. | With S down at n = 6, two transient faults made a healthy worker discard its copy. One of the 4 left was wrong. | Leaving only `D + 1 + E` copies takes four namings. That made it rarer, not impossible, so the other copies are now checked before such a discard (`mixed-faults.md`). |
| 100465 | The job paused. | With S down, one wrong stored element reached only one king, so nobody was named. | With S down, a worker that one receiver points at in four attempts has its inputs restored. Exclusion still needs several receivers. |
| 100145 | The job paused. | An object had Q copies, one down and one wrong. The other 3 are too few for a checked repair at n = 6. | None: that is S + 1 lost copies. I narrowed the fault; the independent check restored it (`mixed-faults.md`). |

Two more came from other tests. With E = 0 the sweep omitted the only further answer, and inconsistent rows got a stored
result. And one flipped bit in one worker's copy of a validation's verdict rejected a valid upload; three workers must
now report it.

## No exclusion with S workers down

At first, a worker that five attempts named was then excluded on the reports alone. Five attempts take about 3 s. So with S dead
workers, a fault of that length paused the job until an operator acted, and a dealer's healthy victim could be the one excluded.

An exclusion cannot help there, because the group needs that worker either way. The suspect's inputs are now restored again
after every three namings, and the first attempt after the fault succeeds. The price is that a worker which stays wrong keeps
taking part, every 5 s, in attempts that fail their checks. It is excluded once another worker returns and the cross-check
has run. The alternative, an exclusion that a periodic test lifts, is the same readmission with more states; I did not build it.

## Limits

- With S workers down nothing can be omitted, so there is no cross-check, and the job is paused while the fault lasts.
- A faulty worker that no report names is never excluded. It costs each task one failed attempt.
- The task waits while its suspect is cross-checked. With 14 of 15 down that takes 274 attempts.
- A dealer's victim can be a suspect, and have its inputs repaired, until the sweep omits the dealer.
- Evidence is per task, so a worker that fails only some attempts costs time and is not excluded.
- An exclusion has no copy on the workers. After a loss of the metadata the worker is found again.

## Unvalidated inputs

A holder can cause any report about a staged upload, or about a job of release 0.1.0. Such reports blame nobody, and no
copy is discarded, because the other copies may be the wrong ones. A validation is given up after 23, 24, 24 and 10
attempts with 0, 8, 14 and 15 down. Jobs with E = 0 all count as unvalidated. They get no sweep, and fail after three
attempts that point at nobody. Other jobs never fail on a failed check: they report `paused`, and keep retrying.

## The same policy for repairs, and two older faults

Tasks and repairs had separate retry loops, and `Attempt.run` mixed the clock, the policy and I/O. `AttemptState` and
`RetryPolicy` now have neither clock nor I/O, and both loops use them.

**Attempts thrashed under a very low backlog limit.** An attempt that the limit loses now halves the number of batches in
flight, and each finished batch adds a quarter. The simulation with a limit of one byte, 12 seeds, a job of 12 batches:

| | Lost attempts | Virtual seconds | Median |
|---|---|---|---|
| Without | 22 to 53 | 41 to 72 | 65 |
| With | 4 to 6 | 24 to 66 | 46 |

**The pause reason could omit the failing links.** A coordinator published the last stall of a job. It now prefers a
stall that names links or workers, and a later, vaguer failure of the same task does not replace it.
