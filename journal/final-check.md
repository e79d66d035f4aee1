# Final check of the promises

## Problem

Speed changes and new features had changed the code that the fault tests first checked, and their authors had edited
some of those tests. A model that had written none of it reviewed the edits and repeated the checks.
[Verification](../docs/verification.md) has the promises and the results. No check found a violation, so no source file
changed.

## Edits to fault tests

| Edit | Verdict | Action |
|---|---|---|
| A `paused` job may commit one more iteration (seed 1862). | The reason holds, but the check allowed any such commit, and `succeeded` at any time. | The commit must name, for the unavailable group, only objects that a quorum held when the job was first seen paused. Otherwise state and iteration must be unchanged. 400 outage schedules pass. |
| Rotating pauses start only after the workers have connected (seed 91). | Abandoning that attempt is right, but the case was no longer tested. | A directed test starts the pauses after 1 ms and requires the job to finish. |
| A host without power answers a window probe once it returns (seed 2758). | It corrects the TCP model. The same commit made such a host silent meanwhile, which is stricter. | None |
| A rotation's last pause ends with its fault (seed 373). | Timeouts count from the end of the last fault, so this was a bug in the injector. | None |
| Scheduler tests scale with the batches in flight. | Equivalent, except that no case blocked all batches and the spare any more. | `blocked_count` scales too. |
| Hidden upload names, and results only for holders with an upload. | The checker requires the hiding and the refusal, so it is stricter. The client test asserts the new rule. | The simulation compared a status with a prefix of the manifests. It now requires the exact manifests of some time during the request. |

## The backlog test

`test_job_finishes_within_the_backlog_limit_under_rotating_pauses[2000-2]` fails at 3de5f01, as reported. In that schedule
the largest backlog of several attempts was 1,632 bytes, below the limit of 2,000, so the system did nothing wrong. Passing
seeds exceeded the limit in only 2 to 9 of about 260 to 560 samples.

Now one worker reads no rows, and no batch can finish, until a backlog exceeds the limit. The pauses begin then. With five
batches, 40 of 40 cases passed at 3de5f01, and 39 of 40 on the later code: with a limit of one byte, seed 19 needed 157
virtual seconds against the timeout of 120. Five batches were my change, so I returned to the original four. The three
seeds of the test take 31, 55 and 77 s.

**Open: attempts thrash under a very low limit.** With a limit of one byte, 20 seeds take 31 to 140 s (46 to 109 s with the
original schedule), so a change to the schedules can make this test exceed its timeout. An abandoned batch restarts within
seconds, at the same concurrency, and is abandoned again. The oldest attempt always continues, so every job finished. Fewer
batches in flight after such a failure should help; it was not tried.

Commit cfb9fed subtracts a worker's send queues from the limit, down to zero, so that regime is now reachable with a real
budget. The rotation test still compared with the configured limit: seed 6 failed for that reason. The test
now uses the limit in force.

## Withdrawals

An open job's uploads no longer only grow, and a status hides other holders' names. The workload therefore gives each
withdrawable upload a row count that its holder uses nowhere else. The checker removes those from a status before its prefix
check, and checks each one's interval separately. In the simulation only seeds from 10000 withdraw, so older seeds keep
their scenarios. Half of those uploads are repeated with the same name and rows.

## Runs

| Commit | Check | Result |
|---|---|---|
| 619066b | 30 scenarios, seed 0 | All passed. 66 of 67 jobs had several batches per group; the other had no upload at its cutoff. |
| 619066b | Schedules 0:1000 and 10000:11000 | All passed |
| 619066b | Privacy audit | 205 of 207 had passed when my limit of 900 s ended it |
| cfb9fed | Privacy audit | 207 passed |
| cfb9fed | Schedules 0:1000 and 10000:11000 | All passed |
| cfb9fed | Scenarios, seed 100 | 22 of 30 passed and none failed. I interrupted the others or did not start them, for lack of time. |
| cfb9fed | Directed tests, guides and planted bugs | 444 passed |

The only source change between the two commits is the backlog limit. The machine's load average was between 35 and 305.
