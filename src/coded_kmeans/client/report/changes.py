"""What has changed in the clusters since another download, such as that of the previous night."""

import math
from collections.abc import Sequence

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
    """By outcome that both jobs have: those whose rate is elevated now, and whose previous cluster's was not."""
    unmatched_clusters: list[int]
    """Those whose center is withheld, and whose previous cluster is unknown."""
    removed_clusters: list[int]
    """The indexes in the previous job of the released centers that no cluster matches."""
    clusters: list[ClusterChange]


def check_comparable(parameters: JobParameters, previous: Result) -> None:
    """Raise InvalidInputError unless the centers of both jobs have the same features and units."""
    earlier = previous.parameters
    has_same_features = all(
        getattr(parameters, name) == getattr(earlier, name) for name in ("feature_count", "feature_names")
    )
    if not has_same_features or not have_same_units(parameters.transforms, earlier.transforms):
        raise InvalidInputError(
            f"previous: job {previous.job_id} has other features or transforms, so its centers cannot be compared"
        )


def _compute_distances(first: NDArray[np.float64], second: NDArray[np.float64], step: float) -> NDArray[np.float64]:
    """Return distances[first center, second center], which are infinite for a withheld center."""
    distances = step * np.array([np.linalg.norm((second - center) / step, axis=1) for center in first])
    return np.where(np.isnan(distances), np.inf, distances)


def _match_clusters(distances: NDArray[np.float64], keeps_indexes: bool) -> dict[int, int]:
    """Return the previous cluster by cluster: each center is the other's nearest.

    A warm start from the previous job keeps the indexes, which then match the clusters with a withheld center.
    """
    nearest, previous_nearest = distances.argmin(axis=1).tolist(), distances.argmin(axis=0)
    matches = {
        index: other
        for index, other in enumerate(nearest)
        if previous_nearest[other] == index and np.isfinite(distances[index, other])
    }
    withheld_indexes = np.flatnonzero(np.isinf(distances.diagonal())).tolist() if keeps_indexes else []
    return {index: index for index in set(withheld_indexes).difference(matches.values())} | matches


def _has_grown(row_count: int, expected_count: float) -> bool:
    deviation = math.sqrt(row_count + expected_count)
    return row_count > max(GROWTH_FACTOR * expected_count, expected_count + GROWTH_DEVIATION_COUNT * deviation)


def _find_elevated_rates(columns: Columns, outcome_name: str) -> NDArray[np.bool_]:
    overall_rate = columns[f"{outcome_name}_count"].sum() / max(columns["row_count"].sum(), 1)
    return np.asarray(columns[f"{format_rate_name(outcome_name)}_low"] > ELEVATED_RATE_FACTOR * overall_rate)


def compare_clusters(
    parameters: JobParameters,
    centers: NDArray[np.float64],
    row_counts: Sequence[int],
    columns: Columns | None,
    previous: Result,
    keeps_indexes: bool,
) -> Changes:
    """`centers` have NaN in withheld rows, `row_counts` are this holder's, and `columns` are the pooled statistics."""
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
    new_clusters = [index for index in unmatched if not np.isnan(centers[index, 0])]
    newly_elevated: dict[str, list[int]] = {}
    previous_rates: dict[str, NDArray[np.float64]] = {}
    if columns and previous_columns:
        lowest_counts, highest_counts = columns["row_count_low"], previous_columns["row_count_high"]
        grown |= {
            each for each, other in matches.items() if lowest_counts[each] > GROWTH_FACTOR * highest_counts[other]
        }
        for name in (each for each in parameters.outcome_names if each in previous.parameters.outcome_names):
            is_elevated, was_elevated = (_find_elevated_rates(each, name) for each in (columns, previous_columns))
            candidates = new_clusters + [index for index, other in matches.items() if not was_elevated[other]]
            newly_elevated[name] = sorted(index for index in candidates if is_elevated[index])
            previous_rates[name] = previous_columns[format_rate_name(name)]

    def describe_cluster(index: int) -> ClusterChange:
        if (other := matches.get(index)) is None:
            return ClusterChange(index, None, None, None, dict.fromkeys(previous_rates))
        rates = {name: None if np.isnan(each[other]) else float(each[other]) for name, each in previous_rates.items()}
        return ClusterChange(index, other, shifts.get(index), previous_counts[other], rates)

    return Changes(
        previous_job_id=previous.job_id,
        moved_clusters=[each for each in shifts if shifts[each] > MOVED_GAP_FRACTION * gaps[matches[each]].min()],
        grown_clusters=sorted(grown),
        new_clusters=new_clusters,
        newly_elevated_clusters=newly_elevated,
        unmatched_clusters=sorted(set(unmatched).difference(new_clusters)),
        removed_clusters=sorted(set(range(len(gaps))).difference(matches.values(), previous.withheld_clusters)),
        clusters=list(map(describe_cluster, range(len(centers)))),
    )
