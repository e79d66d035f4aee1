"""Verification of a download against the holder's rows, and labels.parquet, which maps labels back to those rows."""

import asyncio
import os
import threading
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, TypeVar

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

from coded_kmeans.api.upload_requests import StoredUpload
from coded_kmeans.client.center_estimates import StatisticsCollector
from coded_kmeans.client.cluster_statistics import check_rate_names
from coded_kmeans.client.output_directory import check_cancellation
from coded_kmeans.client.result import (
    LABEL_TABLE_NAME,
    Result,
    create_table_metadata,
    escape_file_name,
    replace_download_files,
)
from coded_kmeans.client.score_tables import select_rates
from coded_kmeans.client.scoring import DistanceTotals, ScoredBlock, Scorer
from coded_kmeans.client.sources.outcome_columns import append_outcomes
from coded_kmeans.client.sources.row_source import RowSource
from coded_kmeans.client.sources.scanned_rows import (
    RowHasher,
    compute_fingerprint,
    format_source_names,
    read_quantized_chunks,
)
from coded_kmeans.errors import CodedKMeansError, InvalidInputError
from coded_kmeans.lloyd.layout import WITHHELD

LABEL_COLUMN_NAMES = (
    "cluster_label",
    "source_file",
    "source_row",
    "center_distance",
    "is_center_withheld",
    "own_cluster_fraction",
)
DICTIONARY_COLUMN_NAMES = ["cluster_label", "source_file", "own_cluster_fraction"]

T = TypeVar("T")


def check_id_column(id_column: str | None, output_directory: str | os.PathLike[str] | None) -> None:
    if id_column is not None and (output_directory is None or id_column in LABEL_COLUMN_NAMES):
        raise InvalidInputError(f"id_column needs an output_directory and must not be one of {LABEL_COLUMN_NAMES}")


@dataclass(frozen=True)
class Verification:
    result: Result
    sources: Sequence[RowSource]
    uploads: Sequence[StoredUpload]
    fingerprint_key: bytes
    id_column: str | None
    cancellation: threading.Event = field(default_factory=threading.Event)

    async def run_in_thread(self, method: Callable[[], T]) -> T:
        """`method` uses this verification. If the caller is cancelled, it stops at the next block and saves nothing."""
        try:
            return await asyncio.to_thread(method)
        finally:
            self.cancellation.set()

    def run(self, output_directory: str | os.PathLike[str] | None) -> str:
        """Return the name of the upload that has the rows. `output_directory` changes only after the verification."""
        check_id_column(self.id_column, output_directory)
        check_rate_names(self.id_column, self.result.parameters)
        if output_directory is None:
            return self._verify_rows(None, None)
        with (
            replace_download_files(self.result, Path(output_directory), self.cancellation) as files,
            files.create_file(LABEL_TABLE_NAME) as file,
        ):
            return self._verify_rows(file, None)

    def compute_totals(self) -> tuple[str, DistanceTotals]:
        """Verify as `run` does. Return the upload's name and the totals of its rows whose center is released."""
        totals = DistanceTotals(self.result.parameters.cluster_count)
        return self._verify_rows(None, totals), totals

    def _verify_rows(self, table_file: Any, totals: DistanceTotals | None) -> str:
        """Hash, label and write in one pass, so that every id belongs to the row that was verified.

        A label that names a withheld center is accepted as downloaded. Any other must be the nearest released center.
        The upload is known only after the last row, so each block is compared with every upload that is long enough.
        If a center is withheld, the result then gets the statistics of the verified rows.
        """
        withheld_clusters, labels_by_upload = self.result.withheld_clusters, self.result.labels_by_upload
        downloaded_labels = self._find_downloaded_labels() if withheld_clusters else np.empty(0, np.int32)
        mismatch_counts = dict.fromkeys(labels_by_upload, 0)
        scorer = Scorer(self.result.parameters, self.result.quantized_centers)
        collector = StatisticsCollector(self.result.quantized_centers, downloaded_labels)
        dictionary_names = [*DICTIONARY_COLUMN_NAMES, *self.result.pooled_rates]
        hasher, digest, end, writer = RowHasher(), b"", 0, None
        with ExitStack() as stack:
            for block in scorer.score_sources(self.sources, self.id_column):
                check_cancellation(self.cancellation)
                digest, labels = hasher.add_rows(self._append_outcomes(block)), block.labels
                start, end = end, end + len(labels)
                downloaded = downloaded_labels[start:end]
                np.copyto(labels[: len(downloaded)], downloaded, where=np.isin(downloaded, withheld_clusters))
                is_withheld = np.isin(labels, [WITHHELD, *withheld_clusters])
                mismatch_counts = {
                    name: count + int(np.count_nonzero(labels != labels_by_upload[name][start:end]))
                    for name, count in mismatch_counts.items()
                    if len(labels_by_upload[name]) >= end
                }
                if withheld_clusters:
                    collector.add_rows(block.quantized_rows, labels)
                if totals is not None:
                    totals.add_rows(labels[~is_withheld], block.distances[~is_withheld])
                if table_file is not None:
                    table = self._build_table(block, is_withheld)
                    writer = writer or stack.enter_context(
                        pq.ParquetWriter(table_file, table.schema, use_dictionary=dictionary_names)
                    )
                    writer.write_table(table)
        upload_name = self._find_upload(digest, end)
        if mismatch_count := mismatch_counts.get(upload_name, end) + abs(len(labels_by_upload[upload_name]) - end):
            raise CodedKMeansError(
                f"verification failed: {mismatch_count} of {end} downloaded labels of upload {upload_name!r} "
                f"are not the nearest center of iteration {self.result.iteration}"
            )
        if withheld_clusters:
            self.result.statistics_by_upload[upload_name] = collector.compute_statistics()
        return upload_name

    def _append_outcomes(self, block: ScoredBlock) -> NDArray[np.uint32]:
        parameters = self.result.parameters
        return append_outcomes(block.quantized_rows, block.input_rows, parameters, block.source_name, block.row_index)

    def _find_downloaded_labels(self) -> NDArray[np.int32]:
        """Among several uploads, that of the rows is found by an additional pass."""
        if len(self.result.labels_by_upload) == 1:
            return self.result.labels_
        hasher, digest, row_count = RowHasher(), b"", 0
        for _, quantized_rows in read_quantized_chunks(self.sources, self.result.parameters):
            check_cancellation(self.cancellation)
            digest, row_count = hasher.add_rows(quantized_rows), row_count + len(quantized_rows)
        return self.result.labels_by_upload[self._find_upload(digest, row_count)]

    def _build_table(self, block: ScoredBlock, is_withheld: NDArray[np.bool_]) -> pa.Table:
        names = pa.repeat(escape_file_name(block.source_name), len(block.labels))
        row_indexes, fractions = block.row_index + np.arange(len(block.labels)), self.result.own_cluster_fractions
        values = block.labels, names, row_indexes, block.distances, is_withheld, fractions[block.labels]
        id_columns = {} if self.id_column is None else {self.id_column: block.ids}
        metadata = create_table_metadata(self.result)
        columns = id_columns | dict(zip(LABEL_COLUMN_NAMES, values, strict=True))
        return pa.table(columns | select_rates(self.result.pooled_rates, block.labels), metadata=metadata)

    def _find_upload(self, digest: bytes, row_count: int) -> str:
        job_id = self.result.job_id
        for upload in self.uploads:
            if upload.fingerprint == compute_fingerprint(self.fingerprint_key, job_id, upload.name, digest):
                return upload.name
        row_counts = {upload.name: upload.row_count for upload in self.uploads}
        cause = f"there are {row_count} rows, and this holder's uploads have {row_counts}"
        if row_count in row_counts.values():
            cause = "the row count matches, but a value, the row order or the holder's private key differs"
        raise InvalidInputError(f"{format_source_names(self.sources)}: not the rows uploaded to job {job_id}: {cause}")
