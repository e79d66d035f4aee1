"""A digest of quantized rows that does not depend on their order. It detects accidents, not forgeries."""

import functools
import hashlib
from typing import Any

import numpy as np
from numpy.typing import NDArray

HASH_WORD_COUNT = 2


@functools.cache
def _get_factors(feature_count: int) -> NDArray[np.uint64]:
    """Return fixed pseudorandom factors[word, feature]."""
    content = hashlib.shake_128(b"coded-kmeans row multiset 1").digest(8 * HASH_WORD_COUNT * feature_count)
    return np.asarray(np.frombuffer(content, "<u8") | 1, np.uint64).reshape(HASH_WORD_COUNT, feature_count)


def sum_row_hashes(quantized_rows: NDArray[Any]) -> NDArray[np.uint64]:
    """Return the wrapping sum of a 128-bit hash of each row. Sums of chunks add up. It is unkeyed, and thus secret."""
    factors = _get_factors(quantized_rows.shape[1])
    hashes = np.einsum("wf,rf->wr", factors, quantized_rows.astype(np.uint64)) + factors[:, :1]
    # Without this nonlinear step (the finalizer of SplitMix64), tables with equal column sums would collide.
    for shift, factor in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB), (31, 1)):
        hashes = (hashes ^ hashes >> np.uint64(shift)) * np.uint64(factor)
    return np.asarray(hashes.sum(axis=1), np.uint64)
