"""The replacement of a warm start's empty centers, on shares.

A center is empty if it had no row in the source's final update, and is the nearest center of no sampled row. A fixed
number of k-means++ rounds continues from all copied centers, and the i-th empty center takes the row of round i.

The steps are the same whichever centers are empty, if any, and no comparison is opened (leak).
"""

import functools

import numpy as np

from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd.seeding.comparison import decompose_values, find_positive, offset_differences
from coded_kmeans.lloyd.seeding.plan import COMPARABLE_BITS, SeedingPlan
from coded_kmeans.lloyd.seeding.rounds import (
    SeedingState,
    accumulate_values,
    choose_center,
    compute_fractions,
    derive_draws,
    encode_row_weights,
)
from coded_kmeans.lloyd.seeding.sample import drop_low_bits
from coded_kmeans.mpc.primitives.reshare import reshare, reshare_slot_sum
from coded_kmeans.mpc.primitives.sources import encode_constant, generate_constants
from coded_kmeans.mpc.runtime.program import Sharing, concatenate


def _find_nearest(distances: Sharing, plan: SeedingPlan) -> tuple[Sharing, Sharing]:
    """Return the minima[column] of distances[center, column], and is_nearest[center, column]. Padding rows have zeros.

    Adjacent centers meet in a tournament, so ties go to the lowest index.
    """
    program, end = distances.program, len(distances) // 2 * 2
    if not end:
        weights = encode_row_weights(program, plan)
        return reshare(distances[0] * weights), weights[None]
    gains = distances[0:end:2] - distances[1:end:2]
    is_second = find_positive(gains, plan.distance_bits)
    program.stage = "nearest"
    winners = concatenate([distances[0:end:2] - reshare(is_second * gains), distances[end:]])
    minima, is_nearest = _find_nearest(winners, plan)
    seconds = reshare(is_nearest[: end // 2] * is_second)
    pairs = concatenate([is_nearest[: end // 2] - seconds, seconds], axis=1)
    return minima, concatenate([pairs.reshape(end, -1), is_nearest[end // 2 :]])


def _select_first(is_empty: Sharing, round_count: int) -> Sharing:
    """Return selection[center, round], which is 1 if the center is empty and exactly `round` earlier ones are."""
    limits = generate_constants(is_empty.program, PRIME_FIELD, functools.partial(np.arange, round_count))
    exceeds = find_positive(accumulate_values(is_empty)[:, None] - limits[None], len(is_empty).bit_length())
    return exceeds[1:] - exceeds[:-1]


def reseed_centers(
    sample: Sharing, centers: Sharing, flags: Sharing, source_counts: Sharing, plan: SeedingPlan
) -> tuple[Sharing, Sharing, SeedingState]:
    """Return the degree-D centers[center, feature], their flags[center, 1], and the state that has them as seed points.

    source_counts[center] are those of the source's final update. A new center is a row, so it is flagged (leak).
    """
    program, rounds, coarse_centers = sample.program, plan.reseeding_rounds, drop_low_bits(centers, plan)
    program.stage = "nearest"
    norms = (coarse_centers * coarse_centers).sum(axis=1)[:, None]
    distances, is_nearest = _find_nearest(reshare(norms + sample[-1] - coarse_centers @ sample[:-1] * 2), plan)
    sums = reshare_slot_sum(concatenate([is_nearest, distances[None]]).sum(axis=1))
    # One conversion yields both the signs of the counts and the bits of the potential.
    counts = offset_differences(sums[:-1] + source_counts, COMPARABLE_BITS)
    bits = decompose_values(concatenate([counts, sums[-1:]]), COMPARABLE_BITS + 1)
    state = SeedingState(distances, compute_fractions(bits[:-1, -1:])[0], encode_constant(program, PRIME_FIELD, 0, 0))
    draws = derive_draws(sample, plan, rounds)
    gains = []
    for index in rounds:
        previous, state = state, choose_center(sample, state, draws[index], plan)
        gains.append((previous.distances - state.distances)[None])
    selection = _select_first(1 - bits[-1, :-1], len(rounds))
    program.stage = "replace"
    rows, is_replaced = selection @ state.centers.reshape(len(rounds), -1), selection.sum(axis=1)[:, None]
    replacements = concatenate([rows, rows * (1 << plan.dropped_bits), is_replaced], axis=1)
    result = reshare(replacements + concatenate([coarse_centers, centers, flags], axis=1) * (1 - is_replaced))
    # A replaced center was the nearest of no row, so only the rounds whose rows are used change a distance.
    distances -= reshare(selection.sum(axis=0)[None] @ concatenate(gains))[0]
    state = state._replace(distances=distances, centers=result[:, : centers.shape[1]].reshape(-1))
    return result[:, centers.shape[1] : -1], result[:, -1:], state
