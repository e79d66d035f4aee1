# Checking a repair from D + 1 shares

## Problem

In a group of 3 S + 1, S losses leave D + 1 shares, which [cannot check each other](checks-without-surplus.md). On real processes, a repair spread a share
with four flipped bits under a valid file checksum, and the job succeeded with a wrong result.

## Options

| Option | Verdict |
|---|---|
| Require D + 2 senders | Built earlier. It lost acknowledged uploads. |
| Mark the repaired share as unchecked until another share confirms it | Not built. After S lost disks none ever does, and with S workers down a healthy job would pause. |
| Keep the upload's commitment with the rows | Not built. It covers no result, and nobody can validate the digest of an absent worker: a holder could make an acknowledged upload unrepairable. |
| Store the masked combination that the result check opens, and each worker's share of the mask | My first design. Two validations of one segment give different masks under one name, and a receiving group deals none. |
| Store the combination itself, unmasked and never opened | Chosen. The opened value and the mask share determine nothing else, so it detects the same errors without a hop. |

## Why it works

Worker i stores `t_i = <r, x_i>`, where `r` follows from the object's name. A repair is linear, so the target j gets `sum c_i x_i` and `sum c_i t_i`.
With D + 1 senders every `c_i` is nonzero. An error `e` in one share makes the two differ by `c_i <r, e>`, which is zero with probability 2**-56.
The target compares them, so the check needs no correct read or comparison at the sender. A test disables the senders' own comparison.

Nothing leaks: the repair hides any polynomials of degree D, and a target could compute its checksum from its share.

A worker computes the checksum before its last comparison of the share with the one that the group has checked. That of initial centers comes from the client.
Before, a flip between their receipt and their write gave a wrong share under a valid checksum.

## What it cannot do

- Shares of earlier releases have no checksum, and for them the two states with the same bytes remain. They need [D + 2 senders](#shares-without-a-checksum).
- Whoever changes a share and recomputes its linear checksum too is not detected by D + 1 senders. That is a deliberate deviation. A MAC under a shared secret key would
  detect it, at the price of a product in every task.
- With S shares of Q lost and one more wrong, D right shares remain. The object is then reported as lost.

## Shares without a checksum

Release 0.4.0 repaired them from D + 1, unless the metadata recorded an earlier failure. That kept their durability, and could still change a result. Now a sender
refuses such a repair, so no coordinator's knowledge matters for a right answer, and that record is gone. The coordinator still has to tell a wait from a loss.

| How it knows that an object has no checksum | Verdict |
|---|---|
| Its job is from 0.3.0 or earlier | Used only to keep shares: a suspect's discard and a replacement leave D + 2. As the rule for repairs, it would make later uploads to such a job, which have checksums, survive one loss fewer. |
| Workers report it in their inventories | Not built. Each would read every such share at its start, and the protocol would have a message only for old data. |
| The refusal names the object | Chosen. It costs one failed attempt per object and set of senders, and counts against no worker. |

Only the coordinator that tried the repair can therefore report such an object as lost. Another one reports that it awaits a repair.

Adding checksums at the upgrade was rejected: a worker would compute one for a wrong share too.

### A second attempt to keep their durability

Such an object on only Q workers does not survive S lost disks. I tried a repair from D + 1 as the last resort, once every other member has reported that it lacks the object,
to be followed by a check of the rows' range. The simulation ran that repair in a group of 4, with one bit of one of the two remaining shares flipped. The row's value was 217.

| Flipped bit | Value that the two shares encode | Job |
|---|---|---|
| None | 217 | Exact |
| 3, 4, 6 | 233, 249, 89 | Succeeded with a wrong result |
| 5, 7 | 281, 473 | The same, but a check of the range would refuse these |

So the repair restores the durability, and the second row rules it out: those shares are also the right ones of another valid upload. The holder's commitment cannot tell
the two apart, because its salts were deleted with the staged objects. Any rule that repairs the intact upload therefore also repairs the wrong one. A loss is reported, and
an open job's holder can repeat the upload, so the loss stays. `tests/known_issues/test_unchecked_shares.py` asserts the promise, and is expected to fail.

Adding checksums after a check by all Q holders would protect only the objects whose disks are lost later than that check. It was not built: while the missing worker runs, a repair already gives such an object its further share.

## Cost

40 bytes per object, in small groups only. One checksum of 16 MiB took 5.2 ms of CPU time in F_p and 4.4 ms in GF(2**8), as the mean of 20 on an overloaded machine.
Each read computes one, and each write two. No whole job was timed.
