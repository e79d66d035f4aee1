# Copies of the audit log

## Problem

[The log](audit-log.md) lived only in the metadata store. After the deletion of a SQLite store on real processes, the job was recovered
from the workers, but eight entries had become one. The etcd supervisor also had to protect the store's files for the log's sake alone.

## How an entry gets its copies

Only the chosen options were built. The others were rejected by reasoning.

| Option | Result |
|---|---|
| Send the entry once its action is confirmed | A second round trip for every change. A change that a recovery keeps without a confirmation has no entry. |
| Send it beside the record, and count its copies | Each of the confirmation's thresholds needs a second count, and a record can still be on a worker without its entry. |
| Embed entries in the records | Exact, but a job's record would have to carry its history, and no record could be deleted before its entries were archived. |
| **Attach the pending entries to the record's message, and have the worker store them first** | A worker with the record has the entry. So every threshold holds for entries without knowing of them. It costs a second `fsync`. |

A download request and a rejection have no record. Their response waits for the copies that are attainable, and never fails for a lack of them,
because a download works with 2 S + 1 workers and on full disks.

## What a dropped change shows

An entry can outlast a change that a reconciliation drops. Showing it unchanged would be false, and omitting it would hide that somebody
tried. It gets the action `undone`, so that a program which selects `delete` entries does not find it.

| Way to decide | Result |
|---|---|
| Compare the entry's generation with the current one | A worker that returns later brings entries of both kinds, and a rollback of unconfirmed changes starts no generation. |
| Check that the recovered state has the change | A dropped cancellation seems to be in effect once any later change has reached its `state_version`. |
| **That, and no later entry claims the same state versions or the same subject** | Independent of generations, and of when the entry arrives. The later entry is as durable as the later change. |

A deleted job has no state to check. There, an entry on more than S workers of a group was seen by every reconciliation, and any other stays marked as unconfirmed.

The first version of that rule showed dropped changes as confirmed in three kinds of history. Each needs a worker that returns with the entry afterwards.
`tests/simulation/test_dropped_changes.py` has seven cases, which all failed.

| History | Cause | Fix |
|---|---|---|
| A repetition is dated earlier than the dropped change | "Later" was decided by the clock | Each entry has the generation number of its transaction, which a session's fence raises above every lost one. A deletion has no fence, so there the settled entry wins. |
| A lost upload is stored again, or a warm start records its copy, as every nightly job does | That increase of the state version had no entry | It has one, which no listing shows. |
| An unfinished upload is withdrawn | The withdrawal lists its id like that of an acknowledged one | Its entry claims the upload's subject. |

The number is set after the fence, in the catalog. At the entry's creation it can still equal the dropped one's. Only an entry of an earlier generation, or without
a fence, is compared with the preceding 30 days, so a normal change reads no more than before.
Keeping the ids of its changes in the job's record was not built: the last commit, the manifests and the tombstones would need them too, and every digest would change.

## Segments

| Option | Result |
|---|---|
| One object per entry, or per day | 450,000 or 3,653 names in each inventory after ten years. |
| A coordinator writes compacted segments, and deletes their parts when Q workers have them | Sends up to 1 MiB to 300 workers for a few new entries, and needs an index in the store that a rollback can contradict. |
| **The worker joins a difference to its own segment, and names the result by its content** | Workers with equal entries have equal names. A worker deletes only what it has stored again, so concurrent coordinators cannot lower the number of copies. |

A segment covers a prefix of the keys, which is divided while it is too large. A coordinator keeps no entry in memory. For each name it remembers
that the store has its entries, and up to which revision the segment has the store's. That gives the difference without a read.

A page ends before the first segment that has not been merged. So a listing after a loss is complete, and no request waits for the whole log.

## Measurements

Simulated seconds with 80 ms round trips between all processes, median of three seeds, release 0.4.0 → this change. The recovery was rewritten between the two as well.

| Request | Store 80 ms away | Store 1 ms away |
|---|---|---|
| Upload | 11.14 → 11.47 | 5.42 → 5.34 |
| Withdrawal | 2.59 → 2.37 | 0.36 → 0.36 |
| Extension | 2.98 → 2.85 | 0.47 → 0.48 |
| Seal | 4.69 → 4.72 | 0.48 → 0.58 |
| Deletion | 1.78 → 1.79 | 0.27 → 0.27 |
| Download | 1.45 → 1.29 | 0.37 → 0.45 |
| Listing | 0.77 → 1.19 | 0.09 → 0.17 |

A download now writes its entry after the last comparison of the store, which saves requests to the store, and waits for one round trip to the workers.
Only a further request beside the client's reads could hide that, and the shares would then arrive before the entry is durable. A listing first asks for new inventories.

Four workers, two coordinators and three etcd members on 4 cores of a machine with a load average of 120 to 520, one run each:

| Quantity | 45,000 entries | 450,000 entries |
|---|---|---|
| Segments and bytes on a worker | 32, 7.4 MB | 316, 74 MB |
| First copies of existing entries, after the cluster was ready | 2.5 s | 13 s |
| A whole listing | 7.8 s | 48 s |
| A job with two uploads after the loss of the store | 8.0 s | 5.5 s |
| A whole listing after that loss, including the job | 33 s | Stopped after 220 s. Writing the entries to etcd had taken 91 s by itself. |

The last case was repeated with all nine processes on two cores, one run each. It is bound by CPU, mostly etcd's. Each transaction of 100 entries made both coordinators
refresh their views, with 23 reads in all on one member, and 305,000 entries were restored after about 200 s. With a segment's transactions concurrent, and views that
are read in one request, the listing of all 450,000 took 251 s and 363 CPU seconds. The next one took 53 s. The two changes were not measured apart.
Serving pages from the workers' segments was not built: it adds a second read path for a rare event, and a listing of one job waits only for its own range.

At 300 workers, ten years are a predicted 95,000 names in a coordinator's inventories, and 22 minutes for the first copies.

## What failed

- The outcome was first read from the copies of the job's current records. In 1 of 120 seeded histories, an unconfirmed seal made the confirmed upload before it
  appear unconfirmed. The coordinator now keeps the records of the first view that had the change.
- The entries of a deleted job were judged by their copies while all workers were down, and became unconfirmed for good. That verdict now needs a quorum.
- An idle coordinator compared the segments' locations every second, which an existing test of idle work refused.
- A spare with a failing disk is now found by the write of a segment, before it is chosen. A test that needed it to be chosen failed.
- The added messages changed the simulation's schedules, and one seed reached a documented status that the checker did not allow: that of a closed job without a quorum.
  The first correction matched the oldest earlier state, which hidden upload names made ambiguous.
