# Recovering from metadata loss

## Problem

A restored, wiped or rolled-back store forgets things that clients were told. With only seals and commits on the
workers, a reading of the code gave four ways to break a promise:

1. An upload acknowledged after the snapshot disappears from an open job, which then runs without it.
2. Rows are released on success before any worker has the last commit. The job can then be neither downloaded nor
   recomputed.
3. A forgotten replacement makes the spare available again, and a second position gives it two shares of each secret.
4. A commit that reached only workers who are down during the recovery is recomputed under other object names. Objects
   are immutable, so those workers would keep the old `commit-i` and serve shares of another encoding.

## Options

These were compared by reasoning; only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| Lost uploads | Infer them from row objects: names do not give the holder, the row count or whether the upload was committed. Failing the job: loses acknowledged data. | Copy each manifest to the workers before the acknowledgement. It costs one more fsync round. |
| When to reconcile | Only after `restore`: misses wipes and rollbacks. A strict quorum at every start: a restarted coordinator could not report `paused`. | Strict after a restore, on an empty store or on evidence. Otherwise a quorum or 3 s. |
| Strictness of the copy | Always Q: `job seal` and `job cancel` would hang with more than S down. | Q, or every responsive worker. |
| Divergent commits | A digest in every record name or read request: no state to lose, but clients, seals and commits all need a canonical digest, and stale copies still need removal. | The generation lists absent workers. Downloads skip them until their copies are replaced. A second wipe loses the list. |
| Gating the coordinator | A check in each control loop: easy to forget one. | `MetadataView.jobs` is empty until the generation is confirmed. |
| Tombstones | Under `<job>/`: the directory would never disappear. Stored before any deletion: a full disk could not be freed. | Under `cluster/`, independent of the deletion. |

## What went wrong

- The first merge was fenced only by the generation. An upload that had passed the gate could commit between the merge's
  read and its write, be overwritten, and still be acknowledged. Found by rereading; the merge is now also conditional on
  the job's revision.
- The first rule refused a spare with any object, so one stray write by a holder disabled it. Now only the objects of
  current jobs count.
- All five loss scenarios first timed out, for an unrelated reason: a replaced worker that was running again never
  counted as ready, so `cluster up` waited for it.

## Input checks added with the same tests

- A holder could commit a share of the wrong size, which no attempt can use. Workers do not know the expected size at
  upload time, so the size is now hashed into the object name, and the coordinator looks only for the right name.
- Receipts of disconnected workers were believed without limit. Inventories must now confirm D + 1 copies.
- 16 connections that announced a 32 MiB payload and sent 200 bytes raised a worker from 59 MB to 596 MB, because
  `bytearray(n)` touches every page. Large buffers are now allocated without zeroing.
