"""Centralized integer Lloyd: the result that the coded path must reproduce bit for bit.

It shares no arithmetic with the coded path, quantization included, so that a defect cannot affect both.

With coordinates in [0, M], the nearest center minimizes `|c|**2 - 2 <x, c>`. Every product and every partial sum of
that expression, in any order, is an integer of magnitude at most 2 d M**2. Up to 2**53, float64 represents all of them,
so BLAS is exact whatever its summation order, thread count or use of fused multiply-add. Above that, int64 is used.
"""

import os
from collections import deque
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from coded_kmeans.errors import InvalidInputError
from coded_kmeans.lloyd.parameters import (
    DEFAULT_MINIMUM_RELEASE_SIZE,
    POWER_SUM_COUNT,
    RELEASE_MARGIN_BITS,
    JobParameters,
)
from coded_kmeans.lloyd.reference_history import ReleaseHistory, generate_fingerprint_coefficients, sum_powers
from coded_kmeans.lloyd.seeding.reference import (
    Upload,
    choose_centers,
    choose_replacements,
    draw_sample,
    perturb_points,
    project_centers,
)

MAX_THREAD_COUNT = 8
BLOCK_VALUE_COUNT = 1 << 20
"""Values per temporary array. With M < 2**31, the float64 sums of a block are below 2**51 and thus exact."""
TILE_PRODUCT_COUNT = 1 << 18
"""OpenBLAS runs matrix products up to this size in the calling thread. Its own threads would compete with ours."""

Totals = NDArray[np.int64]
"""Shape (k, d + 1): each cluster's coordinate sums, then its row count. Totals of disjoint rows merge with `+`."""


class Fallback(NamedTuple):
    """The centers that replace a job's withheld ones in a warm start (docs/protocol.md, "Fallback centers")."""

    quantized_centers: NDArray[np.int64]
    is_from_file: bool
    """Whether some may be the centers of a file, and so rows. A warm start with a new holder perturbs those."""


class Reference:
    """After i updates, `quantized_centers` is C_i and `assign` returns labels_i.

    `assign` and `compute_totals` do not modify the instance, so threads may call them concurrently. They refuse rows
    that would break exactness; use `check_rows` for an error that names the row and the column.

    `is_withheld`, of shape (k,), marks the centers that a job with rows of `holder_count` holders withholds. It does
    not affect Lloyd; holders see only the `released_` centers. `cluster_counts` are the row counts of the last update.
    `fallback` is None before seeding version 3, and `history` until a final update of the chain has tested holders.
    """

    def __init__(self, parameters: JobParameters, initial_centers: NDArray[Any], *, holder_count: int = 2) -> None:
        self._holder_count, self._release_size = holder_count, parameters.get_release_size(holder_count)
        self.is_withheld: NDArray[np.bool_] = np.zeros(parameters.cluster_count, bool)
        self.cluster_counts: NDArray[np.int64] = np.zeros(parameters.cluster_count, np.int64)
        self.history: ReleaseHistory | None = None
        self._parameters = parameters
        self._max_coordinate = (1 << parameters.precision_bits) - 1
        self._lower_bounds = np.array(parameters.lower_bounds, np.float64)
        self._clip_bounds = (parameters.lower_bounds, parameters.upper_bounds) if parameters.clip else None
        self._step = float(np.max(np.array(parameters.upper_bounds) - self._lower_bounds)) / self._max_coordinate
        self._shape = (parameters.cluster_count, parameters.feature_count)
        self._minimum_cluster_size = parameters.minimum_cluster_size
        max_magnitude = 2 * parameters.feature_count * self._max_coordinate**2
        if max_magnitude >= 2**63:
            raise InvalidInputError(f"squared distances at precision_bits {parameters.precision_bits} overflow int64")
        if initial_centers.shape != self._shape:
            raise InvalidInputError(f"initial_centers must have shape {self._shape}, got {initial_centers.shape}")
        self._score_dtype = np.float64 if max_magnitude <= 2**53 else np.int64
        self.quantized_centers: NDArray[np.int64] = self._quantize_rows(initial_centers).astype(np.int64)
        self.fallback = self._create_fallback(self.quantized_centers, is_from_file=True)

    @classmethod
    def create_from_state(
        cls,
        parameters: JobParameters,
        quantized_centers: NDArray[Any],
        is_withheld: NDArray[Any],
        holder_count: int,
        fallback: Fallback | None = None,
        history: ReleaseHistory | None = None,
    ) -> Self:
        """Start from `quantized_centers`, their flags, `fallback` and `history`, such as those of an earlier job.

        If they are fewer than `cluster_count`, `reseed_centers` must add the others before any other call.
        """
        lower_bounds = np.tile(parameters.lower_bounds, (parameters.cluster_count, 1))
        reference = cls(parameters, lower_bounds, holder_count=holder_count)
        reference.quantized_centers, reference.is_withheld = quantized_centers.astype(np.int64), is_withheld.copy()
        reference.fallback = fallback if parameters.has_fallback_centers else None
        reference.history = history if parameters.has_release_history else None
        return reference

    @classmethod
    def create_from_uploads(cls, parameters: JobParameters, uploads: Sequence[Upload], holder_count: int) -> Self:
        """Start from k-means++ over `uploads`, in any order. All its centers are withheld."""
        centers = np.zeros((parameters.cluster_count, parameters.feature_count), np.int64)
        reference = cls.create_from_state(parameters, centers, np.ones(len(centers), bool), holder_count)
        sample = draw_sample(parameters, uploads, reference._quantize_rows)
        row_count = sum(count for count, _ in uploads)
        reference.quantized_centers = perturb_points(parameters, sample, choose_centers(parameters, sample), row_count)
        reference.fallback = reference._create_fallback(reference.quantized_centers)
        return reference

    def reseed_centers(
        self,
        source_counts: NDArray[np.int64] | None,
        uploads: Sequence[Upload],
        projects_centers: bool = False,
        large_cluster_size: int = DEFAULT_MINIMUM_RELEASE_SIZE,
        has_new_holder: bool = False,
    ) -> None:
        """Replace withheld and empty centers and add missing ones, as a warm start from a job with these counts."""
        parameters, copied_count, source_fallback = self._parameters, len(self.quantized_centers), self.fallback

        def append_clusters(values: NDArray[Any]) -> NDArray[Any]:
            return np.pad(values, [(0, parameters.cluster_count - copied_count), (0, 0)][: values.ndim])

        self.quantized_centers, self.is_withheld = map(append_clusters, (self.quantized_centers, self.is_withheld))
        centers, source_counts = (
            self.quantized_centers,
            None if source_counts is None else append_clusters(source_counts),
        )
        if source_fallback:
            source_fallback = Fallback(append_clusters(source_fallback.quantized_centers), source_fallback.is_from_file)
        np.minimum(centers, parameters.coordinate_limits, out=centers)  # An earlier version's centers may exceed them.
        sample = draw_sample(parameters, uploads, self._quantize_rows, is_reseeding=True)
        large_counts = None if source_counts is None else source_counts * (source_counts >= large_cluster_size)
        may_be_row = self.is_withheld | (True if large_counts is None else large_counts == 0)
        fallback_centers, is_perturbed, is_from_file = centers.copy(), may_be_row, False
        if source_fallback:
            centers[self.is_withheld] = source_fallback.quantized_centers[self.is_withheld]
        if source_fallback and not (source_fallback.is_from_file and has_new_holder):
            fallback_centers[may_be_row] = source_fallback.quantized_centers[may_be_row]
            is_perturbed, is_from_file = np.zeros_like(may_be_row), source_fallback.is_from_file
        elif projects_centers:
            centers[self.is_withheld] = project_centers(parameters, sample, centers[self.is_withheld])
        counts = np.ones(copied_count, np.int64) if source_counts is None else source_counts[:copied_count]
        indexes, rows = choose_replacements(parameters, sample, centers[:copied_count], counts, self.is_withheld)
        centers[indexes], self.is_withheld[indexes], is_perturbed[indexes] = rows, True, True
        perturbed = perturb_points(parameters, sample, centers, sum(count for count, _ in uploads), True, large_counts)
        fallback_centers[is_perturbed] = perturbed[is_perturbed]
        centers[self.is_withheld] = fallback_centers[self.is_withheld]
        self.fallback = self._create_fallback(fallback_centers, is_from_file)

    def _create_fallback(self, centers: NDArray[np.int64], is_from_file: bool = False) -> Fallback | None:
        return Fallback(centers.copy(), is_from_file) if self._parameters.has_fallback_centers else None

    @property
    def centers(self) -> NDArray[np.float64]:
        return self._lower_bounds + self.quantized_centers * self._step

    @property
    def released_centers(self) -> NDArray[np.float64]:
        """`centers` with NaN in the withheld rows."""
        return np.where(self.is_withheld[:, np.newaxis], np.nan, self.centers)

    @property
    def released_quantized_centers(self) -> NDArray[np.int64]:
        """`quantized_centers` with -1 in the withheld rows."""
        return np.where(self.is_withheld[:, np.newaxis], -1, self.quantized_centers)

    def assign(self, rows: NDArray[Any]) -> NDArray[np.int32]:
        """Return the index of each row's nearest center. Ties go to the lowest index."""
        block_labels = [labels for _, labels in self._assign_blocks(rows)]
        return np.concatenate([np.empty(0, np.int32), *block_labels], dtype=np.int32)

    def compute_totals(self, rows: NDArray[Any]) -> Totals:
        return self._compute_sums(rows, needs_power_sums=False)[0]

    def _compute_sums(self, rows: NDArray[Any], needs_power_sums: bool) -> tuple[Totals, NDArray[Any]]:
        """Return the totals, and the power sums[cluster, power] or zeros."""
        cluster_count, feature_count = self._shape
        totals, power_sums = self._create_totals(), np.zeros((cluster_count, POWER_SUM_COUNT), object)
        flat_indexes = np.arange(cluster_count * feature_count).reshape(self._shape)
        for block, labels in self._assign_blocks(rows):
            sums = np.bincount(flat_indexes.take(labels, axis=0).ravel(), block.ravel(), flat_indexes.size)
            totals[:, :-1] += sums.astype(np.int64).reshape(self._shape)
            totals[:, -1] += np.bincount(labels, minlength=cluster_count)
            if needs_power_sums:
                fingerprints = block.astype(np.uint64) @ generate_fingerprint_coefficients(self._parameters)[0]
                power_sums += sum_powers(fingerprints, labels, cluster_count)
        return totals, power_sums

    def update(
        self,
        totals: Totals,
        final_holder_counts: NDArray[np.int64] | None = None,
        final_power_sums: NDArray[Any] | None = None,
    ) -> None:
        """Move the center of each cluster of at least `minimum_cluster_size` rows to its mean, rounded half up.

        Only the job's final update takes `final_holder_counts`: the row counts by holder and cluster. Without
        final_power_sums[holder, cluster, power], it neither tests nor changes `history`.
        """
        sums, counts = totals[:, :-1], totals[:, -1:]
        if int(counts.max()) * self._max_coordinate >= 2**63:
            raise InvalidInputError(f"the sums of {counts.max()} rows overflow int64: lower precision_bits")
        quotients, remainders = np.divmod(sums, np.maximum(counts, 1))
        means = quotients + (2 * remainders >= counts)
        is_recomputed = counts >= self._minimum_cluster_size
        is_released = self._find_released(counts[:, 0], final_holder_counts, final_power_sums)
        if final_power_sums is not None:
            history = self.history or ReleaseHistory(np.zeros_like(final_power_sums))
            self.history = history.record_release(final_power_sums, is_recomputed[:, 0] & is_released)
        self.quantized_centers = np.where(is_recomputed, means, self.quantized_centers)
        self.cluster_counts = counts[:, 0].copy()
        self.is_withheld = np.where(is_recomputed[:, 0], ~is_released, self.is_withheld)

    def run_iteration(self, *holder_chunks: Iterable[NDArray[Any]], is_final: bool = False) -> None:
        """Make one pass over the chunks and update the centers. If `is_final`, each argument must be one holder's."""
        totals, holder_counts = self._create_totals(), np.zeros((len(holder_chunks), self._shape[0]), np.int64)
        power_sums = np.zeros((*holder_counts.shape, POWER_SUM_COUNT), object)
        needs_power_sums = is_final and self._tests_holders and self._parameters.has_release_history
        for holder_index, chunk_totals, chunk_sums in self._iterate_chunk_sums(holder_chunks, needs_power_sums):
            totals += chunk_totals
            holder_counts[holder_index] += chunk_totals[:, -1]
            power_sums[holder_index] += chunk_sums
        self.update(totals, holder_counts if is_final else None, power_sums if needs_power_sums else None)

    @property
    def _tests_holders(self) -> bool:
        """Whether the final update releases a small cluster's center according to who owns its rows."""
        return self._holder_count > 1 and 1 < self._release_size <= self._max_coordinate

    def _find_released(
        self, counts: NDArray[np.int64], final_holder_counts: NDArray[np.int64] | None, power_sums: NDArray[Any] | None
    ) -> NDArray[np.bool_]:
        """Return which clusters of `counts` rows have their recomputed center released."""
        if self._holder_count == 1 or self._release_size == 1:
            return counts >= self._release_size
        hides_rows = counts >> RELEASE_MARGIN_BITS * self._parameters.has_release_margin > self._max_coordinate
        if final_holder_counts is not None and self._tests_holders:
            if len(final_holder_counts) != self._holder_count:
                raise ValueError(f"expected the counts of {self._holder_count} holders, got {len(final_holder_counts)}")
            is_exposing = np.isin(counts - final_holder_counts, (1, 2)).any(axis=0)
            if self.history and power_sums is not None:
                is_exposing |= self.history.find_exposing_clusters(power_sums)
            hides_rows |= ~is_exposing
        return hides_rows & (counts >= self._release_size)

    def _iterate_chunk_sums(
        self, holder_chunks: Sequence[Iterable[NDArray[Any]]], needs_power_sums: bool
    ) -> Iterator[tuple[int, Totals, NDArray[Any]]]:
        """Yield the holder's index and the sums of each chunk. At most one per thread, plus one, is in memory."""

        def compute_chunk_sums(holder_index: int, chunk: NDArray[Any]) -> tuple[int, Totals, NDArray[Any]]:
            return holder_index, *self._compute_sums(chunk, needs_power_sums)

        thread_count = min(os.cpu_count() or 1, MAX_THREAD_COUNT)
        pending: deque[Future[tuple[int, Totals, NDArray[Any]]]] = deque()
        with ThreadPoolExecutor(thread_count) as executor:
            for holder_index, chunks in enumerate(holder_chunks):
                for chunk in chunks:
                    if len(pending) == thread_count:
                        yield pending.popleft().result()
                    pending.append(executor.submit(compute_chunk_sums, holder_index, chunk))
            yield from (future.result() for future in pending)

    def _create_totals(self) -> Totals:
        return np.zeros((self._shape[0], self._shape[1] + 1), np.int64)

    def _quantize_rows(self, rows: NDArray[Any]) -> NDArray[np.float64]:
        values = rows.astype(np.float64, order="C")
        if self._clip_bounds and np.isfinite(values).all():
            values = np.minimum(np.maximum(values, self._clip_bounds[0]), self._clip_bounds[1])
        values -= self._lower_bounds
        values /= self._step
        np.rint(values, out=values)
        if not (values.min() >= 0 and values.max() <= self._max_coordinate):
            raise InvalidInputError("a value is NaN, infinite or outside lower_bounds and upper_bounds")
        return values

    def _assign_blocks(self, rows: NDArray[Any]) -> Iterator[tuple[NDArray[np.float64], NDArray[np.intp]]]:
        """Yield the quantized rows and the labels of consecutive blocks of `rows`."""
        if rows.shape[1:] != self._shape[1:]:
            raise InvalidInputError(f"rows must have shape (row_count, {self._shape[1]}), got {rows.shape}")
        weights = (-2 * self.quantized_centers.T).astype(self._score_dtype)
        squared_norms = (self.quantized_centers**2).sum(axis=1).astype(self._score_dtype)
        block_row_count = BLOCK_VALUE_COUNT // max(self._shape)
        for start in range(0, len(rows), block_row_count):
            block = self._quantize_rows(rows[start : start + block_row_count])
            scores = _multiply_in_tiles(block.astype(self._score_dtype, copy=False), weights)
            scores += squared_norms
            yield block, scores.argmin(axis=1)


def _multiply_in_tiles(rows: NDArray[Any], weights: NDArray[Any]) -> NDArray[Any]:
    """Return `rows @ weights`, computed as a stack of products of at most TILE_PRODUCT_COUNT multiplications."""
    tile_row_count = max(1, TILE_PRODUCT_COUNT // weights.size)
    tile_count = len(rows) // tile_row_count
    end = tile_count * tile_row_count
    product = np.empty((len(rows), weights.shape[1]), rows.dtype)
    tiles = rows[:end].reshape(tile_count, tile_row_count, weights.shape[0])
    np.matmul(tiles, weights, out=product[:end].reshape(tile_count, tile_row_count, weights.shape[1]))
    np.matmul(rows[end:], weights, out=product[end:])
    return product
