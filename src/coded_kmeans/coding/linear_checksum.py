"""The linear checksum that follows each stored share in a small group (journal/linear-checksums.md).

It is a fixed linear function of the share, so the checksums of all workers are themselves shares of degree D. A repair
rebuilds it with the share, and the target compares the two. That detects a wrong sender among only D + 1.

A checksum is as secret as its share: it travels only under a repair's pads, or with the share itself (leak).
The trailer is the checksum and a marker of the field. Shares that release 0.3.0 or an earlier one stored have none.
"""

import hashlib
import math

import numpy as np

from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.field import Field, split_rows
from coded_kmeans.fields.prime import PRIME, PRIME_FIELD

CHECKSUM_BYTES, MARKER_BYTES = 8, 32
TRAILER_BYTES = CHECKSUM_BYTES + MARKER_BYTES

_MARKERS = {
    BINARY_FIELD: hashlib.sha256(b"binary linear checksum").digest(),
    PRIME_FIELD: hashlib.sha256(b"prime linear checksum").digest(),
}


def compute_linear_checksum(name: str, field: Field, share: bytes | memoryview) -> bytes:
    """Return CHECKSUM_BYTES that an error changes except with probability 2**-56. Only the suffix of `name` matters."""
    elements, count = np.frombuffer(share, field.dtype), CHECKSUM_BYTES // field.dtype.itemsize
    side = math.isqrt(len(elements)) + 1
    random_bytes = hashlib.shake_128(name.rpartition("-")[2].encode()).digest(2 * side * CHECKSUM_BYTES)
    weights = np.frombuffer(random_bytes, field.dtype).reshape(2, count, side)
    row_weights, column_weights = weights % PRIME if field is PRIME_FIELD else weights
    columns = field.matmul(row_weights, split_rows(elements, side, side))
    return field.sum(field.multiply(columns, column_weights), axis=1).tobytes()


def create_trailer(name: str, field: Field, share: bytes | memoryview) -> bytes:
    return compute_linear_checksum(name, field, share) + _MARKERS[field]


def find_trailer_field(data: memoryview) -> Field | None:
    """Return None if `data` has no trailer. Half a marker suffices, so a flipped bit does not disable the check."""
    for field, marker in _MARKERS.items() if len(data) >= TRAILER_BYTES else ():
        if 2 * sum(map(int.__eq__, data[-MARKER_BYTES:], marker)) >= MARKER_BYTES:
            return field
    return None


def remove_trailer(data: memoryview) -> memoryview:
    return data[:-TRAILER_BYTES] if find_trailer_field(data) else data


def contradicts_trailer(name: str, data: memoryview) -> bool:
    """Return whether `data` has a trailer, and its share does not match it."""
    if (field := find_trailer_field(data)) is None:
        return False
    if len(share := data[:-TRAILER_BYTES]) % field.dtype.itemsize:
        return True
    is_canonical = field is BINARY_FIELD or np.frombuffer(share, field.dtype).max(initial=0) < PRIME
    return not is_canonical or create_trailer(name, field, share) != data[-TRAILER_BYTES:]
