"""A holder's private estimates of withheld centers, and the labels that they give (journal/center-estimates.md).

Every coordinate is quantized. The statistics describe the holder's own rows, and the mean of one row is that row, so
they are never sent, and never stored in an array that could serve as `initial_centers` (leak).
"""

from collections.abc import Iterable
from typing import Annotated, Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from coded_kmeans.client.scoring import ScoredBlock, count_labels
from coded_kmeans.lloyd.layout import WITHHELD
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.lloyd.reference import Reference

RANGE_QUANTILE = 0.99
"""The fraction of a cluster's own rows that its range contains. With the maximum, one outlier would inflate it."""
SAMPLE_ROW_COUNT = 2048
"""The expected number of rows that determine the range of a larger cluster."""
MAXIMUM_AXIS_COUNT = 32
SAMPLED_ROWS_PER_AXIS = 20
"""With more axes, a range would fit its sample and exclude new rows of the same distribution."""
TOLERANCE = 1e-6
"""The least variance along an axis, and the relative margin of a range. Both far exceed the rounding errors."""


class ClusterStatistics(msgspec.Struct, frozen=True):
    """Of one upload's rows in one cluster. Their range is the ellipsoid `compute_distances(row) <= limit`."""

    cluster: Annotated[int, msgspec.Meta(ge=0)]
    row_count: Annotated[int, msgspec.Meta(ge=1)]
    mean: tuple[Annotated[float, msgspec.Meta(ge=0)], ...]
    """Of all rows if the center is withheld, and otherwise of the sample."""
    deviations: tuple[Annotated[float, msgspec.Meta(ge=1)], ...]
    axes: tuple[tuple[float, ...], ...]
    """The principal axes of the standardized rows, each of length `sqrt(1 - residual variance / its variance)`."""
    limit: float

    def compute_distances(self, quantized_rows: NDArray[np.uint32]) -> NDArray[np.float64]:
        """Return the squared Mahalanobis distances under probabilistic PCA, up to a constant factor."""
        rows = (quantized_rows - np.array(self.mean)) / self.deviations
        projections = rows @ np.reshape(self.axes, (-1, len(self.mean))).T
        return np.asarray(_compute_squared_norms(rows) - _compute_squared_norms(projections))


UploadStatistics = tuple[ClusterStatistics, ...]


class StatisticsCollector:
    """Computes the statistics of the upload with `labels` in one pass. Its memory is independent of the row count."""

    def __init__(self, quantized_centers: NDArray[np.int64], labels: NDArray[np.int32]) -> None:
        self._is_withheld = quantized_centers[:, 0] == WITHHELD
        self._row_counts = count_labels(labels, len(quantized_centers))
        self._sums = np.zeros(quantized_centers.shape, np.int64)
        self._generator = np.random.default_rng(0)
        self._sampled_rows: list[NDArray[np.uint32]] = []
        self._sampled_labels: list[NDArray[np.int32]] = []

    def add_rows(self, quantized_rows: NDArray[np.uint32], labels: NDArray[np.int32]) -> None:
        is_withheld = self._is_withheld[labels]
        np.add.at(self._sums, labels[is_withheld], quantized_rows[is_withheld].astype(np.int64))
        is_sampled = self._generator.random(len(labels)) * self._row_counts[labels] < SAMPLE_ROW_COUNT
        self._sampled_rows.append(quantized_rows[is_sampled])
        self._sampled_labels.append(labels[is_sampled])

    def compute_statistics(self) -> UploadStatistics:
        rows, labels = np.concatenate(self._sampled_rows), np.concatenate(self._sampled_labels)
        return tuple(self._summarize_cluster(cluster, rows[indexes]) for cluster, indexes in _group_indexes(labels))

    def _summarize_cluster(self, cluster: int, sample: NDArray[np.uint32]) -> ClusterStatistics:
        row_count = int(self._row_counts[cluster])
        mean = self._sums[cluster] / row_count if self._is_withheld[cluster] else sample.mean(axis=0)
        deviations = np.maximum(sample.std(axis=0), 1)
        axes = _compute_axes((sample - mean) / deviations)
        statistics = ClusterStatistics(cluster, row_count, tuple(mean.tolist()), tuple(deviations.tolist()), axes, 0)
        limit = np.quantile(statistics.compute_distances(sample), RANGE_QUANTILE, method="higher")
        return msgspec.structs.replace(statistics, limit=float(limit) * (1 + TOLERANCE))


def _compute_axes(standardized_rows: NDArray[np.float64]) -> tuple[tuple[float, ...], ...]:
    """Return `ClusterStatistics.axes`."""
    row_count, feature_count = standardized_rows.shape
    axis_count = min(MAXIMUM_AXIS_COUNT, feature_count - 1, row_count // SAMPLED_ROWS_PER_AXIS)
    _, singular_values, axes = np.linalg.svd(standardized_rows, full_matrices=False)
    variances = singular_values**2 / row_count
    residual_variance = variances[axis_count:].sum() / (feature_count - axis_count)
    ratios = np.minimum((residual_variance + TOLERANCE) / (variances[:axis_count] + TOLERANCE), 1)
    return tuple(map(tuple, (axes[:axis_count] * np.sqrt(1 - ratios)[:, np.newaxis]).tolist()))


def estimate_centers(
    quantized_centers: NDArray[np.int64], uploads: Iterable[UploadStatistics]
) -> dict[int, NDArray[np.int64]]:
    """Return by cluster the rounded mean of the rows of `uploads`, for each withheld center that has any."""
    sums, row_counts = np.zeros(quantized_centers.shape), np.zeros(len(quantized_centers))
    for statistics in (each for upload in uploads for each in upload):
        sums[statistics.cluster] += statistics.row_count * np.array(statistics.mean)
        row_counts[statistics.cluster] += statistics.row_count
    clusters = np.flatnonzero((quantized_centers[:, 0] == WITHHELD) & (row_counts > 0)).tolist()
    return {each: np.floor(sums[each] / row_counts[each] + 0.5).astype(np.int64) for each in clusters}


class Prediction(NamedTuple):
    """Each array has one entry per row of `block`."""

    block: ScoredBlock
    labels: NDArray[np.int32]
    is_center_estimated: NDArray[np.bool_]
    is_label_uncertain: NDArray[np.bool_]


class Predictor:
    """Labels rows by the nearest of the released centers and the estimates. At least one of those must exist.

    A cluster's cell is convex and contains the holder's rows with its label, so their range is evidence against a
    nearer withheld center. A label is uncertain outside that range, and where the ranges of both candidates overlap:
    there, the error of the estimate can decide. No range is known for a cluster without rows in `uploads`.
    """

    def __init__(
        self, parameters: JobParameters, quantized_centers: NDArray[np.int64], uploads: list[UploadStatistics]
    ) -> None:
        self._is_withheld = quantized_centers[:, 0] == WITHHELD
        estimates = estimate_centers(quantized_centers, uploads)
        self._estimated_clusters, self._centers = np.array(list(estimates), np.int32), quantized_centers.copy()
        if estimates:
            self._centers[self._estimated_clusters] = list(estimates.values())
            self._reference = _create_grid_reference(parameters, self._centers[self._estimated_clusters])
        ordered_statistics = sorted((each for upload in uploads for each in upload), key=lambda each: each.row_count)
        self._ranges = {each.cluster: each for each in ordered_statistics}  # That of the upload with the most rows.

    def predict_labels(self, block: ScoredBlock) -> Prediction:
        rows, labels = block.quantized_rows, block.labels
        if not self._is_withheld.any():
            return Prediction(block, labels, *np.zeros((2, len(rows)), bool))
        is_overlapping = np.zeros(len(rows), bool)
        if self._is_withheld.all():
            labels = self._find_nearest_estimates(rows)
        elif len(self._estimated_clusters):
            candidates = np.sort([labels, self._find_nearest_estimates(rows)], axis=0)
            first_distances, second_distances = (
                _compute_squared_norms(rows - self._centers[each]) for each in candidates
            )
            labels, other_labels = np.where(first_distances <= second_distances, candidates, candidates[::-1])
            is_overlapping = self._is_in_range(rows, other_labels)
        return Prediction(block, labels, self._is_withheld[labels], is_overlapping | ~self._is_in_range(rows, labels))

    def _find_nearest_estimates(self, rows: NDArray[np.uint32]) -> NDArray[np.int32]:
        return self._estimated_clusters[self._reference.assign(rows)]

    def _is_in_range(self, rows: NDArray[np.uint32], labels: NDArray[np.int32]) -> NDArray[np.bool_]:
        is_in_range = np.zeros(len(rows), bool)
        for cluster, indexes in _group_indexes(labels):
            if statistics := self._ranges.get(cluster):
                is_in_range[indexes] = statistics.compute_distances(rows[indexes]) <= statistics.limit
        return is_in_range


def _group_indexes(labels: NDArray[np.int32]) -> Iterable[tuple[int, NDArray[np.intp]]]:
    """Return each distinct label with the indexes at which it occurs."""
    clusters, counts = np.unique(labels, return_counts=True)
    return zip(clusters.tolist(), np.split(labels.argsort(kind="stable"), counts.cumsum())[:-1], strict=True)


def _create_grid_reference(parameters: JobParameters, quantized_centers: NDArray[np.int64]) -> Reference:
    """Return a Reference that takes quantized rows."""
    grid_parameters = msgspec.structs.replace(
        parameters,
        cluster_count=len(quantized_centers),
        lower_bounds=(0.0,) * parameters.feature_count,
        upper_bounds=(2.0**parameters.precision_bits - 1,) * parameters.feature_count,
        clip=False,
    )
    return Reference(grid_parameters, quantized_centers)


def _compute_squared_norms(rows: NDArray[Any]) -> NDArray[Any]:
    return np.asarray(np.einsum("ij,ij->i", rows, rows))
