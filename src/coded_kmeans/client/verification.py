"""Verification of a download against the holder's rows, and labels.parquet, which maps labels back to those rows."""

import os
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

from coded_kmeans.api.upload_requests import StoredUpload
from coded_kmeans.client.result import LABEL_TABLE_NAME, Result
from coded_kmeans.client.sources.row_source import RowSource
from coded_kmeans.client.sources.scanned_rows import (
    RowHasher,
    compute_fingerprint,
    create_transformer,
    format_source_names,
    get_chunk_row_count,
    read_quantized_chunks,
)
from coded_kmeans.client.sources.tables import TableSource
from coded_kmeans.errors import CodedKMeansError, InvalidInputError
from coded_kmeans.lloyd.quantization import quantize_rows
from coded_kmeans.storage.files import create_synced_file

LABEL_COLUMN_NAMES = ("cluster_label", "source_file", "source_row")


@dataclass(frozen=True)
class Verification:
    result: Result
    sources: Sequence[RowSource]
    uploads: Sequence[StoredUpload]
    fingerprint_key: bytes
    id_column: str | None

    def run(self, output_directory: str | os.PathLike[str] | None) -> str:
        """Return the name of the upload that has the rows. `output_directory` changes only after the verification."""
        if self.id_column is not None and (output_directory is None or self.id_column in LABEL_COLUMN_NAMES):
            raise InvalidInputError(f"id_column needs an output_directory and must not be one of {LABEL_COLUMN_NAMES}")
        if output_directory is None:
            return self._verify_rows(None)
        try:
            Path(output_directory).mkdir(parents=True, exist_ok=True)
            with tempfile.TemporaryDirectory(prefix=".", dir=output_directory) as directory:
                table_path = Path(directory, LABEL_TABLE_NAME)
                with create_synced_file(table_path) as file:
                    upload_name = self._verify_rows(file)
                self.result.save(output_directory, label_table=table_path)
        except OSError as error:
            raise CodedKMeansError(f"{output_directory}: cannot write the result: {error.strerror or error}") from error
        return upload_name

    def _verify_rows(self, table_file: Any) -> str:
        """Hash, label and write in one pass, so that every id belongs to the row that was verified.

        A label that names a withheld center is accepted as downloaded. Any other must be the nearest released center.
        """
        parameters, assign_rows = self.result.parameters, self.result.create_labeler()
        withheld_clusters = self.result.withheld_clusters
        remaining_labels = self._find_downloaded_labels() if withheld_clusters else np.empty(0, np.int32)
        hasher, digest, blocks, writer = RowHasher(), b"", [np.empty(0, np.int32)], None
        with ExitStack() as stack:
            for source in self.sources:
                row_index, transformer = 0, create_transformer(source, parameters)
                for input_rows, ids in self._read_blocks(source):
                    rows = transformer.transform_rows(input_rows)
                    digest = hasher.add_rows(quantize_rows(rows, parameters, source.name, row_index))
                    blocks.append(assign_rows(rows))
                    downloaded, remaining_labels = remaining_labels[: len(rows)], remaining_labels[len(rows) :]
                    np.copyto(blocks[-1][: len(downloaded)], downloaded, where=np.isin(downloaded, withheld_clusters))
                    if table_file is not None:
                        table = self._build_table(blocks[-1], ids, source.name, row_index)
                        writer = writer or stack.enter_context(pq.ParquetWriter(table_file, table.schema))
                        if table.schema != writer.schema:
                            raise InvalidInputError(f"{source.name}: the id column's type differs from earlier files'")
                        writer.write_table(table)
                    row_index += len(rows)
        labels = np.concatenate(blocks)
        upload_name = self._find_upload(digest, len(labels))
        if mismatch_count := np.count_nonzero(labels != self.result.labels_by_upload[upload_name]):
            raise CodedKMeansError(
                f"verification failed: {mismatch_count} of {len(labels)} downloaded labels of upload {upload_name!r} "
                f"are not the nearest center of iteration {self.result.iteration}"
            )
        return upload_name

    def _find_downloaded_labels(self) -> NDArray[np.int32]:
        """Among several uploads, that of the rows is found by an additional pass."""
        if len(self.result.labels_by_upload) == 1:
            return self.result.labels_
        hasher, digest, row_count = RowHasher(), b"", 0
        for _, quantized_rows in read_quantized_chunks(self.sources, self.result.parameters):
            digest, row_count = hasher.add_rows(quantized_rows), row_count + len(quantized_rows)
        return self.result.labels_by_upload[self._find_upload(digest, row_count)]

    def _read_blocks(self, source: RowSource) -> Iterator[tuple[NDArray[Any], pa.Array | None]]:
        if isinstance(source, TableSource):
            return source.read_blocks(self.id_column)
        if self.id_column is not None:
            raise InvalidInputError(f"{source.name}: an array has no id column {self.id_column!r}")
        return ((rows, None) for rows in source.read_chunks(get_chunk_row_count(self.result.parameters)))

    def _build_table(self, labels: NDArray[np.int32], ids: pa.Array | None, name: str, row_index: int) -> pa.Table:
        names = pa.repeat(name.encode(errors="backslashreplace").decode(), len(labels))
        values = labels, names, np.arange(row_index, row_index + len(labels))
        id_columns = {} if self.id_column is None else {self.id_column: ids}
        metadata = {"job_id": self.result.job_id, "iteration": str(self.result.iteration)}
        return pa.table(id_columns | dict(zip(LABEL_COLUMN_NAMES, values, strict=True)), metadata=metadata)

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
