# Testing the checks against corruption

Written and run by a model that did not write the checks.

## Problem

One flipped bit used to be committed as a success. The protocol now has syndromes, dealers' own checks, repeated
products and result checks. A test that corrupts only the places that their author thought of would find nothing new.

## Method

`tests/corruption/` runs the production programs on the in-memory network, with one faulty worker.

- A tracer stops at a line of the production code and corrupts any array that the worker can reach: local variables of
  any frame, return values, received messages, cached matrices, circuits and modules' tables. An error is one bit, or 64
  random or zero bytes. Messages are corrupted in the same ways. Injections take the (stage, role) pairs in turn.
- A worker that fails a check stops, and nobody ends the attempt for the others. An outcome is wrong if any one worker
  stores anything but a share of the plaintext result, which is stricter than a wrong commit.
- Outputs go through `WorkerAttempt._store_output`, into a store in memory.

Hooks on `Field.matmul` and `Channel.compute` were considered and not built: they miss values between two calls, and
tables. The wrong results below both came from tables.

## Holes found at commit 616c713

| Hole | Evidence | Fix |
|---|---|---|
| An owner translated twice, but from one table (`_LANE_BITS`) | One flipped bit: all workers stored wrong totals in 11 of 30 attempts | The table is built in each call, from one that is checked to be linear |
| `_inverse_differences` fed both a dealer's interpolation and its parity checks, so the errors cancel | At n = 150 the check passed on a sharing of wrong secrets. In 60 whole attempts another check fired first | Parity checks are built from the points alone |
| One worker's verdict refused a valid upload | A bit flipped in the opened value, after its syndromes | Three workers must report it |
| An error in a cache failed every later attempt | 188 of 287 second attempts failed | `clear_caches`, after a worker's `ProtocolError` |

The first two were predicted by reading, and reproduced by targeted errors. A random campaign of 1,440 injections on
the same code gave no wrong output, although an earlier trial of 120 gave one, in a table that was not recorded. Only a
few dozen bytes of a table are dangerous, so `test_tables.py` keeps targeted tests beside the campaign.

## The large campaign

`python -m tests.corruption.campaign --injections 150`, at commit 2a86a82, which has those fixes. The groups were
(n, T, S, E) = (8, 1, 1, 2) and (13, 2, 2, 2), each with no worker and with S workers down. **No output was wrong in
4,200 injections, and no attempt stalled without a failure.**

Columns name the check that stopped the first worker. "Other" is 34 exceptions from corrupted indexes or tables, 5 failed
count checks, and 2 false verdicts of a single worker on an upload. A stage is the worker's current one, so "store"
includes a king that still serves others.

| Task | Injections | Harmless | Syndromes | Dealing | Repetition | Wires | Result | Stored | Other |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| assign | 600 | 169 | 342 | 27 | 39 | 8 | 2 | 5 | 8 |
| binary repair | 600 | 196 | 271 | 20 | 32 | 0 | 58 | 20 | 3 |
| repair | 600 | 223 | 263 | 21 | 32 | 0 | 42 | 18 | 1 |
| transfer | 600 | 234 | 257 | 20 | 66 | 0 | 6 | 15 | 2 |
| triple-product assign | 600 | 170 | 341 | 26 | 40 | 5 | 6 | 5 | 7 |
| update | 600 | 189 | 325 | 29 | 19 | 10 | 4 | 11 | 13 |
| validate | 600 | 165 | 296 | 51 | 65 | 11 | 0 | 5 | 7 |
| all | 4200 | 1346 | 2095 | 194 | 293 | 34 | 118 | 79 | 41 |

| Role | Injections | Harmless | Syndromes | Dealing | Repetition | Wires | Result | Stored | Other |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| anchor | 224 | 66 | 151 | 1 | 2 | 0 | 0 | 0 | 4 |
| free-coordinate dealer | 53 | 13 | 7 | 31 | 0 | 0 | 0 | 0 | 2 |
| gates | 96 | 39 | 10 | 0 | 2 | 29 | 0 | 0 | 16 |
| king | 487 | 185 | 278 | 3 | 0 | 0 | 17 | 0 | 4 |
| local | 1064 | 370 | 413 | 14 | 227 | 5 | 22 | 13 | 0 |
| local in the receiving group | 114 | 49 | 12 | 0 | 48 | 0 | 2 | 3 | 0 |
| message | 749 | 107 | 630 | 0 | 0 | 0 | 12 | 0 | 0 |
| opener | 156 | 61 | 60 | 0 | 4 | 0 | 24 | 1 | 6 |
| opener in the receiving group | 35 | 21 | 9 | 0 | 0 | 0 | 2 | 3 | 0 |
| pad dealer | 168 | 62 | 17 | 88 | 0 | 0 | 0 | 0 | 1 |
| pivot owner | 108 | 36 | 22 | 49 | 0 | 0 | 0 | 0 | 1 |
| pivot source or receiver | 107 | 35 | 66 | 2 | 4 | 0 | 0 | 0 | 0 |
| receiver | 234 | 86 | 137 | 5 | 5 | 0 | 1 | 0 | 0 |
| receiver in the receiving group | 35 | 17 | 16 | 0 | 0 | 0 | 2 | 0 | 0 |
| repair sender | 75 | 19 | 52 | 0 | 0 | 0 | 2 | 0 | 2 |
| repair target | 75 | 24 | 16 | 0 | 0 | 0 | 34 | 0 | 1 |
| source | 268 | 63 | 199 | 1 | 1 | 0 | 0 | 0 | 4 |
| writer | 120 | 70 | 0 | 0 | 0 | 0 | 0 | 50 | 0 |
| writer in the receiving group | 32 | 23 | 0 | 0 | 0 | 0 | 0 | 9 | 0 |

| Stage | Injections | Harmless | Syndromes | Dealing | Repetition | Wires | Result | Stored | Other |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| adders | 404 | 123 | 233 | 1 | 11 | 24 | 0 | 0 | 12 |
| argmin | 168 | 53 | 94 | 4 | 5 | 5 | 1 | 0 | 6 |
| convert to prime | 445 | 109 | 281 | 29 | 24 | 0 | 0 | 0 | 2 |
| count check | 42 | 14 | 23 | 0 | 0 | 0 | 0 | 0 | 5 |
| deal | 595 | 173 | 266 | 129 | 0 | 0 | 24 | 0 | 3 |
| degree check | 48 | 10 | 28 | 0 | 10 | 0 | 0 | 0 | 0 |
| division | 84 | 28 | 45 | 2 | 0 | 5 | 0 | 0 | 4 |
| exchange | 390 | 104 | 203 | 0 | 20 | 0 | 57 | 3 | 3 |
| one-hot | 135 | 38 | 89 | 0 | 8 | 0 | 0 | 0 | 0 |
| open to binary | 208 | 47 | 131 | 25 | 5 | 0 | 0 | 0 | 0 |
| range check | 16 | 2 | 1 | 0 | 13 | 0 | 0 | 0 | 0 |
| read | 163 | 27 | 99 | 0 | 37 | 0 | 0 | 0 | 0 |
| release | 66 | 19 | 38 | 0 | 6 | 0 | 2 | 1 | 0 |
| reshare | 176 | 44 | 100 | 0 | 28 | 0 | 2 | 0 | 2 |
| result check | 562 | 196 | 217 | 0 | 100 | 0 | 31 | 16 | 2 |
| scores | 121 | 27 | 80 | 3 | 9 | 0 | 1 | 0 | 1 |
| store | 371 | 258 | 54 | 0 | 0 | 0 | 0 | 59 | 0 |
| sums | 94 | 32 | 56 | 0 | 6 | 0 | 0 | 0 | 0 |
| verdict | 112 | 42 | 57 | 1 | 11 | 0 | 0 | 0 | 1 |

| Error | Injections | Harmless | Syndromes | Dealing | Repetition | Wires | Result | Stored | Other |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| bit | 1413 | 487 | 678 | 68 | 100 | 7 | 32 | 24 | 17 |
| random burst | 1410 | 433 | 707 | 68 | 95 | 13 | 44 | 30 | 20 |
| zero burst | 1377 | 426 | 710 | 58 | 98 | 14 | 42 | 25 | 4 |

### Second attempts

A second attempt keeps the worker's memory. All 267 that followed a transient error (a sample of one in ten) were exact
and complete. After an error in a table or cache, none was wrong, but 330 of 1,455 failed a check. In 79 of those the
error had no effect until then. Otherwise the worker had usually not raised a `ProtocolError` itself, and so kept its
caches. In a further run that cleared them after every attempt, 283 of 284 were complete. The last had an error in a
module's constant table, which needs a restart.

### Suspects

The first report named the faulty worker in 2,291 of 2,818 cases (81%), nobody in 6% and another worker in 13%. For a message,
"faulty" is its sender. The likely causes of a wrong name, not counted separately: a corrupted deal makes its receiver's
share wrong, and an error in a received answer looks like its sender's. One report must not be enough to suspect a worker.

| Role | Reports | Faulty worker | Nobody | Another worker |
| --- | --- | --- | --- | --- |
| anchor | 154 | 153 | 1 | 0 |
| free-coordinate dealer | 38 | 38 | 0 | 0 |
| gates | 41 | 41 | 0 | 0 |
| king | 298 | 171 | 42 | 85 |
| local | 694 | 677 | 10 | 7 |
| local in the receiving group | 65 | 65 | 0 | 0 |
| message | 642 | 411 | 52 | 179 |
| opener | 94 | 42 | 24 | 28 |
| opener in the receiving group | 14 | 8 | 5 | 1 |
| pad dealer | 105 | 100 | 0 | 5 |
| pivot owner | 71 | 59 | 3 | 9 |
| pivot source or receiver | 72 | 71 | 1 | 0 |
| receiver | 148 | 98 | 20 | 30 |
| receiver in the receiving group | 18 | 14 | 3 | 1 |
| repair sender | 54 | 54 | 0 | 0 |
| repair target | 50 | 35 | 7 | 8 |
| source | 201 | 195 | 5 | 1 |
| writer | 50 | 50 | 0 | 0 |
| writer in the receiving group | 9 | 9 | 0 | 0 |
| all | 2818 | 2291 | 173 | 354 |

## Planted bugs

Each check is disabled by a replacement in its source text. Some injection must then violate the property, and the same
injections must not with the check in place.

| Check | Property |
|---|---|
| Syndromes; surplus answers; further answers with E = 0 | No wrong output |
| A pivot or free coordinate against its source; that check's order; the second translation; the target dealing's secrets | No wrong output |
| The own-share comparison, and its call in assign, update, transfer and repair; the degree check of a validation | No wrong output |
| The stored result's checksum; the count check; the check of a download | No wrong output |
| A pad dealer's own check | No wrong message leaves the worker. Syndromes would protect the result, but implicate the receivers |
| The repeated product; checksums of factors; checksums of wires | No wrong message leaves the worker. Its syndrome would depend on a secret share |

## Wrong guesses

- The first scenarios had one feature and two blocks. Most of the conversion code was then padding, and 40 errors in free
  coordinates were harmless even without the check. The planted bug exposed this; the scenarios now fill every instance.
- With delays of up to 3 ticks, a group with E = 0 nearly always has its surplus answers when it decodes, so the check of
  further answers looked redundant. With delays of up to 101 ticks, 14 of 15 errors give a wrong result without it.
- The campaign first required that more than half of all errors have an effect. In transfers only 47% did, because many
  arrays are dead or unused when they are hit. It now requires that syndromes detect some; the planted bugs measure the
  sensitivity.

## Not covered

- The rotation code, which needs Q >= 124. By reading, it changes only linear maps of a worker's own shares.
- Two faulty workers, Python integers and control flow, tags, errors within one native kernel call, and a CPU that
  repeats the same error. The last defeats the second translation.
- A cancellation between the write of a result and its check, and the real `ShareStore`.
