"""Streaming access to the rows of a numpy array or a .npy file."""

import os
from collections.abc import Iterator
from io import BufferedReader
from pathlib import Path
from tokenize import TokenError
from typing import Any

import numpy as np
from numpy.typing import NDArray

from coded_kmeans.client.sources.row_source import BuiltInSource, DamagedFileError, open_binary_file
from coded_kmeans.errors import EmptySourceError, InvalidInputError
from coded_kmeans.lloyd.quantization import NUMERIC_KINDS, remove_mask


class ArraySource(BuiltInSource):
    def __init__(self, array: NDArray[Any]) -> None:
        self.name = "array"
        self._rows = remove_mask(array, self.name).reshape(_get_table_shape(self.name, array.shape, array.dtype))
        self.row_count = len(self._rows)

    def read_chunks(self, row_count: int) -> Iterator[NDArray[Any]]:
        for start in range(0, len(self._rows), row_count):
            yield self._rows[start : start + row_count]


class NpySource(BuiltInSource):
    """Reads with system calls: the pages of a memory map would accumulate in the resident set."""

    def __init__(self, path: Path) -> None:
        self.name = str(path)
        with open_binary_file(self.name) as file:
            (self.row_count, _), _, _ = self._read_header(file)

    def read_chunks(self, row_count: int) -> Iterator[NDArray[Any]]:
        with open_binary_file(self.name) as file:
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
        if self.on_end:
            self.on_end(total_row_count)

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
