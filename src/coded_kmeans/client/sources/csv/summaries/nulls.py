"""Estimates for the nulls of dependent features, which would otherwise look independent in a search for summaries."""

import numpy as np
from numpy.typing import NDArray

FITTED_ROW_COUNT = 256
MINIMUM_PAIR_COUNT = 5
MINIMUM_SQUARED_CORRELATION = 0.9
MAXIMUM_PREDICTOR_COUNT = 8
COMPARED_FEATURE_COUNT = 256
"""Features are compared in consecutive ranges of this length, because each pair costs time and memory."""


def fill_dependent_nulls(rows: NDArray[np.float64], records: NDArray[np.float64]) -> NDArray[np.float64]:
    """Replace each null of `rows` by a linear function of another feature, if they correlate strongly in `records`."""
    if not (is_null := np.isnan(rows)).any() or (is_null == is_null[:, :1]).all():
        return rows
    starts = range(COMPARED_FEATURE_COUNT, rows.shape[1], COMPARED_FEATURE_COUNT)
    return np.hstack(list(map(_fill_feature_range, np.hsplit(rows, starts), np.hsplit(records, starts))))


@np.errstate(all="ignore")
def _fill_feature_range(rows: NDArray[np.float64], records: NDArray[np.float64]) -> NDArray[np.float64]:
    records = records[:: max(1, len(records) // FITTED_ROW_COUNT)]
    origins, weights = np.fmin.reduce(records), np.isfinite(records).astype(float)
    values = np.where(weights, records - origins, 0)
    # Element [i, j] is that of feature i over the records that also have feature j.
    counts = weights.T @ weights
    means = values.T @ weights / counts
    variances, covariances = values.T**2 @ weights / counts - means**2, values.T @ values / counts - means * means.T
    scores = np.nan_to_num(covariances**2 / (variances * variances.T), posinf=0) * (counts >= MINIMUM_PAIR_COUNT)
    np.fill_diagonal(scores, 0)
    filled_rows = rows.copy()
    for predictors in np.argsort(-scores, axis=1).T[:MAXIMUM_PREDICTOR_COUNT]:
        pairs = np.arange(len(predictors)), predictors
        slopes = np.where(scores[pairs] >= MINIMUM_SQUARED_CORRELATION, covariances[pairs] / variances.T[pairs], np.nan)
        estimates = origins + means[pairs] + slopes * ((rows - origins)[:, predictors] - means.T[pairs])
        np.copyto(filled_rows, estimates, where=np.isnan(filled_rows))
    return filled_rows
