# Replacing a result's files as a whole

## Problem

Each file was replaced atomically, and `result.json` was deleted first and written last. That suffices for one writer that runs to its end.
Model-run tests showed [concurrent writers](bugs/concurrent-downloads-mix-files.md), [a cancelled one](bugs/cancelled-verification-overwrites-result.md),
[a full disk](bugs/full-disk-truncates-labels.md), [a killed writer](bugs/killed-download-leaves-ids.md) and
[files that the new result lacks](bugs/reused-directory-keeps-stale-labels.md).

## Options

These were compared by reasoning; only the chosen one was built.

| Option | Result |
|---|---|
| Digests of the files in `result.json` | Detects a mix only in `Result.load`. Most programs read `labels.parquet` or `labels.npy` directly. |
| Rename a whole directory, or switch a symbolic link | Atomic, but the directory may be `.`, a mount point, or hold the user's own files. |
| One lock for the whole write | A verification would hold it for a minute, and a failure would still destroy the earlier result. |
| `flock` on the directory itself | Leaves no file, but blocks for ever under a user's own `flock DIR coded-kmeans ...`. |
| **Stage all files, and lock only the renames** | Chosen. |

The lock file exists only while it is held, so directory listings are unchanged. Each staging directory has its own `flock`, which tells a
running writer from a killed one. Creating and cleaning those directories happens under the main lock, so none is deleted before its writer has locked it.

A cancellation sets a flag that the writing thread checks under the lock. Either the thread sees it, or it already holds the lock, and a later
save waits and prevails. Waiting for the thread instead would let a blocked read delay every timeout.

Only files that the earlier `result.json` accounts for are deleted. Deleting all of `labels/` was rejected, because with `--output-directory .`
it could hold the user's own labels. The exception is a `simulate` or `reference` output of an earlier release, which lists no files.

## Costs and limits

The disk needs room for two results; before, it needed room for one and its largest file. A save has three more directory syncs. Neither was timed.
A kill during the renames leaves no `result.json`, so the directory is visibly incomplete. Network file systems were not tested.
