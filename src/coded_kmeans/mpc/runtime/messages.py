"""What workers and the arbiter of an attempt tell each other. None of it depends on the data.

An operation that needs all workers to make the same choice defines a `Report`, a `Decision` and an `Agreement`, and
lists the first two in mpc/agreements.py. The runtime knows only these base classes, and the agreement on the deal.

A bitmap is a set of positions: an integer in memory, and little-endian bytes in a message.
"""

from collections.abc import Iterable, Iterator, Sequence
from typing import TYPE_CHECKING, Any, ClassVar, Protocol

import msgspec

from coded_kmeans.coding.group import GroupParameters

if TYPE_CHECKING:
    from coded_kmeans.mpc.runtime.leader_load import LeaderLoad

DEAL_STEP = 0
INPUT_STEP = -1
"""Of an `InputDecision`, wherever the program waits for it."""


class Decision(msgspec.Struct, frozen=True, tag=True):
    """From the arbiter to all workers, about the operation with index `step`."""

    step: int
    is_final: ClassVar[bool] = True
    """A final decision ends its agreement, and becomes part of the tags of all later messages."""


class Agreement(Protocol):
    """The arbiter's state for one step."""

    def record_report(self, position: int, report: Any) -> None:
        """Record a report of the type that created this agreement."""

    def decide(self, now: float, responsive: int) -> Decision | None:
        """Return the next decision, if there is one. Only the positions in the bitmap `responsive` count."""


class Report(msgspec.Struct, frozen=True, tag=True):
    """From a worker to the arbiter. It replaces the worker's earlier reports of the same `step`."""

    step: int

    def create_agreement(self, group: GroupParameters, dealers: Sequence[int], load: "LeaderLoad") -> Agreement:
        """Return the agreement of a step whose first report this is. `dealers` are those of the agreed deal."""
        raise NotImplementedError


class DealReport(Report, frozen=True):
    dealers: bytes
    """The bitmap of the dealers from whom the worker has received every part."""


class BlockedReport(Report, frozen=True):
    """Decides nothing. It only serves to name the failing links of a stall."""

    senders: bytes
    """The bitmap of the positions that have answered in a hop that still lacks answers. Empty once it has ended."""


class DealDecision(Decision, frozen=True):
    dealers: tuple[int, ...]
    """Q positions, sorted."""


class InputDecision(Decision, frozen=True):
    name: str
    """Of the deferred input's object. Later tags depend on it, so workers with different names exchange nothing."""


def build_bitmap(positions: Iterable[int]) -> int:
    """Return the bitmap in which exactly the bits `positions` are set."""
    return sum(1 << position for position in set(positions))


def iterate_bitmap(bitmap: int) -> Iterator[int]:
    """Yield the positions in `bitmap`, in ascending order."""
    while bitmap:
        lowest_bit = bitmap & -bitmap
        yield lowest_bit.bit_length() - 1
        bitmap ^= lowest_bit


def encode_bitmap(bitmap: int) -> bytes:
    """Return `bitmap` in the form that messages carry."""
    return bitmap.to_bytes((bitmap.bit_length() + 7) // 8, "little")


def decode_bitmap(data: bytes) -> int:
    """Invert `encode_bitmap`."""
    return int.from_bytes(data, "little")
