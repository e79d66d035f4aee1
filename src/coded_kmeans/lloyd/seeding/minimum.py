"""The first minimum of several shared values. All pairs of a match are compared at once, and none is opened (leak)."""

import functools
import math
from collections.abc import Sequence

import numpy as np

from coded_kmeans.fields.field import Array
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd.seeding.comparison import find_positive
from coded_kmeans.mpc.masks.lockstep import get_mask_pool
from coded_kmeans.mpc.primitives.reshare import reduce_degree, reshare
from coded_kmeans.mpc.primitives.sources import encode_constant
from coded_kmeans.mpc.runtime.program import Sharing, compute, concatenate, rearrange

LEVEL_COMPARISON_COUNT = 10_000
"""Per slot. With 150 workers, their traffic has the price of the 16 hops of one more level of a tournament."""


def subtract_upper_pairs(values: Sharing, pairs: slice = slice(None)) -> Sharing:
    """Return `values[i] - values[j]` for those `pairs` of all i < j."""

    def subtract_shares(shares: Array) -> Array:
        return PRIME_FIELD.subtract(*(shares[indexes[pairs]] for indexes in np.triu_indices(len(shares), 1)))

    return compute(subtract_shares, values, shape=(len(range(math.comb(len(values), 2))[pairs]), *values.shape[1:]))


def expand_order(is_greater: Sharing, count: int) -> Sharing:
    """Return is_after[value, other value, ...] of a stable sort of `count` values, from is_greater[pair, ...]."""
    shape = count, count, *is_greater.shape[1:]

    def expand_shares(shares: Array) -> Array:
        is_after, (first, second) = np.zeros(shape, np.uint64), np.triu_indices(count, 1)
        is_after[first, second], is_after[second, first] = shares, PRIME_FIELD.subtract(1, shares)
        return is_after

    return compute(expand_shares, is_greater, shape=shape)


def _drop_diagonal(matrix: Array) -> Array:
    return matrix[~np.eye(len(matrix), dtype=bool)].reshape(len(matrix), len(matrix) - 1, *matrix.shape[2:])


def _multiply_wins(is_greater: Sharing, count: int) -> Sharing:
    """Return is_winner[value, ...] of `count >= 2` values, from is_greater[pair, ...]."""
    wins = 1 - rearrange(_drop_diagonal, expand_order(reduce_degree(is_greater), count)).swap_axes(0, 1)
    while (half := len(wins) // 2) > 0:
        wins = concatenate([reshare(wins[:half] * wins[half : 2 * half]), wins[2 * half :]])
    return wins[0]


def find_winner(is_greater: Sharing, count: int) -> Sharing:
    """Return the degree-D is_winner[value] of `count` values, from is_greater[pair], which is equal in all slots."""
    if count == 1:
        return encode_constant(is_greater.program, PRIME_FIELD, 1, 1)
    if pool := get_mask_pool(is_greater.program):
        return pool.find_zeros(expand_order(is_greater, count).sum(axis=1), count - 1)
    return _multiply_wins(is_greater, count)


def _choose_match_size(values: Sharing) -> int:
    """Return the most candidates per match within LEVEL_COMPARISON_COUNT. A program without masks lacks the memory."""
    count, column_count = values.shape
    limit = LEVEL_COMPARISON_COUNT if get_mask_pool(values.program) else 0
    sizes = {-(-count // match_count) for match_count in range(1, count)}
    return max((size for size in sizes if -(-count // size) * math.comb(size, 2) * column_count <= limit), default=2)


def _arrange_matches(size: int, shares: Array) -> Array:
    """Return shares[candidate, match, column]. Copies of the last candidate, which never win, fill the last match."""
    indexes = np.arange(len(shares) + -len(shares) % size).clip(max=len(shares) - 1)
    return np.take(shares, indexes.reshape(-1, size).T, axis=0)


def run_tournament(values: Sharing, bit_count: int) -> tuple[Sharing, list[Sharing]]:
    """Return minima[column] of values[candidate, column], and is_winner[candidate, match, column] of each level.

    The values are integers of `bit_count` bits. They and the minima may have the product degree.
    """
    stage, levels = values.program.stage, []
    while len(values) > 1:
        arrange = functools.partial(_arrange_matches, size := _choose_match_size(values))
        is_greater = find_positive(subtract_upper_pairs(rearrange(arrange, values)), bit_count)
        values.program.stage = stage
        levels.append(_multiply_wins(is_greater, size))
        values = (levels[-1] * rearrange(arrange, reduce_degree(values))).sum(axis=0)
    return values[0], levels


def mark_minima(levels: Sequence[Sharing], weights: Sharing, count: int) -> Sharing:
    """Return is_minimum[candidate, column] times weights[column], for a tournament of `count` candidates."""
    is_minimum = weights[None]
    for is_winner in reversed(levels):
        is_minimum = reshare(is_winner * is_minimum[: is_winner.shape[1]]).swap_axes(0, 1).reshape(-1, len(weights))
    return is_minimum[:count]
