"""Streaming access to the rows of a .parquet file."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

from coded_kmeans.client.chunking import rechunk_rows
from coded_kmeans.errors import InvalidInputError

BATCH_ROW_COUNT = 8192
COLUMN_BUFFER_BYTES = 1 << 16
"""Without a buffer size, pyarrow reads whole row groups into memory."""
NUMERIC_TYPE_PREDICATES = (pa.types.is_floating, pa.types.is_integer, pa.types.is_decimal, pa.types.is_boolean)


class ParquetSource:
    """Yields the columns in file order as float64, except for those that pandas stored as the index."""

    def __init__(self, path: Path) -> None:
        self.name = str(path)
        with self._open_file() as file:
            self._select_columns(file)

    def read_chunks(self, row_count: int) -> Iterator[NDArray[Any]]:
        return rechunk_rows(self._read_blocks(), row_count)

    @contextmanager
    def _open_file(self) -> Iterator[pq.ParquetFile]:
        try:
            # OSFile prevents pyarrow from interpreting the path as the URI of a remote file system.
            with pa.OSFile(os.fsencode(self.name)) as file:
                yield pq.ParquetFile(
                    file, buffer_size=COLUMN_BUFFER_BYTES, pre_buffer=False, page_checksum_verification=True
                )
        except (OSError, ValueError, pa.ArrowException) as error:
            if isinstance(error, OSError) and error.errno:
                raise InvalidInputError(f"{self.name}: cannot read the file: {os.strerror(error.errno)}") from error
            raise InvalidInputError(f"{self.name}: not a valid .parquet file: {error}") from error

    def _select_columns(self, file: pq.ParquetFile) -> list[int]:
        """Validate the schema and return the indexes of the feature columns."""
        schema = file.schema_arrow
        index_names = (schema.pandas_metadata or {}).get("index_columns", [])
        field_indexes = [index for index, name in enumerate(schema.names) if name not in index_names]
        for column_index, field in enumerate(map(schema.field, field_indexes)):
            if not any(predicate(field.type) for predicate in NUMERIC_TYPE_PREDICATES):
                raise InvalidInputError(
                    f"{self.name}: column {column_index} (0-based index, name {field.name!r}) has "
                    f"the non-numeric type {field.type}"
                )
        if file.metadata.num_rows == 0 or not field_indexes:
            raise InvalidInputError(
                f"{self.name}: the table is empty: {file.metadata.num_rows} rows and {len(field_indexes)} columns"
            )
        return field_indexes

    def _read_blocks(self) -> Iterator[NDArray[np.float64]]:
        with self._open_file() as file:
            field_indexes = self._select_columns(file)
            first_row_index = 0
            for batch in file.iter_batches(BATCH_ROW_COUNT, use_threads=False):
                yield self._convert_batch(batch.select(field_indexes), first_row_index)
                first_row_index += batch.num_rows
            if first_row_index != file.metadata.num_rows:
                raise InvalidInputError(
                    f"{self.name}: not a valid .parquet file: its metadata declares {file.metadata.num_rows} rows "
                    f"and its pages contain {first_row_index}"
                )

    def _convert_batch(self, batch: pa.RecordBatch, first_row_index: int) -> NDArray[np.float64]:
        block = np.empty((batch.num_rows, batch.num_columns), order="F")
        for column_index, column in enumerate(batch.columns):
            if column.null_count:
                row_index = first_row_index + column.is_null().index(True).as_py()
                raise InvalidInputError(
                    f"{self.name}: row {row_index}, column {column_index} "
                    f"(0-based indexes, name {batch.schema.names[column_index]!r}) is null"
                )
            block[:, column_index] = column.to_numpy(zero_copy_only=False)
        return block
