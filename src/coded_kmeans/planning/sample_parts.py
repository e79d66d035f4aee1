"""Consecutive parts of a task that extracts, compares, sorts or packs the sample.

A task's *units* are the pairs that it compares, followed by the rows or columns that it stores. A part has a range of
either. Objects are concatenated along their last axis when they are read, so the parts' outputs need no join.
"""

import bisect
import itertools
import math
from collections.abc import Mapping
from typing import TypeAlias

from msgspec.structs import replace

from coded_kmeans.api.tasks import OrderTask, PackTask, SampleTask

DivisibleTask: TypeAlias = SampleTask | OrderTask | PackTask

MAXIMUM_PART_COUNT = 64
"""Of one task's pairs, and of its rows or columns. Smaller parts would consist of their fixed cost."""


def count_unstored_pairs(task: DivisibleTask) -> int:
    """Return the number of leading units that only the later parts of `task` read."""
    if not isinstance(task, OrderTask) or task.end_pair or task.parameters.seeding_version == 1:
        return 0
    return sum(math.comb(upload_count, 2) for upload_count, _ in task.runs) - task.first_pair


def count_units(task: DivisibleTask) -> int:
    if isinstance(task, SampleTask):
        return len(task.row_indexes)
    if isinstance(task, PackTask):
        return task.end_column - task.first_column
    if task.end_pair:
        return task.end_pair - task.first_pair
    return count_unstored_pairs(task) + sum(map(math.prod, task.runs))


def choose_units(task: DivisibleTask, start: int, fraction: float) -> range:
    """Return the part from unit `start` on that has `fraction` of the task's pairs, or of its rows or columns."""
    pair_count = count_unstored_pairs(task)
    units = range(pair_count) if start < pair_count else range(pair_count, count_units(task))
    return range(start, min(start + math.ceil(max(fraction, 1 / MAXIMUM_PART_COUNT) * len(units)), units.stop))


def get_output_shape(task: DivisibleTask, units: range) -> tuple[int, int]:
    if isinstance(task, OrderTask) and (task.end_pair or units.stop <= count_unstored_pairs(task)):
        return 1, len(units)
    column_count = units.stop - max(units.start, count_unstored_pairs(task))
    return task.parameters.feature_count + isinstance(task, PackTask), column_count


def _select_rows(task: SampleTask, units: range, segment_row_counts: Mapping[str, int]) -> SampleTask:
    rows = task.row_indexes[units.start : units.stop]
    starts = list(itertools.accumulate((segment_row_counts[name] for name in task.inputs), initial=0))
    first, end = bisect.bisect(starts, rows[0]) - 1, bisect.bisect(starts, rows[-1])
    return replace(
        task,
        inputs=task.inputs[first:end],
        block_count=task.block_count * (starts[end] - starts[first]) // starts[-1],
        row_indexes=tuple(row - starts[first] for row in rows),
    )


def select_units(
    task: DivisibleTask, units: range, comparisons: tuple[str, ...], segment_row_counts: Mapping[str, int]
) -> DivisibleTask:
    """Return the task of one part.

    `comparisons` are the outputs of the earlier parts that have unstored pairs. `segment_row_counts` include padding.
    """
    if isinstance(task, SampleTask):
        return _select_rows(task, units, segment_row_counts)
    if isinstance(task, PackTask):
        return replace(task, first_column=task.first_column + units.start, end_column=task.first_column + units.stop)
    pair_count, first_pair = count_unstored_pairs(task), task.first_pair
    if task.end_pair or units.start < pair_count:
        return replace(task, first_pair=first_pair + units.start, end_pair=first_pair + units.stop, comparisons=())
    return replace(
        task,
        first_pair=first_pair + pair_count,
        comparisons=task.comparisons + comparisons,
        first_row=units.start - pair_count,
        end_row=units.stop - pair_count,
    )
