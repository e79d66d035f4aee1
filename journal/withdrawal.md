# Withdrawing an upload

## Problem

A holder must be able to replace an upload before the cutoff. Every request can be delayed or repeated, workers keep
copies of manifests from which lost metadata is rebuilt, and only a tombstone may release shares. Deleting the manifest
alone fails in four ways, all found by reading the code, not by a failing test:

1. A delayed `BeginUpload` and `CommitUpload` add the upload again.
2. A delayed withdrawal by name removes the replacement.
3. Recovery finds the manifest's copy on the workers and restores the upload, perhaps without shares.
4. An upload of the same rows resumes from shares that are being deleted.

## Options

| Option | Result |
|---|---|
| Also delete the allocation, which `CommitUpload` needs | Stops a lone duplicate commit, but a duplicate `BeginUpload` recreates the allocation. |
| Identify the upload by its fingerprint | Withdrawing and uploading the same rows gives the same fingerprint, so 2 and 4 remain. |
| Identify it by `sequence` | Recovery renumbers sequences. |
| Withdraw "whatever has this name at version v" | A request that was answered "not found" could later remove the first upload. |
| A new record kind on the workers | Works, but needs its own publication, loss detection and merge. |
| **An append-only list in the job's record** | Chosen. Incrementing `state_version` reuses publication and recovery, and the job's revision orders it against the seal. |

## Decision

An upload's id is a hash of holder, name and the number of earlier withdrawals of that name. The manifest's copy and the
segment keys derive from it (3, 4). `WithdrawUpload` names an id that the client has seen committed (2). `BeginUpload`
carries the job's withdrawal count from the start of the upload, which fixes its id (1).

A tombstone has a fixed size, because the segment names follow from id, fingerprint and row count. It therefore also
releases abandoned encodings. Shares are deleted only once Q workers hold the job's record, and a replacement gets no
plan before that, so that recovery never sees two manifests for one name.

Two existing assumptions broke: that `upload_count` equals the number of manifests (recovery), and that a row count that
does not match the manifests means a deleted job (the view, which would briefly have resolved a job name to the previous
night's job).

`tests/coordinator/test_withdrawal.py` covers duplicates, the race with the seal and three kinds of metadata loss. The
recorded workload and the simulation withdraw uploads under faults.
