"""The traffic of a program, derived from the hops that its operations declare."""

from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import NamedTuple

HOP_PRICE_BYTES = 2**20
"""A further hop is worthwhile if it saves each worker more than this traffic (journal/tournament.md)."""
FRAME_PRICE_BYTES = 2**14
"""The same for a further frame per worker and hop, and the traffic of a king (journal/few-kings.md)."""


class Hop(NamedTuple):
    """One wave of equally long messages. `message_count` is the mean over the group of those to other workers."""

    message_count: float
    message_bytes: int


class SliceMemory(NamedTuple):
    """The parts of one worker's memory for an attempt's slices that depend on the timing of the runs."""

    slice_count: int = 0
    run_bytes: int = 0
    """The shares of one run in its largest operation."""
    lookahead_bytes: int = 0
    """The most pads that are combined in advance for one run."""
    epoch_bytes: int = 0


@dataclass(frozen=True)
class Cost:
    """The mean payload of one worker in one attempt, without faults."""

    sent_bytes: int
    message_count: int
    largest_message_bytes: int
    hop_count: int
    fixed_bytes: int = 0
    """An estimate of what the worker holds while the attempt runs, without runs of slices and spare epochs."""
    slices: SliceMemory = field(default_factory=SliceMemory)

    @property
    def memory_bytes(self) -> int:
        """The typical memory, with runs for half of the slices."""
        return self.fixed_bytes + self.slices.slice_count * self.slices.run_bytes // 2

    @property
    def peak_memory_bytes(self) -> int:
        """The same with those runs' lookahead pads and one spare epoch."""
        return self.memory_bytes + self.slices.slice_count * self.slices.lookahead_bytes // 2 + self.slices.epoch_bytes

    def count_held_bytes(self, run_count: int, spare_epoch_count: int) -> int:
        """Runs at equal steps reach their largest operation together, and only those at others get lookahead pads."""
        run_bytes = max(self.slices.run_bytes, self.slices.lookahead_bytes)
        return self.fixed_bytes + run_count * run_bytes + spare_epoch_count * self.slices.epoch_bytes


def add_hops(hops: Iterable[Hop], hop_count: int, fixed_bytes: int, slices: SliceMemory) -> Cost:
    """Return the cost of `hops`, which take `hop_count` consecutive one-way trips."""
    counts, sizes = zip(Hop(0, 0), *hops, strict=True)
    sent_bytes = sum(count * size for count, size in zip(counts, sizes, strict=True))
    return Cost(round(sent_bytes), round(sum(counts)), max(sizes), hop_count, fixed_bytes, slices)
