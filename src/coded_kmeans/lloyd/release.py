"""Which centers the holders may download (docs/protocol.md, "Released centers").

Each center has a secret flag that blanks it in the release. Flags never affect the centers or the labels. A cluster
that keeps its center keeps its flag, and `ReleaseRule` gives the flag of a recomputed center.
"""

from collections.abc import Iterable

import msgspec

from coded_kmeans.circuits.library import build_one_or_two_circuit
from coded_kmeans.coding.group import LANE_COUNT
from coded_kmeans.lloyd.parameters import DEFAULT_MINIMUM_RELEASE_SIZE, RELEASE_MARGIN_BITS, JobParameters
from coded_kmeans.mpc.conversion.to_binary import convert_to_binary
from coded_kmeans.mpc.conversion.to_prime import convert_to_prime
from coded_kmeans.mpc.primitives.evaluator import evaluate_circuit
from coded_kmeans.mpc.primitives.reshare import reshare
from coded_kmeans.mpc.runtime.program import Sharing, concatenate, pad_rows


class ReleaseRule(msgspec.Struct, frozen=True):
    """The row counts at which one update releases a recomputed center."""

    minimum_size: int
    """A center of fewer rows is withheld."""
    unconditional_size: int
    """A center of at least as many rows is released. Between the two sizes, it must have no dominant holder, and must
    not differ from its latest release in only one or two foreign rows (`history.py`).
    """
    holder_count: int = 0
    """The number of holders whose cluster counts the totals must have. It is 0 if the two sizes are equal."""


def choose_release_rule(parameters: JobParameters, holder_count: int, iteration: int) -> ReleaseRule:
    """Return the rule of the update that computes the centers of `iteration`, if `holder_count` holders have rows.

    A release size of at least `2**precision_bits` must hide one row between any two jobs, so it gets the margin too.
    """
    size, level_count = parameters.get_release_size(holder_count), 1 << parameters.precision_bits
    if min(size, holder_count) <= 1:
        return ReleaseRule(size, size)
    unconditional_size = max(size, level_count << RELEASE_MARGIN_BITS if parameters.has_release_margin else level_count)
    if iteration == parameters.iteration_count and size < level_count:
        return ReleaseRule(size, unconditional_size, holder_count)
    return ReleaseRule(unconditional_size, unconditional_size)


def choose_size_step_bits(parameters: JobParameters, holder_count: int) -> int:
    """Return the `size_step_bits` of `build_rate_circuit`: 0 if the job releases centers that reveal rows anyway.

    The shift of a center between two jobs, times the cluster's size, is the row in which they differ. So a size says
    little more than how many times the cluster has the `2**precision_bits` rows that blur this shift (leak).
    """
    return parameters.precision_bits if min(parameters.get_release_size(holder_count), holder_count) > 1 else 0


def keeps_source_flags(
    release_size: int, source_release_size: int, holders: Iterable[str], source_holders: Iterable[str]
) -> bool:
    """Return whether a job may release what the job that it starts from has released. Otherwise it flags all (leak)."""
    return release_size <= source_release_size and set(holders) <= set(source_holders)


def choose_minimum_source_count(
    source_release_size: int, source_minimum_cluster_size: int, holders: Iterable[str], source_holders: Iterable[str]
) -> int:
    """Return the count in the source's final update below which a warm start also perturbs a released center.

    The source's holders could download it. A new holder could estimate it, and it may be a row if the source released
    small clusters (leak). Below `source_minimum_cluster_size`, a center is not the mean of the counted rows.
    """
    if source_release_size >= DEFAULT_MINIMUM_RELEASE_SIZE or set(holders) <= set(source_holders):
        return 0
    return max(DEFAULT_MINIMUM_RELEASE_SIZE, source_minimum_cluster_size)


def choose_large_cluster_size(source_release_size: int, source_minimum_cluster_size: int) -> int:
    """Return the count in the source's final update from which only a dominant holder made it withhold a center."""
    return max(DEFAULT_MINIMUM_RELEASE_SIZE, source_release_size, source_minimum_cluster_size)


def projects_flagged_centers(parameters: JobParameters, holders: Iterable[str], source_holders: Iterable[str]) -> bool:
    """Return whether a warm start takes a nearby sampled row as the seed point of each flagged center.

    An only holder knows the whole sample, so it could simulate the perturbation for each guess of a foreign row (leak).
    """
    names = set(holders)
    return parameters.seeding_version > 1 and len(names) == 1 and names != set(source_holders)


def count_dominant_holders(counts: Sharing, holder_counts: Sharing, row_count: int) -> Sharing:
    """Return, as a degree-D [center, 1], how many holders own all but one or two rows of each cluster.

    The inputs are counts[center, 1] and holder_counts[center, holder], each at most `row_count`. They and the result
    stay shared (leak).
    """
    bit_count = row_count.bit_length() + 1
    bits = convert_to_binary(pad_rows(counts - holder_counts, LANE_COUNT), bit_count)
    counts.program.stage = "release"
    is_dominant = convert_to_prime(evaluate_circuit(build_one_or_two_circuit(bit_count), bits))
    return is_dominant[0, : holder_counts.size].reshape(*holder_counts.shape).sum(axis=1)[:, None]


def build_release(centers: Sharing, flags: Sharing) -> Sharing:
    """Return what holders may decode: release[center, feature + flag], with zeros in place of a flagged center.

    Holders see whole polynomials, so the release is a fresh degree-D sharing. The local product would reveal the
    withheld center through its high coefficients (leak).
    """
    centers.program.stage = "release"
    return reshare(concatenate([centers * (1 - flags), flags], axis=1))
