"""The 128-bit integer columns of Polars' Parquet files, for which pyarrow has no type.

Each value has 16 little-endian bytes. Only the stored Arrow schema, a FlatBuffer, says that they are integers.
"""

import base64
import struct
from typing import NamedTuple

import pyarrow as pa

# Field indexes in Arrow's Message.fbs and Schema.fbs.
_MESSAGE_HEADER, _SCHEMA_FIELDS = 2, 1
_FIELD_TYPE_TAG, _FIELD_TYPE = 2, 3
_INT_IS_SIGNED = 1
_INT_TYPE_TAG = 2
_MESSAGE_PREFIX_BYTES = 8


class _FlatBufferCursor(NamedTuple):
    data: bytes
    offset: int

    def read_number(self, format_code: str, distance: int = 0) -> int:
        return int(struct.unpack_from("<" + format_code, self.data, self.offset + distance)[0])

    def follow_reference(self, distance: int) -> "_FlatBufferCursor":
        return self._replace(offset=self.offset + distance + self.read_number("I", distance))

    def _find_field(self, index: int) -> int:
        """Return the field's distance from the start of the table, or 0 if the table omits it."""
        vtable_distance, entry_offset = -self.read_number("i"), 4 + 2 * index
        has_entry = entry_offset < self.read_number("H", vtable_distance)
        return self.read_number("H", vtable_distance + entry_offset) if has_entry else 0

    def read_field(self, index: int, format_code: str) -> int:
        return self.read_number(format_code, distance) if (distance := self._find_field(index)) else 0

    def follow_field(self, index: int) -> "_FlatBufferCursor":
        return self.follow_reference(self._find_field(index))


def find_wide_integers(stored_schema: bytes, plain_schema: pa.Schema) -> dict[str, bool]:
    """Return whether each 128-bit integer column is signed, by name. `stored_schema` is in Base64."""
    is_signed_by_name = {}
    try:
        message = _FlatBufferCursor(base64.b64decode(stored_schema), _MESSAGE_PREFIX_BYTES).follow_reference(0)
        fields = message.follow_field(_MESSAGE_HEADER).follow_field(_SCHEMA_FIELDS)
        for index, plain_field in enumerate(plain_schema):
            field = fields.follow_reference(4 + 4 * index)  # A vector starts with its length.
            if plain_field.type == pa.binary(16) and field.read_field(_FIELD_TYPE_TAG, "B") == _INT_TYPE_TAG:
                is_signed_by_name[plain_field.name] = bool(
                    field.follow_field(_FIELD_TYPE).read_field(_INT_IS_SIGNED, "B")
                )
    except struct.error as error:
        raise ValueError("its stored Arrow schema is malformed") from error
    return is_signed_by_name


def format_wide_integers(values: pa.Array, is_signed: bool) -> pa.Array:
    """Return the values as decimal text."""
    texts = [each and str(int.from_bytes(each, "little", signed=is_signed)) for each in values.to_pylist()]
    return pa.array(texts, pa.string())
