# Degree reduction

## Problem

Every AND and every product doubles the degree of a sharing. It must come back to D before the next one, with up to S
workers absent, a different S in each hop, and nothing decoded in the clear. About 85% of all bytes are spent here.

## Options

Costs are elements sent by the whole group per secret, at n = 150, T = S = 15 (L = 53, K = 120). The first three rows are
derived, not built.

| Option | Elements per secret | Any quorum? |
|---|---|---|
| Every worker reshares its product share (BGW), packed | 150 x 149 / 53 = 422 | Needs an agreement per gate on who dealt |
| One king opens a masked product (Damgård-Nielsen) | 2 x 149 / 53 = 5.6, plus 7 for the double sharings | No: a paused king stops its gates |
| S + 1 kings for each product | 16 x 5.6 = 90, plus the same 7 | Yes |
| **Stripe code over n kings, extracted pads** (the baseline) | 7.9 | Yes, with no agreement and no timeout |
| The same with seeds | 7.1 | Yes |
| **The same with seeds and self-dealt pads** (current) | 6.4 | Yes |

The stripe code costs n / K = 1.25 times a single king, and buys a reshare that never waits for a particular worker.

## Changes, each by itself

Predicted payload of a whole pass, from `Preprocessing.predict_cost`, which the tests hold within 2% of the bytes sent.
`speed-levers.md` has the timed runs.

| Change | kB per row-pass |
|---|---|
| Baseline | 52.3 |
| Seeds for uniform polynomials | 46.3 |
| Self-dealt pads | 42.3 |
| Two-level comparator (`nearest-center-selection.md`) | 42.8 |
| Denser conversion code (`conversion-code.md`) | 40.6 |
| Seeds for T shares of every sharing (`stragglers.md`) | 40.1 |

## Details that mattered

- **Pads are values, not coefficients.** The first version put the pads in the T low coefficients. Making them the values
  at T anchors is a bijection, and lets extracted and self-dealt pads share one code path.
- **Self-dealt pads lose on a single hop.** Every worker must deal a full hop's width before the agreement says who is an
  anchor. For a repair that is 82 explicit shares per column to save 15. Repairs and transfers keep extracted pads. A
  transfer must, in any case: its anchors would be in the other group.
- **Decoders correct only the erasures.** A stripe decoder for a quorum is the fixed inverse for points 0 to Q - 1, plus a
  product over the at most S erased points. Interpolation uses the barycentric form with a table of inverse differences.
  No matrix is inverted per quorum. This was in the first version, so there is no timing without it.
- **The surplus check is deferred.** At the moment a quorum is complete there is usually no surplus yet. An inbox therefore
  stays open until two later ones are decoded, and is checked then, on 64 sampled columns.

## Considered and rejected, by calculation

- Sending to only Q kings saves 10% of the bytes, but then a hop waits for the slowest of them.
- Packing two embedded nibbles into one byte of the second hop: receivers cannot separate them locally.
- An RMFE of higher rate needs a field smaller than 256, and so algebraic-geometry codes, whose genus costs about a third of the slots.
