"""Streaming access to a holder's rows in an array, a data frame or a file."""

import os
from collections.abc import Iterator, Sequence, Set
from contextlib import contextmanager
from dataclasses import dataclass, field
from functools import cached_property
from io import BufferedReader
from pathlib import Path
from stat import S_ISREG
from tokenize import TokenError
from typing import TYPE_CHECKING, Any, Protocol, TypeAlias, runtime_checkable

import numpy as np
from numpy.typing import ArrayLike, NDArray

from coded_kmeans.errors import EmptySourceError, InvalidInputError
from coded_kmeans.lloyd.quantization import NUMERIC_KINDS, remove_mask

if TYPE_CHECKING:
    from coded_kmeans.client.sources.csv_totals import UploadTotals
    from coded_kmeans.client.sources.csv_values import UploadFormat

DATA_SUFFIXES = frozenset({".npy", ".parquet", ".csv", ".tsv"})
COMPRESSION_BY_SUFFIX = {".gz": "gzip", ".bz2": "bz2", ".zst": "zstd"}
UNBOUNDED = (-np.inf, np.inf)


class DamagedFileError(InvalidInputError):
    """A file's binary format cannot be decoded, as if it were only partly written."""


@runtime_checkable
class RowSource(Protocol):
    name: str
    """Identifies the source in error messages."""

    def read_chunks(self, row_count: int) -> Iterator[NDArray[Any]]:
        """Yield all rows as 2-D arrays of exactly `row_count` rows, except for the last. Each call starts at row 0."""


class DataFrame(Protocol):
    """A pyarrow table, or a pandas or Polars data frame."""

    def __arrow_c_stream__(self, requested_schema: Any = None) -> object: ...


SourceData: TypeAlias = str | os.PathLike[str] | NDArray[Any] | DataFrame | RowSource


@dataclass
class CsvContext:
    """The options and the state that the CSV files of one upload share."""

    decimal_separator: str | None = None
    allow_totals: bool = False
    input_bounds: ArrayLike = UNBOUNDED
    """The job's lower and upper bounds in input units. Each is a number, or one number per feature."""
    has_options: bool = True
    """False for a file of centers, which takes no options. A center may equal the sum of others."""
    empty_file_columns: dict[str, Sequence[str]] = field(default_factory=dict, kw_only=True)
    """By source name, the column names of the files that have only a header."""
    source_names: list[str] = field(default_factory=list)
    """The files that have been opened, in row order."""
    has_later_source: bool = False
    """Whether a file of another format follows all of `source_names`."""

    @property
    def format_advice(self) -> str:
        advice = "state the format with --decimal-separator point or comma (decimal_separator of CsvFiles)"
        return advice if self.has_options else "use a .npy or .parquet file"

    @cached_property
    def upload_format(self) -> "UploadFormat":
        from coded_kmeans.client.sources.csv_values import UploadFormat  # Importing pyarrow is slow.

        return UploadFormat(self)

    @cached_property
    def upload_totals(self) -> "UploadTotals":
        from coded_kmeans.client.sources.csv_totals import UploadTotals

        return UploadTotals(self)


def open_source(
    data: SourceData,
    feature_names: Sequence[str] = (),
    nullable_indexes: Set[int] = frozenset(),
    csv_context: CsvContext | None = None,
) -> RowSource:
    """Validate the format, type and shape of `data`. The values are validated by `check_rows`.

    `feature_names` selects the columns of a table. The columns of an array are matched by position. A table
    yields NaN for a null in the features `nullable_indexes`, and refuses any other null.
    """
    if isinstance(data, np.ndarray):
        return ArraySource(data)
    if isinstance(data, RowSource):
        return data
    if hasattr(data, "__arrow_c_stream__"):
        from coded_kmeans.client.sources.tables import FrameSource  # Importing pyarrow is slow.

        return FrameSource(data, feature_names, nullable_indexes)
    if not isinstance(data, str | os.PathLike):
        raise InvalidInputError(
            f"expected a file path, a numpy array, a data frame or a RowSource, got {type(data).__name__}"
        )
    return open_file_source(Path(data), Path(data), feature_names, nullable_indexes, csv_context)


def read_file_mode(path: Path) -> int:
    """Return 0 for a missing file."""
    status = read_file_status(path)
    return status.st_mode if status else 0


def read_file_status(path: Path) -> os.stat_result | None:
    """Return None for a missing file. `os.path.isdir` and `os.path.exists` would also discard a storage error."""
    try:
        return path.stat()
    except (FileNotFoundError, NotADirectoryError, ValueError):
        return None
    except OSError as error:
        raise InvalidInputError(f"{path}: cannot read the path: {error.strerror}") from error


def open_file_source(
    path: Path,
    format_path: Path,
    feature_names: Sequence[str],
    nullable_indexes: Set[int],
    csv_context: CsvContext | None = None,
) -> RowSource:
    """The suffixes of `format_path` select the format."""
    compression = COMPRESSION_BY_SUFFIX.get(format_path.suffix.lower())
    suffix = (Path(format_path.stem) if compression else format_path).suffix.lower()
    if not suffix and S_ISREG(read_file_mode(path)):  # Hive, Trino and Redshift write files without an extension.
        with _open_file(path) as file:
            suffix = ".parquet" if file.read(4) == b"PAR1" else ".csv"
    match suffix:
        case ".npy" if not compression:
            return NpySource(path)
        case ".parquet" if not compression:
            from coded_kmeans.client.sources.tables import ParquetSource

            return ParquetSource(path, feature_names, nullable_indexes)
        case ".csv" | ".tsv" | ".txt":
            from coded_kmeans.client.sources.csv_source import CsvSource

            return CsvSource(path, feature_names, compression, nullable_indexes, csv_context or CsvContext())
    cause = "unsupported file type" if read_file_mode(path) else "no such file"
    raise InvalidInputError(
        f"{path}: {cause}: expected a .npy, .parquet, .csv, .tsv or .txt file, or CSV compressed as .gz, .bz2 or .zst"
    )


@contextmanager
def _open_file(path: str | Path) -> Iterator[BufferedReader]:
    try:
        with open(path, "rb") as file:
            yield file
    except OSError as error:
        raise InvalidInputError(f"{path}: cannot read the file: {error.strerror}") from error


class ArraySource:
    def __init__(self, array: NDArray[Any]) -> None:
        self.name = "array"
        self._rows = remove_mask(array, self.name).reshape(_get_table_shape(self.name, array.shape, array.dtype))

    def read_chunks(self, row_count: int) -> Iterator[NDArray[Any]]:
        for start in range(0, len(self._rows), row_count):
            yield self._rows[start : start + row_count]


class NpySource:
    """Reads with system calls: the pages of a memory map would accumulate in the resident set."""

    def __init__(self, path: Path) -> None:
        self.name = str(path)
        with _open_file(self.name) as file:
            self._read_header(file)

    def read_chunks(self, row_count: int) -> Iterator[NDArray[Any]]:
        with _open_file(self.name) as file:
            (total_row_count, column_count), is_fortran_order, dtype = self._read_header(file)
            data_offset = file.tell()
            for start in range(0, total_row_count, row_count):
                shape = (min(row_count, total_row_count - start), column_count)
                chunk = np.empty(shape, dtype, order="F" if is_fortran_order else "C")
                if is_fortran_order:
                    for column_index, column in enumerate(chunk.T):
                        file.seek(data_offset + (column_index * total_row_count + start) * dtype.itemsize)
                        self._read_values(file, column)
                else:
                    self._read_values(file, chunk)
                yield chunk

    def _read_header(self, file: BufferedReader) -> tuple[tuple[int, int], bool, np.dtype[Any]]:
        try:
            major_version, _ = np.lib.format.read_magic(file)
            # Version 3 differs from version 2 only in the encoding of field names, which numeric dtypes lack.
            read = np.lib.format.read_array_header_1_0 if major_version == 1 else np.lib.format.read_array_header_2_0
            shape, is_fortran_order, dtype = read(file)
        except (ValueError, TypeError, SyntaxError, TokenError):
            # numpy's message quotes the first bytes of the file, which may be secret.
            raise DamagedFileError(f"{self.name}: not a .npy file: the header is missing or damaged") from None
        if shape[:1] == (0,) and dtype.kind in NUMERIC_KINDS and file.peek(1):
            raise InvalidInputError(f"{self.name}: the file has data after the array, whose shape is {shape}")
        row_count, column_count = _get_table_shape(self.name, shape, dtype)
        expected_size = file.tell() + row_count * column_count * dtype.itemsize
        if (size := os.fstat(file.fileno()).st_size) != expected_size:
            cause = "is truncated" if size < expected_size else "has data after the array"
            raise DamagedFileError(
                f"{self.name}: the file {cause}: shape {shape} of {dtype} needs {expected_size} bytes, found {size}"
            )
        return (row_count, column_count), is_fortran_order, dtype

    def _read_values(self, file: BufferedReader, values: NDArray[Any]) -> None:
        if file.readinto(values.view(np.uint8).data) != values.nbytes:
            raise InvalidInputError(f"{self.name}: the file was truncated while it was being read")


def _get_table_shape(name: str, shape: tuple[int, ...], dtype: np.dtype[Any]) -> tuple[int, int]:
    """Return the row count and the column count of a valid array. A 1-D array is one column."""
    if dtype.kind not in NUMERIC_KINDS:
        raise InvalidInputError(f"{name}: expected real numbers, got dtype {dtype}")
    if len(shape) not in (1, 2):
        raise InvalidInputError(f"{name}: expected a 1-D or 2-D array, got shape {shape}")
    row_count, column_count = (*shape, 1)[:2]
    if row_count < 1 or column_count < 1:
        error_type = InvalidInputError if row_count else EmptySourceError
        raise error_type(f"{name}: the array is empty: {row_count} rows and {column_count} columns")
    return row_count, column_count
