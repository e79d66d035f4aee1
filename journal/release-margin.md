# The size from which a center needs no further test

## Problem

Up to release 0.5.0, a cluster of `2**precision_bits` rows was released in every iteration, because one row moves its center by less than a step.
But the center is rounded, so a shift of 0.9 steps shows as a whole step in 90% of the cases, and always in the right direction. A 0/1 feature that spans the bounds
has such a shift. Two iterations [gave a row's flags](bugs/iteration-shift-reveals-flags.md), and so did two jobs with the size that the documents advised.

## Measurement

`python -m experiments.shift_margins`: one row moves between two clusters of `margin * 2**16` rows, with 32 features. The observer is told that it is exactly one row.
Each cell has the unusual features that show in either shift, and the rows with at least two such features of which more than half show, out of 20,000 rows.

| Margin | Flags of 20% or 80% | Flags of 3% | Student's t, 2 degrees | Half flags, half t |
|--:|--:|--:|--:|--:|
| 1 | 96%, 99.7% | 99.9%, 99.9% | 60%, 56% | 94%, 97% |
| 4 | 36%, 18% | 42%, 23% | 18%, 1.5% | 35%, 19% |
| 16 | 9.8%, 0.43% | 12%, 1.7% | 4.7%, 0.09% | 9.5%, 1.2% |
| **64** | 2.5%, 0.02% | 3.0%, 0.08% | 1.1%, 0 | 2.4%, 0.07% |
| 256 | 0.7%, 0 | 0.8%, 0.02% | 0.2%, 0 | 0.6%, 0.01% |

No margin gives zero: a feature shows in one center with a probability of at most `1 / margin`.

## Options

| Option | Verdict |
|---|---|
| Release no earlier iteration | The brief needs only the final centers. But the consortium's job would lose its convergence report, and the advised size for two jobs needs a margin anyway. |
| A margin of 256 | 16.8 million rows at 16 bits. The consortium's mean cluster has 9.4 million, so most would be withheld. |
| **A margin of 64** | 4.2 million rows. Below it, the final center has the test for a dominant holder, which stopped at 65,536 rows. |
| Advising `64 * 2**precision_bits` as the size for two jobs | Every existing profile and job file would stay unsafe. So a size of at least `2**precision_bits` gets the margin instead. |

The rule is part of seeding version 4. An existing job keeps its own, so that `reference` reproduces its flags, on which a later warm start depends.

## A holder's own size

A profile has a number, and does not say for which precision the holder chose it.

| Option | Verdict |
|---|---|
| Double it for each bit above 16 | The documented size of 10 would refuse every default job of 17 bits, and 256 at 8 bits would still lose its meaning at 16. |
| A further key or a symbolic value | Leaves the existing profiles unsafe. |
| Every size from 256 stands for `2**precision_bits` | A holder could no longer ask for 1,000 rows. |
| **The sizes that the documents advised stand for it:** `2**8` to `2**16`, and all above | A holder that meant 1,024 rows gets a refusal that names the cause. |
