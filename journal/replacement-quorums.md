# Replacements that the replaced workers know nothing of

## Problem

Spares must be able to rebuild a group that has lost most of its hosts, such as 4 of 6. So Q workers of the new placement confirm a
replacement, and the old members may still [form a quorum](bugs/replaced-workers-form-a-quorum.md) after a loss of the store.
Waiting for the spares prevents that, and [blocks restores](bugs/revoked-spares-block-recovery.md) if they are gone.

## What no design can do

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
| 2 S + 1 previous members must store a replacement before its spare does | Built. In simulations of groups of 4 and 6, no upload was lost after a rollback or a wipe, with an emptied member or spare, and restores needed no spares. But with 4 of 6 or 2 of 4 hosts lost, the operator first has to start lost workers with empty disks. Five tests of such rebuilds failed. Rejected for that reason. |
| A reconciliation waits while Q members and spares are absent | The first rule. An emptied worker of the later placement ended the wait. |
| Every empty worker counts as absent | Not built. New spares would block each recovery, and starting further workers would not end the wait. |
| Up to S empty workers count as absent | Chosen. At most S disks are lost. |
| S workers count as absent, whatever their disks hold | Not built. It also covers earlier disks, but a group of 4 could not be restored with one member and one spare down. |
| A fence lists the revoked spares | Chosen. A quorum of the old placement then knows that they are in no later one. A list of all absent spares would make those useless that are started only after a disaster. |
