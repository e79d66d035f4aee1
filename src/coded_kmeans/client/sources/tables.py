"""Streaming access to rows with named columns: the common part, .parquet files and data frames."""

import os
from abc import abstractmethod
from collections import defaultdict
from collections.abc import Iterator, Sequence, Set
from contextlib import contextmanager
from pathlib import Path
from typing import Any, TypeAlias

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

from coded_kmeans.api.column_names import fold_column_name
from coded_kmeans.client.sources.chunking import rechunk_rows
from coded_kmeans.client.sources.frames import FRAME_NAME, convert_frame
from coded_kmeans.client.sources.row_source import BuiltInSource, DamagedFileError
from coded_kmeans.client.sources.wide_integers import find_wide_integers, format_wide_integers
from coded_kmeans.client.thread_pool import ThreadPool
from coded_kmeans.errors import EmptySourceError, InvalidInputError

BATCH_VALUE_COUNT = 2**21
MAXIMUM_BATCH_ROW_COUNT = 2**16
COLUMN_BUFFER_BYTES = 1 << 16
"""Without a buffer size, pyarrow reads whole row groups into memory."""
NUMERIC_TYPE_PREDICATES = (pa.types.is_floating, pa.types.is_integer, pa.types.is_decimal, pa.types.is_boolean)
LIST_TYPE_PREDICATES = (pa.types.is_list, pa.types.is_large_list, pa.types.is_fixed_size_list)
VECTOR_BATCH_ROW_COUNT = 2**12
FILE_BOUNDARY = b"PAR1PAR1"
UNUSED_SCHEMA_KEY = b"ARROW:unused"

RowBlock: TypeAlias = tuple[NDArray[np.float64], pa.Array | None]


class TableSource(BuiltInSource):
    """Yields the columns `feature_names` as float64. Without names, it yields all data columns in their order."""

    column_names: list[str]
    """The feature columns."""
    has_vector_column = False
    """If set, the only feature column has one list per row, whose values are matched by position."""
    _available_names: list[str]
    _nullable_indexes: Set[int]
    """The features whose nulls become NaN."""

    def read_chunks(self, row_count: int) -> Iterator[NDArray[Any]]:
        return rechunk_rows((rows for rows, _ in self.read_blocks()), row_count)

    def read_blocks(self, id_column: str | None = None, *, is_parallel: bool = True) -> Iterator[RowBlock]:
        """Yield consecutive blocks of rows, each with its values of `id_column`.

        Without `is_parallel`, one thread decodes Parquet. That keeps up with a slow caller, and saves the memory that
        each of pyarrow's threads retains (journal/holder-report.md).
        """
        id_names = [] if id_column is None else self._match_names([id_column])
        if id_names and id_names[0] in self.column_names:
            raise InvalidInputError(f"{self.name}: id column {id_column!r} is a feature column of the job")
        row_count = 0
        for rows, ids in self._read_blocks(id_names, is_parallel):
            yield rows, ids
            row_count += len(rows)
        if self.on_end:
            self.on_end(row_count)

    def get_id_type(self, id_column: str) -> pa.DataType:
        """Return the type of the ids that `read_blocks` yields. Those of a table without a schema are text."""
        self._match_names([id_column])
        return pa.string()

    def has_wide_integers(self, id_column: str) -> bool:
        """Return whether the ids are 128-bit integers, which `read_blocks` yields as text."""
        return False

    @abstractmethod
    def _read_blocks(self, id_names: list[str], is_parallel: bool) -> Iterator[RowBlock]:
        """`id_names` has the table's spelling of the id column, if there is one."""

    def _match_names(self, names: Sequence[str], advice: str = "") -> list[str]:
        """Return the table's spelling of `names`. `fold_column_name` applies to one that has no exact match."""
        spellings: defaultdict[str, list[str]] = defaultdict(list)
        for name in self._available_names:
            spellings[fold_column_name(name)].append(name)
        if missing := [name for name in names if fold_column_name(name) not in spellings]:
            # A CSV header has the replacement character in place of each invalid byte.
            if not all(map(str.isascii, missing)) and any("\N{REPLACEMENT CHARACTER}" in each for each in spellings):
                advice += "; its column names are not UTF-8, so save the file as UTF-8 CSV"
            raise InvalidInputError(f"{self.name}: columns {missing} are missing{advice}")
        matches = []
        for name in names:
            candidates = spellings[fold_column_name(name)]
            candidates = [each for each in candidates if each == name] or candidates
            if len(candidates) > 1:
                raise InvalidInputError(f"{self.name}: column name {name!r} is ambiguous: it matches {candidates}")
            matches += candidates
        return matches

    def _convert_batch(self, batch: pa.RecordBatch, first_row_index: int) -> NDArray[np.float64]:
        block = np.empty((batch.num_rows, len(self.column_names)), order="F")
        for column_index, name in enumerate(self.column_names):
            column = batch.column(column_index)
            if column.null_count and column_index not in self._nullable_indexes:
                row_index = first_row_index + column.is_null().index(True).as_py()
                raise InvalidInputError(
                    f"{self.name}: row {row_index}, column {column_index} (0-based indexes, name {name!r}) is null, "
                    "and the job's transforms have no null_value for that feature"
                )
            block[:, column_index] = self._convert_column(name, column)
        return block

    def _convert_column(self, name: str, values: pa.Array) -> NDArray[Any]:
        return _convert_values(values)


class TypedTableSource(TableSource):
    """A table with a schema."""

    _schema: pa.Schema

    def get_id_type(self, id_column: str) -> pa.DataType:
        return self._schema.field(self._match_names([id_column])[0]).type

    @property
    def _batch_row_count(self) -> int:
        if self.has_vector_column:
            return VECTOR_BATCH_ROW_COUNT
        return max(1, min(BATCH_VALUE_COUNT // len(self.column_names), MAXIMUM_BATCH_ROW_COUNT))

    def _read_blocks(self, id_names: list[str], is_parallel: bool) -> Iterator[RowBlock]:
        first_row_index, vector_length = 0, None
        for batch in filter(len, self._read_batches(self.column_names + id_names, is_parallel)):
            if self.has_vector_column:
                rows = self._convert_vectors(batch.column(0), first_row_index, vector_length)
                vector_length = rows.shape[1]
            else:
                rows = self._convert_batch(batch, first_row_index)
            yield rows, batch.column(id_names[0]) if id_names else None
            first_row_index += batch.num_rows

    @abstractmethod
    def _read_batches(self, names: list[str], is_parallel: bool) -> Iterator[pa.RecordBatch]:
        """Yield batches with the columns `names`, in that order."""

    def _select_columns(self, schema: pa.Schema, row_count: int, feature_names: Sequence[str]) -> None:
        """Set and validate `column_names`. A stored pandas index is not a data column."""
        index_names = (schema.pandas_metadata or {}).get("index_columns", [])
        self._schema, self._available_names, self.row_count = schema, schema.names, row_count
        vector_names = [field.name for field in schema if _is_list(field.type) and _is_numeric(field.type.value_type)]
        has_named_feature = not set(map(fold_column_name, feature_names)).isdisjoint(
            map(fold_column_name, schema.names)
        )
        self.has_vector_column = len(vector_names) == 1 and not has_named_feature
        names = feature_names or [name for name in schema.names if name not in index_names]
        self.column_names = self._match_names(vector_names if self.has_vector_column else names)
        if row_count == 0 or not self.column_names:
            error_type = InvalidInputError if row_count else EmptySourceError
            raise error_type(f"{self.name}: the table is empty: {row_count} rows and {len(self.column_names)} columns")
        for column_index, field in enumerate(map(schema.field, self.column_names)):
            has_only_nulls = pa.types.is_null(field.type) and column_index in self._nullable_indexes
            if not (self.has_vector_column or has_only_nulls or self._is_numeric_field(field)):
                raise InvalidInputError(
                    f"{self.name}: column {column_index} (0-based index, name {field.name!r}) has the non-numeric "
                    f"type {field.type}" + ("" if feature_names else "; the job's feature_names can exclude it")
                )

    def _is_numeric_field(self, field: pa.Field) -> bool:
        return _is_numeric(field.type)

    def _convert_vectors(self, column: pa.Array, first_row_index: int, length: int | None) -> NDArray[np.float64]:
        """`length` is that of the preceding rows' lists. A null element becomes NaN."""
        lengths = column.value_lengths().fill_null(0).to_numpy()
        length = length or int(lengths[0])
        if (is_invalid := (lengths != length) | (lengths == 0)).any():
            raise InvalidInputError(
                f"{self.name}: row {first_row_index + is_invalid.argmax()} (0-based index), column "
                f"{self.column_names[0]!r} is null, empty or a list of another length than the first row's"
            )
        return np.asarray(_convert_values(column.flatten()), np.float64).reshape(-1, length)


def _is_list(data_type: pa.DataType) -> bool:
    return any(predicate(data_type) for predicate in LIST_TYPE_PREDICATES)


def _is_numeric(data_type: pa.DataType) -> bool:
    if pa.types.is_dictionary(data_type):
        return _is_numeric(data_type.value_type)
    return data_type == pa.bool8() or any(predicate(data_type) for predicate in NUMERIC_TYPE_PREDICATES)


def _convert_values(values: pa.Array) -> NDArray[Any]:
    if pa.types.is_dictionary(values.type):
        values = values.dictionary_decode()
    if values.type == pa.bool8():
        values = values.storage.cast(pa.bool_())
    if pa.types.is_decimal(values.type):  # Parsing rounds correctly, unlike the direct cast.
        values = values.cast(pa.string()).cast(pa.float64())
    elif values.null_count:  # Otherwise, nullable booleans become Python objects.
        values = values.cast(pa.float64(), safe=False)
    return np.asarray(values.to_numpy(zero_copy_only=False))


class FrameSource(TypedTableSource):
    """A pyarrow table, or any data frame that implements the Arrow PyCapsule interface."""

    def __init__(self, frame: object, feature_names: Sequence[str], nullable_indexes: Set[int]) -> None:
        self.name, self._nullable_indexes = FRAME_NAME, nullable_indexes
        self._table = convert_frame(frame)
        self._select_columns(self._table.schema, self._table.num_rows, feature_names)

    def _read_batches(self, names: list[str], is_parallel: bool) -> Iterator[pa.RecordBatch]:
        yield from self._table.select(names).to_batches(self._batch_row_count)


def _read_footer_size(file: pa.OSFile) -> int:
    """A Parquet file ends with its metadata, the length of that in 4 bytes, and 4 magic bytes."""
    return int.from_bytes(file.read_at(4, file.size() - 8), "little") + 8


def _check_row_count(file: pq.ParquetFile, row_count: int, part_name: str) -> None:
    if row_count != file.metadata.num_rows:
        raise ValueError(f"its metadata declares {file.metadata.num_rows} rows and its {part_name} contain {row_count}")


def _list_row_groups(file: pq.ParquetFile) -> list[pq.RowGroupMetaData]:
    return [group for group in map(file.metadata.row_group, range(file.num_row_groups)) if group.num_rows]


def _find_last_column_offset(file: pq.ParquetFile, names: Sequence[str]) -> int:
    """The columns `names` must have been read: `RowGroupMetaData.column` aborts the process on damaged metadata."""
    name_set = set(names)
    indexes = [index for index, path in enumerate(file.reader.column_paths) if path[0] in name_set]
    columns = [group.column(index) for group in _list_row_groups(file)[-1:] for index in indexes]
    return int(max((each.dictionary_page_offset or each.data_page_offset for each in columns), default=0))


def _check_is_single_file(path: str, start_offset: int) -> None:
    """The last footer of concatenated files addresses the pages of the first one."""
    with pa.OSFile(os.fsencode(path)) as file:
        footer_offset = file.size() - _read_footer_size(file)
        for offset in range(start_offset, footer_offset, COLUMN_BUFFER_BYTES - len(FILE_BOUNDARY)):
            if FILE_BOUNDARY in file.read_at(min(COLUMN_BUFFER_BYTES, footer_offset - offset), offset):
                raise ValueError("it is a concatenation of several files; pass them separately, or as a directory")


def _read_plain_metadata(file: pa.OSFile) -> pq.FileMetaData:
    byte_count = _read_footer_size(file)
    footer = file.read_at(byte_count, file.size() - byte_count)
    return pq.read_metadata(pa.BufferReader(footer.replace(b"ARROW:schema", UNUSED_SCHEMA_KEY)))


class ParquetSource(TypedTableSource):
    def __init__(self, path: Path, feature_names: Sequence[str], nullable_indexes: Set[int]) -> None:
        self.name, self._nullable_indexes = str(path), nullable_indexes
        self._is_signed_by_wide_column: dict[str, bool] = {}
        with self._open_file() as file:
            _check_row_count(file, sum(group.num_rows for group in _list_row_groups(file)), "row groups")
            if not file.metadata.num_rows:
                _check_is_single_file(self.name, 0)
            if stored_schema := (file.metadata.metadata or {}).get(UNUSED_SCHEMA_KEY):
                self._is_signed_by_wide_column = find_wide_integers(stored_schema, file.schema_arrow)
            self._select_columns(file.schema_arrow, file.metadata.num_rows, feature_names)

    def _is_numeric_field(self, field: pa.Field) -> bool:
        return field.name in self._is_signed_by_wide_column or super()._is_numeric_field(field)

    def _convert_column(self, name: str, values: pa.Array) -> NDArray[Any]:
        if name in self._is_signed_by_wide_column:
            values = format_wide_integers(values, self._is_signed_by_wide_column[name]).cast(pa.float64())
        return super()._convert_column(name, values)

    def has_wide_integers(self, id_column: str) -> bool:
        return self._match_names([id_column])[0] in self._is_signed_by_wide_column

    def get_id_type(self, id_column: str) -> pa.DataType:
        return pa.string() if self.has_wide_integers(id_column) else super().get_id_type(id_column)

    def _read_blocks(self, id_names: list[str], is_parallel: bool) -> Iterator[RowBlock]:
        is_signed = self._is_signed_by_wide_column.get(id_names[0]) if id_names else None
        for rows, ids in super()._read_blocks(id_names, is_parallel):
            yield rows, ids if is_signed is None else format_wide_integers(ids, is_signed)

    def _read_metadata(self, file: pa.OSFile, names: Sequence[str]) -> pq.FileMetaData:
        """Omit the Arrow schema that the writer stored, if pyarrow lacks one of its types, or would read one of `names`
        as a dictionary, which it holds in memory as a whole. pyarrow has no option for that.
        """
        try:
            metadata = pq.read_metadata(file)
        except pa.ArrowNotImplementedError:
            metadata = _read_plain_metadata(file)
        if names and pq.ParquetFile(file, metadata=metadata).schema_arrow != self._schema:
            raise InvalidInputError(f"{self.name}: the schema changed while the file was being read")
        return _read_plain_metadata(file) if self._has_dictionary(names) else metadata

    def _has_dictionary(self, names: Sequence[str]) -> bool:
        return any(pa.types.is_dictionary(self._schema.field(name).type) for name in names)

    def _iterate_batches(self, file: pq.ParquetFile, names: list[str], is_parallel: bool) -> Iterator[pa.RecordBatch]:
        """Each row group of a categorical column has all categories in one page. Release it before reading the next."""
        for row_groups in [[index] for index in range(file.num_row_groups)] if self._has_dictionary(names) else [None]:
            yield from file.iter_batches(self._batch_row_count, row_groups, names, use_threads=is_parallel)
            if row_groups:
                pa.default_memory_pool().release_unused()

    @contextmanager
    def _open_file(self, names: Sequence[str] = ()) -> Iterator[pq.ParquetFile]:
        try:
            # OSFile prevents pyarrow from interpreting the path as the URI of a remote file system.
            with pa.OSFile(os.fsencode(self.name)) as file:
                yield pq.ParquetFile(
                    file,
                    metadata=self._read_metadata(file, names),
                    buffer_size=COLUMN_BUFFER_BYTES,
                    pre_buffer=False,
                    page_checksum_verification=True,
                )
        except (OSError, ValueError, pa.ArrowException) as error:
            if isinstance(error, OSError) and error.errno:
                raise InvalidInputError(f"{self.name}: cannot read the file: {os.strerror(error.errno)}") from error
            raise DamagedFileError(f"{self.name}: not a valid .parquet file: {error}") from error

    def _read_batches(self, names: list[str], is_parallel: bool) -> Iterator[pa.RecordBatch]:
        with self._open_file(names) as file, ThreadPool(1) as executor:
            row_count, batches = 0, self._iterate_batches(file, names, is_parallel)
            next_batch = executor.submit(next, batches, None)
            while (batch := next_batch.result()) is not None:
                next_batch = executor.submit(next, batches, None)  # Decoding overlaps the caller's conversion.
                yield batch.select(names)
                row_count += batch.num_rows
            _check_row_count(file, row_count, "pages")
            _check_is_single_file(self.name, _find_last_column_offset(file, names))
