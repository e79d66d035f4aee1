"""One worker's share of a mask as the bytes of an object.

It has one word per coordinate, which says whether its dealer sent a seed, then those dealers' F_p messages as they
arrived, the binary shares, and the label masks in GF(2**8) and in F_p. Most messages are seeds, so `r = B z` is
computed again when the mask is used.
"""

from collections.abc import Sequence

import numpy as np

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.fields.field import Array
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.fields.random import SEED_BYTES
from coded_kmeans.mpc.masks.format import MaskFormat
from coded_kmeans.mpc.runtime.dealing import ShareReader
from coded_kmeans.mpc.runtime.program import Sharing
from coded_kmeans.mpc.runtime.session import Payload


class EncodedShares(Sharing):
    """Bytes whose length differs between workers. `shape` is an estimate."""

    def matches_shares(self, shares: Array) -> bool:
        return shares.ndim == 1 and shares.dtype == self.field.dtype


def encode_coordinates(readers: Sequence[ShareReader]) -> Array:
    """Return the part of an object that precedes the binary shares."""
    flags = np.array([reader.is_seed for reader in readers], np.uint64)
    return np.frombuffer(b"".join([flags.data, *(reader.message for reader in readers)]), np.uint8)


def decode_mask_shares(mask_format: MaskFormat, group: GroupParameters, data: Payload) -> tuple[Array, Array]:
    """Return the F_p shares[row of the code, unit * lane] of `r`, and the bytes that follow the coordinates."""
    code, part, view = mask_format.get_code(group), mask_format.get_prime_part(group), memoryview(data)
    flags = np.frombuffer(view, np.uint64, code.length)
    coordinates, start = [], flags.nbytes
    for is_seed in map(bool, flags):
        end = start + (SEED_BYTES if is_seed else part.byte_count)
        coordinates.append(ShareReader(part, view[start:end], is_seed).read())
        start = end
    return code.multiply(PRIME_FIELD, coordinates), np.frombuffer(view[start:], np.uint8)
