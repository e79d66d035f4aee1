"""One worker's F_p shares of a mask as bytes.

They are one word per coordinate, followed by each coordinate's seed or shares. The word is the offset in the seed's
stream, or NO_SEED. Most coordinates are seeds, so `r = B z` is computed only when the mask is used.
"""

from collections.abc import Sequence

import numpy as np

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.fields.field import Array
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.fields.random import SEED_BYTES, RandomStream
from coded_kmeans.mpc.masks.coordinates import SourceShares
from coded_kmeans.mpc.masks.format import MaskFormat
from coded_kmeans.mpc.runtime.program import Sharing

NO_SEED = 2**64 - 1


class EncodedShares(Sharing):
    """Bytes whose length differs between workers. `shape` is an estimate."""

    def matches_shares(self, shares: Array) -> bool:
        return shares.ndim == 1 and shares.dtype == self.field.dtype


def encode_coordinates(mask_format: MaskFormat, group: GroupParameters, sources: Sequence[SourceShares]) -> Array:
    part = mask_format.get_prime_part(group)
    offsets = np.array([index * part.byte_count if reader.is_seed else NO_SEED for reader, index in sources], np.uint64)
    contents = [reader.message if reader.is_seed else reader.read(part.element_count).data for reader, _ in sources]
    return np.frombuffer(b"".join([offsets.data, *contents]), np.uint8)


def measure_encoding(mask_format: MaskFormat, group: GroupParameters, data: Array) -> int:
    """Return the length of the encoding at the start of `data`."""
    offsets = np.frombuffer(data, np.uint64, mask_format.get_code(group).length)
    sizes = np.where(offsets == NO_SEED, mask_format.get_prime_part(group).byte_count, SEED_BYTES)
    return offsets.nbytes + int(sizes.sum())


def decode_mask_shares(mask_format: MaskFormat, group: GroupParameters, data: Array) -> Array:
    """Return the F_p shares[row of the code, unit * lane] of `r`."""
    code, part = mask_format.get_code(group), mask_format.get_prime_part(group)
    offsets, coordinates = np.frombuffer(data, np.uint64, code.length), []
    start = offsets.nbytes
    for offset in offsets.tolist():
        item = data[start : (start := start + (part.byte_count if offset == NO_SEED else SEED_BYTES))]
        if offset == NO_SEED:
            coordinates.append(item.view(np.uint64))
        else:
            coordinates.append(PRIME_FIELD.sample(RandomStream(item.tobytes(), offset), part.element_count))
    return code.multiply(PRIME_FIELD, coordinates)
