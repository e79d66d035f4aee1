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

Hops decide the time. So each slot has another point, except in the comparisons with the sample, and the terms of all
three kinds of cell are computed while the kind is chosen.
"""

import functools
from typing import NamedTuple

import numpy as np

from coded_kmeans.circuits.shallow_division import build_shallow_division_circuit, choose_digit_bits
from coded_kmeans.circuits.simon import WORD_BITS, build_simon_circuit
from coded_kmeans.coding.group import LANE_COUNT
from coded_kmeans.coding.rmfe import EMBED
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.field import Array
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd.seeding.comparison import clamp_coordinates, convert_bits, decompose_words, find_positive
from coded_kmeans.lloyd.seeding.minimum import run_tournament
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
from coded_kmeans.lloyd.slot_packing import encode_slot_indicators, pack_rows, unpack_rows
from coded_kmeans.lloyd.update import recompose_bits
from coded_kmeans.mpc.primitives.evaluator import evaluate_circuit, get_depth_price
from coded_kmeans.mpc.primitives.reshare import reduce_degree, reshare, reshare_slot_sum
from coded_kmeans.mpc.primitives.sources import encode_constant, encode_public, generate_constants
from coded_kmeans.mpc.runtime.program import Sharing, concatenate, rearrange

WIDENED, SHRUNK, UNCHANGED = CELL_KINDS = range(3)


class SourceClusters(NamedTuple):
    """Those of a warm start's source."""

    counts: Sharing
    large_cluster_size: int


def _broadcast_values(values: Sharing, *shape: int) -> Sharing:
    return rearrange(lambda shares: np.broadcast_to(shares, shape), values)


def _choose_cell_kinds(
    neighbor_counts: Sharing, widened_counts: Sharing, plan: SeedingPlan, minimum_shrunk_count: int
) -> Sharing:
    """Return is_chosen[kind, point], which is 1 for one of CELL_KINDS."""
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
    return concatenate([kinds, 1 - kinds.sum(axis=0)[None]])


def _choose_cells(
    sample: Sharing, distances: Sharing, points: Sharing, gaps: Sharing, plan: SeedingPlan
) -> tuple[Sharing, Sharing]:
    """Return is_member[kind, point, column] for the cells of `points`, and is_neighbor[point, column]."""
    program, weights = sample.program, encode_row_weights(sample.program, plan)[None]
    own_distances = (points * points).sum(axis=1)[:, None] + sample[-1] - points @ sample[:-1] * 2
    row_gaps, negated_distances = gaps[:, None] * weights, weights - own_distances
    margins = [
        row_gaps - own_distances * DISTANCE_RATIO,
        negated_distances + distances * DISTANCE_RATIO,
        negated_distances + row_gaps * DISTANCE_RATIO,
        negated_distances + distances,
    ]
    is_positive = find_positive(concatenate(margins), plan.distance_bits + DISTANCE_RATIO.bit_length())
    is_positive, program.stage = is_positive.reshape(len(margins), len(points), -1), "cells"
    return concatenate([is_positive[1:3], reshare(is_positive[2:3] * is_positive[3])]), is_positive[0]


def _sum_cells(
    sample: Sharing, distances: Sharing, is_member: Sharing, is_neighbor: Sharing, plan: SeedingPlan
) -> Sharing:
    """Return totals[point, kind * (feature + count + squared error) + neighbor count]."""
    columns = concatenate([sample[:-1], encode_row_weights(sample.program, plan)[None], distances[None]])
    totals = is_member.swap_axes(0, 1).reshape(-1, len(distances)) @ columns.swap_axes(0, 1)
    return reshare_slot_sum(
        concatenate([totals.reshape(len(is_neighbor), -1), is_neighbor.sum(axis=1)[:, None]], axis=1)
    )


def _list_packed_indexes(indexes: range, slot_count: int) -> Array:
    """Return the indexes[slot, packed point]. Those of padding follow `indexes`."""
    return np.arange(indexes.start, indexes.stop + -len(indexes) % slot_count).reshape(-1, slot_count).T


def _compute_gaps(points: Sharing, packed_points: Sharing, indexes: range, plan: SeedingPlan) -> Sharing:
    """Return the squared distance from each of `packed_points`, which have `indexes`, to the nearest other point."""
    program, own_indexes = points.program, _list_packed_indexes(indexes, points.program.group.slot_count)[:, None]
    is_own = (np.arange(len(points))[:, None] == own_indexes) & (own_indexes < indexes.stop)
    own_distances = encode_public(program, PRIME_FIELD, is_own.reshape(len(is_own), -1).astype(np.uint64))
    norms = (points * points).sum(axis=1)[:, None] + (packed_points * packed_points).sum(axis=1)
    squares = norms - points @ packed_points.swap_axes(0, 1) * 2
    gaps, _ = run_tournament(
        squares + own_distances.reshape(*squares.shape) * plan.initial_distance, plan.distance_bits
    )
    return reduce_degree(gaps)


def _compute_roots(values: Sharing, plan: SeedingPlan) -> Sharing:
    """Return for each of the flat `values` the highest of `plan.list_roots()` whose square does not exceed it."""
    limits = generate_constants(values.program, PRIME_FIELD, lambda: plan.list_roots()[1:] ** 2 - 1)
    steps = generate_constants(values.program, PRIME_FIELD, lambda: np.diff(plan.list_roots())[:, None])
    return (find_positive(values[:, None] - limits, plan.potential_bits) @ steps)[:, 0]


def _compute_terms(totals: Sharing, points: Sharing, gaps: Sharing, plan: SeedingPlan) -> tuple[Sharing, Sharing]:
    """Return the terms[kind, point, :] of totals[kind, point, :], and the terms[point, :] of an empty cell.

    The terms are the numerators by feature, the amplitude and the count. An empty cell counts as one row at its point.
    """
    program, sums, counts, errors = totals.program, totals[..., :-2], totals[..., -2], totals[..., -1]
    squares = concatenate([counts, counts * gaps, errors, gaps[None]])
    roots, program.stage = _compute_roots(squares.reshape(-1), plan).reshape(*squares.shape), "offsets"
    count_roots, gap_roots, error_roots = (roots[:-1].reshape(3, *counts.shape)[index] for index in range(3))
    terms = []
    for kind in CELL_KINDS:
        numerators, count = sums[kind] * plan.offset_divisor, counts[kind, :, None]
        if kind == SHRUNK:
            numerators += (points * count - sums[kind]) * (1 << OFFSET_BITS)
            amplitudes = count_roots[kind] * gap_roots[kind]
        else:
            amplitudes = error_roots[kind] * (count_roots[kind] + 3) + gap_roots[kind]
        terms.append(concatenate([numerators, amplitudes[:, None], count], axis=1)[None])
    return reshare(concatenate(terms)), _create_row_terms(points, roots[-1], plan)


def _create_row_terms(points: Sharing, amplitudes: Sharing, plan: SeedingPlan) -> Sharing:
    """Return the terms[point, :] of one row at each of `points`."""
    ones = encode_constant(points.program, PRIME_FIELD, 1, len(points), 1)
    return concatenate([points * plan.offset_divisor, amplitudes[:, None], ones], axis=1)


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
    gains = terms[:, -2] * 2 - large_amplitudes * terms[:, -1]
    is_smaller, program.stage = find_positive(gains, bit_count)[:, None], "offsets"
    return terms + reshare(is_smaller * (_create_row_terms(points, large_amplitudes, plan) - terms))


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


def _embed_counters(counters: Array) -> Array:
    """Return the embedded bits[slot, bit * unit] of the 64-bit counters[slot, value], padded with zeros."""
    lanes = np.pad(counters, ((0, 0), (0, -counters.shape[1] % LANE_COUNT))).reshape(len(counters), 1, -1, LANE_COUNT)
    nibbles = np.concatenate(
        [(lanes >> bit & 1) @ (1 << np.arange(LANE_COUNT)) for bit in range(2 * WORD_BITS)], axis=2
    )
    return BINARY_FIELD.apply_linear_map(EMBED, nibbles[:, 0].astype(np.uint8))


def _derive_factors(sample: Sharing, key_points: Sharing | None, indexes: range, plan: SeedingPlan) -> Sharing:
    """Return the offsets' secret, signed factors[packed point, feature].

    A linear expansion of the key would let a holder derive them from the offsets of its own rows (leak).
    """
    program, feature_count = sample.program, plan.parameters.feature_count
    counters = _list_packed_indexes(indexes, program.group.slot_count)[..., None] * feature_count + np.arange(
        feature_count
    )
    value_count, key = counters[0].size, _derive_key(sample, key_points, plan)
    unit_count, program.stage = -(-value_count // LANE_COUNT), "offsets"
    blocks = encode_public(program, BINARY_FIELD, _embed_counters(counters.reshape(len(counters), -1)))
    inputs = blocks.reshape(-1, unit_count), _broadcast_values(key.reshape(-1, 1), key.size, unit_count)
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
    digit_bits = choose_digit_bits(bit_count, value_bits + 4, get_depth_price(program.group, words.shape[-1]))
    bits = evaluate_circuit(build_shallow_division_circuit(bit_count, value_bits + 4, digit_bits), words)
    reflected = convert_bits(bits[:value_bits] + bits[value_bits])
    return recompose_bits(reflected)[: shifted.size].reshape(*shifted.shape)


def perturb_points(
    sample: Sharing,
    state: SeedingState,
    indexes: range,
    plan: SeedingPlan,
    job_row_count: int,
    is_reseeding: bool,
    source: SourceClusters | None = None,
) -> Sharing:
    """Return the centers[point, feature], without the dropped bits, of the seed points with `indexes`.

    `state.centers` must start with all seed points, and `state.distances` must be to the nearest of them.
    """
    program, feature_count = sample.program, plan.parameters.feature_count
    points = state.centers.reshape(-1, feature_count)[: plan.parameters.cluster_count]
    # The cipher comes first, so that its reshares can join those of any later step.
    factors, program.stage = _derive_factors(sample, points if is_reseeding else None, indexes, plan), "cells"
    own_points, indicators = points[indexes.start : indexes.stop], encode_slot_indicators(program)
    packed_points = reduce_degree(pack_rows(own_points, indicators))
    gaps = _compute_gaps(points, packed_points, indexes, plan)
    unpacked_gaps = unpack_rows(gaps[:, None], indicators, len(indexes))[:, 0]
    cells = _choose_cells(sample, state.distances, own_points, unpacked_gaps, plan)
    packed = reduce_degree(pack_rows(_sum_cells(sample, state.distances, *cells, plan), indicators))
    totals = packed[:, :-1].reshape(len(packed), len(CELL_KINDS), -1).swap_axes(0, 1)
    minimum_shrunk_count = plan.get_minimum_shrunk_row_count(job_row_count, is_reseeding)
    is_chosen = _choose_cell_kinds(packed[:, -1], totals[WIDENED, :, -2], plan, minimum_shrunk_count)
    kind_terms, empty_terms = _compute_terms(totals, packed_points, gaps, plan)
    terms = (is_chosen[..., None] * kind_terms).sum(axis=0)
    if is_reseeding:
        has_rows, program.stage = find_positive(totals[..., -2], plan.row_count.bit_length()), "cells"
        terms += (1 - reshare((is_chosen * has_rows).sum(axis=0)))[:, None] * empty_terms
    terms = reshare(terms)
    if source is not None:
        counts = pack_rows(source.counts[:, None], indicators)[:, 0]
        amplitudes = compute_large_cluster_amplitudes(counts, source.large_cluster_size, plan)
        terms = _choose_smaller_offsets(terms, packed_points, amplitudes, plan)
    centers = _divide_and_reflect(terms[:, :-2] + terms[:, -2:-1] * factors, terms[:, -1:], plan)
    return unpack_rows(clamp_coordinates(centers, plan.parameters, plan.dropped_bits), indicators, len(indexes))
