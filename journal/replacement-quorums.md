# Replacements that the replaced workers know nothing of

## Problem

In 0.4.0, spares could rebuild a group that had lost most of its hosts, such as 4 of 6. So Q workers of the new placement confirmed a
replacement, and the old members could still [form a quorum](bugs/replaced-workers-form-a-quorum.md) after a loss of the store.
Waiting for the spares prevents that, and [blocks restores](bugs/revoked-spares-block-recovery.md) if they are gone.

## What no design with that ability can do

Take members 0 to 5, spares 6 to 9, S = 1 and Q = 5. Copy the store and every disk at time t.

| History | After t | Finally |
|---|---|---|
| A | Workers 0 to 3 stop, and the spares replace them. An upload is acknowledged. The store and the disk of worker 4 return to t. | Workers 0 to 4 run. |
| B | Nothing. | Workers 0 to 4 run. |

Restart every process. The store and all running workers have the same bytes in both histories. In B, S members are down, so jobs
must run. In A, the same responses omit the acknowledged upload, and confirm new ones under the old placement. If 5 hosts were replaced,
A needs no disk fault. A file on the coordinator's host would only help unless it returns to t with the store.

If the store is lost instead, both histories are again equal, but the coordinator knows of the loss, and can wait in both. Every rule
therefore either loses data in A or delays the restore in B.

## Options

| Option | Result |
|---|---|
| 2 S + 1 previous members must store a replacement before its spare does | Built. In simulations of groups of 4 and 6, no upload was lost after a rollback or a wipe, with an emptied member or spare, and restores needed no spares. But with 4 of 6 or 2 of 4 hosts lost, the operator first has to start lost workers with empty disks. Five tests of such rebuilds failed. Rejected for 0.4.0, and chosen for 0.5.0: a rare manual step costs less than a lost upload. |
| A reconciliation waits while Q members and spares are absent | The first rule. An emptied worker of the later placement ended the wait. |
| Every empty worker counts as absent | Not built. New spares would block each recovery, and starting further workers would not end the wait. |
| Up to S empty workers count as absent | Chosen for 0.4.0. At most S disks are lost. |
| S workers count as absent, whatever their disks hold | Not built. It also covers earlier disks, but a group of 4 could not be restored with one member and one spare down. |
| A fence lists the revoked spares | Chosen for 0.4.0, and removed with the fence. A quorum of the old placement then knows that they are in no later one. A list of all absent spares would make those useless that are started only after a disaster. |

Replacements of earlier releases cannot get a fence afterwards, for the same reason. The simulation reproduces history A with two unfenced replacements in a group
of 4: the earlier members' disks equal their state before it, and they acknowledge an upload. One connection of one replaced worker to the upgraded cluster gives it the
placement, and the same history then confirms nothing.

## The fence

Any Q of the n earlier members share S + 1 with the 2 S + 1 that hold the placement, so one remains after S disk faults. A placement names its earlier members,
and the rule uses nothing else about a replacement. It would apply to any change of a group.

| Detail | Reason |
|---|---|
| Each replacement waits for the previous fence | Only the latest placement is sent. A quorum of the first placement must find the second, whose quorum finds the third. |
| Only the earlier members get an unfenced placement | Any other copy then proves the fence to a later coordinator, when those members are gone. So does a generation with that spare count. A separate record of the proof would need a second transaction and its own recovery. |
| A reconciliation drops a placement only if Q earlier members lack it | The earlier rule dropped it if 2 S + 1 members lacked it, which proves only that it was not confirmed. A fenced placement can be unconfirmed and still have a confirmed successor. |
| A generation goes only to workers that hold the placement | Otherwise a worker could hold a generation that ends the wait for spares, and lack a placement of 0.4.0. |
| A replacement needs the reports for a read | S + 1 reports, or none in a cluster without jobs, sufficed before. The fence needs 2 S + 1 workers anyway. |
| Not built: a pending placement that the store applies in a second step | A reconciliation cannot tell whether the second step happened, so it must apply a pending placement too. The step adds a state and no safety. |
| Not built: a fence on Q earlier members | It would also stop 2 S + 1 earlier members from allowing reads of a rolled-back store. But no worker could be replaced while more than S are down. Such a read confirms nothing. |

The test accepts each of n - 2 S replacements with the fewest running members, and restores the store and the S disks that know the most. On 0.4.0 it lost the job
in 4 of 9 cases. With the fence, it lost none in those or in 144 further histories with groups of 4 to 9. With the earlier rule for dropping a placement, it lost the job in all 4 histories of a group of 9 with S = 1. Its first version passed on 0.4.0 whenever the store was lost, because all
spares were absent and the wait applied. It now also runs new members with their earlier disks.
