"""Which final centers differ from their latest release in only one or two rows (docs/protocol.md, "Release history").

Each row has a fingerprint `f`, a public linear form. The sums of `f**0` to `f**4` over a set of rows are its *power
sums*. A job's history[center, power, holder] has those of the rows that the holder does not own, as of the latest
release of the center to that holder. The power sums of two sets differ by those of the rows that only one of them has.
All of this stays shared (leak).
"""

import functools
from collections.abc import Sequence

import numpy as np

from coded_kmeans.circuits.library import build_first_nonzero_circuit
from coded_kmeans.fields.field import Array
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd.parameters import POWER_SUM_COUNT, JobParameters
from coded_kmeans.lloyd.products import multiply_matrices
from coded_kmeans.lloyd.reference_history import generate_fingerprint_coefficients
from coded_kmeans.lloyd.seeding.comparison import convert_bits, decompose_words, find_positive
from coded_kmeans.lloyd.seeding.plan import COMPARABLE_BITS
from coded_kmeans.mpc.primitives.evaluator import evaluate_circuit
from coded_kmeans.mpc.primitives.opening import verify_shares
from coded_kmeans.mpc.primitives.reshare import reshare
from coded_kmeans.mpc.primitives.sources import generate_constants, sample_challenge
from coded_kmeans.mpc.runtime.program import Sharing, concatenate, rearrange

STAGE = "history"


def _reshare_factors(products: Sharing) -> Sharing:
    """Each worker decodes its share alone, and then uses it as a factor (leak)."""
    verify_shares([factors := reshare(products)])
    return factors


def compute_powers(rows: Sharing, parameters: JobParameters) -> Sharing:
    """Return the degree-D powers[power, row] of the fingerprints of rows[feature + weight, row]. Padding has zeros."""
    program, feature_count = rows.program, parameters.feature_count
    program.stage = STAGE
    generate_coefficients = functools.partial(generate_fingerprint_coefficients, parameters)
    first = multiply_matrices(generate_constants(program, PRIME_FIELD, generate_coefficients), rows[:feature_count])
    second = _reshare_factors(first * first)
    lower_powers = concatenate([first, second])
    return concatenate([rows[feature_count:], lower_powers, _reshare_factors(lower_powers * second)])


def compute_foreign_sums(totals: Sharing, feature_count: int) -> Sharing:
    """Return the power sums[center, power, holder] of each cluster's rows that the holder does not own."""
    own_sums = totals[:, feature_count + 1 :].reshape(len(totals), POWER_SUM_COUNT, -1)
    return own_sums.sum(axis=2)[..., None] - own_sums


def count_exposing_holders(changes: Sharing) -> Sharing:
    """Return, as a degree-D [center, 1], for how many holders the changes[center, power, holder] are one or two rows.

    The Hankel determinant of the power sums of one or two fingerprints is zero, whatever their signs. That of three
    never is. The net count must also be between -2 and 2, because any number of equal rows has one fingerprint.
    """
    program, (cluster_count, _, holder_count) = changes.program, changes.shape
    program.stage = STAGE
    sums = changes.swap_axes(0, 1).reshape(POWER_SUM_COUNT, -1)
    cofactors = sums[[2, 2, 1]] * sums[[4, 3, 3]] - sums[[3, 1, 2]] * sums[[3, 4, 2]]
    factors = reshare(concatenate([cofactors, sums[:1] * sums[:1]]))
    cofactors, squared_count = factors[:3], factors[3]
    determinant = (sums[:3] * cofactors).sum(axis=0)
    count_error = sums[0] * reshare((squared_count - 1) * (squared_count - 4))
    # Public random coefficients make each word zero or uniform, and only the conversion of zero has no set bit.
    terms = concatenate([determinant[None], count_error[None], sums[:2]]) * sample_challenge(program, PRIME_FIELD, 4, 1)
    bits = decompose_words(terms.reshape(2, 2, -1).sum(axis=1), COMPARABLE_BITS)
    program.stage = STAGE
    is_exposing = convert_bits(evaluate_circuit(build_first_nonzero_circuit(2, COMPARABLE_BITS), bits)[1:])
    return is_exposing[0, : sums.shape[1]].reshape(cluster_count, holder_count).sum(axis=1)[:, None]


def _replace_holders(indexes: Sequence[int], history: Array, sums: Array) -> Array:
    result = history.copy()
    result[..., list(indexes)] = sums
    return result


def add_holders(history: Sharing, indexes: Sequence[int], holder_count: int) -> Sharing:
    """Return `history` with its holders at `indexes` among `holder_count`. The others have received no release."""
    shape = *history.shape[:2], holder_count
    return rearrange(lambda shares: _replace_holders(indexes, np.zeros(shape, shares.dtype), shares), history)


def record_release(
    parameters: JobParameters, indexes: Sequence[int], history: Sharing, totals: Sharing, flags: Sharing
) -> Sharing:
    """Return a fresh sharing of `history`, with the sums of `totals` where the update has released a new center.

    `indexes` are those of the job's holders in `history`, and flags[center, 1] are the update's results.
    """
    counts = totals[:, parameters.feature_count, None]
    is_recomputed = find_positive(counts - (parameters.minimum_cluster_size - 1), COMPARABLE_BITS)
    history.program.stage = STAGE
    is_released = reshare(is_recomputed * (1 - flags))
    foreign_sums = compute_foreign_sums(totals, parameters.feature_count)
    updated = rearrange(functools.partial(_replace_holders, indexes), history, foreign_sums)
    return reshare((updated - history) * is_released[..., None] + history)
