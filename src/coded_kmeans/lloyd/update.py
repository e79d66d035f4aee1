"""The center update, on shares: `(2 * sum + count) // (2 * count)`, or the previous center of a small cluster.

The update also keeps one secret flag per center. It is set if the center was last computed from fewer than
`minimum_release_size` rows. The flags never affect the centers; they only blank them in the release.
"""

import functools
from collections.abc import Iterable

import numpy as np

from coded_kmeans.circuits.library import build_division_circuit
from coded_kmeans.coding.group import LANE_COUNT
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.mpc.conversion.to_binary import convert_to_binary
from coded_kmeans.mpc.conversion.to_prime import convert_to_prime
from coded_kmeans.mpc.primitives.evaluator import evaluate_circuit
from coded_kmeans.mpc.primitives.opening import open_and_compare
from coded_kmeans.mpc.primitives.reshare import reshare
from coded_kmeans.mpc.runtime.program import Sharing, compute, concatenate, pad_rows, rearrange
from coded_kmeans.mpc.runtime.session import ProtocolError


def keeps_source_flags(
    release_size: int, source_release_size: int, holders: Iterable[str], source_holders: Iterable[str]
) -> bool:
    """Return whether a job may release what the job that it starts from has released. Otherwise it flags all (leak)."""
    return release_size <= source_release_size and set(holders) <= set(source_holders)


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
    totals: Sharing, centers: Sharing, flags: Sharing, parameters: JobParameters, row_count: int, release_size: int
) -> tuple[Sharing, Sharing]:
    """Return the next degree-D centers[center, feature] and flags[center, 1], from totals[center, feature + count]."""
    program, precision_bits, bit_count = (
        totals.program,
        parameters.precision_bits,
        parameters.get_division_bits(row_count),
    )
    check_row_count(totals[:, -1], row_count)
    program.stage = "open to binary"
    counts = rearrange(lambda shares: np.broadcast_to(shares[:, -1:], centers.shape), totals)
    operands = [totals[:, :-1] * 2 + counts, counts * 2, centers + flags * (1 << precision_bits)]
    bits = convert_to_binary(concatenate([pad_rows(operand, LANE_COUNT) for operand in operands]), bit_count)
    program.stage = "division"
    circuit = build_division_circuit(bit_count, precision_bits, 2 * parameters.minimum_cluster_size, 2 * release_size)
    results = convert_to_prime(evaluate_circuit(circuit, bits.reshape(bit_count, len(operands), -1).swap_axes(0, 1)))
    next_flags = results[-1, : centers.size : centers.shape[1], None]
    return recompose_bits(results[:-1, : centers.size]).reshape(*centers.shape), next_flags


def build_release(centers: Sharing, flags: Sharing) -> Sharing:
    """Return what holders may decode: release[center, feature + flag], with zeros in place of a flagged center.

    Holders see whole polynomials, so the release is a fresh degree-D sharing. The local product would reveal the
    withheld center through its high coefficients (leak).
    """
    centers.program.stage = "release"
    return reshare(concatenate([centers * (1 - flags), flags], axis=1))
