"""The traffic of a program, derived from the hops that its operations declare."""

from collections.abc import Iterable
from dataclasses import dataclass
from typing import NamedTuple

HOP_PRICE_BYTES = 2**20
"""A further hop is worthwhile if it saves each worker more than this traffic (journal/tournament.md)."""


class Hop(NamedTuple):
    """One wave of equally long messages. `message_count` is the mean over the group of those to other workers."""

    message_count: float
    message_bytes: int


@dataclass(frozen=True)
class Cost:
    """The mean payload of one worker in one attempt, without faults."""

    sent_bytes: int
    message_count: int
    largest_message_bytes: int
    hop_count: int
    memory_bytes: int = 0
    """An estimate of what the worker holds while the attempt runs."""
    extra_pad_bytes: int = 0
    """The pads that it may hold beyond `memory_bytes`, depending on the timing of the runs."""

    @property
    def peak_memory_bytes(self) -> int:
        return self.memory_bytes + self.extra_pad_bytes


def add_hops(hops: Iterable[Hop], hop_count: int, memory_bytes: int, extra_pad_bytes: int = 0) -> Cost:
    """Return the cost of `hops`, which take `hop_count` consecutive one-way trips."""
    counts, sizes = zip(Hop(0, 0), *hops, strict=True)
    sent_bytes = sum(count * size for count, size in zip(counts, sizes, strict=True))
    return Cost(round(sent_bytes), round(sum(counts)), max(sizes), hop_count, memory_bytes, extra_pad_bytes)
