"""Key ranges and transaction limits, common to every store."""

from collections.abc import Mapping

from coded_kmeans.errors import InvalidInputError
from coded_kmeans.metadata.interface import MAXIMUM_VALUE_BYTES

MAXIMUM_OPERATION_COUNT = 128


def get_key_range(prefix: str, start: str, end: str) -> tuple[bytes, bytes]:
    """Return the half-open range of keys for `MetadataStore.get_range`. UTF-8 has no byte 0xff."""
    return max(prefix.encode(), start.encode()) or b"\0", min(prefix.encode() + b"\xff", end.encode() or b"\xff")


def check_transaction(conditions: Mapping[str, int], writes: Mapping[str, bytes | None]) -> None:
    if max(len(conditions), len(writes)) > MAXIMUM_OPERATION_COUNT:
        raise InvalidInputError(
            f"transaction has {len(conditions)} conditions and {len(writes)} writes; "
            f"the limit for each is {MAXIMUM_OPERATION_COUNT}"
        )
    if "" in conditions or "" in writes:
        raise InvalidInputError("transaction has an empty key")
    for key, value in writes.items():
        if value is not None and len(value) > MAXIMUM_VALUE_BYTES:
            raise InvalidInputError(f"value of key {key!r} has {len(value)} bytes; the limit is {MAXIMUM_VALUE_BYTES}")
