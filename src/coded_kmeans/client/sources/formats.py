"""Selection of the reader for an array, a data frame or a file."""

import os
from collections.abc import Sequence, Set
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path
from stat import S_ISREG
from typing import TYPE_CHECKING

import numpy as np

from coded_kmeans.client.sources.arrays import ArraySource, NpySource
from coded_kmeans.client.sources.csv.context import CsvContext
from coded_kmeans.client.sources.row_source import (
    BuiltInSource,
    RowSource,
    SourceData,
    open_binary_file,
    read_file_mode,
)
from coded_kmeans.errors import InvalidInputError

if TYPE_CHECKING:
    from coded_kmeans.client.sources.csv.source import CsvGroup

DATA_SUFFIXES = frozenset({".npy", ".parquet", ".csv", ".tsv"})
CSV_SUFFIXES = ".csv", ".tsv", ".txt"
COMPRESSION_BY_SUFFIX = {".gz": "gzip", ".bz2": "bz2", ".zst": "zstd"}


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
    return FileOpener(feature_names, nullable_indexes, csv_context or CsvContext()).open_file(Path(data))


def detect_format(path: Path, format_path: Path | None = None) -> tuple[str, str | None]:
    """Return the suffix of the file's format, and its compression. `format_path` replaces the name of `path`."""
    format_path = format_path or path
    compression = COMPRESSION_BY_SUFFIX.get(format_path.suffix.lower())
    suffix = (Path(format_path.stem) if compression else format_path).suffix.lower()
    if not suffix and S_ISREG(read_file_mode(path)):  # Hive, Trino and Redshift write files without an extension.
        with open_binary_file(path) as file:
            suffix = ".parquet" if file.read(4) == b"PAR1" else ".csv"
    return suffix, compression


@dataclass
class FileOpener:
    """Opens files with the same options. Its CSV files are checked together. `open_source` describes the fields."""

    feature_names: Sequence[str]
    nullable_indexes: Set[int]
    csv_context: CsvContext = field(default_factory=CsvContext)

    def open_file(self, path: Path, format_path: Path | None = None) -> BuiltInSource:
        suffix, compression = detect_format(path, format_path)
        if suffix == ".npy" and not compression:
            return NpySource(path)
        if suffix == ".parquet" and not compression:
            from coded_kmeans.client.sources.tables import ParquetSource  # Importing pyarrow is slow.

            return ParquetSource(path, self.feature_names, self.nullable_indexes)
        if suffix in CSV_SUFFIXES:
            from coded_kmeans.client.sources.csv.source import CsvSource

            return CsvSource(path, self.feature_names, compression, self.nullable_indexes, self._csv_group)
        cause = "unsupported file type" if read_file_mode(path) else "no such file"
        raise InvalidInputError(
            f"{path}: {cause}: expected a .npy, .parquet, .csv, .tsv or .txt file, or CSV compressed as .gz, .bz2 or "
            ".zst"
        )

    @cached_property
    def _csv_group(self) -> "CsvGroup":
        from coded_kmeans.client.sources.csv.source import CsvGroup

        return CsvGroup(self.csv_context)
