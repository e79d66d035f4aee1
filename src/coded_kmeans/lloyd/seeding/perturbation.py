"""The step from seed points, which may be rows, to initial centers, on shares. docs/protocol.md defines it exactly.

Holders can solve for an initial center from their labels or from the next centers (leak). Each is therefore the mean of
its seed point's cell in the sample, plus a secret offset whose amplitude has three terms:

| Term | What it hides |
|---|---|
| `3 sqrt(squared error)` | The effect of the cell's most remote rows on the mean |
| `sqrt(count * squared error)` | The cell's boundaries, from which the seed points would follow |
| `sqrt(count * gap)` | A cell of few rows, or of equal ones |

The mean of the nearest rows is shifted towards the seed point in every feature, and the signs of that shift determine
discrete features (leak). A seed point without enough similar rows therefore gets a wider, overlapping cell. If
that has too few rows, its center is the mean of a ball around it plus `1 / sqrt(d)` of its difference from that mean.
The offset then hides each feature, while the center stays the nearest one of a rare, remote cluster.

The mean of a source's large cluster is no row, and that much movement would exchange the indexes of overlapping
clusters. It only gets an offset that hides any one of its rows, if that is below twice its cell's offset.
"""

import functools

import numpy as np

from coded_kmeans.circuits.shallow_division import build_shallow_division_circuit
from coded_kmeans.circuits.simon import WORD_BITS, build_simon_circuit
from coded_kmeans.coding.group import LANE_COUNT
from coded_kmeans.coding.rmfe import EMBED
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.field import Array
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd.seeding.comparison import clamp_coordinates, convert_bits, decompose_words, find_positive
from coded_kmeans.lloyd.seeding.plan import (
    COMPARABLE_BITS,
    DISTANCE_RATIO,
    KEY_WORD_COUNT,
    MINIMUM_NEIGHBOR_COUNT,
    MINIMUM_UNSHRUNK_NEIGHBOR_COUNT,
    MINIMUM_WIDENED_ROW_COUNT,
    OFFSET_BITS,
    WIDENED_ROWS_PER_NEIGHBOR,
    SeedingPlan,
)
from coded_kmeans.lloyd.seeding.rounds import SeedingState, encode_row_values, encode_row_weights
from coded_kmeans.lloyd.update import recompose_bits
from coded_kmeans.mpc.primitives.evaluator import evaluate_circuit
from coded_kmeans.mpc.primitives.reshare import reshare, reshare_slot_sum
from coded_kmeans.mpc.primitives.sources import encode_constant, generate_constants
from coded_kmeans.mpc.runtime.program import Sharing, concatenate, rearrange


def _broadcast_values(values: Sharing, *shape: int) -> Sharing:
    return rearrange(lambda shares: np.broadcast_to(shares, shape), values)


def _choose_cell_kinds(
    neighbor_counts: Sharing, widened_counts: Sharing, plan: SeedingPlan, minimum_shrunk_count: int
) -> tuple[Sharing, Sharing]:
    """Return is_widened[point] and is_shrunk[point], of which at most one is 1."""
    program = widened_counts.program
    bit_count = (WIDENED_ROWS_PER_NEIGHBOR * (plan.row_count + MINIMUM_NEIGHBOR_COUNT)).bit_length()
    margins = [
        widened_counts + 1 - (neighbor_counts + 1 - MINIMUM_NEIGHBOR_COUNT) * WIDENED_ROWS_PER_NEIGHBOR,
        MINIMUM_UNSHRUNK_NEIGHBOR_COUNT - neighbor_counts,
        widened_counts + 1 - MINIMUM_WIDENED_ROW_COUNT,
        widened_counts + 1 - minimum_shrunk_count,
    ]
    is_positive, program.stage = find_positive(concatenate(margins), bit_count).reshape(len(margins), -1), "cells"
    has_few_neighbors, can_widen, can_shrink = is_positive[:2], is_positive[2:3], is_positive[3:]
    kinds = reshare(has_few_neighbors * concatenate([can_widen, can_shrink - can_widen]))
    return kinds[0], kinds[1]


def _choose_cells(
    sample: Sharing, distances: Sharing, points: Sharing, gaps: Sharing, plan: SeedingPlan, minimum_shrunk_count: int
) -> tuple[Sharing, Sharing]:
    """Return is_member[point, column] for the cells of `points`, and is_shrunk[point]."""
    program, weights = sample.program, encode_row_weights(sample.program, plan)[None]
    own_distances = (points * points).sum(axis=1)[:, None] + sample[-1] - points @ sample[:-1] * 2
    row_gaps, negated_distances = gaps[:, None] * weights, weights - own_distances
    margins = [
        row_gaps - own_distances * DISTANCE_RATIO,
        negated_distances + distances * DISTANCE_RATIO,
        negated_distances + row_gaps * DISTANCE_RATIO,
        negated_distances + distances,
    ]
    is_positive = find_positive(reshare(concatenate(margins)), plan.distance_bits + DISTANCE_RATIO.bit_length())
    is_positive, program.stage = is_positive.reshape(len(margins), len(points), -1), "cells"
    counts = reshare_slot_sum(is_positive[:2].sum(axis=2))
    is_widened, is_shrunk = _choose_cell_kinds(counts[0], counts[1], plan, minimum_shrunk_count)
    is_in_widened_cell, is_in_ball = is_positive[1], is_positive[2]
    is_member = is_widened[:, None] * is_in_widened_cell + is_shrunk[:, None] * is_in_ball
    is_member += (1 - is_widened - is_shrunk)[:, None] * reshare(is_in_ball * is_positive[3])
    return reshare(is_member), is_shrunk


def _sum_cells(sample: Sharing, distances: Sharing, is_member: Sharing, plan: SeedingPlan) -> Sharing:
    """Return totals[point, feature + count + squared error] of the rows with is_member[point, column]."""
    weights = encode_row_weights(sample.program, plan)
    return reshare_slot_sum(is_member @ concatenate([sample[:-1], weights[None], distances[None]]).swap_axes(0, 1))


def _compute_gaps(points: Sharing, indexes: range, plan: SeedingPlan) -> Sharing:
    """Return the squared distance from each of the seed points with `indexes` to the nearest other one."""
    program, part, norms = points.program, slice(indexes.start, indexes.stop), (points * points).sum(axis=1)
    is_own = generate_constants(program, PRIME_FIELD, lambda: np.arange(len(points))[:, None] == indexes)
    squares = norms[:, None] + norms[None, part] - points @ points[part].swap_axes(0, 1) * 2
    gaps = reshare(squares + is_own * plan.initial_distance)
    while count := len(gaps) // 2:
        gains = gaps[:count] - gaps[count : 2 * count]
        is_second, program.stage = find_positive(gains, plan.distance_bits), "cells"
        gaps = concatenate([gaps[:count] - reshare(is_second * gains), gaps[2 * count :]])
    return gaps[0]


def _compute_roots(values: Sharing, plan: SeedingPlan) -> Sharing:
    """Return for each of the flat `values` the highest of `plan.list_roots()` whose square does not exceed it."""
    limits = generate_constants(values.program, PRIME_FIELD, lambda: plan.list_roots()[1:] ** 2 - 1)
    steps = generate_constants(values.program, PRIME_FIELD, lambda: np.diff(plan.list_roots())[:, None])
    return (find_positive(values[:, None] - limits, plan.potential_bits) @ steps)[:, 0]


def compute_large_cluster_amplitudes(source_counts: Sharing, large_cluster_size: int, plan: SeedingPlan) -> Sharing:
    """Return amplitudes[point]. Below `large_cluster_size` it is that of count 0, over twice that of any cell."""
    program, bit_counts = source_counts.program, range(plan.get_large_cluster_amplitude(0).bit_length() + 1)
    amplitudes, program.stage = np.array(list(map(plan.get_large_cluster_amplitude, bit_counts))), "offsets"
    sizes = np.maximum(1 << np.array(bit_counts[:-1]), large_cluster_size)
    limits = generate_constants(program, PRIME_FIELD, lambda: sizes - 1)
    steps = generate_constants(program, PRIME_FIELD, lambda: -np.diff(amplitudes)[:, None])
    return int(amplitudes[0]) - (find_positive(source_counts[:, None] - limits, COMPARABLE_BITS) @ steps)[:, 0]


def _choose_smaller_offsets(terms: Sharing, points: Sharing, large_amplitudes: Sharing, plan: SeedingPlan) -> Sharing:
    """Return terms[point, feature + amplitude + count], with one row at the point where that moves the center less.

    A cell's offset counts twice, because its mean moves the center too.
    """
    program, bit_count = points.program, (plan.get_large_cluster_amplitude(0) * plan.row_count).bit_length()
    gains = reshare(terms[:, -2] * 2 - large_amplitudes * terms[:, -1])
    is_smaller, program.stage = find_positive(gains, bit_count)[:, None], "offsets"
    ones = encode_constant(program, PRIME_FIELD, 1, len(points), 1)
    large_terms = concatenate([points * plan.offset_divisor, large_amplitudes[:, None], ones], axis=1)
    return terms + reshare(is_smaller * (large_terms - terms))


def _derive_key(sample: Sharing, key_points: Sharing | None, plan: SeedingPlan) -> Sharing:
    """Return the cipher's embedded key[word, bit, 1], which is equal in all lanes.

    `key_points` are the seed points of a warm start. Unlike those of k-means++, they can be secret from holders who
    know the whole sample (leak).
    """
    program, rows, feature_count = sample.program, sample[:-1], plan.parameters.feature_count
    generate = functools.partial(plan.generate_key_coefficients, 0 if key_points is None else len(key_points))
    sum_count = feature_count + plan.row_count
    by_feature = generate_constants(program, PRIME_FIELD, lambda: generate()[:, :feature_count])
    by_row = encode_row_values(program, plan, generate()[:, feature_count:sum_count])
    words = reshare_slot_sum((by_feature @ rows + by_row * rows.sum(axis=0)).sum(axis=1))
    if key_points is not None:
        by_point = generate_constants(program, PRIME_FIELD, lambda: generate()[:, sum_count:])
        words += (by_point @ key_points.reshape(-1, 1))[:, 0]
    bits = decompose_words(_broadcast_values(words[:, None], KEY_WORD_COUNT, LANE_COUNT), COMPARABLE_BITS)
    high_count = COMPARABLE_BITS - WORD_BITS
    return concatenate([bits[:, :high_count] + bits[:, WORD_BITS:], bits[:, high_count:WORD_BITS]], axis=1)


def _embed_counters(start: int, unit_count: int) -> Array:
    """Return the embedded bits[bit, unit] of consecutive 64-bit integers from `start`."""
    counters = np.arange(start, start + unit_count * LANE_COUNT).reshape(-1, LANE_COUNT)
    bits = counters >> np.arange(2 * WORD_BITS)[:, None, None] & 1
    return BINARY_FIELD.apply_linear_map(EMBED, (bits @ (1 << np.arange(LANE_COUNT))).astype(np.uint8))


def _derive_factors(sample: Sharing, key_points: Sharing | None, indexes: range, plan: SeedingPlan) -> Sharing:
    """Return the offsets' secret, signed factors[point, feature].

    A linear expansion of the key would let a holder derive them from the offsets of its own rows (leak).
    """
    program, feature_count = sample.program, plan.parameters.feature_count
    value_count, key = len(indexes) * feature_count, _derive_key(sample, key_points, plan)
    unit_count, program.stage = -(-value_count // LANE_COUNT), "offsets"
    generate = functools.partial(_embed_counters, indexes.start * feature_count, unit_count)
    key_bits = _broadcast_values(key.reshape(-1, 1), key.size, unit_count)
    inputs = generate_constants(program, BINARY_FIELD, generate), key_bits
    bits = convert_bits(evaluate_circuit(build_simon_circuit(), concatenate(inputs))[: 2 * OFFSET_BITS])
    program.stage = "offsets"
    factors = recompose_bits(bits[:OFFSET_BITS] - bits[OFFSET_BITS:])
    return factors[:value_count].reshape(-1, feature_count)


def _divide_and_reflect(numerators: Sharing, counts: Sharing, plan: SeedingPlan) -> Sharing:
    """Divide by `counts * plan.offset_divisor`, round, and reflect into the range of a coordinate. Count 0 gives 0.

    An offset is below six times that range, so eight times the range makes a quotient positive and adds four bits.
    """
    program, value_bits = numerators.program, plan.coordinate_bits
    bit_count = plan.row_count.bit_length() + plan.offset_divisor.bit_length() + value_bits + 4
    divisors = counts * plan.offset_divisor
    shifted = numerators + divisors * (8 << value_bits) + counts * (plan.offset_divisor // 2)
    operands = concatenate([shifted[None], _broadcast_values(divisors, 1, *shifted.shape)]).reshape(2, -1)
    words, program.stage = decompose_words(operands, bit_count), "division"
    bits = evaluate_circuit(build_shallow_division_circuit(bit_count, value_bits + 4, 2), words)
    reflected = convert_bits(bits[:value_bits] + bits[value_bits])
    return recompose_bits(reflected)[: shifted.size].reshape(*shifted.shape)


def perturb_points(
    sample: Sharing,
    state: SeedingState,
    indexes: range,
    plan: SeedingPlan,
    job_row_count: int,
    is_reseeding: bool,
    large_amplitudes: Sharing | None = None,
) -> Sharing:
    """Return the centers[point, feature], without the dropped bits, of the seed points with `indexes`.

    `state.centers` must start with all seed points, and `state.distances` must be to the nearest of them.
    """
    program, feature_count = sample.program, plan.parameters.feature_count
    points = state.centers.reshape(-1, feature_count)[: plan.parameters.cluster_count]
    own_points, program.stage = points[indexes.start : indexes.stop], "cells"
    gaps = _compute_gaps(points, indexes, plan)
    minimum_shrunk_count = plan.get_minimum_shrunk_row_count(job_row_count, is_reseeding)
    is_member, is_shrunk = _choose_cells(sample, state.distances, own_points, gaps, plan, minimum_shrunk_count)
    totals = _sum_cells(sample, state.distances, is_member, plan)
    sums, counts, errors = totals[:, :-2], totals[:, -2], totals[:, -1]
    if is_reseeding:
        is_empty, program.stage = 1 - find_positive(counts, plan.row_count.bit_length()), "cells"
        sums, counts = sums + reshare(own_points * is_empty[:, None]), counts + is_empty
    squares = concatenate([errors, counts, reshare(counts * gaps)])
    roots, program.stage = _compute_roots(squares, plan).reshape(3, -1), "offsets"
    products = (roots[0] * (roots[1] + 3) + roots[2])[:, None], (roots[1] * roots[2])[:, None]
    terms = reshare(concatenate([*products, own_points * counts[:, None] - sums], axis=1))
    amplitudes = (1 - is_shrunk) * terms[:, 0] + is_shrunk * terms[:, 1]
    numerators = sums * plan.offset_divisor + is_shrunk[:, None] * terms[:, 2:] * (1 << OFFSET_BITS)
    terms = concatenate([reshare(concatenate([numerators, amplitudes[:, None]], axis=1)), counts[:, None]], axis=1)
    if large_amplitudes is not None:
        terms = _choose_smaller_offsets(terms, own_points, large_amplitudes, plan)
    factors = _derive_factors(sample, points if is_reseeding else None, indexes, plan)
    centers = _divide_and_reflect(terms[:, :-2] + reshare(terms[:, -2:-1] * factors), terms[:, -1:], plan)
    return clamp_coordinates(centers, plan.parameters, plan.dropped_bits)
