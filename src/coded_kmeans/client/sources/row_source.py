"""The interface of a stream of a holder's rows, and file access that raises InvalidInputError."""

import os
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from io import BufferedReader
from pathlib import Path
from typing import Any, Protocol, TypeAlias, runtime_checkable

from numpy.typing import NDArray

from coded_kmeans.errors import InvalidInputError


class DamagedFileError(InvalidInputError):
    """A file's binary format cannot be decoded, as if it were only partly written."""


@runtime_checkable
class RowSource(Protocol):
    name: str
    """Identifies the source in error messages."""

    def read_chunks(self, row_count: int) -> Iterator[NDArray[Any]]:
        """Yield all rows as 2-D arrays of exactly `row_count` rows, except for the last. Each call starts at row 0."""


class BuiltInSource(ABC):
    """A RowSource of this package, which reports its row count."""

    name: str
    row_count: int | None = None
    """Known without a pass, except for CSV."""
    on_end: Callable[[int], None] | None = None
    """Receives the row count after each complete pass over a file."""

    @abstractmethod
    def read_chunks(self, row_count: int) -> Iterator[NDArray[Any]]: ...


class DataFrame(Protocol):
    """A pyarrow table, or a pandas or Polars data frame."""

    def __arrow_c_stream__(self, requested_schema: Any = None) -> object: ...


SourceData: TypeAlias = str | os.PathLike[str] | NDArray[Any] | DataFrame | RowSource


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


@contextmanager
def report_path_errors() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise InvalidInputError(f"{error.filename}: cannot read the path: {error.strerror}") from error


@contextmanager
def open_binary_file(path: str | Path) -> Iterator[BufferedReader]:
    try:
        with open(path, "rb") as file:
            yield file
    except OSError as error:
        raise InvalidInputError(f"{path}: cannot read the file: {error.strerror}") from error
