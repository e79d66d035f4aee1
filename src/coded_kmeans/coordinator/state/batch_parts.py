"""The results of consecutive parts of a batch, which a JoinTask combines into the batch's result."""

from collections.abc import Iterable
from dataclasses import replace
from typing import NamedTuple

from coded_kmeans.api.records import Batch
from coded_kmeans.coordinator.state.catalog import TaskResult

_SEGMENT_RADIX = 10**6
"""Exceeds the segment count of any batch."""


class BatchPart(NamedTuple):
    """A range of a batch's segments."""

    batch_index: int
    start: int
    end: int

    @classmethod
    def decode_number(cls, number: int) -> "BatchPart":
        prefix, end = divmod(number, _SEGMENT_RADIX)
        return cls(*divmod(prefix, _SEGMENT_RADIX), end)

    def encode_number(self) -> int:
        """Return `TaskKey.number`."""
        return (self.batch_index * _SEGMENT_RADIX + self.start) * _SEGMENT_RADIX + self.end

    def select_segments(self, batch: Batch) -> Batch:
        indexes = slice(self.start, self.end)
        return replace(batch, segments=batch.segments[indexes], block_counts=batch.block_counts[indexes])


def find_finished_prefixes(results: Iterable[TaskResult], pass_index: int) -> dict[int, tuple[int, list[str]]]:
    """Return by batch index how many leading segments have a result, and the ids of those attempts in order."""
    prefixes: dict[int, tuple[int, list[str]]] = {}
    parts = (each for each in results if (each.key.pass_index, each.key.kind) == (pass_index, "part"))
    for part, attempt_id in sorted((BatchPart.decode_number(each.key.number), each.attempt_id) for each in parts):
        end, attempt_ids = prefixes.get(part.batch_index, (0, []))
        if part.start == end:
            prefixes[part.batch_index] = part.end, [*attempt_ids, attempt_id]
    return prefixes
