"""Computation on shares by one group of workers. docs/protocol.md has the glossary and a worked example.

An algorithm is an ordinary function from `Sharing`s to `Sharing`s. Calling it computes nothing: each primitive appends
operations to a `Program`, and declares their hops and their randomness. The program depends only on public parameters,
so all workers build the same one, and a coordinator builds it to learn its cost.

| Package | Content |
|---|---|
| `runtime` | Programs and their execution: the deal, pads, checked decoding, agreements |
| `primitives` | Resharing, repair, openings, checks of results, Boolean circuits |
| `conversion` | Conversions between F_p and GF(2**8), built on the other two |
| `masks` | The conversion to binary with stored masks, and their preparation |

| Term | Meaning |
|---|---|
| Slot | One of the L points at which a polynomial holds a secret |
| Lane | One of the four bits in a GF(2**8) slot |
| Unit | One GF(2**8) polynomial, or the four F_p polynomials of the same rows |
| Hop | One wave of messages |
| Stripe | One of the K pieces into which a worker cuts its shares for a reshare |
| King | A worker in its role of decoding masked polynomials and encoding them again |
| Pad, anchor | A uniform polynomial that masks a hop; the worker whose inbox in that hop is that pad |

A condition marked (leak) does not affect results, only privacy. Each has a rank test and a negative control.
"""
