# Review of the program model

Done by a model that did not write `mpc/`, at commit 616c713. No person has reviewed it.

## Question

Can a second conversion be added without a change to the arbiter, the messages or the session? And can a reader who is
new to `mpc/` check its privacy from the docstrings?

## Experiment

On a branch that was not merged, the reviewing model wrote a deliberately simple conversion to binary. T + 1 agreed dealers
each deal a random mask in both fields, the group opens the scaled value minus the masks, and adders sum the T + 2
words. It replaced `convert_to_binary` in the assignment pass. A second variant lets the arbiter choose the dealers,
through its own report, decision and agreement.

| Variant | New files | Changed files |
|---|---|---|
| Without an agreement | `mpc/conversion/masked.py`, 60 lines | `lloyd/assignment.py`, 2 lines |
| With its own agreement | Also `mpc/conversion/mask_agreement.py`, 23 lines | Also `mpc/agreements.py`, 3 lines |

The arbiter, the messages, the session, the worker, the coordinator and the planner needed no change. Both variants
passed at the first run: two edge cases of `tests/lloyd/test_coded.py` with all network faults, and one of
`tests/cluster/test_exactness.py` on 8 worker processes. The conversion's privacy and cost were not tested.

## What was harder than it should be

| Finding | Result |
|---|---|
| The in-memory network encodes no reports, so it passed without the entry in `mpc/agreements.py` | A test now compares the unions with the subclasses |
| The order of deal, check and second translation had to be copied from a private method | `DealRound.deal_translation` is public |
| No primitive opens a value and returns it; the opening took three lines of runtime calls | Open |

## Docstrings

The author received these points, and reported them as applied. The reviewing model did not read the result again.

- Wrong: "every product is computed twice" (circuit gates are not); openings as "the only operations after which
  workers know a value" (owners and kings know masked values); 2**-40 for a dealer's own check (a pad of the product
  degree has only S + E syndromes); inputs of "any degree" (at most the product degree).
- Missing conditions: the code's distance in `exchange_coordinates`, `bit_count + g <= 61`, at most T late positions,
  shares that are fixed before the challenge, and the 2**-16 per GF(2**8) column with which more than two wrong answers pass.
- Missing shapes or degrees: the operators of `Sharing`, `compute`, `compress`, `transfer`, `repair_shares`,
  `Codeword.decode` and the methods of `StripeExchange`.
- King, anchor, hop, stripe, slot, lane and unit were used before any definition in the package.
- Twelve everyday phrases or metaphors, such as "sign of life", "dead shares" and "hold up the deal".
- "Mask" names both a set of positions and a random polynomial. The identifiers stay, and the first is documented as a
  bitmask.
