"""Replacements for the withheld centers of a download that starts another job (journal/withheld-initial-centers.md)."""

import logging

import numpy as np
from numpy.typing import NDArray

from coded_kmeans.errors import InvalidInputError
from coded_kmeans.lloyd.parameters import JobParameters

SPLIT_FRACTION = 1 / 16

logger = logging.getLogger(__name__)


def replace_withheld_centers(centers: NDArray[np.float64], parameters: JobParameters) -> NDArray[np.float64]:
    """Replace each row that is entirely NaN by a point that splits the cluster of the most isolated other center.

    The point is SPLIT_FRACTION of the way to that center's nearest neighbor, or to the farthest corner of the bounds if
    it has none. It depends only on the released centers, so every member and `reference` compute the same start.
    """
    is_withheld = np.asarray(np.isnan(centers).all(axis=1))
    if not is_withheld.any() or not np.isfinite(centers[~is_withheld]).all():
        return centers  # `check_rows` reports any other invalid value.
    if is_withheld.all():
        raise InvalidInputError(
            "initial_centers: every center is withheld (NaN); use other centers, as from fit-centers"
        )
    centers, withheld_indexes = centers.copy(), np.flatnonzero(is_withheld).tolist()
    lower, upper = np.array(parameters.lower_bounds), np.array(parameters.upper_bounds)
    scale = (upper - lower).max()  # Keeps the squares finite.

    def compute_distances(index: int) -> NDArray[np.float64]:
        """Return squared distances to the other centers, with infinity for itself and for withheld ones."""
        distances = np.square((centers - centers[index]) / scale).sum(axis=1)
        distances[index] = np.nan
        return np.asarray(np.where(np.isnan(distances), np.inf, distances))

    gaps = np.array([-1 if is_withheld[index] else compute_distances(index).min() for index in range(len(centers))])
    for index in withheld_indexes:
        split_index = int(gaps.argmax())
        center, target = centers[split_index], centers[compute_distances(split_index).argmin()]
        if not 0 < gaps[split_index] < np.inf:
            target = np.where(center - lower > upper - center, lower, upper)
        centers[index] = np.clip(center + SPLIT_FRACTION * (target - center), lower, upper)
        distances = compute_distances(index)
        gaps = np.minimum(gaps, distances)
        gaps[index] = distances.min()
    logger.warning(
        "initial_centers: the centers of clusters %s are withheld (NaN); each restarts next to a released center and "
        "splits its cluster, so these indexes do not continue the earlier job's clusters",
        withheld_indexes,
    )
    return centers
