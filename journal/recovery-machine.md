# Recovery as a state machine

## Problem

`coordinator/recovery/` had grown from 594 to 1,898 lines, one [bug](bugs.md) at a time. Its rules could not be read in one place, or tested
without a simulated cluster.

- `Recovery` kept four untyped copies of the view's epoch, and the reconciler a fifth. Each stood for "this happened in the current period", and
  was assigned between awaits. Every reader had to compare the right one again after each await.
- The comparison with the workers looped over `(False, False, True)`, and called itself if the view had moved.
- Callers assembled the protocol themselves: the request handler passed `confirm_generation` to `fence_absent_workers`, and then called it again.
- 11 files of the coordinator outside the package read or passed a generation.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| One task executes all instructions, and requests register as waiters | A fence waits up to 2 s for copies, and reads must not queue behind it. So the machine would need a lane per kind of instruction, timers and a table of waiters. |
| Every step of a reconciliation is an instruction | Those steps are sequential, share no state with requests, and are conditional on one revision. The events would only carry local variables. |
| Each caller has a goal, and executes the instructions that one shared machine returns for it | Chosen. The concurrency is that of the requests, and the state has four fields. |

## Decision

- The five epochs became one typed `Session` in the state. A new session discards the state, so no field can be out of date.
- Two ordered enumerations replace the counters: the `Agreement` of the reports, and the `Fencing` of the session.
- One rule replaces the checks after each await. An event comes with the observations before and after its instruction, and is evidence only if they are equal.
- A divergence is read twice more instead of three times. The second plain refresh covered a deletion during the first, and the reload does too.
  A stale cached job whose deletion also coincides with the reload costs a needless reconciliation, as before.
- A fence ends with its own confirmation. Every caller had added one. The first version applied the equality rule to that too, so a stream of
  fences by another coordinator could have starved it. Rereading found that; no simulation had.
- The reconciliation copies the reports before its first await. It used to count the quorum again in between, which could include a worker that had disconnected.

The observation holds the placement and both quorums, and the state holds levels instead of counts. A numbered configuration can therefore join the
observation, and the equality rule then covers a change of it. Each read of the store is a `REFRESH` or a `Recheck`, so merging
round trips is a change to `machine.py`, which its tests can count. Neither was built.

## Results

| | Before | After |
|---|---|---|
| Files of the coordinator outside the package that read or pass a generation | 11 | 2, and one that compares a request's id |
| Lines of `reconciliation.py`, which had the transitions and their I/O | 388 | 260 |
| Lines of `machine.py` | 0 | 310 |
| Lines of the package, with about 60 for the [fence of replacements](replacement-quorums.md) and the stored configuration | 1,898 | 2,254 |

**The package was expected to shrink, and did not.** The machine's states, events and instructions take about 130 lines that the old code left implicit, and 20 lines
moved in from other packages. No mechanism could be deleted: the ballots, the two increases, the job summaries and the votes each have a test that needs them.
Only the fence of replacements removed one, the fences for revoked spares.

The fault tests ran unchanged, as did 120 further seeds of the histories with lost metadata. The new timing made seed 18 of the schedules fail. A closed job's status omitted an
upload that no response had shown, while full disks refused its manifest. That is the documented behavior, but the checker recognized a missing quorum only by two other pause reasons.
With the third reason added, that history passed the checks for shown and acknowledged uploads.

`tests/coordinator/test_recovery_machine.py` interleaves three callers with faults, and checks the invariants against its own
record. It caught 10 of 12 planted changes to the transitions. The other two only marked more workers as unverified, and got a test each.
