"""Greedy k-means++ on plaintext rows. It shares only the public values of `plan` with the coded path."""

import functools
import math
from collections.abc import Callable, Iterable, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.lloyd.seeding.plan import (
    DISTANCE_RATIO,
    DRAW_BITS,
    MINIMUM_NEIGHBOR_COUNT,
    MINIMUM_UNSHRUNK_NEIGHBOR_COUNT,
    MINIMUM_WIDENED_ROW_COUNT,
    OFFSET_BITS,
    ROOT_BITS,
    WIDENED_ROWS_PER_NEIGHBOR,
    SeedingPlan,
    choose_sampled_rows,
    count_omitted_uploads,
    count_sampled_rows,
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
    parameters: JobParameters,
    uploads: Sequence[Upload],
    quantize: Callable[[NDArray[Any]], NDArray[Any]],
    is_reseeding: bool = False,
) -> NDArray[np.int64]:
    """Return the quantized sample[row, feature], with the uploads ordered by row count and then by content."""
    uploads = sorted(uploads, key=lambda upload: upload[0])
    del uploads[: count_omitted_uploads(parameters, [row_count for row_count, _ in uploads])]
    row_counts = [row_count for row_count, _ in uploads]
    sampled_counts = count_sampled_rows(parameters, row_counts, is_reseeding)
    indexes = [choose_sampled_rows(parameters, *counts) for counts in zip(row_counts, sampled_counts, strict=True)]
    samples = [
        quantize(_select_rows(chunks, each)).astype(np.int64)
        for (_, chunks), each in zip(uploads, indexes, strict=True)
    ]

    def compute_key(sample: NDArray[np.int64]) -> list[int]:
        if parameters.seeding_version > 1:
            return sample.ravel().tolist()
        return [int(sample.ravel() @ generate_sort_coefficients(parameters, len(sample)).astype(np.int64))]

    for run in list_tied_uploads(row_counts):
        samples[run.start : run.stop] = sorted(samples[run.start : run.stop], key=compute_key)
    return np.concatenate(samples)


def _run_rounds(
    plan: SeedingPlan, sample: NDArray[np.int64], distances: NDArray[np.int64], round_count: int
) -> NDArray[np.int64]:
    """Return one quantized center per round. Once all rows coincide with centers, the others are zero."""
    rows = sample >> plan.dropped_bits
    key_bits = np.append(1, rows.sum() >> np.arange(plan.potential_bits) & 1)
    norms = (rows**2).sum(axis=1)
    centers = np.zeros((round_count, plan.parameters.feature_count), np.int64)
    for index in range(round_count):
        if not (potential := distances.sum()):
            break
        draws = (plan.generate_draw_matrix(range(index, index + 1)) @ key_bits & 1).reshape(-1, DRAW_BITS)
        thresholds = draws @ (potential >> np.arange(1, DRAW_BITS + 1))
        chosen = np.searchsorted(distances.cumsum(), thresholds, side="right")
        trials = np.minimum(distances, norms + norms[chosen, None] - 2 * rows[chosen] @ rows.T)
        best = trials.sum(axis=1).argmin()
        centers[index], distances = rows[chosen[best]], trials[best]
    return centers << plan.dropped_bits


def choose_centers(parameters: JobParameters, sample: NDArray[np.int64]) -> NDArray[np.int64]:
    """Return the quantized seed points[center, feature] of k-means++."""
    plan = SeedingPlan(parameters, len(sample))
    return _run_rounds(plan, sample, np.full(len(sample), plan.initial_distance), parameters.cluster_count)


def project_centers(
    parameters: JobParameters, sample: NDArray[np.int64], centers: NDArray[np.int64]
) -> NDArray[np.int64]:
    """Return the first nearest of the rows `sample[::projection_stride]` to each of the quantized `centers`."""
    plan = SeedingPlan(parameters, len(sample))
    rows, points = sample[:: plan.projection_stride] >> plan.dropped_bits, centers >> plan.dropped_bits
    return rows[[int(((rows - point) ** 2).sum(axis=1).argmin()) for point in points]] << plan.dropped_bits


def choose_replacements(
    parameters: JobParameters,
    sample: NDArray[np.int64],
    centers: NDArray[np.int64],
    source_counts: NDArray[np.int64],
    is_flagged: NDArray[np.bool_],
) -> tuple[NDArray[np.intp], NDArray[np.int64]]:
    """Return the indexes of the added and of the empty centers that a warm start reseeds, and their quantized rows.

    `centers` and `source_counts` are those of the source's clusters. The job's further clusters are the added ones.
    """
    plan = SeedingPlan(parameters, len(sample), parameters.cluster_count - len(centers))
    rows = sample >> plan.dropped_bits
    distances = np.stack([((rows - center) ** 2).sum(axis=1) for center in centers >> plan.dropped_bits])
    nearest_indexes = distances.argmin(axis=0)
    empty_indexes = np.setdiff1d(np.flatnonzero(source_counts == 0), nearest_indexes)
    indexes = np.append(np.arange(len(centers), parameters.cluster_count), empty_indexes)[: len(plan.reseeding_rounds)]
    is_ignored = is_flagged[nearest_indexes] & parameters.has_fallback_centers
    return indexes, _run_rounds(plan, sample, np.where(is_ignored, 0, distances.min(axis=0)), len(indexes))


Words = NDArray[np.uint32]
KEY_SCHEDULE_CONSTANTS = tuple(0xFFFFFFFC | int(bit) for bit in "1101101110101100011001011110000001001000")
"""The circuit has its own, because the reference imports nothing from the coded path."""


def _rotate_left(words: Words, count: int) -> Words:
    return words << np.uint32(count) | words >> np.uint32(32 - count)


def encrypt_blocks(key: Words, left: Words, right: Words) -> tuple[Words, Words]:
    """Return Simon64/128 of the blocks (x, y) = (`left`, `right`), under the key words k_0 to k_3."""
    keys = list(key)
    for constant in KEY_SCHEDULE_CONSTANTS:
        mixed = _rotate_left(keys[-1], 29) ^ keys[-3]
        keys.append(keys[-4] ^ mixed ^ _rotate_left(mixed, 31) ^ constant)
    for round_key in keys:
        left, right = right ^ _rotate_left(left, 1) & _rotate_left(left, 8) ^ _rotate_left(left, 2) ^ round_key, left
    return left, right


def derive_factors(plan: SeedingPlan, rows: NDArray[np.int64], key_points: NDArray[np.int64]) -> NDArray[np.int64]:
    """Return the offsets' factors[center, feature] for the sampled `rows` and `key_points`, without dropped bits."""
    terms = np.concatenate([rows.sum(axis=0), rows.sum(axis=1), key_points.ravel()])
    words = plan.generate_key_coefficients(len(key_points)).astype(np.int64) @ terms
    counters = np.arange(plan.parameters.cluster_count * rows.shape[1], dtype=np.uint32).reshape(-1, rows.shape[1])
    bits = encrypt_blocks((words ^ words >> 32).astype(np.uint32), counters, np.zeros_like(counters))[0]
    high_bits, low_bits = np.divmod(bits.astype(np.int64), 1 << OFFSET_BITS)
    return np.asarray(low_bits - high_bits % (1 << OFFSET_BITS))


def _compute_root(value: int) -> int:
    shift = max((root := math.isqrt(value)).bit_length() - ROOT_BITS, 0)
    return root >> shift << shift


def _choose_cell(
    own_distances: NDArray[np.int64], distances: NDArray[np.int64], gap: int, minimum_shrunk_row_count: int
) -> tuple[NDArray[np.bool_], bool]:
    """Return which sampled rows are in a seed point's cell, and whether the seed point is shrunk towards their mean."""
    is_in_widened_cell, is_in_ball = own_distances <= DISTANCE_RATIO * distances, own_distances <= DISTANCE_RATIO * gap
    neighbor_count, widened_count = (DISTANCE_RATIO * own_distances < gap).sum(), is_in_widened_cell.sum()
    if widened_count >= MINIMUM_WIDENED_ROW_COUNT:
        if neighbor_count < MINIMUM_NEIGHBOR_COUNT + widened_count // WIDENED_ROWS_PER_NEIGHBOR:
            return is_in_widened_cell, False
    elif neighbor_count < MINIMUM_UNSHRUNK_NEIGHBOR_COUNT and widened_count >= minimum_shrunk_row_count:
        return is_in_ball, True
    return is_in_ball & (own_distances == distances), False


def perturb_points(
    parameters: JobParameters,
    sample: NDArray[np.int64],
    points: NDArray[np.int64],
    job_row_count: int,
    is_reseeding: bool = False,
    large_counts: NDArray[np.int64] | None = None,
) -> NDArray[np.int64]:
    """Return the quantized initial center of each of the quantized seed `points`.

    `large_counts` are those of the source's large clusters, and 0 for the other centers.
    """
    if parameters.seeding_version == 1:
        return points
    plan = SeedingPlan(parameters, len(sample))
    rows, points, limit = sample >> plan.dropped_bits, points >> plan.dropped_bits, 1 << plan.coordinate_bits
    norms, centers = (rows**2).sum(axis=1), np.zeros_like(points)
    factors = derive_factors(plan, rows, points if is_reseeding else points[:0])

    def compute_distances(point: NDArray[np.int64]) -> NDArray[np.int64]:
        return np.asarray(norms + point @ point - 2 * (rows @ point))

    distances = functools.reduce(np.minimum, map(compute_distances, points))
    minimum_shrunk_row_count = plan.get_minimum_shrunk_row_count(job_row_count, is_reseeding)
    for index, point in enumerate(points):
        gap = int(np.delete(((points - point) ** 2).sum(axis=1), index).min(initial=plan.initial_distance))
        is_member, is_shrunk = _choose_cell(compute_distances(point), distances, gap, minimum_shrunk_row_count)
        cell, error = rows[is_member], int(distances[is_member].sum())
        if is_reseeding and not len(cell):
            cell = point[None]
        if len(cell):
            error_root, count_root, gap_root = map(_compute_root, (error, len(cell), len(cell) * gap))
            amplitude = count_root * gap_root if is_shrunk else error_root * (count_root + 3) + gap_root
            if large_counts is not None and large_counts[index]:
                large_amplitude = plan.get_large_cluster_amplitude(int(large_counts[index]).bit_length())
                if large_amplitude * len(cell) < 2 * amplitude:
                    cell, amplitude = point[None], large_amplitude
            divisor = len(cell) * plan.offset_divisor
            numerators = cell.sum(axis=0) * plan.offset_divisor + amplitude * factors[index]
            if is_shrunk:
                numerators += (point - cell).sum(axis=0) << OFFSET_BITS
            values = (numerators + divisor // 2) // divisor % (2 * limit)
            centers[index] = np.minimum(values, 2 * limit - 1 - values)
    np.minimum(centers, np.array(parameters.coordinate_limits) >> plan.dropped_bits, out=centers)
    return centers << plan.dropped_bits
