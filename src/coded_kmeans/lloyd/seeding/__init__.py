"""Greedy k-means++ over a sample of the pooled rows. docs/protocol.md defines the result exactly.

| Module | Content |
|---|---|
| `plan` | Everything public: sizes, bit widths, and the values that follow from the seed |
| `sample` | On shares: the extraction of the sampled rows, and their packing into slots |
| `order` | On shares: the sort of equally long uploads |
| `rounds` | On shares: the choice of one center after the other |
| `reseeding` | On shares: further rounds, which replace the empty centers of a warm start |
| `perturbation` | On shares: the step from the chosen rows to centers that determine no row |
| `comparison` | On shares: comparisons and bit decompositions in few hops |
| `minimum` | On shares: the first minimum of several values |
| `reference` | The same result from plaintext rows |

The programs open only masked values. The positions of the sampled rows are public; the chosen ones are not.
"""
