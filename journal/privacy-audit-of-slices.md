# The privacy audit of slices

## Problem

Slices replace independent pads by T-wise independent ones, let one worker decode a whole slice, and open one mask in several runs. The
conditions for that had been rank-tested on an algebraic model only. A model that had not written slices read the code, and extended the
[audit](privacy-audit.md) to it.

## Found

Without a fault, no leak was found. Two leaks under a memory fault were found by reading, and then measured (n = 6, T = 1, E = 2, one colluding leader).

| Defect | Dimensions leaked | Fix |
|---|--:|---|
| An exchange of several hops kept the first hops' results without a checksum until the last hop. They then became factors. | 1 | Each waiting result has a checksum. |
| The weights of the pad code were unguarded factors. An error put a share of an anchor's pad into the syndromes. | 2 | Each reply compares their checksum. |

Three things were found by reading, were not measured, and are only stated in the threat model. A flipped stream offset in a mask's encoding reveals
differences of one worker's shares of one coordinate. The sign of an error in F_p reveals the flipped bit. The masks of one preparation share seeds, so
deleting a used mask does not erase them.

The audit had two faults of its own. Its ideal generator took each offset of a seed for an independent stream, which would hide overlapping masks. And
in its whole iteration and validation the colluder was no leader, so it never saw an opening.

## Options

| Question | Options | Choice |
|---|---|---|
| Who leads and anchors? | The production arbiter; a scripted one | Scripted: a control needs particular roles, and must not depend on the scheduling constants. The takeover, distribution and traffic tests use the production arbiter. |
| The exact test needs one execution per dimension, and an anchor's smallest binary dealing has 1,024 bits. | A smaller line in the kernel; resample a part of each line; make the colluders late | Late colluders: their shares are seeds, which stay fixed, and the code is unchanged. In F_p, all 15 coalitions of a group of 6 also run without late workers. |
| An anchor's checksums are not linear. | Replace the hash by a linear function; omit the frames | Omit them, after asserting that each is the hash of a message to the same receiver. |
| n = 150 | Columns as samples, as for lockstep | A column is one word of every anchor's pads, with the word that it hides for each leader and set. A 16th leader is the control. |

## Planted defects

Eleven defects that no negative control imitates were planted in copies of the source, one at a time. Only the tests of the affected part were run.

| Planted defect | Dimensions leaked |
|---|---|
| An anchor skips the set of its position, not of its index | 3, and 8 at n = 150 |
| The anchors' points are their indexes | 3 |
| Pads use at most 14 anchors | 7 at n = 150 |
| The epoch's check is masked by the first row; by one word twice; by one anchor | 2; 1; 1 |
| The masks of two slices overlap | 8 |
| Stream offsets advance by a quarter of a coordinate | 4 |
| Leaders' points are taken modulo 128 | **Not found at first:** the one coalition had no such pair. A test now checks that each set's pads form a Reed-Solomon code. |
| Pads have degree 2 D | **Not found at first:** every group had an even product degree. 25 in a group with an odd one. |
| A binary opening reuses a reshare's pads | **Not found at first:** no test had both in one slice. 12 now. |

The first two would have been missed too, while the anchors were the first positions. That was changed before the trial.

## Wrong guesses

- A second agreement that replaces one anchor was expected to leak, and did not: the new anchor's pad is fresh. It leaks when the same set gets another index, and so hides other columns.
- A preparation seemed to leak 4 dimensions. The audit had taken a frame for F_p because the digest of one byte is a small number, and so counted a leader's seed as a secret.

## Time

`tests/privacy` has 455 tests and took 1,216 s of CPU time, in one run on a shared, loaded machine.
