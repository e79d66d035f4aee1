"""What workers and the arbiter of an attempt tell each other. None of it depends on the data.

A mask is a set of positions: an integer in memory, and little-endian bytes in a message.
"""

from collections.abc import Iterable, Iterator
from typing import TypeAlias

import msgspec

NO_OWNER = -1


class Topic(msgspec.Struct, frozen=True, tag=True):
    step: int


class DealReport(Topic, frozen=True):
    dealers: bytes
    """The dealers that the worker has heard in full."""


class DealDecision(Topic, frozen=True):
    dealers: tuple[int, ...]


class PivotReport(Topic, frozen=True):
    """The first report says that the worker has reached this conversion."""

    is_prime: bool
    """Whether the values are in F_p, which selects the conversion code."""
    owners: tuple[bytes, ...]
    """For each round, the pivot owners whose deal the worker holds."""


class PivotAssignment(Topic, frozen=True):
    """Starts the next round. Pivots are listed by rotation, then by row of the code."""

    owners: tuple[int, ...]
    """NO_OWNER for a pivot that takes no part in this round."""
    late_positions: tuple[int, ...] = ()
    """Workers that have not reached the conversion. They get their shares as seeds."""


class PivotDecision(Topic, frozen=True):
    rounds: tuple[int, ...]
    """For each pivot, the round whose owner's deal everybody uses."""


Report: TypeAlias = DealReport | PivotReport
Decision: TypeAlias = DealDecision | PivotAssignment | PivotDecision


def build_mask(positions: Iterable[int]) -> int:
    return sum(1 << position for position in set(positions))


def iterate_mask(mask: int) -> Iterator[int]:
    while mask:
        lowest_bit = mask & -mask
        yield lowest_bit.bit_length() - 1
        mask ^= lowest_bit


def encode_mask(mask: int) -> bytes:
    return mask.to_bytes((mask.bit_length() + 7) // 8, "little")


def decode_mask(data: bytes) -> int:
    return int.from_bytes(data, "little")
