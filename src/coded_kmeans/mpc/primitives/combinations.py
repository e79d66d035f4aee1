"""Check polynomials: random combinations of some values, which pass through an exchange together with those values.

Afterwards the same combinations of the results must equal them. An error that does not depend on the attempt's
challenge passes with probability below 2**-56, even if it is the same in every element of every exchange.

In GF(2**8) the combinations are of bit-transposed bytes, so they commute with all F_2-linear maps of the slots.
"""

import math
from collections.abc import Callable

import numpy as np

from coded_kmeans.fields.field import DIGEST_BYTES, Array, split_rows
from coded_kmeans.mpc.primitives.sources import sample_challenge
from coded_kmeans.mpc.runtime.program import Sharing, compute


def exchange_with_combinations(exchange: Callable[[Sharing], Sharing], values: Sharing) -> tuple[Sharing, Sharing]:
    """Return `exchange(values)`, and differences[index] whose slots are zero unless the exchange had an error."""
    field, size = values.field, values.size
    word_size = count = DIGEST_BYTES // field.dtype.itemsize
    side = math.isqrt(size // word_size) + 1
    challenge = sample_challenge(values.program, field, count, (1 + count) * side)

    def combine_shares(coefficients: Array, shares: Array) -> Array:
        rows = field.matmul(coefficients[:, :side], split_rows(shares, side * word_size, side), bit_transposed=True)
        return field.matmul(coefficients[:, side:], rows.reshape(-1, word_size), bit_transposed=True).ravel()

    def append_combinations(coefficients: Array, shares: Array) -> Array:
        return np.append(shares, combine_shares(coefficients, shares))

    def subtract_combinations(coefficients: Array, shares: Array) -> Array:
        return field.subtract(shares[size:], combine_shares(coefficients, shares[:size]))

    results = exchange(compute(append_combinations, challenge, values, shape=(size + count * word_size,)))
    return (
        compute(lambda shares: shares[:size].reshape(values.shape), results, shape=values.shape),
        compute(subtract_combinations, challenge, results, shape=(count * word_size,)),
    )
