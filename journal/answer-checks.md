# Checking every answer

## Problem

One flipped bit in one message was committed in 2 of 40 jobs, and in 10 of 20 with S workers down. Surplus answers were checked on 64 sampled columns, late, and with S workers down there were none.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Syndromes | Interpolate the surplus points and subtract; or barycentric parity rows | Parity rows, appended to the decoder's matrix. Their ratio is the wrong sender's point, so locating costs nothing. The old search ran one product per candidate. Building them takes 24 µs in GF(2^8) and 42 µs in F_p, against 95 to 229 µs for the decoder. |
| An owner's check | Decode the input again from another subset, and decode the outgoing shares | 2 parity rows in F_p and 5 in GF(2^8), over the secrets and the shares together. A wrong secret is one error in that longer codeword, so it is always caught. That is 2 to 5 rows in place of 52. The order matters: the secrets are checked after their first translation. |
| Results | Let the next attempt find a wrong share | Not enough: it would count towards the quorum that makes the result durable. One more hop per field opens a masked random combination. |
| A result's write | Trust the array after its check | The checksum is taken before the check, and compared with what is read back from the disk. |
| Factors | Freivalds' test for the matrix products | Computing twice is generic, and a flipped operand needs a checksum anyway, because both computations would see it. |

## Wrong guesses, found by the independent tests

- I left circuit wires unguarded, as too expensive: hashing the whole wire matrix twice per layer is about 30 GB per batch. But wires are the largest long-lived array, and a flipped one
  reveals a share of the gate's other factor. Checksums as gates inside the blocked kernel touch only the rows that a layer reads or leaves, while they are in the cache.
- Repeating a computation does not help if both runs read one corrupted table. With a flip in the lane table on one worker, all workers stored wrong totals in 11 of 30 runs. The table is now rebuilt
  in each call, from a map whose linearity is checked.
- The parity rows came from the same table of inverse differences as the dealer's interpolation, so one flip gave a wrong sharing and a check that agreed. They now come from the points.
- A flip in a cached matrix failed every retry. A worker now drops its caches when a check fails.
- One worker's corrupted copy of a verdict refused a valid upload. Three must report it.

`corruption-testing.md` has the injections, and `checks-cost.md` the cost.
