# What a client takes from the network

## Problem

A `cluster.toml` with `privacy_threshold = 0` made the client send shares without randomness, and clients kept sending to
revoked workers. Reading the upload showed a third way to the same leak: the client sent position i to whichever worker
the coordinator named, so a plan that repeats one worker gave that worker every share.

## Thresholds

Taking the cluster's thresholds when they are higher than the file's would be safe, but the file would then describe
another cluster, and its addresses deserve no more trust than its thresholds. Any difference is refused. The only layout
value that comes from the network is the job's surplus count, and each accepted value leaves T random pads.

## Revocations

| Option | Verdict |
|---|---|
| Ask once per upload | Misses a revocation during an upload of hours. |
| Ask one coordinator before each segment | Kept: no segment that is sent after `certificate revoke` returned reaches the worker. Alone, it lets a revoked coordinator conceal revocations, and does not stop writes that are being retried. |
| Poll every coordinator each second | Kept, for those two cases. A paused coordinator costs 0.5 s at the start. |
| Keep revocations on disk | Kept: someone with a revoked key who can block the honest coordinators cannot undo what the client has learned. |
| Ask the workers | Not built. It would also cover a client that has never heard of the revocation and reaches only the revoked coordinator. It needs a new worker request and a wait for S + 1 answers. |

Revocations are not signed, so a coordinator can make a client refuse honest peers, until the file is deleted. That costs
availability only. An upload now stops during an outage of all coordinators, where it used to go on until its commit.

## Measurements

12 local workers on a shared machine with a load average of about 10, old and new alternately, three runs, in ms. They
include the polling, but were taken before the request per segment was added.

| Operation | Before | After |
|---|---|---|
| `Client.upload`, 1,000 rows | 40.6, 64.2, 41.0 | 46.7, 61.5, 45.3 |
| `Client.upload`, 2,000,000 rows | 889, 1,720, 899 | 1,184, 1,129, 913 |
| `coded-kmeans --help` | 203, 237, 158 | 195, 149, 139 |
| `coded-kmeans job status NAME` | 682, 830, 722 | 941, 635, 710 |

The differences are within the noise of that machine, except perhaps 5 ms per upload.
