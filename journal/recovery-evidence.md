# Which reports prove which records

## Problem

Six histories on real processes lost or undid confirmed changes, and 1,167 random faults had found none of them. [Four](bugs/recovery-ignores-counted-report.md) had one cause. A reconciliation
counted Q reports, and then discarded those of the workers that the latest generation listed as unverified. A confirmed record is on n - S workers, of which S are absent and S have lost their disks. That
leaves n - 3 S, which is 1 in a group of 4, and the list could name that one. Each earlier fix had added a kind of fence, and none had said what a report proves.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Wait for Q reports of workers that are not listed | Safe, but a listed worker and S absent ones would stop the cluster for good. Existing tests require that recovery. |
| Send a worker the generation only after all records | It closes one history. A spare holds generations and no job, and each fence would wait for a worker to catch up. |
| Trust every report, and vote | An unconfirmed withdrawal and a confirmed repetition tie with one copy each. |
| Store the generation's number with each record | Exact, but a new format, and the records of five releases lack it. |
| **Trust every report, and omit a record only with a proof** | The fences already had a summary of the jobs, which was used only for disks that return. The list now decides nothing in a reconciliation. |

## The proof

[The manual](../docs/metadata.md#evidence) has the short form. A record is durable once 2 S + 1 members of each group have stored it beside the store's generation. At most S disks of a group are lost or rolled back.

1. Q members and 2 S + 1 holders share S + 1 workers, so any Q members include an intact holder.
2. Let Q members store generation g. By 1, one of them is an intact holder of each record that becomes durable under an earlier generation. It stored that record before g, because it refuses
   earlier numbers afterwards. It got g only after the sender had compared all its records, which the count of its reports in the message enforces. So the store that sent g had the record or its successor.
3. A verification deletes a record only on a stale worker, and only if the store neither has it nor has superseded it. By 2 that record is not durable, so no step removes an intact holder.
4. A record that is durable under g or later has its holders among the workers with g or later, which are not stale. With 2, every durable record is in g's store or on a worker that is not stale for g.
5. A fence is written only after Q members hold its predecessor. So one copy of a fence proves the premise of 2, even if a rollback has removed that fence. An activation proves nothing of the kind, since a ballot can stand in for its predecessor.
6. Before a coordinator writes a change, it confirms two generations in its session. A record that the store had lost before is on workers with at most the first number, and never with the first id. They are stale for the second fence,
   which an intact holder of the change reports, or a successor of it. So the reconciliation applies each reporting worker's latest fence, and not only the latest one.

The argument assumes that a rollback ends every coordinator's session, and that a replacement counts as a lost disk until the spare has the records. It is written by hand, and no tool has checked it.

Writing it found what the six histories had not:

| Step | What contradicted it | Change |
|---|---|---|
| 3 | A verification [deleted superseded records](bugs/record-deleted-before-its-successor.md), and an unconfirmed deletion released all. | They stay until the successor has its copies. |
| 4 | An active store ignored every listed worker, also one that held the preceding generation. | It ignores only a stale one. |
| 5 | An activation's list was obeyed before Q workers held it. Without any list, the records that the reconciliation had rejected would end each activation. | The activation names those versions. |
| 6 | Two activations from one `reconciling` state had the same id. | Each has its own. |

The first version kept deleting superseded records of a succeeded job, and a directed test lost an upload with it. It also named only the reporting workers' rejected records, so a connected worker with a hung report
ended every activation. Rereading found that, and a test confirmed it.

## The search

`tests/simulation/search/` runs the production coordinators, workers and client: a group of 4 with a spare, or two groups, and two coordinators.

- A step is a fault, a set of workers that are down, and one of nine requests. The faults are a failover, a restart with or without the leases, an emptied store, a rollback to any earlier step and a restore.
- Every write or deletion of a record, on a disk or in the store, is a crash point. From each, new processes recover with an empty store and with that of each step, each lost disk and each absent worker. Their first response
  must agree with every earlier one. At the end of a step, the audit log is compared across a deletion.
- A history continues from the end of a step, and from each crash point at which a record has one copy.

It is bounded in three further ways. A step has one seeded order of messages. States with the same differences between the workers, up to ids and a permutation, are recovered once, which can hide a bug.
And a recovery takes 30 to 70 ms of CPU, so two steps with all requests and faults were estimated at over two hours. Only subsets are enumerated, and the rest is sampled.
The first key of a state had every record, and gave 213 recoveries for one step.

On release 0.5.0, with only the requests and faults given:

| Requests and faults | Steps, recoveries | Violations | CPU seconds until the first | Shortest history |
|---|---|---|---|---|
| `create delete`, `standby rollback` | 124, 2,265 | 56 | 6 | A standby's fence lists the only reported holder of a confirmed creation. |
| `none withdraw`, `restart empty` | 256, 1,558 | 23 | 10 | A worker stores an activation before the records that it missed. |
| The same | | | 55 | A deletion confirms an `undone` entry. |
| `cancel delete`, `restart rollback` | 164, 3,115 | 40 | 50 for this kind | A fence is lost in a rollback, and a later deletion is undone. |
| `delete`, `restart`, two groups | 4, 161 | 1 | 3 | A shown deletion returns through the other group. |

These are the causes of the six histories, and not their exact schedules. The group of 6 is outside the bounds. The requests and faults of each row were chosen with the bugs in mind, but
random histories of two steps over all of them found the first cause after 19 s too.

On the fixed code, each run with a snapshot of the source on the way to the release:

| Search | Steps, recoveries | CPU seconds | Violations |
|---|---|---|---|
| All histories of two steps with `none create delete withdraw` and `standby rollback empty` | 1,564, 6,134 | 374 | 0 |
| Random histories of three steps, with all requests, faults and a lost disk | 507, 16,919 | 903 | 0 |
| The same with four steps | 176, 6,135 | 332 | 0 |
| Two groups, random histories of two steps | 60, 3,135 | 213 | 0 |

An earlier run of three steps reported one history, in which the checker had not allowed for an upload that follows its withdrawal. So the search found no new bug. It has no partition between
coordinators and no unreadable record, and it missed two regressions of this change which need those: [one](bugs/partitioned-coordinator-ends-activations.md) that an independent test found, and one in which a spare
became unverified while its volume was still being read, which an existing test found.

## The status of a closed job

Below 2 S + 1 copies, a closed job's status can omit an upload that the store has acknowledged. That was listed as a bug, and is none: no receipt or status has shown that upload, a loss of the store could remove its manifest,
and the status lists it as unfinished. Showing it would break the rule that everything shown is durable.
