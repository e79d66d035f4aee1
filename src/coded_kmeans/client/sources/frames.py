"""Conversion of data frames to Arrow tables. A column without an Arrow type becomes text, which is no feature."""

import os
from collections.abc import Callable
from contextlib import suppress
from datetime import date, time, timedelta
from numbers import Number
from typing import Any
from weakref import WeakValueDictionary

import msgspec
import numpy as np
import pyarrow as pa

from coded_kmeans.errors import InvalidInputError

FRAME_NAME = "data frame"
_CONVERSION_ERRORS = TypeError, ValueError, OverflowError, pa.ArrowException
_partly_read_streams: WeakValueDictionary[int, Any] = WeakValueDictionary()
"""By `id`, the single-use streams whose conversion has failed or still runs, as after a cancellation."""


def convert_frame(frame: Any) -> pa.Table:
    """This consumes a single-use stream."""
    try:
        if hasattr(frame, "iterrows"):
            return _convert_pandas_frame(frame)
        if hasattr(frame, "get_columns"):
            return pa.table(list(map(_convert_polars_column, frame.get_columns())), frame.columns)
        return _read_stream(frame)
    except _CONVERSION_ERRORS as error:
        # pyarrow's message may quote a value, which is secret.
        raise InvalidInputError(f"{FRAME_NAME}: pyarrow cannot convert it ({type(error).__name__})") from None
    except OSError as error:
        cause = os.strerror(error.errno) if error.errno else type(error).__name__
        raise InvalidInputError(f"{FRAME_NAME}: cannot read the stream ({cause})") from None


def _read_stream(stream: Any) -> pa.Table:
    if id(stream) in _partly_read_streams:
        raise InvalidInputError(f"{FRAME_NAME}: an earlier call has consumed part of this stream; pass a new stream")
    if hasattr(stream, "__next__") or isinstance(stream, pa.RecordBatchReader):
        with suppress(TypeError):  # Not every extension type supports weak references.
            _partly_read_streams[id(stream)] = stream
    table = pa.table(stream)
    _partly_read_streams.pop(id(stream), None)
    return table


def _convert_pandas_frame(frame: Any) -> pa.Table:
    """Column names may repeat. The levels of the index follow the columns, and the metadata marks them."""
    names, index_names = [os.fsdecode(name) if isinstance(name, bytes) else str(name) for name in frame.columns], []
    columns = [column for _, column in frame.items()]
    for level, name in enumerate(frame.index.names):
        is_usable = name is not None and str(name).casefold() not in map(str.casefold, names)
        index_names.append(str(name) if is_usable else f"__index_level_{level}__")
        columns.append(frame.index.get_level_values(level))
    metadata = {"pandas": msgspec.json.encode({"index_columns": index_names})}
    return pa.table(list(map(_convert_pandas_column, columns)), names + index_names, metadata=metadata)


def _convert_objects(values: Any, from_pandas: bool) -> pa.Array:
    """pyarrow truncates some objects to the type of the others: a float16 to an integer, or a datetime to a date."""
    array = pa.array(values, from_pandas=from_pandas)
    if (is_list := pa.types.is_list(array.type)) and any(map(np.ma.is_masked, values)):
        raise ValueError("pyarrow ignores the mask of an array")
    if pa.types.is_integer(array.type.value_type if is_list else array.type):
        return pa.array(list(map(_convert_numpy_floats, values)), from_pandas=from_pandas)
    if contains_type(array.type, pa.types.is_temporal) and any(map(_has_changed_times, values, array.to_pylist())):
        raise ValueError(f"{array.type} cannot represent every value")
    return array


def contains_type(data_type: pa.DataType, predicate: Callable[[pa.DataType], bool]) -> bool:
    """Return whether `predicate` holds for `data_type` or for a type that is nested in it."""
    children = (data_type.field(index).type for index in range(data_type.num_fields))
    return predicate(data_type) or any(contains_type(child, predicate) for child in children)


def _has_changed_times(value: Any, converted: object) -> bool:
    if isinstance(converted, dict):
        return not isinstance(value, dict) or any(
            _has_changed_times(value.get(key), converted[key]) for key in converted
        )
    if isinstance(converted, list):
        is_typed_array = isinstance(value, np.ndarray) and value.dtype != object
        return not is_typed_array and any(map(_has_changed_times, value, converted))
    return isinstance(converted, date | time | timedelta) and bool(converted != value)


def _convert_numpy_floats(value: object) -> object:
    if isinstance(value, (list, tuple)) or (isinstance(value, np.ndarray) and value.dtype.kind in "fO"):
        return list(map(_convert_numpy_floats, value))
    return float(value) if isinstance(value, np.floating) else value


def _convert_sparse_column(column: Any) -> Any:
    """`to_dense` casts a fill value of NaN to the type of the other values, even to an integer."""
    return (
        column.to_numpy(object) if column.dtype.subtype.kind in "iub" and column.hasnans else column.sparse.to_dense()
    )


def _convert_pandas_column(column: Any) -> pa.Array:
    try:
        values = _convert_sparse_column(column) if hasattr(column, "sparse") else column
        return _convert_objects(values, from_pandas=True) if values.dtype == object else pa.array(values)
    except _CONVERSION_ERRORS:
        values = [None if is_null else value for value, is_null in zip(column, column.isna(), strict=True)]
        return _convert_flags(values) if _are_flags(values) else pa.array(column.astype("string"))


def _are_flags(values: list[Any]) -> bool:
    """pyarrow infers no type for a mixture such as True and 0, which `fillna(0)` leaves."""
    return all(each is None or (isinstance(each, Number | np.bool_) and each in (0, 1)) for each in values)


def _convert_flags(values: list[Any]) -> pa.Array:
    return pa.array([None if each is None else int(bool(each)) for each in values], pa.int8())


def _convert_polars_column(column: Any) -> pa.Array:
    """Polars exports its Object type as memory addresses, and 128-bit integers in a format that pyarrow lacks."""
    if not column.dtype.is_object():
        with suppress(*_CONVERSION_ERRORS):
            return pa.chunked_array(column)
    values = column.to_list()
    try:
        return _convert_objects(values, from_pandas=False)
    except _CONVERSION_ERRORS:
        if _are_flags(values):
            return _convert_flags(values)
        return pa.array([None if value is None else str(value) for value in values])
