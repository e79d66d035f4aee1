"""The center update, on shares: `(2 * sum + count) // (2 * count)`, or the previous center of a small cluster.

The update also computes each center's flag for the release, which `release.py` defines.
"""

import functools

import numpy as np

from coded_kmeans.circuits.library import build_division_circuit
from coded_kmeans.coding.group import LANE_COUNT
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.lloyd.release import ReleaseRule, count_dominant_holders
from coded_kmeans.mpc.conversion.to_binary import convert_to_binary
from coded_kmeans.mpc.conversion.to_prime import convert_to_prime
from coded_kmeans.mpc.primitives.evaluator import evaluate_circuit
from coded_kmeans.mpc.primitives.opening import open_and_compare
from coded_kmeans.mpc.runtime.program import Sharing, compute, concatenate, pad_rows, rearrange
from coded_kmeans.mpc.runtime.session import ProtocolError


def recompose_bits(bits: Sharing) -> Sharing:
    """Return the integers[:] whose F_p bits[bit, :] these are, least significant first."""
    powers = 1 << np.arange(len(bits), dtype=np.uint64)
    return compute(lambda shares: PRIME_FIELD.matmul(powers[None], shares)[0], bits, shape=bits.shape[1:])


def check_row_count(counts: Sharing, row_count: int) -> None:
    """Open the sum of the reshared counts[center], which is public. It reveals a missing or repeated batch."""
    counts.program.stage = "count check"
    message = f"the cluster counts do not add up to the job's {row_count} rows"
    open_and_compare(counts[:, None].sum(axis=0), row_count, functools.partial(ProtocolError, message))


def update_centers(
    totals: Sharing, centers: Sharing, flags: Sharing, parameters: JobParameters, row_count: int, rule: ReleaseRule
) -> tuple[Sharing, Sharing]:
    """Return the next degree-D centers[center, feature] and flags[center, 1].

    totals[center, feature + count + holder] must have the cluster counts of `rule.holder_count` holders.
    """
    program, precision_bits, feature_count = totals.program, parameters.precision_bits, parameters.feature_count
    bit_count, counts = parameters.get_division_bits(row_count), totals[:, feature_count, None]
    check_row_count(counts[:, 0], row_count)
    fallback = centers + flags * (1 << precision_bits)
    if rule.holder_count:
        fallback += count_dominant_holders(counts, totals[:, feature_count + 1 :], row_count) * (2 << precision_bits)
    program.stage = "open to binary"
    counts = rearrange(lambda shares: np.broadcast_to(shares, centers.shape), counts)
    operands = [totals[:, :feature_count] * 2 + counts, counts * 2, fallback]
    bits = convert_to_binary(concatenate([pad_rows(operand, LANE_COUNT) for operand in operands]), bit_count)
    program.stage = "division"
    sizes = parameters.minimum_cluster_size, rule.minimum_size, rule.unconditional_size
    circuit = build_division_circuit(bit_count, precision_bits, *(2 * size for size in sizes))
    results = convert_to_prime(evaluate_circuit(circuit, bits.reshape(bit_count, len(operands), -1).swap_axes(0, 1)))
    next_flags = results[-1, : centers.size : centers.shape[1], None]
    return recompose_bits(results[:-1, : centers.size]).reshape(*centers.shape), next_flags
