"""A (4, 8) reverse multiplication-friendly embedding (Cascudo, Cramer, Xing and Yuan, CRYPTO 2018).

`EXTRACT[EMBED[a] * EMBED[b]] == a & b` for all nibbles `a` and `b`. All tables are F_2-linear.
"""

import numpy as np

from coded_kmeans.coding.group import LANE_COUNT
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.field import Array

BASIS = (1, 2, 19, 228)


def _build_tables() -> tuple[Array, Array]:
    embed = np.zeros(1, np.uint8)
    for element in BASIS:
        embed = np.concatenate([embed, embed ^ element])
    nibbles = np.arange(16, dtype=np.uint8)
    products = BINARY_FIELD.multiply(embed[:, None], embed).ravel().tolist()
    extract = {0: 0}
    for product, expected in zip(products, (nibbles[:, None] & nibbles).ravel().tolist(), strict=True):
        if product not in extract:  # Extend the linear map to the span that includes this product.
            extract |= {byte ^ product: nibble ^ expected for byte, nibble in extract.items()}
    return np.tile(embed, 16), np.array([extract[byte] for byte in range(256)], np.uint8)


EMBED, EXTRACT = _build_tables()
"""EMBED ignores the high nibble of its index."""
ONES = int(EMBED[15])
REEMBED = EMBED[EXTRACT]
"""Maps a product of embedded nibbles to the embedding of their AND."""
_EXTRACT_EMBEDDED = EXTRACT[BINARY_FIELD.multiply(np.arange(256, dtype=np.uint8), ONES)]


def extract_lanes(embedded: Array) -> Array:
    """Return the bits of embedded nibbles, with a new last axis for the lanes."""
    # A table that outlived the call could be corrupted for good. `apply_linear_map` checks its own table.
    nibbles = BINARY_FIELD.apply_linear_map(_EXTRACT_EMBEDDED, np.arange(256, dtype=np.uint8))
    return np.take(np.unpackbits(nibbles[:, None], axis=1, count=LANE_COUNT, bitorder="little"), embedded, axis=0)
