"""Frames of F_p elements without the three unused bits of each word. It saves 4.5% of them (journal/standby.md).

The last words of a frame are cut into pieces of three bits, which become the top bits of the first ones. That takes
CPU time, so only the runs with leader masks do it: the uplinks limit their jobs.
"""

import numpy as np

from coded_kmeans.fields.prime import PRIME, PRIME_BITS, PRIME_FIELD
from coded_kmeans.mpc.runtime.dealing import Part
from coded_kmeans.mpc.runtime.session import Payload
from coded_kmeans.mpc.slices.program import SliceProgram

_WORD_BYTES = PRIME_FIELD.dtype.itemsize
_SHIFTS = np.arange(0, PRIME_BITS, 8 * _WORD_BYTES - PRIME_BITS, dtype=np.uint64)[:, None]
MINIMUM_ELEMENT_COUNT = 256
"""A shorter frame would save less than its headers."""


def count_saved_bytes(program: SliceProgram, *parts: Part) -> int:
    """Return by how much `pack_words` shortens a frame with the shares of `parts`, which have one field."""
    element_count = sum(part.element_count for part in parts)
    if program.schedule == "any leader" or parts[0].field is not PRIME_FIELD or element_count < MINIMUM_ELEMENT_COUNT:
        return 0
    return _WORD_BYTES * (element_count // (len(_SHIFTS) + 1))


def pack_words(payload: Payload, saved_bytes: int) -> Payload:
    """Return `payload`, whose words are all below 2**61, in `saved_bytes` fewer bytes."""
    if not saved_bytes:
        return payload
    words, count = np.frombuffer(payload, np.uint64), saved_bytes // _WORD_BYTES
    packed = np.zeros(len(words) - count, np.uint64)
    pieces = np.right_shift(words[-count:], _SHIFTS, out=packed[: len(_SHIFTS) * count].reshape(-1, count))
    pieces <<= PRIME_BITS
    packed |= words[:-count]
    return packed.data.cast("B")


def unpack_words(payload: Payload, saved_bytes: int) -> Payload:
    """Invert `pack_words`."""
    if not saved_bytes:
        return payload
    packed, count = np.frombuffer(payload, np.uint64), saved_bytes // _WORD_BYTES
    words = np.empty(len(packed) + count, np.uint64)
    pieces = np.right_shift(packed[: len(_SHIFTS) * count], PRIME_BITS, out=words[: len(_SHIFTS) * count])
    pieces = pieces.reshape(-1, count)
    pieces <<= _SHIFTS
    words[-count:] = np.bitwise_or.reduce(pieces) & PRIME
    np.bitwise_and(packed, PRIME, out=words[:-count])
    return words.data.cast("B")
