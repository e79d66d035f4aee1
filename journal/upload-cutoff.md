# Which uploads the cutoff includes

## Problem

An upload is complete when Q workers have stored each segment. The code took another moment: the transaction that follows the client's commit.
Between the two lie the grace period for slow workers, of up to 15 s, and the coordinator's queue. On real processes, uploads that were complete
up to 10.9 s before the cutoff were refused.

## Options

| Option | Verdict |
|---|---|
| Commit before the grace period, and compare the cutoff with the request's arrival | Not built. Another coordinator can close the job while the request is queued, so the closing would need a barrier of all coordinators. A request to a stopped coordinator, or during an outage of the store, would still be late. |
| Close the job some seconds after the cutoff | Not built. Any fixed delay is too short for some queue, and it admits late shares. |
| The cutoff validates every complete upload, without a commit | Not built. After its last segment a client checks that its files are unchanged, and its user can interrupt it. It then reports that nothing was saved, and the job would include the rows. |
| The cutoff records the encodings of every complete upload, and the closed job waits for their commits | Chosen. |

The time of a share could come from three places:

| Source | Verdict |
|---|---|
| The inventories when the job is closed | After an outage of the store, they include shares that arrived minutes late. |
| The time at which the coordinator received the inventory | A coordinator that was paused or restarted takes every share for late. |
| The worker's monotonic clock | Chosen. The fastest heartbeat of the connection converts it to an upper bound on the coordinator's clock, so a wrong wall clock of one worker decides nothing. |

The closing coordinator stores the encoding ids in the upload's record, which stays `storing`. So no stored format changes, every coordinator can accept the
commit, and the holder cannot choose between encodings after the cutoff.

## Cost and limits

- A complete upload whose client has ended delays the seal by 60 s. Without such an upload, the closing takes one more read of the store.
- While an upload is `storing`, the closing waits for Q inventories of its groups, and for up to 4 s after a coordinator's start. It also [waits for a member whose report could complete an upload](bugs/closing-ignores-delayed-inventories.md).
- A coordinator keeps one time for each staged share of each worker.
- A share counts as late if its worker and the closing coordinator have both restarted since it was stored, or if that coordinator never saw the worker.
  That matters only if fewer than Q other workers stored it in time, and the commit is late too.
- A loss of the store before both the closing and the commit [loses the upload's record](bugs/store-loss-drops-uncommitted-upload.md). No response has shown that upload as `validating`.
- A seal request still ends every `storing` upload. It has no announced time that a holder could rely on.
