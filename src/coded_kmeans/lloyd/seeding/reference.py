"""Greedy k-means++ on plaintext rows. It shares only the public values of `plan` with the coded path."""

from collections.abc import Callable, Iterable, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.lloyd.seeding.plan import (
    DRAW_BITS,
    SeedingPlan,
    choose_sampled_rows,
    generate_sort_coefficients,
    list_tied_uploads,
)

Upload = tuple[int, Iterable[NDArray[Any]]]
"""The row count and the consecutive chunks of one upload."""


def _select_rows(chunks: Iterable[NDArray[Any]], indexes: NDArray[np.int64]) -> NDArray[np.float64]:
    parts, start = [], 0
    for chunk in chunks:
        first, last = np.searchsorted(indexes, [start, start + len(chunk)])
        parts.append(chunk[indexes[first:last] - start])
        start += len(chunk)
    return np.concatenate(parts, dtype=np.float64)


def draw_sample(
    parameters: JobParameters, uploads: Sequence[Upload], quantize: Callable[[NDArray[Any]], NDArray[Any]]
) -> NDArray[np.int64]:
    """Return the quantized sample[row, feature], with the uploads ordered by row count and then by content."""
    uploads = sorted(uploads, key=lambda upload: upload[0])
    row_counts = [row_count for row_count, _ in uploads]
    samples = [
        quantize(_select_rows(chunks, choose_sampled_rows(parameters, count, sum(row_counts)))).astype(np.int64)
        for count, chunks in uploads
    ]

    def compute_key(sample: NDArray[np.int64]) -> int:
        return int(sample.ravel() @ generate_sort_coefficients(parameters, len(sample)).astype(np.int64))

    for run in list_tied_uploads(row_counts):
        samples[run.start : run.stop] = sorted(samples[run.start : run.stop], key=compute_key)
    return np.concatenate(samples)


def choose_centers(parameters: JobParameters, sample: NDArray[np.int64]) -> NDArray[np.int64]:
    """Return the quantized centers[center, feature]. Once all rows coincide with centers, the others are zero."""
    plan = SeedingPlan(parameters, len(sample))
    rows = sample >> plan.dropped_bits
    key_bits = np.append(1, rows.sum() >> np.arange(plan.potential_bits) & 1)
    norms, distances = (rows**2).sum(axis=1), np.full(len(rows), plan.initial_distance)
    centers = np.zeros((parameters.cluster_count, parameters.feature_count), np.int64)
    for index in range(parameters.cluster_count):
        if not (potential := distances.sum()):
            break
        draws = (plan.generate_draw_matrix(range(index, index + 1)) @ key_bits & 1).reshape(-1, DRAW_BITS)
        thresholds = draws @ (potential >> np.arange(1, DRAW_BITS + 1))
        chosen = np.searchsorted(distances.cumsum(), thresholds, side="right")
        trials = np.minimum(distances, norms + norms[chosen, None] - 2 * rows[chosen] @ rows.T)
        best = trials.sum(axis=1).argmin()
        centers[index], distances = rows[chosen[best]], trials[best]
    return centers << plan.dropped_bits
