"""Euclidean distances from rows to centers, in transformed units, and their totals by cluster."""

from typing import Any

import numpy as np
from numpy.typing import NDArray


def compute_distances(
    rows: NDArray[Any], centers: NDArray[np.float64], labels: NDArray[np.int32], step: float
) -> NDArray[np.float64]:
    """Return the distance from each row to `centers[label]`. The rows are neither clipped nor quantized.

    Dividing by the quantization `step` keeps the squares within the range of float64 for any valid bounds.
    """
    differences = centers.take(labels, axis=0)
    with np.errstate(over="ignore"):
        differences -= rows
        differences *= 1 / step
        return np.asarray(step * np.sqrt(np.einsum("ij,ij->i", differences, differences)))


class DistanceTotals:
    """Each array has one entry per cluster."""

    def __init__(self, cluster_count: int) -> None:
        self.row_counts = np.zeros(cluster_count, np.int64)
        self.sums, self.squared_sums, self.maxima = np.zeros((3, cluster_count))

    def add_rows(self, labels: NDArray[np.int32], distances: NDArray[np.float64]) -> None:
        cluster_count = len(self.row_counts)
        self.row_counts += np.bincount(labels, minlength=cluster_count)
        with np.errstate(over="ignore"):
            self.sums += np.bincount(labels, distances, cluster_count)
            self.squared_sums += np.bincount(labels, distances * distances, cluster_count)
        np.maximum.at(self.maxima, labels, distances)

    def get_statistics(self, cluster: int) -> tuple[float, float | None, float | None]:
        """Return the inertia, the mean distance and the maximum distance."""
        if (row_count := int(self.row_counts[cluster])) == 0:
            return 0.0, None, None
        return float(self.squared_sums[cluster]), float(self.sums[cluster]) / row_count, float(self.maxima[cluster])
