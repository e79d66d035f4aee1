"""The step from seed points, which may be rows, to initial centers, on shares. docs/protocol.md defines it exactly.

Holders can solve for an initial center from their labels or from the next centers (leak). Each is therefore the mean of
its seed point's cell in the sample, plus a secret offset whose amplitude has three terms:

| Term | What it hides |
|---|---|
| `3 sqrt(squared error)` | The effect of the cell's most remote rows on the mean |
| `sqrt(count * squared error)` | The cell's boundaries, from which the seed points would follow |
| `sqrt(count * gap)` | A cell of few rows, or of equal ones |

The mean of the nearest rows is shifted towards the seed point in every feature, and the signs of that shift determine
discrete features (leak). A seed point without enough similar rows therefore gets a wider, overlapping cell.
"""

import functools

import numpy as np

from coded_kmeans.circuits.library import build_division_circuit
from coded_kmeans.circuits.simon import WORD_BITS, build_simon_circuit
from coded_kmeans.coding.group import LANE_COUNT
from coded_kmeans.coding.rmfe import EMBED
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.field import Array
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd.seeding.comparison import decompose_words, find_positive
from coded_kmeans.lloyd.seeding.plan import (
    COMPARABLE_BITS,
    DISTANCE_RATIO,
    KEY_WORD_COUNT,
    MINIMUM_WIDENED_ROW_COUNT,
    OFFSET_BITS,
    SeedingPlan,
)
from coded_kmeans.lloyd.seeding.rounds import SeedingState, encode_row_values, encode_row_weights
from coded_kmeans.lloyd.update import recompose_bits
from coded_kmeans.mpc.conversion.to_prime import convert_to_prime
from coded_kmeans.mpc.primitives.evaluator import evaluate_circuit
from coded_kmeans.mpc.primitives.reshare import reshare, reshare_slot_sum
from coded_kmeans.mpc.primitives.sources import encode_constant, generate_constants
from coded_kmeans.mpc.runtime.program import Sharing, concatenate, rearrange


def _broadcast_values(values: Sharing, *shape: int) -> Sharing:
    return rearrange(lambda shares: np.broadcast_to(shares, shape), values)


def _compare_margins(margins: Sharing, plan: SeedingPlan) -> Sharing:
    """Return where the products `margins`, of up to DISTANCE_RATIO times a distance, are positive."""
    is_positive = find_positive(reshare(margins), plan.distance_bits + DISTANCE_RATIO.bit_length())
    margins.program.stage = "cells"
    return is_positive


def _choose_ratios(own_distances: Sharing, distances: Sharing, gaps: Sharing, plan: SeedingPlan) -> Sharing:
    """Return DISTANCE_RATIO for each point of own_distances[point, column] whose cell is widened, and otherwise 1."""
    program, weights = gaps.program, encode_row_weights(gaps.program, plan)
    neighbor_margins = gaps[:, None] * weights[None] - own_distances * DISTANCE_RATIO
    margins = concatenate([neighbor_margins, distances * DISTANCE_RATIO + weights - own_distances])
    counts = reshare_slot_sum(_compare_margins(margins, plan).sum(axis=1)).reshape(2, -1)
    differences = concatenate([plan.minimum_neighbor_count - counts[0], MINIMUM_WIDENED_ROW_COUNT - counts[1]])
    bit_count = max(MINIMUM_WIDENED_ROW_COUNT, plan.row_count).bit_length()
    is_below_minimum, program.stage = find_positive(differences, bit_count).reshape(2, -1), "cells"
    return reshare(is_below_minimum[0] * (1 - is_below_minimum[1])) * (DISTANCE_RATIO - 1) + 1


def _sum_cells(sample: Sharing, distances: Sharing, points: Sharing, gaps: Sharing, plan: SeedingPlan) -> Sharing:
    """Return totals[point, feature + count + squared error] of the rows in the cells of `points`."""
    weights, norms = encode_row_weights(sample.program, plan), (points * points).sum(axis=1)[:, None]
    own_distances = norms + sample[-1] - points @ sample[:-1] * 2
    ratios = _choose_ratios(own_distances, distances, gaps, plan)
    is_member = _compare_margins(ratios[:, None] * distances[None] + weights - own_distances, plan)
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


def _derive_key(sample: Sharing, plan: SeedingPlan) -> Sharing:
    """Return the cipher's embedded key[word, bit, 1], which is equal in all lanes."""
    program, rows, feature_count = sample.program, sample[:-1], plan.parameters.feature_count
    by_feature = generate_constants(program, PRIME_FIELD, lambda: plan.generate_key_coefficients()[:, :feature_count])
    by_row = encode_row_values(program, plan, plan.generate_key_coefficients()[:, feature_count:])
    words = reshare_slot_sum((by_feature @ rows + by_row * rows.sum(axis=0)).sum(axis=1))
    bits = decompose_words(_broadcast_values(words[:, None], KEY_WORD_COUNT, LANE_COUNT), COMPARABLE_BITS)
    high_count = COMPARABLE_BITS - WORD_BITS
    return concatenate([bits[:, :high_count] + bits[:, WORD_BITS:], bits[:, high_count:WORD_BITS]], axis=1)


def _embed_counters(start: int, unit_count: int) -> Array:
    """Return the embedded bits[bit, unit] of consecutive 64-bit integers from `start`."""
    counters = np.arange(start, start + unit_count * LANE_COUNT).reshape(-1, LANE_COUNT)
    bits = counters >> np.arange(2 * WORD_BITS)[:, None, None] & 1
    return BINARY_FIELD.apply_linear_map(EMBED, (bits @ (1 << np.arange(LANE_COUNT))).astype(np.uint8))


def _derive_factors(sample: Sharing, indexes: range, plan: SeedingPlan) -> Sharing:
    """Return the offsets' secret, signed factors[point, feature].

    A linear expansion of the key would let a holder derive them from the offsets of its own rows (leak).
    """
    program, feature_count = sample.program, plan.parameters.feature_count
    value_count, key = len(indexes) * feature_count, _derive_key(sample, plan)
    unit_count, program.stage = -(-value_count // LANE_COUNT), "offsets"
    generate = functools.partial(_embed_counters, indexes.start * feature_count, unit_count)
    key_bits = _broadcast_values(key.reshape(-1, 1), key.size, unit_count)
    inputs = generate_constants(program, BINARY_FIELD, generate), key_bits
    bits = convert_to_prime(evaluate_circuit(build_simon_circuit(), concatenate(inputs))[: OFFSET_BITS + 1])
    program.stage = "offsets"
    factors = (recompose_bits(bits[:-1]) + (1 << OFFSET_BITS)) * (1 - bits[-1] * 2)
    return reshare(factors[:value_count]).reshape(-1, feature_count)


def _divide_and_reflect(numerators: Sharing, counts: Sharing, plan: SeedingPlan) -> Sharing:
    """Divide by `counts * plan.offset_divisor`, round, and reflect into the range of a coordinate. Count 0 gives 0.

    An offset is below three times that range, so four times the range makes a quotient positive and adds three bits.
    """
    program, value_bits = numerators.program, plan.coordinate_bits
    bit_count = plan.row_count.bit_length() + plan.offset_divisor.bit_length() + value_bits + 3
    divisors = counts * plan.offset_divisor
    shifted = numerators + divisors * (4 << value_bits) + counts * (plan.offset_divisor // 2)
    operands = concatenate([shifted[None], _broadcast_values(divisors, 1, *shifted.shape)]).reshape(2, -1)
    words, program.stage = decompose_words(operands, bit_count), "division"
    fallback = encode_constant(program, BINARY_FIELD, 0, 1, *words.shape[1:])
    bits = evaluate_circuit(build_division_circuit(bit_count, value_bits + 3, 1, 1, 1), concatenate([words, fallback]))
    reflected = convert_to_prime(bits[:value_bits] + bits[value_bits])
    return recompose_bits(reflected)[: shifted.size].reshape(*shifted.shape)


def perturb_points(
    sample: Sharing, state: SeedingState, indexes: range, plan: SeedingPlan, is_reseeding: bool
) -> Sharing:
    """Return the centers[point, feature], without the dropped bits, of the seed points with `indexes`.

    `state.centers` must start with all seed points, and `state.distances` must be to the nearest of them.
    """
    program, feature_count = sample.program, plan.parameters.feature_count
    points = state.centers.reshape(-1, feature_count)[: plan.parameters.cluster_count]
    own_points, program.stage = points[indexes.start : indexes.stop], "cells"
    gaps = _compute_gaps(points, indexes, plan)
    totals = _sum_cells(sample, state.distances, own_points, gaps, plan)
    sums, counts, errors = totals[:, :-2], totals[:, -2], totals[:, -1]
    if is_reseeding:
        is_empty, program.stage = 1 - find_positive(counts, plan.row_count.bit_length()), "cells"
        sums, counts = sums + reshare(own_points * is_empty[:, None]), counts + is_empty
    squares = concatenate([errors, counts, reshare(counts * gaps)])
    roots, program.stage = _compute_roots(squares, plan).reshape(3, -1), "offsets"
    amplitudes = reshare(roots[0] * (roots[1] + 3) + roots[2])
    offsets = reshare(amplitudes[:, None] * _derive_factors(sample, indexes, plan))
    return _divide_and_reflect(sums * plan.offset_divisor + offsets, counts[:, None], plan)
