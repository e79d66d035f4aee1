# The privacy audit

## Problem

A privacy defect changes no result: with all randomness zeroed, the 19 in-memory Lloyd tests still pass. The audit had
to detect such defects in the production code, and to survive planned optimizations (seed-derived shares, self-dealt
pads, fused circuits) that change which messages exist and what they contain. It was written by a model that had not
written the protocol.

## Options

| Option | Outcome |
|---|---|
| Rank tests on a separate algebraic model | Rejected: they say nothing about the code. |
| Inject unit vectors, and extract the matrices of `view = A inputs + B randomness` | Rejected without building: it needs to know which stream bytes are elements of which field, and a changed seed byte is not a linear change. |
| Statistical tests only | Too weak. At 150 samples per data set only a bit whose frequency moves by about 0.45 is detected, and a reused pad leaves every single message uniform. |
| Sample the span of the view under resampled randomness, then change the inputs | Chosen. It needs only the bytes at the `Channel` boundary, and is exact for linear steps. |

## How the rank test works

1. `RandomStream` is replaced by an ideal generator. Streams that the coalition constructs, or whose seed it can see,
   stay fixed.
2. Each remaining read is resampled alone, to learn which messages it affects. A read that changes the set of streams
   is a seed: it stays fixed, and the stream that it names is resampled instead.
3. Only messages connected to the inputs through shared randomness are kept. One execution yields one dimension, and
   GF(2**8) messages must be treated over F_2 because the RMFE is only F_2-linear, so every byte can cost 8 executions.
4. Views are sampled until their span is complete. Dimensions that other inputs then add are the leak.

A conversion is not linear in either field, so it is tested in two parts. The source field's messages must hide the
inputs. The target field's messages must hide both the inputs and all source-field randomness.

## Results

No leak was found. To check the audit itself, defects that no negative control imitates were planted in copies of the
source, one at a time:

| Planted defect | First failing test | Dimensions leaked |
|---|---|---|
| The same pads in both hops of a reshare | F_p reshare | 3 |
| K + 1 pads extracted from Q dealt polynomials | F_p reshare | 3 |
| One first-hop pad of a GF(2**8) reshare is zero | Binary reshare | 32 |
| Free coordinates have degree D instead of Q - 1 | Conversion to binary | 24 |
| A dealer gives two receivers the same seed | Pad extraction | 10 |
| The arbiter forgets the roles of pivot owners | Arbiter property test | |

Three planted exactness defects (ties to the highest index, rounding down, no guard offset) also failed their tests.
A prototype that deals pads as 32-byte seeds passed all 82 in-memory privacy tests unchanged.

These trials ran on the protocol before its optimization. When seeds and self-dealt pads were merged, 77 of the 91
privacy tests passed unchanged. Thirteen failed because they call or patch internals. Two controls stopped leaking, because
their colluders had become anchors, whose inboxes are pure pads: a test needs colluders that are not anchors. Dealt shares of at
most 32 bytes are not replaced by seeds, so the smallest scenarios never used one; wider scenarios now assert that they
do. No leak was found in the optimized protocol either.

## Audit of the optimizations

A second model, which had written neither the protocol nor the audit, reviewed seeds, self-dealt pads, skipped messages,
the new comparator and subtractor, and `minimum_cluster_size`. It found no leak and no wrong result.

| Question | Method | Why |
|---|---|---|
| Which coalitions? | n = 8, T = 2, three reshares of widths 3, 2 and 2, with seeds, and 7 of the coalitions | The hops go to anchor sets 0, 1, 2, 2, 0, 1, so one set anchors both hops of a reshare. The test reads the anchors from the recorded messages, so it fails if the allocation changes and its coalitions lose their meaning. |
| Do skipped messages leak? | The same test asserts that no message was skipped | Skipping only removes messages from that maximal view. The traffic test shows that the choice does not depend on the data. |
| Seeds in GF(2**8)? | Reserve a wide reshare that never runs | The deal exceeds 32 bytes while the hops stay at 8, and each byte of a view costs 8 executions. |
| One seed in two fields? | The target-field test, and a check that each seed of a pass occurs in exactly one message | The relation is linear in neither field. |
| Does a control leak for the intended reason? | Where no positive test has the same scenario, the control first asserts no leak without the defect | With T - 1 anchors, T - 1 colluders must still learn nothing. With self-dealt pads in a transfer, only second-hop anchors may gain. |

After the port, the controls for reused pads and for a second agreement ran on a reshare, and so no longer reached
extracted pads. Both now also run on a transfer.

For n = 150, T = S = 15, d = 32, k = 64 and 32,768 blocks, the cost model predicts 227 hops and 42.8 kB per row-pass.
In groups of 9 and 24, the payload sent was 98.8% to 99.3% of the prediction, and the hop count was exact. A worker that
started after all others had finished sent 12 to 41 of its 84 first-hop messages and 7 of its 84 second-hop messages, and
obtained the same shares.

## Audit of derived seeds and the denser conversion code

A third model, which had not written them, reviewed pair keys, late positions, lazily expanded pads, the code over F_p,
the backlog limit and the spare batch. It found no leak and no wrong result, and four defects that cost time.

| Question | Method | Why |
|---|---|---|
| Which seeds does the audit use? | The production `PairKeys`, with its secret drawn from the ideal generator | A control that repeats an attempt's randomness then repeats its seeds too. Every deal uses seeds now, so the scenarios no longer need wide reshares. |
| Distance of the F_p code | All triples of each leaf, in integers. For every quorum and threshold, a recursion that reads only the matrix and finds the `(u, u + v)` structure | It shares no code with the construction. It fails over F_2, and after one entry is changed. |
| Does that code leak in the conversion to F_p? | Yes. With n = 16 and T = 2, the XOR of two owners' pivots does not depend on the randomness | The rank test took 67 seconds for n = 10, so it was not tried for n = 16. |
| Late positions | Reshare, transfer, repair and both conversions, with T = 2 and two, one or none of the colluders late | The control gives two late positions the same seed. |
| Does a resumed worker need its dealers? | In the simulation, two workers miss a deal and resume as two dealers are paused for 30 seconds | The attempt must finish within 7.5 seconds. Without the keys it takes more than 30. |

| Defect | Effect | Fix |
|---|---|---|
| A pair key was sent once per incarnation. | After one lost frame, that receiver waited for that dealer in every later attempt. | Every attempt sends it: one small frame per peer. |
| An attempt that a worker had left was kept while it made any progress. | With S others paused in rotation, it advanced by about one hop per rotation: 36 seconds in the simulation, against about 1. | It is abandoned after 8 seconds, in total, in which only a new attempt would have a quorum. |
| The backlog limit protected the oldest attempt even if that had finished. | Workers left the oldest running attempt because of the finished one's surplus messages. | A finished attempt has no backlog. |
| The stagger interval had no bound. | After a very small job, a task that waited for its inputs held back the next batch for a time proportional to its rows. | The interval is at most 1.25 seconds while no attempt uses the links. |

The second and third were found with a backlog limit of one byte under pauses that rotate every second: two of three
jobs exceeded 120 virtual seconds. With both fixes they take 42 to 70.

## Audit of the checked protocol

A fourth model, which had not written them, reviewed the typed programs, the surplus answers, the validation, the release,
the rotation code, the triple products and the tournament. Without faults it found no leak. It found two under a flipped
bit, both by reading. An error `e` in one factor puts `e` times the worker's share of the other factor into every king's
syndromes, so T colluders hold T + 1 shares.

| Defect | Evidence | Fix |
|---|---|---|
| Only products in F_p had checksums. The wires of a Boolean circuit, a pass's largest long-lived array, had none. | With the wire checksums disabled, the rank test reports a leak. | Wires keep checksums between layers. |
| A dealt coordinate became a factor unchecked, after it had waited in memory since the deal. | One corrupted message leaked 16 dimensions to each of three kings tried (n = 6, T = 1, E = 2). | The group checks its shares of the coordinates first, in one more hop. A circuit's inputs have checksums. |
| `verify_shares` and `open_and_compare` accepted products, whose high coefficients they would open. No caller passed one. | Reading | They raise ValueError. |

| Condition | Rank test | Control |
|---|---|---|
| Each check of shares has its own uniform masks | Both fields, and the production tasks of a transfer and a repair | Shared masks; masks of degree D - 1 |
| `require_zero` reveals its verdict only | Valid inputs, and invalid ones with one against many wrong slots | Public factors; no sum over the slots |
| Validation | All its F_p messages. The distribution test covers the binary ones. Both use 4 subset sums in place of 44. | Masks of degree D - 1; zeroed pads |
| The release | The holder, who sees whole polynomials, is a member of the coalition. A released center leaks exactly its 2 features. | The local product |
| Flipped factors | A worker's factor, the input of its factor, its wires, or its share of a dealt coordinate is corrupted. The other workers go on. | No checksums, or no check of the coordinates. The reports are the same for all data. |
| Triple products | The variants permute the same labeled rows, and the view includes the totals. | Parts share their pads; pads of degree D |
| Tournament | Three scores, without a selection of winners. It has no condition of its own: it sends only reshares. | Zeroed pads |

## Rank tests at n = 150

One execution at n = 150 takes about 3 seconds, and one column of an F_p reshare gives a coalition about 3,500 dimensions.

| Option | Outcome |
|---|---|
| One execution per dimension, as in small groups | Predicted: hours. |
| Columns as samples, with unrestricted randomness | Not built. Predicted: 20 seconds and 1.5 GB in F_p, and 64 times the dimensions over F_2. |
| Extract each worker's local matrix from impulse responses | Not built. The composition of hops and pads would be an argument in a docstring, and no longer the code. |
| Compute the simulator's pads, and compare two executions | Not built. It needs three executions and a solver for each kind of step, and its failure proves no leak. |
| Columns as samples, with randomness from a few polynomials | Chosen: one execution per step, which is also its own control. |

A step is private if `A inputs` lies in the image of B, and for that it suffices that it lies in a part of that image. The inputs
are one product `u(worker) * w[stripe]`, where `u` and `w` are random polynomials that vanish at the coalition, and `w[stripe]` are
the high coefficients. Each dealt polynomial is a random combination of `u` and `w`. That leaves at most 60 dimensions in F_p. Over
F_2 a word is the outer product of the bits of `u` and `w`, and the factors are bits, which leaves at most 416. The production code
runs with its own seeds; the test only chooses what they expand to.

The control adds a 16th worker's inbox of one hop, which must leak. So that this is no artifact of the restriction, the same
inbox must not leak when it replaces a colluder's.

| Assumption | How it is covered |
|---|---|
| Columns are independent instances of one map. | Extracted pads violate it if the extraction is wrong, so a separate test takes dealt columns as samples. It passes with T colluding dealers, and fails with T + E + 1: the surplus answers leave two spare dealers. Overlapping columns are left to the small groups. |
| A random product stands for all inputs. | True except with probability 2 / p in F_p. Over F_2 a leak of few dimensions can be missed with probability up to 3 / 4. |
| One coalition stands for all. | It does not. For a conversion it is 15 of the 16 owners of one row. The distances of the codes have their own proofs. |

The rotation code mixes 256 units, so columns are too wide to be samples. R has 128 invariant planes over F_p. The test projects
the owners' inboxes onto each, takes senders and lanes as samples, and requires the full rank in every plane. A 16th owner loses two
dimensions in every plane. With slopes of 0 or 128, 12 coordinates leak. Over F_2, the XOR of 4 coordinates over a period does.

To check these tests, defects were planted in copies of the source, one at a time:

| Planted defect | Result |
|---|---|
| The extractor takes the dealers' points modulo 128 | Found in both fields |
| Extracted pads have at most degree 127 | Found: a dealing no longer vanishes at the coalition |
| Groups above 100 use the first hop's pads in the second | Found in both fields |
| The 15th extracted pad equals the 14th | Found in the transfer and in both repairs |
| The conversion codes have distance 8 | Found for the conversion to F_p. The other test failed because a row had only 8 owners. |
| Slopes 57, 0, 0 | Found |
| Slopes 57, 95, 0, whose distance is unknown | **Not found.** Only the test that ties the code to its proof can find it. |
| No masks in `verify_shares`; no factors in `require_zero`; only products are repeated | Each found |

## Time

CPU time of `tests/privacy`, one run each on a shared, loaded machine:

| Version | Tests | Seconds |
|---|---|---|
| Release 0.1.0 | 207 | 718 |
| Ported, with groups that have E = 2 | 280 | 1,054 |
| With all new tests, and the changes below | 347 | 870, of which 43 at n = 150 |

One timer per delivery time, in place of one per message, cut an execution from 11.9 to 9.7 ms at n = 6, and from 5.7 to 3.7 s at
n = 150. A higher threshold of the garbage collector cut an iteration from 113 and 144 ms to 99 and 104 ms. A read of 8 bytes or
more is resampled once, not three times, to find the messages that it affects, and the seeds of one dealing are resampled
together. Those two gains were not measured by themselves.

## Wrong guesses

- The rank test first required that the inputs affect some message to the coalition. Three correct cases failed it: the
  first T workers' uploaded shares are the pads themselves, and a coalition that owns only free coordinates receives
  nothing that depends on the values. It now requires an effect on any message; negative controls guard against vacuity.
- The control for the count opening cannot use the production one-hot vectors. By reading: they add up to the constant
  polynomial 1, so their counts add up to a degree-D sharing even before the reshare. The control uses arbitrary
  polynomials of degree Q - 1 with the right total.
- The first coalition for the conversion at n = 150 owned row 0 of the code. That row has one pivot, so the colluders owned
  only free coordinates, and the control leaked for 15 workers too. It now takes the row with the most pivots.
- With zeroed randomness, the degree check and the adders of a validation were expected to distinguish two data sets. Only the
  conversion's opening does: the challenges are zero too, and adding zero coordinates makes no carries.

## Found by reading

- Every holder can read every job's centers, upload names and row counts. The threat model says so.
- A failed pivot needs a worker with no role in its instance of the code, and a group has only `n - code length` of those. Owners
  that are merely slow use them up too. With n = 6, T = 1 and S = 2, one slow owner and two crashes leave a conversion
  without a decision, until the coordinator abandons the attempt. This costs time, never privacy or a right result.
