# Fault testing on real processes

## Problem

The system ran end to end, but no fault had been injected into real processes. The harness in `tests/faults/` was
written by a model that had not written the system, from the design and the docs.

```sh
pytest tests/faults -n 8                                  # every scenario once, and the planted bugs
python -m tests.faults.soak --output-directory DIR --seeds 10 --processes 4 [SCENARIO ...]
python -m tests.faults.workload --profiles DIR --history FILE --seconds 300 --seed 1   # any cluster
python -m tests.faults.checker FILE
```

## What is promised, and the check for it

| Promise | Check |
|---|---|
| 1. An acknowledged upload is saved and survives S losses | It is in every later status, and its rows are in the results. |
| 1. An upload is wholly in or wholly out, never twice; a retry returns the receipt, even after the seal | Every status lists a prefix of the final uploads, without duplicates. No acknowledged upload is later refused. |
| 1. The cutoff is atomic; an unknown outcome is never reported as a refusal | Every status of a closed job has the same uploads. A refused upload, or one begun after the closing, is absent. |
| 2. Reads are linearizable | No status or download is older than a read that completed before it began. Clients prefer different coordinators. |
| 2. Results never change or vanish | Repeated downloads are equal. After the faults, each holder reads each iteration of each job. |
| 2. Holders see only committed iterations and their own labels | The labels' names and lengths are the holder's included uploads. The administrator gets no result. |
| 3. Bit-identical to Lloyd | Every download is compared with the checker's own quantization and integer Lloyd. |
| 4. Privacy | Not observable by clients. The checker prints `NOT CHECKED`; the privacy audit covers it. |
| 5. Iterations finish with at most S workers down | A job commits inside each `progress` window, while the fault is still in effect. Every job ends. |
| 5. With more, the job pauses and resumes | A `paused` window has that state and at most one commit, whose objects may have been stored before. |

The design also promises that pauses alone never abandon an attempt, that late workers can fetch the agreed deals, and
that repair is small and not needed to finish a job. Logs and `benchmarks/repair.py` cover those below.

## Design

- **History.** Each operation has an `invoke` and a `complete` line, so a killed client leaves an unknown outcome. The
  rows are in the file, so the checker needs nothing else. No search over orders is needed: a job's observable state
  only grows, so each read is compared with the maximum of the reads that preceded it.
- **Cluster.** Two groups of 7 (T = 1, S = 2), a spare, 2 coordinators and 3 etcd members. With Q = 5 and D = 2, S
  losses out of Q copies leave exactly D + 1, so there is no slack that could hide a lost copy.
- **Triggers.** Faults follow the clients' operations, not a timer: during an upload, a seal, a running pass or a
  download, or directly after a client sees a commit. A protocol stage is hit at random, not selected.
- **Patches.** A `sitecustomize` module patches the processes for a skewed clock, replayed frames and planted bugs. A
  patch whose target was renamed stops the process, so it cannot become a silent no-op.
- **Full disk.** `RLIMIT_FSIZE = 0` fails every write without privileges. It gives `EFBIG`, not `ENOSPC`, and does not
  exercise the free-space check. SIGKILL of every process keeps the page cache, so it is not a power loss.

Wrong guesses in the harness:

| First version | Result | Change |
|---|---|---|
| Up to 16 bits of precision in the scenarios | About 16 s per iteration, against 3 s at low precision | The scenarios use 4 and 6 bits; the standalone workload uses 4, 10 and 16. |
| The seal and the racing uploads each start after a random delay of up to 0.4 s | 149 of 150 uploads were refused, so there was no race | The seal is sent when one upload has stored its last segment. |
| The seal trigger matched any `seal_job` | It sometimes fired on the repeated seal of a running job | It requires an open job without a cutoff. |

## Planted bugs

Each runs under a scenario that passes without it.

| Bug | Defenses that had to be disabled | Verdict |
|---|---|---|
| Tags ignored | Attempt id, digest, surplus-answer check, row count check | Promise 3: results differ from Lloyd. |
| Acknowledgement before the quorum | The client's quorum, the coordinator's receipt count and its inventory check | Promise 1: the acknowledged rows have one copy left and never reach a result. |
| Commit before storage | The worker's durable write before it reports | Promise 2: committed iteration 1 is unreadable after SIGKILL. |

With only the row count check left, the jobs with ignored tags failed before their first commit.

## Findings

One run of 28 scenarios and the planted bugs took 6 min 12 s and 59 core-minutes with 8 pytest workers, on 12 cores of
a machine with a load average near 100. Its scenarios had 62 jobs, 277 committed iterations and 3,051 downloads. Of 61
uploads whose first outcome was unknown, 50 were finally included; of 186 that raced the closing, 27 were.

No history of the unpatched system violated a promise. Two defects cost up to a minute each, which the checker
tolerates; they showed in the timelines.

### Dropped early frames (fixed)

- **Symptom.** With S workers rotated every 1 or 5 s, iterations of 3 s stalled for 45 s or more. With replayed frames
  the job was `paused` with "2 links between workers fail", although no link had failed.
- **Cause.** A resumed worker reads its peers' socket backlog before the coordinator's plans. Frames without a plan
  were kept up to half the memory budget, and then dropped silently. The backlog of ended attempts filled that
  limit, so frames of the live attempt were lost too: in one run, two workers each dropped 6,347 frames of 23 attempts.
  It needs a memory budget that is small against the socket buffers.
- **Fix.** The limit is at least 8 MiB per group member. The next 6 runs, which logged drops, had none.

### Deals queued in a paused dealer (open)

- **Symptom.** S workers resume, S others are paused at the same moment and stay paused. The attempt stalls, and is
  abandoned after 60 s with "made no progress". The next attempt succeeds. It stalled in 3 of 3 runs of
  `replay_messages_with_pauses`
  after the fix above, whose repeated frames fill the socket buffers.
- **Cause.** A temporary log line showed that the resumed workers lacked the deals of the newly paused dealers. Those
  deals were still in the dealers' send queues, behind the backlog. Only the dealer has a deal, so a late worker cannot
  fetch it, and the group has fewer than Q usable members until the dealer resumes.
- **Prediction.** Deals of full-size batches exceed the socket buffers, so most rotations will stall the running attempt
  until those dealers resume, or for 60 s.
- **Options, not tried.** Abandon the attempt after a time proportional to its age when a responsive worker reports
  that it lacks the deal of a silent dealer; or relay deals, encrypted for their receiver, through other workers.

### A fast clock closes jobs early (by design)

Any coordinator seals a job whose cutoff has passed on its own clock. With one clock 3 s fast, jobs with a near cutoff
failed with "no rows were uploaded before the cutoff". No acknowledged upload was lost, but such a job cannot be retried.

## Repair

`python benchmarks/repair.py`: one group of 48, T = S = 5, 200,000 rows, d = 32, k = 64, one run. All three results
equal the reference.

| Quantity | Bytes |
|---|---|
| One assignment pass (the mean of a pass with totals and one without) | 6,543,417,164 |
| Repair of S wiped workers | 198,673,888, or 3.04% of a pass (target: at most 5%) |
| Repair while the job finishes with S workers down | 0 |

## Slices

A model that had written none of the code ran the histories on slices for the first time. For most runs, the machine's 32 cores had a
load average of 160 to 240, so the faults met overloaded processes, and the times say little.

### What the old histories missed

Their budget of 768 KiB gives each batch one slice. `interrupt_slice_roles` cuts each batch into 14, which is two epochs at n = 9. It runs
with T = 2, and with T = 1 and stored masks. A victim stops itself within a hop, after sending it to a random number of receivers: one
per group while it deals as a leader, and one while it deals or checks pads. It then stays paused, is killed, is cut off from its peers while
its heartbeats continue, or resumes once a slice has been taken over. Delayed frames arrive when the cut ends.

Three planted bugs no longer reached the checker. None of the three showed a fault of the system.

| Bug | What happened | Change |
|---|---|---|
| Acknowledgement before the quorum | The seal was refused for lost inputs, and the workload cancelled the job. | Such a refusal, or a failure for lost inputs, violates promise 1. |
| Commit before storage | It looked like a timeout under load. In fact the coordinator found the labels in no inventory, and repeated the pass for 290 s. | The bug also lists the cached labels. |
| Tags ignored | The checks of coordinates and the digests of dealt shares failed every attempt. | Only replies lose their tags, and two more checks are disabled. |

In the simulation, seeds 50002 and 50003 seemed to acknowledge rows outside the range. The rows were valid: the simulated loop replaced
a task's empty context at each step, so the faulty client lost its defect.

### Counts

The 37 earlier scenarios with seed 0, before the fixes below, violated no promise.

| Quantity | Count |
|---|--:|
| Injected faults, of which pauses of workers | 1,923, 1,628 |
| Jobs, committed iterations | 95, 344 |
| Downloads, labels compared | 5,169, 36,549,863 |
| Centers released, withheld | 16,221, 568 |
| Uploads whose first outcome was unknown, finally included | 89, 63 |
| Uploads that raced the closing, included | 285, 36 |
| Checks of promises 1 to 5 | 230,144; 169,538; 22,646; 5,879; 8,421 |

After the fixes below, the two new scenarios passed with seed 0: 2,054 slices were selected, and 51 taken over.
With seeds 301 and 302 and `--participate`, 15 further runs violated no promise. They had 25 jobs, 102 iterations, 3,474 downloads,
23 results of `participate`, and 4,310 slices with 84 takeovers. In all these runs, only 2 slices had two finished runs.
With seed 303, 10 more passed. `mix_faults` and `fill_disks` were stopped unfinished after 400 s, at a load average above 300.

A cut costs more than a pause. The cut-off workers still send heartbeats, so attempts stall until their timeout, and the job reported
`paused` for up to 6 s at a time. Every job continued while the cut lasted.

### Memory

`python -m tests.faults.memory` reads each worker's peak resident size from the kernel, in one group of 12 with k = 64. S workers are
paused for 20 to 45 s, rotated every 5 s, limited to a ninth of the time, or wiped. The table has the highest peak as a percentage
of the budget, from one run each. A column includes the memory that the heap kept from the previous fault.

| Version | T, S | Budget MiB | d | No fault | Paused | Rotated | Throttled | Wiped |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| Before | 1, 3 | 512 | 32 | 125 | 150 | | | |
| Before | 2, 2 | 512 | 32 | 112 | 121 | | | |
| Before | 1, 3 | 512 | 8 | 124 | | | | |
| With the reserve | 1, 3 | 512 | 8 | | 62 | 63 | 62 | 65 |
| With both fixes | 1, 3 | 1,024 | 8 | | 88 | | 84 | 83 |
| With both fixes | 2, 2 | 2,048 | 8 | | 85 | | | |

With stored masks, their preparation included, `benchmark` reached 77% of 512 MiB while 3 workers rotated every 20 s.

- **No reserve (fixed).** Three batches get 78% of the budget, and their estimate was about right. But the interpreter, a leader's steps,
  spare epochs and gaps in the heap took up to 368 MiB more. Batches now leave 384 MiB, which changes only budgets below 1,745 MiB.
  I had expected the queues for the paused workers to be the cause when S > T. They held 108 MiB at the peak with a budget of 1,024.
- **Frames for a restarted worker (fixed).** Its peers keep sending it the frames of attempts that it has left, and it kept them for a plan that
  never comes. Workers held up to 159 MiB of such frames, and the limit is half the budget. The coordinator now ends those attempts on the new connection.
- **Spare epochs in large groups (fixed, predicted).** A batch's estimate omitted its two spare epochs. At n = 100, T = S = 10 and 5,120 MiB, the
  planner gave 1,327 MiB per batch and 392 per epoch, so three batches with one spare epoch each would exceed the budget. At n = 150 it gave 628 and 214,
  which fits.
  Sizing now counts one spare epoch per batch, and the pads that are combined in advance. At n = 100 and 5,120 MiB a batch shrinks from 53,360 to 40,320 blocks.
  At n = 150 and 12,288 MiB it keeps 151,680.
  [Admission](memory-admission.md) now counts bytes, which covers second spare epochs and batches with stored masks.

## Pivot owners, the update's slice and early batches

A model that had written none of this code compared the docs' promises with the checks. The machine's 32 cores had a load average of 40 to 150.

| Promise without a check | New check |
|---|---|
| A failed pivot owner or leader of the update costs only time. | `interrupt_conversion_roles`, and seeds from 400,000: the victim stops within its hop, and then stays paused, is killed, is cut off or resumes. |
| A waiting early batch changes no result and blocks no job. | `interrupt_early_batches` delays the update during a failover, a lost quorum of workers or of etcd, and a metadata restore. The simulation adds cancellations. |
| Jobs that compete for memory finish. | Those seeds run up to three jobs, whose batches reserve 1 to 8 times the usual memory. |
| An update's frames precede those of batches. | A simulated job's priorities are compared. |
| A paused job does not prevent the preparation of masks. | The earlier test's job paused before it had early batches. The new one pauses in its update, and failed. |

### Early batches of a paused job blocked all preparations (fixed)

No preparation starts while a worker's heartbeat lists another attempt, and an early batch waits without a timeout. So an open job got no masks
while another was paused in its update. Such batches are now cancelled while all running jobs are paused and an open job stores masks. That discards
their own masks. Ignoring their attempt ids instead would have left their memory reserved, and a preparation cannot claim it.

### Runs

No history violated a promise. Only the rows marked "after" include the fix.

| Real processes | Fix | Scenarios | Jobs | Iterations | Downloads | Labels compared |
|---|---|--:|--:|--:|--:|--:|
| Seed 401 | Before | 39 | 88 | 362 | 4,836 | 30,203,943 |
| Seed 0 | After | 41 | 94 | 403 | 5,656 | 40,900,653 |
| Seed 402 | After | 41 | 95 | 451 | 5,271 | 26,129,695 |

The two new scenarios also passed with seed 401. With seed 303 and `--participate`, `fill_disks` passed in groups of 7 and of 9, and `mix_faults`
passed too. The earlier 120 s without a commit did not recur, so their cause is not known.

| Virtual time | Fix | Schedules | Failed |
|---|---|--:|--:|
| New seeds of the earlier ranges | Before; after | 260; 90 | 0 |
| Seeds from 400,000 | Before; after | 180; 132 | 0 |
| Those faults in groups of 12 to 16, with one job | After | 60 | 0 |
| Those with the smallest slices and one run per leader | After | 45 | 0 |
| Those jobs under rotating pauses | After | 60 | 1 |
| Slice histories in a group of 9 with stored masks, seed 401 | After | 1,353 | 0 |

With one run per leader, an update waited at most 0.5 s for its leader, and a batch at most 8 s.

The failure is seed 400311 with a rotation every 30 s. A job reported `paused` in two consecutive polls, which the simulation forbids under rotating
pauses. A task's input needed a repair, whose deal took 10 s directly after a rotation. About ten older validations ran, on links with 128 bytes of buffer and 90 ms of
latency, so I attribute that to the resumed worker's backlog. Without that assertion all jobs finished, and no attempt was abandoned. It is now a documented limit.
Sending a blocking repair's frames first was not tried.

| Memory in a group of 12, one run each | Budget MiB | Highest peak |
|---|--:|--:|
| T = 1, S = 3, paused for 90 s | 768 | 68% |
| Then rotated every 5 s for 90 s | 768 | 79% |
| T = S = 2, paused for 120 s | 1,024 | 58% |

### Failed tests

| Test | More seeds | Explanation |
|---|---|---|
| `test_no_worker_stores_a_wrong_output[stored-mask assign-1]` | 40 of 150 errors were harmless, and none gave a wrong output. | It requires less than two thirds to be harmless, and 4 of its 5 were. It now injects 20, the same 5 included. |
| `test_batches_of_many_slices_use_all_masks_under_rotating_pauses[30.0]` | 29 of 30 passed, and none violated a promise. | With seed 13, workers 1 and 8 never ran at the same time between the preparation and the seal. Worker 1 obtained no masks, so the batches computed their own. |
| `test_healthy_suspect_keeps_a_copy_that_the_repair_of_a_wrong_one_needs` | 19 of 40 passed, and none violated a promise. | In the other 21 the healthy worker never became a suspect, which the test asserts. Any change to the schedule can do that to its three seeds. |
| `test_checker_detects_a_trusted_clock` | 8 of 8 passed, in 49 to 105 s. | Not reproduced. It once passed in 267 s under load, and each of its waits has 300 s, so a timeout is plausible. |

### Repeated with `Heartbeat.local_progress`

After the stall detection changed (025ad2f to 530136f), a model that had written none of the code repeated the check on 90d2fff. Each seed ran once, and no run failed.

| Method | Seeds | Runs | Failed |
|---|---|--:|--:|
| Real processes, all scenarios | 403 | 41 | 0 |
| Simulation | 40 from 407,700; 15 from 57,700; 10 each from 107,700, 207,700 and 307,700; 5 each from 7,700, 17,700 and 37,700 | 100 | 0 |
| Slice histories in a group of 9 with stored masks | 403 | 1,353 | 0 |

The real processes ran 92 jobs, with 420 iterations, 5,078 downloads and 28,430,540 labels compared. Of the jobs, 75 succeeded, 11 were cancelled by the workload,
and 6 ended as `failed` with no upload included, which the checker permits. Ten scenarios ran at a time on 28 cores, at load averages of 144 and 91 in two samples.
The slowest was `interrupt_conversion_roles` with 390 s, against 228 s for the next. I did not investigate why.

Not run: the soak with `--checked` or `--participate`, the memory measurements, and the simulation's variants above (groups of 12 to 16, the smallest slices,
and rotating pauses, including seed 400311).

## Lost metadata writes and degraded workers

Release 0.3.0 passed every test although a rolled-back store or successive replacements lost data, because no harness injected them.

| Harness | Faults | Runs | Failed |
|---|---|--:|--:|
| Real processes, `recovery_scenarios.py` | etcd rolled back across a cutoff or emptied, partitioned coordinators, duplicated requests, 5 of 7 workers replaced, disks lost before a commit | 12, seeds 0 to 4 | 0 |
| `test_combined_faults.py` | The same in one history, with degraded disks | 12 at first; 95 later | 2; 0 |
| Seeds from 500,000 | Degraded disks and links, failing coordinators, duplicated requests, a replaced group | 14 at first; 70 later | 1; 0 |

The three failures were bugs of the system. A worker that cannot store counted as healthy [in a sweep](bugs/sweep-counts-unwritable-worker.md) and in the choice of
a lease's owner, and a coordinator that was cut off from the spares refused a replacement. Of the 95 later histories, 51 cut no coordinator off from only spares.
Those histories abandon an upload after 30 s, because it rightly waits while more than S workers are faulty. So only a directed test covers the lease.

The main simulation gets no rollbacks, because its workload and its invariants read the store as the truth.

Seed 303 with `--participate` passed twice each for `mix_faults` and `fill_disks`, in 340 to 801 s, with up to 64 runnable processes on 8 cores.

| Check | Earlier fixes had made it | Now |
|---|---|---|
| Deletion of an uncommitted result | Permitted if S further silent holders would prevent its repair | They must also have been down, paused or cut off. A planted deletion of a repairable result passed before, and is detected. |
| Blocked batches in `test_stragglers.py` | Observed only after the delayed batches had finished | Observed at every admission. The original window began with the ninth batch, which starts only 0.6 s after the injected delay ends. |
