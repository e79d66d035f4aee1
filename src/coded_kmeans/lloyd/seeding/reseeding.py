"""The replacement of a warm start's withheld and empty centers, on shares.

A withheld center may be a row, and the mean of many perturbations of it would be that row (leak). The source's fallback
center replaces it before any other step.

A center is empty if it had no row in the source's final update, and is the nearest center of no sampled row. A fixed
number of k-means++ rounds continues from all copied centers. Each cluster that the job adds takes the row of one round,
and the i-th empty center that of the i-th further round.
They ignore the rows of withheld clusters. A fallback center is offset from such a row, so the rounds would choose the
row again in each job, with ever smaller offsets (leak).

The steps are the same whichever centers are empty, if any, and no comparison is opened (leak).
"""

import functools
from typing import NamedTuple

import numpy as np

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd.layout import ObjectFormat
from coded_kmeans.lloyd.seeding.comparison import compare_and_decompose, find_positive
from coded_kmeans.lloyd.seeding.minimum import mark_minima, run_tournament
from coded_kmeans.lloyd.seeding.plan import COMPARABLE_BITS, DRAW_BITS, SeedingPlan
from coded_kmeans.lloyd.seeding.rounds import (
    SeedingState,
    accumulate_values,
    compute_fractions,
    derive_draws,
    encode_row_values,
    encode_row_weights,
    get_sample_format,
    iterate_rounds,
    select_eligible,
)
from coded_kmeans.lloyd.seeding.sample import drop_low_bits
from coded_kmeans.lloyd.slot_packing import encode_slot_indicators
from coded_kmeans.mpc.primitives.reshare import reduce_degree, reshare, reshare_slot_sum
from coded_kmeans.mpc.primitives.sources import encode_constant, generate_constants
from coded_kmeans.mpc.runtime.program import Sharing, concatenate


class ReseedingState(NamedTuple):
    """Sharings of at most degree D after some steps: one per copied center, and then one per round."""

    distances: Sharing
    """Of each sampled row to the nearest of `points`, by column of the sample."""
    points: Sharing
    """By step and feature, without the dropped bits."""
    row_values: Sharing
    """By step and column: whether the center is the row's nearest, or how much the round lowered its distance."""

    @classmethod
    def split(cls, stored: Sharing, column_count: int, step_count: int) -> "ReseedingState":
        steps = stored[column_count:].reshape(step_count, -1)
        return cls(stored[:column_count], steps[:, :-column_count], steps[:, -column_count:])

    def flatten_values(self) -> Sharing:
        return concatenate([self.distances, concatenate([self.points, self.row_values], axis=1).reshape(-1)])


def get_reseeding_format(group: GroupParameters, plan: SeedingPlan, step_count: int) -> ObjectFormat:
    column_count = get_sample_format(group, plan).shape[1]
    return ObjectFormat(PRIME_FIELD, (1, column_count + step_count * (plan.parameters.feature_count + column_count)))


def _find_nearest(distances: Sharing, weights: Sharing, plan: SeedingPlan) -> tuple[Sharing, Sharing]:
    """Return the minima[column] of distances[center, column], and is_nearest[center, column], times weights[column].

    Both have at most degree D. Ties go to the lowest index.
    """
    distances.program.stage = "nearest"
    minima, levels = run_tournament(distances, plan.distance_bits)
    return reduce_degree(reduce_degree(minima) * weights), mark_minima(levels, weights, len(distances))


def _select_first(is_empty: Sharing, round_count: int) -> Sharing:
    """Return selection[center, round], which is 1 if the center is empty and exactly `round` earlier ones are."""
    limits = generate_constants(is_empty.program, PRIME_FIELD, functools.partial(np.arange, round_count))
    exceeds = find_positive(accumulate_values(is_empty)[:, None] - limits[None], len(is_empty).bit_length())
    return exceeds[1:] - exceeds[:-1]


def flag_small_clusters(flags: Sharing, source_counts: Sharing, minimum_source_count: int) -> Sharing:
    """Return flags[center, 1], also set where source_counts[center] is below `minimum_source_count`."""
    flags.program.stage = "small"
    is_small = find_positive(minimum_source_count - source_counts, COMPARABLE_BITS)[:, None]
    flags.program.stage = "small"
    return flags + reshare(is_small * (1 - flags))


def replace_flagged_centers(centers: Sharing, flags: Sharing, replacements: Sharing) -> Sharing:
    """Return a fresh sharing of centers[center, feature], with `replacements` where flags[center, 1] is set.

    The local product would keep a withheld center in its high coefficients (leak).
    """
    centers.program.stage = "fallback"
    return reshare(centers + flags * (replacements - centers))


def _compute_distances(sample: Sharing, points: Sharing) -> Sharing:
    return (points * points).sum(axis=1)[:, None] + sample[-1] - points @ sample[:-1] * 2


def _project_points(sample: Sharing, points: Sharing, plan: SeedingPlan) -> Sharing:
    """Return the first nearest of the rows `sample[::projection_stride]` to each of points[point, feature].

    One tournament finds the nearest column of each slot, and a second one the nearest slot.
    """
    program, is_candidate = sample.program, np.arange(plan.row_count) % plan.projection_stride == 0
    weights = encode_row_values(program, plan, is_candidate[None].astype(np.uint64))
    ones, indicators = encode_constant(program, PRIME_FIELD, 1, len(points)), encode_slot_indicators(program)[:, None]
    distances = reshare(_compute_distances(sample, points)) * weights + (1 - weights) * plan.initial_distance
    minima, is_nearest_column = _find_nearest(distances.swap_axes(0, 1), ones, plan)
    _, is_nearest_slot = _find_nearest(reshare_slot_sum(indicators * minima), ones, plan)
    rows = reshare(sample[:-1] @ is_nearest_column) * reshare((indicators * is_nearest_slot).sum(axis=0))
    return reshare_slot_sum(rows).swap_axes(0, 1)


def add_centers(
    sample: Sharing, state: ReseedingState | None, centers: Sharing, is_projected: Sharing | None, plan: SeedingPlan
) -> ReseedingState:
    """Run the steps of the next copied centers[center, feature].

    The seed point of a center with is_projected[center, 1] is a sampled row near it.
    """
    points, sample.program.stage = drop_low_bits(centers, plan), "nearest"
    if is_projected is not None:
        points += reshare(is_projected * (_project_points(sample, points, plan) - points))
    weights = encode_row_weights(sample.program, plan)
    distances = _compute_distances(sample, points)
    if state is None:
        minima, is_nearest = _find_nearest(distances, weights, plan)
        return ReseedingState(minima, points, is_nearest)
    minima, is_nearest = _find_nearest(concatenate([state.distances[None], distances]), weights, plan)
    is_nearest = concatenate([reshare(state.row_values * is_nearest[:1]), is_nearest[1:]])
    return ReseedingState(minima, concatenate([state.points, points]), is_nearest)


def find_eligible_rows(flags: Sharing, is_nearest: Sharing) -> Sharing:
    """Return is_eligible[column], which is 0 if the center with is_nearest[center, column] has flags[center, 1] set."""
    return 1 - reshare(flags.swap_axes(0, 1) @ is_nearest)[0]


def run_rounds(
    sample: Sharing,
    state: ReseedingState,
    source_counts: Sharing,
    flags: Sharing | None,
    rounds: range,
    plan: SeedingPlan,
) -> tuple[ReseedingState, Sharing]:
    """Return the state after `rounds`, and is_empty[center]. `source_counts` are of the source's final update.

    The rounds ignore each row whose nearest copied center has flags[center, 1] set.
    """
    program, cluster_count = sample.program, len(source_counts)
    program.stage = "nearest"
    is_nearest = state.row_values[:cluster_count]
    is_eligible = None if flags is None else find_eligible_rows(flags, is_nearest)
    sums = reshare_slot_sum(concatenate([is_nearest, select_eligible(state.distances, is_eligible)[None]]).sum(axis=1))
    has_rows, bits = compare_and_decompose(sums[:-1] + source_counts, sums[-1:], COMPARABLE_BITS)
    current = SeedingState(state.distances, reduce_degree(compute_fractions(bits)[0]), state.points.reshape(-1))
    is_empty, row_values = 1 - reduce_degree(has_rows), [state.row_values]
    for following in iterate_rounds(sample, current, derive_draws(sample, plan, rounds), plan, is_eligible=is_eligible):
        row_values.append((current.distances - following.distances)[None])
        current = following
    points = current.centers.reshape(cluster_count + rounds.stop, -1)
    return ReseedingState(current.distances, points, concatenate(row_values)), is_empty


def reseed_centers(
    state: ReseedingState, centers: Sharing, flags: Sharing, is_empty: Sharing, plan: SeedingPlan
) -> tuple[Sharing, Sharing, SeedingState]:
    """Return the degree-D centers[center, feature], their flags[center, :], and the state that has them as seed points.

    `state` must have all steps, and the other arguments only the copied centers. A new center is a row, so each of its
    flags is set (leak).
    """
    program, cluster_count, flag_count = centers.program, plan.parameters.cluster_count, flags.shape[1]
    if plan.added_count:  # Their rounds come first, so `state.points` starts with the seed points of all clusters.
        centers = concatenate([centers, state.points[len(centers) : cluster_count] * (1 << plan.dropped_bits)])
        flags = concatenate([flags, encode_constant(program, PRIME_FIELD, 1, plan.added_count, flag_count)])
        is_empty = concatenate([is_empty, encode_constant(program, PRIME_FIELD, 0, plan.added_count)])
    selection, program.stage = _select_first(is_empty, len(state.points) - cluster_count), "replace"
    rows, is_replaced = selection @ state.points[cluster_count:], selection.sum(axis=1)[:, None]
    replacements = concatenate([rows, rows * (1 << plan.dropped_bits), *[is_replaced] * flag_count], axis=1)
    copies = concatenate([state.points[:cluster_count], centers, flags], axis=1)
    result = reshare(replacements + copies * (1 - is_replaced))
    # A replaced center was the nearest of no row, so only the rounds whose rows are used change a distance.
    distances = state.distances + reshare((1 - selection.sum(axis=0))[None] @ state.row_values[cluster_count:])[0]
    unused_fractions = encode_constant(program, PRIME_FIELD, 0, DRAW_BITS)
    seeding_state = SeedingState(distances, unused_fractions, result[:, : centers.shape[1]].reshape(-1))
    return result[:, centers.shape[1] : -flag_count], result[:, -flag_count:], seeding_state
