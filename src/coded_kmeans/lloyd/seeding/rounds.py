"""The rounds of greedy k-means++, on shares. Each chooses one center, with three comparisons in sequence.

1. Each trial draws a threshold below the potential, and takes the first row whose running sum of distances exceeds it.
2. Every row's distance is lowered to that from the trial's row.
3. The trial with the lowest potential wins. Ties go to the first.

Every selection is a product with a secret one-hot vector, so no step depends on which row is chosen (leak).
"""

import functools
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coding.rmfe import ONES
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.field import Array
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd.layout import ObjectFormat
from coded_kmeans.lloyd.seeding.comparison import (
    compare_and_decompose,
    convert_bits,
    decompose_in_binary,
    find_positive,
)
from coded_kmeans.lloyd.seeding.minimum import find_winner, subtract_upper_pairs
from coded_kmeans.lloyd.seeding.plan import DRAW_BITS, SeedingPlan
from coded_kmeans.mpc.primitives.reshare import reduce_degree, reshare, reshare_slot_sum
from coded_kmeans.mpc.primitives.sources import encode_constant, encode_public, generate_constants
from coded_kmeans.mpc.runtime.program import Program, Sharing, compute, concatenate


class SeedingState(NamedTuple):
    """Flat sharings of at most degree D. It is stored as their concatenation."""

    distances: Sharing
    """Of each sampled row to its nearest center, by column of the sample."""
    fractions: Sharing
    """The potential shifted right by 1 to DRAW_BITS bits."""
    centers: Sharing
    """Those chosen so far."""

    @classmethod
    def split(cls, stored: Sharing, column_count: int) -> "SeedingState":
        end = column_count + DRAW_BITS
        return cls(stored[:column_count], stored[column_count:end], stored[end:])


def get_sample_format(group: GroupParameters, plan: SeedingPlan) -> ObjectFormat:
    return ObjectFormat(PRIME_FIELD, (plan.parameters.feature_count + 1, -(-plan.row_count // group.slot_count)))


def get_state_format(group: GroupParameters, plan: SeedingPlan, center_count: int) -> ObjectFormat:
    column_count = get_sample_format(group, plan).shape[1]
    return ObjectFormat(PRIME_FIELD, (1, column_count + DRAW_BITS + center_count * plan.parameters.feature_count))


def encode_row_values(program: Program, plan: SeedingPlan, values: Array) -> Sharing:
    """Return the public values[:, row] as values[:, column] of the packed sample, with 0 for padding."""
    slot_count = program.group.slot_count
    slots = np.pad(values, ((0, 0), (0, -plan.row_count % slot_count))).reshape(len(values), slot_count, -1)
    return encode_public(program, PRIME_FIELD, np.concatenate(list(slots), axis=1)).reshape(len(values), -1)


def encode_row_weights(program: Program, plan: SeedingPlan) -> Sharing:
    """Return weights[column] of the packed sample: 1 for a row, and 0 for padding."""
    return encode_row_values(program, plan, np.ones((1, plan.row_count), np.uint64))[0]


def create_initial_state(program: Program, plan: SeedingPlan) -> SeedingState:
    """All rows have the same distance, so the first round's trials are uniform."""
    potential = plan.row_count * plan.initial_distance
    return SeedingState(
        encode_row_weights(program, plan) * plan.initial_distance,
        generate_constants(program, PRIME_FIELD, lambda: potential >> np.arange(1, DRAW_BITS + 1)),
        encode_constant(program, PRIME_FIELD, 0, 0),
    )


def derive_draws(sample: Sharing, plan: SeedingPlan, rounds: range) -> Sharing:
    """Return the secret F_p bits draws[round, trial, bit], which follow from the seed and from the sample."""
    program = sample.program
    program.stage = "draws"
    key = reshare_slot_sum(sample[:-1].reshape(-1, 1).sum(axis=0))
    key_bits = decompose_in_binary(key, plan.potential_bits + 1)[:-1]
    matrix = generate_constants(program, BINARY_FIELD, functools.partial(plan.generate_draw_matrix, rounds))
    draws = matrix @ concatenate([encode_constant(program, BINARY_FIELD, ONES, 1, 1), key_bits])
    return convert_bits(draws)[:, 0].reshape(len(rounds), plan.trial_count, DRAW_BITS)


def _accumulate_columns(values: Array) -> Array:
    """Return the running sums in F_p, from the empty sum to the total. Each half's sums fit a word."""
    high, low = (np.cumulative_sum(half, include_initial=True) for half in np.divmod(values, np.uint64(1 << 31)))
    return PRIME_FIELD.add(PRIME_FIELD.multiply(high, 1 << 31), low)


def accumulate_values(values: Sharing) -> Sharing:
    """Return the running sums of the flat `values` in each slot, from the empty sum to the total."""
    return compute(_accumulate_columns, values, shape=(len(values) + 1,))


def _add_earlier_slots(slots: Array) -> Array:
    return PRIME_FIELD.matmul(np.tri(len(slots), k=-1, dtype=np.uint64), slots)


def select_eligible(distances: Sharing, is_eligible: Sharing | None) -> Sharing:
    """Return distances[..., column], with 0 where is_eligible[column] is 0. With None, every row is eligible."""
    return distances if is_eligible is None else distances * is_eligible


def _draw_candidates(sample: Sharing, sums: Sharing, thresholds: Sharing, plan: SeedingPlan) -> Sharing:
    """Return candidates[trial, feature + squared norm]: the first row whose running sum exceeds thresholds[trial]."""
    exceeds = find_positive(sums[None] - thresholds, plan.potential_bits)
    sample.program.stage = "trials"
    return reshare_slot_sum((exceeds[:, 1:] - exceeds[:, :-1]) @ sample.swap_axes(0, 1))


def _lower_distances(sample: Sharing, distances: Sharing, candidates: Sharing, plan: SeedingPlan) -> Sharing:
    """Return distances[trial, column] to the nearest of the centers and the trial's candidate, as products."""
    gains = candidates[:, :-1] @ sample[:-1] * 2 + (distances - sample[-1]) - candidates[:, -1:]
    is_nearer = find_positive(gains, plan.distance_bits)
    sample.program.stage = "trials"
    return distances - is_nearer * reshare(gains)


def _list_shifted_powers(bit_count: int) -> Array:
    """Return the matrix that maps the bits of a value to its right shifts by 1 to DRAW_BITS bits."""
    return (1 << np.arange(bit_count))[:, None] >> np.arange(1, DRAW_BITS + 1)


def compute_fractions(bits: Sharing) -> Sharing:
    """Return fractions[potential, shift], as in SeedingState, from bits[bit, potential]."""
    powers = generate_constants(bits.program, PRIME_FIELD, functools.partial(_list_shifted_powers, len(bits)))
    return bits.swap_axes(0, 1) @ powers


def iterate_rounds(
    sample: Sharing,
    state: SeedingState,
    draws: Sharing,
    plan: SeedingPlan,
    incumbent: SeedingState | None = None,
    is_eligible: Sharing | None = None,
) -> Iterator[SeedingState]:
    """Run a round for each of draws[round, trial, bit], and yield the state with its center. An `incumbent` wins ties.

    Only the rows with is_eligible[column] are drawn, and count towards a potential.
    """
    program, slot_potential = sample.program, select_eligible(state.distances, is_eligible)[None].sum(axis=1)
    for index in range(len(draws)):
        program.stage = "trials"
        sums = accumulate_values(select_eligible(state.distances, is_eligible))
        sums += reshare(slot_potential, _add_earlier_slots)
        candidates = _draw_candidates(sample, sums, draws[index] @ state.fractions[:, None], plan)
        distances, candidates = _lower_distances(sample, state.distances, candidates, plan), candidates[:, :-1]
        if incumbent is not None:
            distances = concatenate([incumbent.distances[None], distances])
            candidates = concatenate([incumbent.centers[None, len(state.centers) :], candidates])
        distances = distances if is_eligible is None else reshare(distances)
        slot_potentials = select_eligible(distances, is_eligible).sum(axis=1)
        potentials = reshare_slot_sum(slot_potentials)
        is_greater, bits = compare_and_decompose(subtract_upper_pairs(potentials), potentials, plan.potential_bits)
        program.stage = "trials"
        is_winner, program.stage = find_winner(is_greater, len(potentials)), "trials"
        outcomes = concatenate([slot_potentials[:, None], distances, compute_fractions(bits), candidates], axis=1)
        # The next round's reshare of `slot_potential` does not wait for that of the other values.
        selected = (is_winner[None] @ reduce_degree(outcomes))[0]
        slot_potential, winner = selected[:1], SeedingState.split(reshare(selected[1:]), len(state.distances))
        yield (state := winner._replace(centers=concatenate([state.centers, winner.centers])))
