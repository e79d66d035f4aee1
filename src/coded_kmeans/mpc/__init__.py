"""Computation on shares by one group of workers. docs/protocol.md has the glossary and a worked example.

An algorithm is an ordinary function from `Sharing`s to `Sharing`s. Calling it computes nothing: each primitive appends
operations to a `Program`, and declares their hops and their randomness. The program depends only on public parameters,
so all workers build the same one, and a coordinator builds it to learn its cost.

| Package | Content |
|---|---|
| `runtime` | Programs and their execution: the deal, pads, checked decoding, agreements |
| `primitives` | Resharing, repair, openings, checks of results, Boolean circuits |
| `conversion` | Conversions between F_p and GF(2**8), built on the other two |

A condition marked (leak) does not affect results, only privacy. Each has a rank test and a negative control.
"""
