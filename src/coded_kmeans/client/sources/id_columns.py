"""One type for the ids of all sources, which Parquet can store."""

from collections.abc import Sequence

import pyarrow as pa
import pyarrow.parquet as pq

from coded_kmeans.client.sources.frames import contains_type
from coded_kmeans.client.sources.row_source import RowSource
from coded_kmeans.client.sources.tables import TableSource
from coded_kmeans.errors import InvalidInputError


def _get_plain_type(data_type: pa.DataType) -> pa.DataType:
    """Return the type of the same values without dictionaries and views."""
    if pa.types.is_dictionary(data_type):
        return _get_plain_type(data_type.value_type)
    if pa.types.is_struct(data_type):
        return pa.struct([field.with_type(_get_plain_type(field.type)) for field in data_type])
    if pa.types.is_large_list(data_type):
        return pa.large_list(_get_plain_type(data_type.value_type))
    return {pa.string_view(): pa.string(), pa.binary_view(): pa.binary()}.get(data_type, data_type)


def _has_floats(data_type: pa.DataType) -> bool:
    return contains_type(data_type, pa.types.is_floating)


def find_id_type(sources: Sequence[RowSource], id_column: str) -> pa.DataType:
    schema = pa.schema([])
    has_wide_integers = any(isinstance(each, TableSource) and each.has_wide_integers(id_column) for each in sources)
    for source in sources:
        if not isinstance(source, TableSource):
            raise InvalidInputError(f"{source.name}: an array has no id column {id_column!r}")
        id_type = _get_plain_type(source.get_id_type(id_column))
        if has_wide_integers and pa.types.is_integer(id_type):
            id_type = pa.string()
        source_schema = pa.schema({"id": id_type})
        has_floats = any(map(_has_floats, schema.types + source_schema.types))  # A conversion could round them.
        try:
            schema = pa.unify_schemas(
                [schema, source_schema], promote_options="default" if has_floats else "permissive"
            )
        except pa.ArrowException:
            raise InvalidInputError(
                f"{source.name}: the id column's type differs from earlier files': "
                f"{source_schema.types[0]} after {schema.types[0]}"
            ) from None
    try:
        pq.write_table(schema.empty_table(), pa.MockOutputStream())
    except pa.ArrowException:
        raise InvalidInputError(f"Parquet cannot store id column {id_column!r} of type {schema.types[0]}") from None
    return schema.types[0]


def convert_ids(ids: pa.Array, id_type: pa.DataType, source_name: str) -> pa.Array:
    try:
        if pa.types.is_dictionary(ids.type) and pa.types.is_string_view(ids.type.value_type):  # It has no kernel.
            return pa.array(ids.to_pylist(), id_type)
        return ids.cast(id_type)
    except pa.ArrowException:  # Its message may quote an id.
        raise InvalidInputError(f"{source_name}: cannot convert the ids of type {ids.type} to {id_type}") from None
