"""The released statistics of the clusters, from the exact totals of a job's outcomes (docs/protocol.md).

Each pair of a cluster and an outcome is one column of a slice. The noise of a size depends only on its cluster, so all
of a cluster's columns have the same noisy size.
"""

import functools

import numpy as np

from coded_kmeans.circuits.rates import RATE_BITS, build_rate_circuit
from coded_kmeans.circuits.simon import KEY_WORD_COUNT, WORD_BITS
from coded_kmeans.fields.field import Array
from coded_kmeans.fields.prime import PRIME_BITS, PRIME_FIELD
from coded_kmeans.lloyd.noise import draw_geometric_values
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.lloyd.slot_packing import encode_slot_indicators, evaluate_in_slices, pack_slots, select_slots
from coded_kmeans.lloyd.update import check_row_count, recompose_bits
from coded_kmeans.mpc.primitives.recomputation import unstack_copies
from coded_kmeans.mpc.primitives.reshare import reshare_slot_sum
from coded_kmeans.mpc.primitives.sources import generate_constants
from coded_kmeans.mpc.runtime.program import Sharing, concatenate, rearrange
from coded_kmeans.mpc.slices.primitives import evaluate_circuit


def _list_identifiers(clusters: range, outcome_count: int) -> Array:
    """Return identifiers[size or outcome, cluster * outcome]: the index of each count in the totals."""
    indexes = np.arange(clusters.stop * (1 + outcome_count)).reshape(clusters.stop, -1)[clusters.start :]
    return _pair_counts(indexes)


def _pair_counts(counts: Array) -> Array:
    """Return pairs[size or outcome, cluster * outcome] of counts[cluster, size + outcome]."""
    return np.stack([np.repeat(counts[:, 0], counts.shape[1] - 1), counts[:, 1:].ravel()])


def _list_operands(totals: Sharing, parameters: JobParameters, clusters: range) -> list[Sharing]:
    """Return the flat words of one copy of the totals: two counts, their two identifiers, and the key."""
    counts = totals[:-KEY_WORD_COUNT].reshape(parameters.cluster_count, -1)[clusters.start : clusters.stop]
    pairs = rearrange(_pair_counts, counts)
    list_identifiers = functools.partial(_list_identifiers, clusters, parameters.outcome_count)
    key = rearrange(lambda shares: np.repeat(shares[-KEY_WORD_COUNT:, None], pairs.shape[1], axis=1), totals)
    words = concatenate([pairs, generate_constants(totals.program, PRIME_FIELD, list_identifiers), key])
    return [words[index] for index in range(len(words))]


def _compute_released_bits(parameters: JobParameters, row_count: int, size_step_bits: int, bits: Sharing) -> Sharing:
    """Return the bits of the size and the rate, for a slice's bits[word, bit, unit] of `_list_operands`."""
    unit_count = bits.shape[-1]
    key = rearrange(lambda shares: np.tile(shares[4:, :WORD_BITS].reshape(-1, unit_count), 2), bits)
    identifiers = bits[2:4, :WORD_BITS].swap_axes(0, 1).reshape(WORD_BITS, -1)
    noise = draw_geometric_values(identifiers, key, parameters)
    noise_bits = noise.shape[1]
    noise = rearrange(lambda shares: np.moveaxis(shares.reshape(2, noise_bits, 2, unit_count), 2, 0), noise)
    bit_count, bits.program.stage = max(row_count.bit_length(), noise_bits) + 2, "rates"
    return evaluate_circuit(build_rate_circuit(bit_count, noise_bits, size_step_bits), bits[:2, :bit_count], noise)


def compute_statistics(
    totals: Sharing, parameters: JobParameters, row_count: int, size_step_bits: int, clusters: range
) -> Sharing:
    """Return the fresh degree-D statistics[cluster, size + rate] of `clusters`, for the flat totals of kind "outcomes".

    `totals` and the result are as from `stack_copies`. Only the result may reach a holder (leak).
    """
    program, copies, outcome_count = totals.program, unstack_copies(totals), parameters.outcome_count
    check_row_count(copies[0][: -KEY_WORD_COUNT : 1 + outcome_count], row_count)
    program.stage = "open to binary"
    indicators = encode_slot_indicators(program)
    packed = [pack_slots(_list_operands(each, parameters, clusters), indicators) for each in copies]
    compute_bits = functools.partial(_compute_released_bits, parameters, row_count, size_step_bits)
    bits = evaluate_in_slices(compute_bits, PRIME_BITS - program.group.guard_bits, packed, "noise")
    results = concatenate([recompose_bits(each)[None] for each in (bits[: -RATE_BITS - 1], bits[-RATE_BITS - 1 :])])
    selected = select_slots(results, indicators, len(copies), len(clusters) * outcome_count)
    selected = selected.reshape(2, -1, outcome_count)
    return reshare_slot_sum(concatenate([selected[0, :, :1], selected[1]], axis=1))
