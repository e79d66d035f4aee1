# Starting from another job's centers

## Problem

A nightly job started from a download. A bank had to hand that to the operator, withheld centers were lost, and a timer that was not given a new file reused the old one.
The choices below come from reasoning about faults and from tests; nothing here was timed.

| Question | Options | Choice |
|---|---|---|
| When to copy | At the seal; at the creation | The creation. A job is open for hours, in which retention or an operator may delete its source. |
| How to survive the source's deletion | Keep its objects by reference; refuse the deletion; copy | Copy. References would make garbage collection and repair span jobs. `job create` waits for the copy, and a deletion before it fails the new job with that reason. |
| Where the copy is recorded | As a task result; in the job's record | The record. Workers keep no copies of task results, so a loss of the metadata after the source's deletion would lose the start. |
| How to copy | Each worker copies its file; a reshare | A reshare. Shares of release 0.1.0 have a higher degree, and a file copy would check nothing. |
| Which groups | All; group 0 and a later transfer | Group 0. k-means++ needs the same transfer, and only one object is then irreplaceable. |
| What a name means | The newest job; the newest that succeeded | The latter, so that one failed night does not end the chain. The status and the audit log name the job. |
| The first night | Always fall back; fall back if the name is the job's own; only with both keys | Both keys. A mistyped name is then refused by default. An incompatible source is refused even with both. |
| Other bounds or precision | Requantize on shares; refuse | Refuse. A changed range usually means changed units, in which the old centers mean nothing. |

## Flags

The flags are inherited, and all are set if the threshold rises. **That rule alone leaks.** A job with one holder has the threshold 1, so its centers may be unflagged records. If the next
job's only holder is another bank, its threshold is 1 too, and a cluster that stays empty would release the record. More generally a new holder would receive centers of a job that it could not download.
So a holder without rows in the source also sets all flags. That costs only centers that the new job never recomputes. `tests/starts/test_warm_start.py` has the case.

The new job's labels and recomputed centers still depend on the source's centers, withheld ones included. The administrator decides that by naming the source.

## The reference

A download lacks the withheld centers, so it cannot reproduce the start. `reference --save-state` writes them to a separate private file, and only on request, because they may be records.
