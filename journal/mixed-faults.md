# Checking the promises under mixed faults

Written and run by a model that did not write the system. All runs shared one 32-core machine, at a load of 8 to 135.

## Problem

The checks against corruption, upload validation, agreed time, withheld centers, stored masks and moved batches each had
tests of their own, but had hardly run together with crashes. Reading the harnesses showed a larger gap: the histories use
groups of 7 with S = 2, which have no surplus answers, and 29 of 30 simulated groups below seed 100,000 had fewer than
two. Nearly every crash test therefore ran a layout that production does not use.

## Options

| Option | Decision |
|---|---|
| Move the old scenarios and seeds to E = 2 | No. They cover jobs of release 0.1.0, and the regression seeds would change. |
| Run every scenario in both layouts | No: the histories already took 2,438 of the suite's 7,008 test-seconds. `soak --checked` does it on demand. |
| Keep the old ones, and add scenarios and seed ranges with E = 2 and two jobs at a time | Chosen. The drawn scenarios of 800 old seeds were compared before and after, and are identical. |

## Findings

| Finding | Evidence | Outcome |
|---|---|---|
| A healthy suspect discarded a copy that the repair of a wrong one needed, and the job paused with only S workers down. | Seed 100957. A directed schedule hung with 8 of 8 seeds. | Fixed: a discard that would leave only D + 1 + E copies follows a trial repair from them. 0 of 8 hang. |
| With S workers cut off from their group but not from the coordinator, each retry after a failed check omitted a healthy worker and stalled, for ever. One inconsistent upload kept the job from its seal. | Seed 50143. A directed schedule hung with 3 of 3 seeds. | Fixed: after such a stall, several attempts omit nobody. 0 of 3 hang. Rounding the omissions down to none was rejected unbuilt, because a faulty dealer would then never be avoided. |
| Of Q copies, S down and one wrong leave too few for a checked repair if n = 3 S + 3. | 17 of the 19 failures that were analysed, of 21 in 173 schedules; all had n = 6. | A limit. A repair with E = 1 would work, but it corrects an error, which the protocol forbids. |
| With S down, a worker with a wrong stored share and two flips of its own in one task was excluded. | Seed 101317 at commit 1f2bfa0 | Fixed later: nobody is excluded without a cross-check ([fault-location.md](fault-location.md)). |
| Under 5 s rotating pauses, each validation attempt of an inconsistent upload took up to 16 s, and delayed the seal. | Seed 50073 with masks and a later seal | A limit; it costs time only. |
| An attempt that omits a paused worker without its masks is abandoned at the next rotation. | Seeds 50011 and 50051 with masks | It costs time only. |

The fault `corrupt_stored_shares` had been narrowed to objects that every member holds, after it made seed 100145 pause.
That hid the third finding, also for larger groups, which must pass. The fault is whole again. The simulation restarts the
stopped workers only if fewer than D + 1 + E correct copies were ever written to the running ones, so a copy that the
system discards is no excuse.

## Checks that had become looser

- A closed but unsealed job could list withdrawn uploads, and a sealed job could become unsealed. Both are violations again.
- Any failed check was accepted in a schedule with an invalid upload. It is now accepted only in a validation.
- A worker with any flip was exempt from storing identical shares. Now only one with a flip in its arrays is.
- `skew_coordinator_clock` allowed a cutoff to be wrong by an hour. It now allows 1 s.
- The planted bug `ignore_tags` gave no wrong result once dealt coordinates were checked. It now disables that check too.

## Runs

| Commit | Run | Result |
|---|---|---|
| 1f2bfa0 | The whole suite, 6 pytest workers: 20 min and 195 CPU minutes | 2,706 passed and 2 failed: a refusal of Spark's quoting that did not name it, and a test that left connections open |
| 1f2bfa0 | The reproduction scripts of 7 faults of release 0.1.0 | All pass. Of 54 jobs with a flipped bit, 20 of them with S down, none was wrong. |
| About 7c15d6d | 280 schedules from seeds 50,000 and 200,000, with 4,093 faults | No violation |
| 9af7ade | 12 histories in groups of 9, seed 1: 22 jobs, 4.5 million labels | No violation |
| 9af7ade | 220 schedules with masks and later seals; 1,200 masks used | No reuse and no wrong result; the last two findings |
| 60c80fe | 30 schedules with 8 faults each, in which 7 batches moved | No violation |
| About 7df75cd | 90 schedules from seed 300,000, with 2,386 faults; 275 masks used | No violation of the system's |
| 7df75cd | 1,323 schedules from the five lowest ranges, with 7,954 faults | Seed 50143 hung |
| 7df75cd | All 37 scenarios and 7 tests with planted bugs | No violation; `ignore_tags` went undetected |
| 9289f25, with the second fix | All 362 tests of the simulation, and 8 scenarios, the 7 with E = 2 among them | Passed |

Two failures were the harness's own. Faults meant for a job's attempts started during the preparation of masks, which is
now a phase of its own. And seed 300006 revoked a worker when no spare was left.
