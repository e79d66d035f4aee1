"""The results of the tasks that make the sample of k-means++, each of which may have run in consecutive parts."""

import functools
from collections.abc import Mapping
from typing import cast

from coded_kmeans.api.objects import format_object_name
from coded_kmeans.api.requests import TaskKind
from coded_kmeans.coordinator.state.batch_parts import BatchPart
from coded_kmeans.coordinator.state.catalog import TaskKey, TaskResult
from coded_kmeans.coordinator.state.ready_task import PlacedTask
from coded_kmeans.planning.sample_parts import (
    DivisibleTask,
    choose_units,
    count_units,
    count_unstored_pairs,
    select_units,
)


def _encode_units(task_number: int, units: range) -> int:
    """Return a part's `TaskKey.number`, which exceeds that of any undivided task."""
    return BatchPart(task_number + 1, units.start, units.stop).encode_number()


def decode_units(number: int) -> tuple[int, range | None]:
    """Return the number of the undivided task, and the units if `number` is that of a part."""
    prefix, start, end = BatchPart.decode_number(number)
    return (prefix - 1, range(start, end)) if prefix else (number, None)


class SampleResults:
    def __init__(
        self, job_id: str, results: Mapping[TaskKey, TaskResult], segment_row_counts: Mapping[str, int]
    ) -> None:
        self._job_id, self._results, self._segment_row_counts = job_id, results, segment_row_counts
        self._parts: dict[tuple[TaskKind, int, int], tuple[int, TaskResult]] = {}
        """The end and the result of the longest part, by kind, task number and first unit."""
        for key in sorted(key for key in results if key.kind in ("sample", "compare", "order", "pack")):
            task_number, units = decode_units(key.number)
            if units:
                self._parts[key.kind, task_number, units.start] = units.stop, results[key]

    def _format_name(self, result: TaskResult) -> str:
        return format_object_name(self._job_id, "sample", result.attempt_id)

    def _find_finished_parts(self, kind: TaskKind, number: int, task: DivisibleTask) -> dict[int, str]:
        """Return the outputs of the task's leading parts in order, by the end of their units."""
        if result := self._results.get(TaskKey(self._job_id, 0, kind, number)):
            return {count_units(task): self._format_name(result)}
        names, end = {}, 0
        while part := self._parts.get((kind, number, end)):
            end, result = part
            names[end] = self._format_name(result)
        return names

    def list_outputs(self, kind: TaskKind, number: int, task: DivisibleTask) -> list[str]:
        """Return the objects whose concatenation is the output of `task`, or none if a part is missing."""
        names, pair_count = self._find_finished_parts(kind, number, task), count_unstored_pairs(task)
        return [name for end, name in names.items() if end > pair_count] if count_units(task) in names else []

    def _select_part(
        self, placed: PlacedTask, names: Mapping[int, str], maximum_fraction: float, fraction: float
    ) -> PlacedTask:
        task = cast(DivisibleTask, placed.task)
        units = choose_units(task, max(names, default=0), maximum_fraction * fraction)
        comparisons = tuple(name for end, name in names.items() if end <= count_unstored_pairs(task))
        key = placed.key._replace(number=_encode_units(placed.key.number, units))
        return PlacedTask(key, placed.group_index, select_units(task, units, comparisons, self._segment_row_counts))

    def find_pending_part(self, placed: PlacedTask, maximum_fraction: float = 1) -> PlacedTask | None:
        """Return `placed`, or its next part if some have a result or `maximum_fraction` < 1, or None if it is complete.

        The key depends on the finished parts, so the scheduler replaces a running task if one of them is lost.
        """
        task = cast(DivisibleTask, placed.task)
        if count_units(task) in (names := self._find_finished_parts(placed.key.kind, placed.key.number, task)):
            return None
        select_part = functools.partial(self._select_part, placed, names, maximum_fraction)
        return (select_part(1.0) if names or maximum_fraction < 1 else placed)._replace(select_part=select_part)
