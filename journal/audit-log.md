# The audit log

## Problem

After a trial of three nights, nobody could say who had uploaded, sealed, revoked or downloaded. The job's record has no
identity for a seal, a deletion removes the manifests, and a revocation is stored as a digest only.

## Options

Only the chosen one was built. The others were rejected by reasoning.

| Option | Result |
|---|---|
| Lines in the coordinators' logs | A crash between the transaction and the line loses it. The lines are on several hosts and in no backup. |
| An entry after each successful request | The same gap. An upload is also acknowledged by a background task, without a request, and a repeated request would be recorded twice. |
| Entries with sequence numbers or a hash chain | Every audited transaction would depend on one counter, so uploads to different jobs would conflict. A chain without an outside anchor does not stop a coordinator from rewriting it, and a restore would fork it. |
| Copies on the workers, as for manifests | Survives a lost store, but adds about 45,000 objects a year to every worker's inventory, which the coordinators scan every second. |
| **One more record in the action's transaction, keyed by time and a random suffix** | Atomic without a new condition. A restore is a union of keys. Entries since the last backup are lost with the store, and a `reconcile` entry marks that. [Copies in segments](audit-copies.md) have since removed that loss. |

Downloads bypass the coordinators. A client's report that it has finished would be as easy to omit as its request for the
location, so the entry is written before the location is returned, and is named `request_download`. The workers, which
do know, log a holder's first read. A holder can repeat that request and an invalid upload without limit, so these two
are throttled. Evicting the oldest entries at a size limit was rejected: a holder could then erase the log by filling it.

## Measurements

Four local workers and three etcd members, on 32 shared cores with a load average of 76.

| Quantity | Value |
|---|---|
| An entry with its key, in a job of two holders | 129 to 151 bytes |
| Locating a result, with its entry: median and maximum of 100 | 47 and 78 ms |
| A status request, which writes nothing, alternating with it | 19 and 33 ms |
| Listing 45,108 entries, three runs | 2.2 to 2.3 s |

Forty holders that upload and download twice a night make about 45,000 entries a year, a predicted 7 MB.

## What failed

- The throttle's counter was first under the job's `data/` prefix. The simulation reported it, because those records are
  written once. It now has its own prefix, and the invariant is unchanged.
- A restore used to delete every key that its snapshot lacks, which would have erased the newest entries. With that
  behavior planted again, the restore test fails.

## Range scans

etcd visits every key of a range to count it, whatever the `limit`. Each page asked for the rest of the log, so a listing took
quadratic time, and the expiry task visited the whole log every 10 s.

| Option | Result |
|---|---|
| A second key per entry, ordered by job | Not built: a new stored format with a migration, and more writes per transaction. It would also serve deleted jobs. |
| One fixed time window per page | Not built: no width suits both a quiet year and a night of throttled requests. |
| **Windows that grow eightfold until the page is full; a search for an existing job starts shortly before its creation** | Linear time, and no stored change. |

Seconds for one job's entries, on three local etcd members at a load average of about 30. Old and new alternated; the large log had fewer runs.

| Entries | Before | Deleted job | Existing job |
|---|---|---|---|
| 45,000 (one year) | 3.0, 2.6, 1.9 | 4.0, 2.7, 2.1 | 0.57, 0.20, 0.20 |
| 450,000 (ten years) | 33 | 15, 20 | 0.13, 0.17 |

A page now takes about four requests, so a whole listing of a small log is slightly slower. A backup still reads one unbounded
range: 16 s for 450,000 entries.

An entry that is dated before its job's creation would be missed. So a coordinator that falls back to its own clock never dates
an entry earlier than that, and the search starts 30 days earlier, in case most clocks of the cluster are set back.
