"""What has changed in the clusters since another download, such as that of the previous night."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from coded_kmeans.client.cluster_statistics import Columns, format_rate_name
from coded_kmeans.client.result import Result
from coded_kmeans.client.scoring import count_labels
from coded_kmeans.errors import InvalidInputError
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.lloyd.transforms import have_same_units

MOVED_GAP_FRACTION = 0.1
"""A center has moved if its shift exceeds this part of the distance from its previous position to the next center."""
GROWTH_FACTOR, GROWTH_DEVIATION_COUNT = 1.5, 3
ELEVATED_RATE_FACTOR = 2
"""A rate is elevated if its whole interval exceeds this multiple of the rate of all pooled rows."""


class PreviousJob(NamedTuple):
    result: Result
    keeps_indexes: bool
    """Whether the reported job is that job, or has started from it."""
    pooled_row_counts: tuple[int, int | None]
    """Of the reported job and of that job, unless it has been deleted."""


class ClusterChange(msgspec.Struct, frozen=True):
    cluster: int
    previous_cluster: int | None
    """None for a new cluster, and for a withheld one that cannot be matched."""
    center_shift: float | None
    """In transformed units."""
    previous_row_count: int | None
    """This holder's rows."""
    previous_rates: dict[str, float | None]
    """By outcome that both jobs have."""


class Changes(msgspec.Struct, frozen=True, kw_only=True):
    previous_job_id: str
    moved_clusters: list[int]
    grown_clusters: list[int]
    new_clusters: list[int]
    newly_elevated_clusters: dict[str, list[int]]
    """By outcome that both jobs have: those whose rate may be elevated now, and has become so since that job."""
    unmatched_clusters: list[int]
    """Those whose center is withheld, and whose previous cluster is unknown."""
    removed_clusters: list[int]
    """The indexes in the previous job of the released centers that no cluster matches."""
    clusters: list[ClusterChange]


def check_comparable(parameters: JobParameters, previous: Result, column_digest: str | None = None) -> None:
    """Raise InvalidInputError unless the centers of both jobs have the same features and units."""
    earlier = previous.parameters
    has_same_features = all(
        getattr(parameters, name) == getattr(earlier, name) for name in ("feature_count", "feature_names")
    )
    if not has_same_features or not have_same_units(parameters.transforms, earlier.transforms):
        raise InvalidInputError(
            f"previous: job {previous.job_id} has other features or transforms, so its centers cannot be compared"
        )
    if column_digest and previous.column_digest and column_digest != previous.column_digest:
        raise InvalidInputError(
            f"previous: the tables of job {previous.job_id} differ from this job's in the names or order of their "
            "columns, so its centers cannot be compared"
        )


def _compute_distances(first: NDArray[np.float64], second: NDArray[np.float64], step: float) -> NDArray[np.float64]:
    """Return distances[first center, second center], which are infinite for a withheld center."""
    distances = step * np.array([np.linalg.norm((second - center) / step, axis=1) for center in first])
    return np.where(np.isnan(distances), np.inf, distances)


def _match_clusters(distances: NDArray[np.float64], keeps_indexes: bool) -> dict[int, int]:
    """Return the previous cluster by cluster: each center is the other's nearest.

    A warm start from the previous job keeps the indexes. One that either job withholds then matches only itself.
    """
    withheld_indexes = np.flatnonzero(np.isinf(distances.diagonal())).tolist() if keeps_indexes else []
    distances = distances.copy()
    distances[withheld_indexes] = distances[:, withheld_indexes] = np.inf
    nearest, previous_nearest = distances.argmin(axis=1).tolist(), distances.argmin(axis=0)
    matches = {
        index: other
        for index, other in enumerate(nearest)
        if previous_nearest[other] == index and np.isfinite(distances[index, other])
    }
    return {index: index for index in withheld_indexes} | matches


def _has_grown(row_count: int, expected_count: float) -> bool:
    deviation = math.sqrt(row_count + expected_count)
    return row_count > max(GROWTH_FACTOR * expected_count, expected_count + GROWTH_DEVIATION_COUNT * deviation)


def _compute_threshold(
    columns: Columns, rate_name: str, own_counts: Sequence[int], pooled_row_count: int | None, is_highest: bool
) -> float:
    """Return the lowest or highest threshold of an elevated rate that the rounded sizes allow.

    Each cluster has at least its lowest size and the holder's own rows. The other rows go to the extreme rates first.
    """
    rates, lowest_sizes = np.nan_to_num(columns[rate_name]), np.maximum(columns["row_count_low"], own_counts)
    order = np.argsort(-rates if is_highest else rates)
    added_sizes = np.maximum(columns["row_count_high"] - lowest_sizes, 0)[order]
    row_counts = np.cumsum([lowest_sizes.sum(), *added_sizes])
    flag_counts = np.cumsum([rates @ lowest_sizes, *(rates[order] * added_sizes)])
    if pooled_row_count:
        return ELEVATED_RATE_FACTOR * float(np.interp(pooled_row_count, row_counts, flag_counts)) / pooled_row_count
    return ELEVATED_RATE_FACTOR * float((np.max if is_highest else np.min)(flag_counts / row_counts))


class _RateComparison:
    """One outcome in two jobs. The rounding of the sizes must neither hide a rise nor report an unchanged rate."""

    def __init__(
        self, outcome_name: str, columns: Columns, own_counts: Sequence[int], previous: PreviousJob, counts: list[int]
    ) -> None:
        """`counts` are the holder's rows by cluster in `previous`."""
        name, previous_columns = format_rate_name(outcome_name), previous.result.cluster_statistics or {}
        row_count, previous_row_count = previous.pooled_row_counts
        threshold = _compute_threshold(columns, name, own_counts, row_count, is_highest=False)
        previous_threshold = _compute_threshold(previous_columns, name, counts, previous_row_count, is_highest=True)
        self._lowest_rates, self._previous_highest_rates = columns[f"{name}_low"], previous_columns[f"{name}_high"]
        self._is_elevated = self._lowest_rates > threshold
        self._was_above_threshold = previous_columns[f"{name}_low"] > threshold
        self._was_certainly_elevated = previous_columns[f"{name}_low"] > previous_threshold

    def _has_become_elevated(self, index: int, previous_index: int) -> bool:
        has_risen = self._lowest_rates[index] > self._previous_highest_rates[previous_index]
        has_changed = has_risen or not self._was_above_threshold[previous_index]
        return bool(self._is_elevated[index] and has_changed and not self._was_certainly_elevated[previous_index])

    def list_newly_elevated_clusters(
        self, matches: dict[int, int], new_clusters: list[int], doubtful_clusters: list[int]
    ) -> list[int]:
        """`doubtful_clusters` have no reliable match. They count unless the other previous clusters explain them."""
        clusters = {index for index, other in matches.items() if self._has_become_elevated(index, other)}
        clusters.update(index for index in new_clusters if self._is_elevated[index])
        taken_indexes = {other for index, other in matches.items() if index not in doubtful_clusters}
        remaining_indexes = [each for each in range(len(self._was_above_threshold)) if each not in taken_indexes]
        elevated_clusters = [index for index in doubtful_clusters if self._is_elevated[index]]
        # The highest rates have the fewest possible predecessors, so this finds any assignment that exists.
        for count, index in enumerate(sorted(elevated_clusters, key=lambda each: -self._lowest_rates[each]), 1):
            if sum(not self._has_become_elevated(index, other) for other in remaining_indexes) < count:
                return sorted(clusters.union(elevated_clusters))
        return sorted(clusters)


def compare_clusters(
    parameters: JobParameters,
    centers: NDArray[np.float64],
    row_counts: Sequence[int],
    columns: Columns | None,
    previous_job: PreviousJob,
) -> Changes:
    """`centers` have NaN in withheld rows, `row_counts` are this holder's, and `columns` are the pooled statistics."""
    previous, keeps_indexes, _ = previous_job
    previous_centers, previous_columns = previous.cluster_centers_, previous.cluster_statistics
    distances = _compute_distances(centers, previous_centers, parameters.step)
    gaps = _compute_distances(previous_centers, previous_centers, parameters.step)
    np.fill_diagonal(gaps, np.inf)
    matches = dict(sorted(_match_clusters(distances, keeps_indexes).items()))
    shifts = {index: float(shift) for index, other in matches.items() if np.isfinite(shift := distances[index, other])}
    previous_counts = count_labels(previous.labels_, len(previous_centers)).tolist()
    scale = sum(row_counts) / sum(previous_counts)
    grown = {index for index, other in matches.items() if _has_grown(row_counts[index], scale * previous_counts[other])}
    unmatched = [index for index in range(len(centers)) if index not in matches]
    # A warm start matches every withheld center except those that it has added.
    new_clusters = [index for index in unmatched if keeps_indexes or not np.isnan(centers[index, 0])]
    moved_clusters = [each for each in shifts if shifts[each] > MOVED_GAP_FRACTION * gaps[matches[each]].min()]
    unmatched_clusters = sorted(set(unmatched).difference(new_clusters))
    # An unmatched withheld center may be the true successor of a moved one's match.
    doubtful_clusters = unmatched + moved_clusters if unmatched_clusters else []
    newly_elevated: dict[str, list[int]] = {}
    previous_rates: dict[str, NDArray[np.float64]] = {}
    if columns and previous_columns:
        lowest_counts, highest_counts = columns["row_count_low"], previous_columns["row_count_high"]
        grown |= {
            each for each, other in matches.items() if lowest_counts[each] > GROWTH_FACTOR * highest_counts[other]
        }
        for name in (each for each in parameters.outcome_names if each in previous.parameters.outcome_names):
            comparison = _RateComparison(name, columns, row_counts, previous_job, previous_counts)
            newly_elevated[name] = comparison.list_newly_elevated_clusters(matches, new_clusters, doubtful_clusters)
            previous_rates[name] = previous_columns[format_rate_name(name)]

    def describe_cluster(index: int) -> ClusterChange:
        if (other := matches.get(index)) is None:
            return ClusterChange(index, None, None, None, dict.fromkeys(previous_rates))
        rates = {name: None if np.isnan(each[other]) else float(each[other]) for name, each in previous_rates.items()}
        return ClusterChange(index, other, shifts.get(index), previous_counts[other], rates)

    return Changes(
        previous_job_id=previous.job_id,
        moved_clusters=moved_clusters,
        grown_clusters=sorted(grown),
        new_clusters=new_clusters,
        newly_elevated_clusters=newly_elevated,
        unmatched_clusters=unmatched_clusters,
        removed_clusters=sorted(set(range(len(gaps))).difference(matches.values(), previous.withheld_clusters)),
        clusters=list(map(describe_cluster, range(len(centers)))),
    )
