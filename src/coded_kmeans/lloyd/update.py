"""The center update, on shares: `(2 * sum + count) // (2 * count)`, or the previous center of a small cluster.

The update also computes each center's flag for the release, which `release.py` defines.
"""

import functools

import numpy as np

from coded_kmeans.circuits.library import build_division_circuit
from coded_kmeans.circuits.shallow_division import choose_digit_bits
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd.history import compute_foreign_sums, count_exposing_holders
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.lloyd.release import ReleaseRule, count_dominant_holders
from coded_kmeans.lloyd.slot_packing import encode_slot_indicators, evaluate_in_slices, pack_slots, select_slots
from coded_kmeans.mpc.primitives.opening import open_and_compare
from coded_kmeans.mpc.primitives.recomputation import unstack_copies
from coded_kmeans.mpc.primitives.reshare import reshare_slot_sum
from coded_kmeans.mpc.runtime.program import Sharing, compute, concatenate, rearrange
from coded_kmeans.mpc.runtime.session import ProtocolError
from coded_kmeans.mpc.slices.primitives import evaluate_circuit, get_depth_price


def recompose_bits(bits: Sharing) -> Sharing:
    """Return the integers[:] whose F_p bits[bit, :] these are, least significant first."""
    powers = 1 << np.arange(len(bits), dtype=np.uint64)
    return compute(lambda shares: PRIME_FIELD.matmul(powers[None], shares)[0], bits, shape=bits.shape[1:])


def check_row_count(counts: Sharing, row_count: int) -> None:
    """Open the sum of the reshared counts[center], which is public. It reveals a missing or repeated batch."""
    counts.program.stage = "count check"
    message = f"the cluster counts do not add up to the job's {row_count} rows"
    open_and_compare(counts[:, None].sum(axis=0), row_count, functools.partial(ProtocolError, message))


def select_clusters(values: Sharing, start: int, end: int) -> Sharing:
    """Return the range of values[center, ...]. Both are as from `stack_copies`."""
    return concatenate([copy[start:end] for copy in unstack_copies(values)])


def replace_clusters(values: Sharing, updated: Sharing, start: int, end: int) -> Sharing:
    """Return values[center, :] with `updated` in place of the range. Both are as from `stack_copies`."""
    pairs = zip(unstack_copies(values), unstack_copies(updated), strict=True)
    return concatenate([part for copy, new in pairs for part in (copy[:start], new, copy[end:]) if len(part)])


def update_centers(
    totals: Sharing,
    centers: Sharing,
    flags: Sharing,
    parameters: JobParameters,
    row_count: int,
    rule: ReleaseRule,
    cluster_range: tuple[int, int] | None = None,
    history: Sharing | None = None,
) -> tuple[Sharing, Sharing]:
    """Return the next degree-D centers[center, feature] and flags[center, 1], of `cluster_range` or of all.

    `totals` must have the sums of `rule.holder_count` holders, and so must history[center, power, holder], which has
    only the updated clusters. All arguments and results are as from `stack_copies`.
    """
    program, precision_bits, feature_count = totals.program, parameters.precision_bits, parameters.feature_count
    bit_count, counts = parameters.get_division_bits(row_count), totals[:, feature_count, None]
    check_row_count(counts[: parameters.cluster_count, 0], row_count)
    if cluster_range:
        totals, counts, centers, flags = (
            select_clusters(each, *cluster_range) for each in (totals, counts, centers, flags)
        )
    fallback = centers + flags * (1 << precision_bits)
    if rule.holder_count:
        count_columns = slice(feature_count + 1, feature_count + 1 + rule.holder_count)
        dominant_counts = [
            count_dominant_holders(each[:, feature_count, None], each[:, count_columns], row_count)
            for each in unstack_copies(totals)
        ]
        fallback += concatenate(dominant_counts) * (2 << precision_bits)
    if history is not None:
        changes = compute_foreign_sums(totals, feature_count) - history
        fallback += concatenate(list(map(count_exposing_holders, unstack_copies(changes)))) * (2 << precision_bits)
    program.stage = "open to binary"
    counts = rearrange(lambda shares: np.broadcast_to(shares, centers.shape), counts)
    operands = [totals[:, :feature_count] * 2 + counts, counts * 2, fallback]
    indicators = encode_slot_indicators(program)
    packed = [pack_slots(copy, indicators) for copy in zip(*map(unstack_copies, operands), strict=True)]
    sizes = parameters.minimum_cluster_size, rule.minimum_size, rule.unconditional_size

    def divide_operands(words: Sharing) -> Sharing:
        digit_bits = choose_digit_bits(bit_count, precision_bits, get_depth_price(words.shape[-1]))
        circuit = build_division_circuit(bit_count, precision_bits, digit_bits, *(2 * size for size in sizes))
        return evaluate_circuit(circuit, words)

    bits = evaluate_in_slices(divide_operands, bit_count, packed, "division")
    results = concatenate([recompose_bits(bits[:-1])[None], bits[-1:]])
    selected = select_slots(results, indicators, len(packed), centers.size // len(packed)).reshape(2, *centers.shape)
    unpacked = reshare_slot_sum(concatenate([selected[0], selected[1, :, :1]], axis=1))
    return unpacked[:, :-1], unpacked[:, -1:]
