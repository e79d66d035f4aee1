"""The large local products in F_p. Freivalds's test checks each for far less than a second run would cost.

It compares one linear combination of the result's rows with the product of the combined factor. The coefficients are
powers of a constant. They are nonzero and distinct, which suffices against accidents.
"""

import itertools

import numpy as np

from coded_kmeans.fields.field import Array
from coded_kmeans.fields.prime import PRIME, PRIME_FIELD
from coded_kmeans.mpc.runtime.program import Sharing, compute

CHECK_BASE = 0x1E3779B97F4A7C15
TRIPLE_COLUMN_COUNT = 2**10
"""The one-hot vectors of this many rows exist at a time. They stay in the L2 cache."""


def _compute_powers(count: int) -> Array:
    powers = itertools.accumulate([CHECK_BASE] * (count - 1), lambda power, base: power * base % PRIME, initial=1)
    return np.array([list(powers)], np.uint64)


def _matches_combination(result: Array, powers: Array, expected: Array) -> bool:
    """A flipped bit above the 61st has no defined effect on the combination, so the range is checked too."""
    return result.max(initial=0) < PRIME and np.array_equal(PRIME_FIELD.matmul(powers, result), expected)


def multiply_matrices(left: Sharing, right: Sharing, is_transposed: bool = False) -> Sharing:
    """Return `left @ right`, or `left @ right.T`."""
    multiply = PRIME_FIELD.multiply_transposed if is_transposed else PRIME_FIELD.matmul

    def check_product(result: Array, left_shares: Array, right_shares: Array) -> bool:
        powers = _compute_powers(len(result))
        return _matches_combination(result, powers, multiply(PRIME_FIELD.matmul(powers, left_shares), right_shares))

    shape = len(left), right.shape[not is_transposed]
    return compute(multiply, left, right, shape=shape, is_product=True, check=check_product)


def _complete_one_hot(entries: Array) -> Array:
    """Prepend the first entry of each one-hot vector."""
    return np.vstack([PRIME_FIELD.subtract(1, PRIME_FIELD.sum(entries, axis=0)), entries])


def _multiply_triples(low: Array, high: Array, rows: Array) -> Array:
    """Return totals[high * low, feature + count] for one-hot vectors `low` and `high` that lack their first entries."""
    field, totals = PRIME_FIELD, np.zeros(((len(high) + 1) * (len(low) + 1), len(rows)), np.uint64)
    for start in range(0, rows.shape[1], TRIPLE_COLUMN_COUNT):
        columns = slice(start, start + TRIPLE_COLUMN_COUNT)
        low_entries, high_entries = (_complete_one_hot(each[:, columns]) for each in (low, high))
        one_hot = [row for entry in high_entries for row in field.multiply(low_entries, entry)]
        totals = field.add(totals, field.multiply_transposed(one_hot, rows[:, columns]))
    return totals


def _check_triples(totals: Array, low: Array, high: Array, rows: Array) -> bool:
    field, low_count, powers = PRIME_FIELD, len(low) + 1, _compute_powers(len(totals))
    low_sum, high_sum = (  # The first entry is one less the others, and its coefficient is one.
        field.add(field.matmul(field.subtract(coefficients, 1), entries), 1)
        for coefficients, entries in ((powers[:, 1:low_count], low), (powers[:, low_count::low_count], high))
    )
    return _matches_combination(totals, powers, field.multiply_transposed(rows, field.multiply(low_sum, high_sum)).T)


def multiply_triples(low: Sharing, high: Sharing, rows: Sharing) -> Sharing:
    """Return the sums of `high[b] * low[a] * rows[column]` as totals[b * a, column]. See `_multiply_triples`."""
    shape = (len(high) + 1) * (len(low) + 1), len(rows)
    return compute(
        _multiply_triples, low, high, rows, shape=shape, is_product=True, factor_count=3, check=_check_triples
    )
