# Workers that send heartbeats but cannot do their work

## Problem

The scheduler knew two states of a worker: responsive or not. Independent, model-run tests showed that a hung, full or read-only disk, a slow link or
a broken link each cost more than a stopped worker: killing that worker resumed the job. `bugs/` has a file for each symptom.

## Decisions

| Decision | Rejected | Why |
|---|---|---|
| A worker that cannot write stays responsive, and reports `write_error` | Stopping its heartbeats | Its shares still serve repairs and downloads, and a full disk must still receive deletions. |
| A test write at each scan clears that error | Clearing it with the next write | No repair is sent to such a worker, so an idle one would never write again. A record that fits the reserve must not clear it either. |
| Disk operations have their own 8 threads. The disk is hung after 20 s in which no pending write, or no other pending operation, has ended | A timeout per operation | A thread cannot be interrupted, and a long queue is no fault. Writes count apart, because cached reads succeed while every `fsync` blocks. |
| A repair continues beside later ones after 2 s. They omit its unfinished targets, and their size limit halves per running repair | Ending the slow repair | If all links are slow, repairs would keep ending each other. This rule also needs no diagnosis of the target. |
| After a stall, attempts omit one end of each link that the heartbeats show as missing | Omitting always; using the deals' receipts as evidence | Connections are missing for seconds after every start. A late worker deals nothing, so receipts name healthy links. |
| The reserve is one file that shrinks when a record meets `ENOSPC` | Refusing shares below a threshold of free space | Another program can fill the disk. |

The time limits are choices, and were not tuned.

## Cost

Predicted, not measured: the machine's load average was about 100 on 32 cores during this work, so no timing was meaningful. Without faults, each share
write adds a few `stat` calls, and each commit one inventory lookup per object. A commit whose objects have lost a copy waits for their repair.
The loss of an update's result, which takes more than S faults, now repeats its pass.

With 4 links of a group of 15 dropping all packets, a job that takes 4 s without faults succeeded after 79 s, in one run. TCP takes about 60 s to close such connections.
