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
| **One more record in the action's transaction, keyed by time and a random suffix** | Atomic without a new condition. A restore is a union of keys. Entries since the last backup are lost with the store, and a `reconcile` entry marks that. |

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
