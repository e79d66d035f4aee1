"""The nearest released center of each of a holder's rows and the distance to it, computed locally."""

from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from coded_kmeans.client.sources.outcome_columns import check_unused_outcomes, drop_outcomes
from coded_kmeans.client.sources.row_source import RowSource
from coded_kmeans.client.sources.scanned_rows import create_transformer
from coded_kmeans.lloyd.layout import WITHHELD
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.lloyd.quantization import dequantize_centers, quantize_rows
from coded_kmeans.lloyd.reference import Reference
from coded_kmeans.lloyd.transforms import RowTransformer

BLOCK_VALUE_COUNT = 2**20
"""Of an array. The blocks of a table are those of its reader."""
CHUNK_VALUE_COUNT = 2**16
"""Larger temporary arrays cost page faults. Threads gained nothing (journal/holder-report.md)."""
MINIMUM_CHUNK_ROW_COUNT = 64
COUNTED_LABEL_COUNT = 2**20
"""Per call of `np.bincount`, which copies its input to int64."""


class ScoredBlock(NamedTuple):
    source_name: str
    row_index: int
    """Of the first row, in its source."""
    ids: Any
    """A pyarrow array, or None without an id column."""
    quantized_rows: NDArray[np.uint32]
    labels: NDArray[np.int32]
    """WITHHELD if no center is released."""
    distances: NDArray[np.float64]
    """Euclidean, in transformed units, of rows that are neither clipped nor quantized. NaN if no center is released."""
    input_rows: NDArray[Any]
    """As the source has yielded them, with any outcomes."""


def count_labels(labels: NDArray[np.int32], cluster_count: int) -> NDArray[np.int64]:
    counts = np.zeros(cluster_count, np.int64)
    for start in range(0, len(labels), COUNTED_LABEL_COUNT):
        counts += np.bincount(labels[start : start + COUNTED_LABEL_COUNT], minlength=cluster_count)[:cluster_count]
    return counts


def read_blocks(
    sources: Sequence[RowSource], parameters: JobParameters, id_column: str | None
) -> Iterator[Iterator[tuple[NDArray[Any], Any]]]:
    """For each source, yield its consecutive blocks of rows, each with its values of `id_column` in one common type."""
    if id_column is None:
        yield from (_read_source_blocks(source, parameters, None) for source in sources)
        return
    from coded_kmeans.client.sources.id_columns import convert_ids, find_id_type  # Importing pyarrow is slow.

    id_type = find_id_type(sources, id_column)
    for source in sources:
        blocks = _read_source_blocks(source, parameters, id_column)
        yield ((rows, convert_ids(ids, id_type, source.name)) for rows, ids in blocks)


def _read_source_blocks(
    source: RowSource, parameters: JobParameters, id_column: str | None
) -> Iterator[tuple[NDArray[Any], Any]]:
    if hasattr(source, "read_blocks"):  # Importing TableSource would import pyarrow.
        yield from source.read_blocks(id_column, is_parallel=False)
    else:
        for rows in source.read_chunks(BLOCK_VALUE_COUNT // parameters.feature_count):
            yield rows, None


class Scorer:
    def __init__(self, parameters: JobParameters, quantized_centers: NDArray[np.int64]) -> None:
        self._parameters, self._step = parameters, parameters.step
        self._clusters = np.flatnonzero(quantized_centers[:, 0] != WITHHELD).astype(np.int32)
        self._centers = dequantize_centers(quantized_centers[self._clusters], parameters)
        if cluster_count := len(self._clusters):
            released = msgspec.structs.replace(parameters, cluster_count=cluster_count)
            self._reference = Reference.create_from_state(
                released, quantized_centers[self._clusters], np.zeros(cluster_count, bool), holder_count=1
            )

    def score_sources(self, sources: Sequence[RowSource], id_column: str | None = None) -> Iterator[ScoredBlock]:
        """Transform and validate the rows as an upload does, and yield them in order."""
        for source, blocks in zip(sources, read_blocks(sources, self._parameters, id_column), strict=True):
            row_index, transformer = 0, create_transformer(source, self._parameters)
            for rows, ids in blocks:
                check_unused_outcomes(rows, self._parameters, source.name, row_index)
                scores = self._score_rows(drop_outcomes(rows, self._parameters), transformer, source, row_index)
                yield ScoredBlock(source.name, row_index, ids, *scores, rows)
                row_index += len(rows)

    def _score_rows(
        self, rows: NDArray[Any], transformer: RowTransformer, source: RowSource, row_index: int
    ) -> tuple[NDArray[np.uint32], NDArray[np.int32], NDArray[np.float64]]:
        parameters = self._parameters
        chunk_row_count = max(CHUNK_VALUE_COUNT // parameters.feature_count, MINIMUM_CHUNK_ROW_COUNT)
        quantized_rows = np.empty((len(rows), parameters.feature_count), np.uint32)
        labels, distances = np.full(len(rows), WITHHELD, np.int32), np.full(len(rows), np.nan)
        for start in range(0, len(rows), chunk_row_count):
            window = slice(start, start + chunk_row_count)
            chunk = np.ascontiguousarray(transformer.transform_rows(rows[window]))
            quantized_rows[window] = quantize_rows(chunk, parameters, source.name, row_index + start)
            if len(self._clusters):
                indexes = self._reference.assign(chunk)
                labels[window], distances[window] = self._clusters[indexes], self._compute_distances(chunk, indexes)
        return quantized_rows, labels, distances

    def _compute_distances(self, rows: NDArray[Any], indexes: NDArray[np.int32]) -> NDArray[np.float64]:
        """Dividing by the quantization step keeps the squares within the range of float64 for any valid bounds."""
        differences = self._centers.take(indexes, axis=0)
        with np.errstate(over="ignore"):
            differences -= rows
            differences *= 1 / self._step
            return np.asarray(self._step * np.sqrt(np.einsum("ij,ij->i", differences, differences)))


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
