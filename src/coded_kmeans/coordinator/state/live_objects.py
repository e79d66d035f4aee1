"""The objects that a job's workers should hold, as a pure function of its records. Repair restores them."""

import functools
import itertools
from collections.abc import Iterator
from dataclasses import dataclass
from typing import TypeAlias

from coded_kmeans.api.objects import format_object_name
from coded_kmeans.api.requests import Segment
from coded_kmeans.coordinator.state.batch_parts import BatchPart
from coded_kmeans.coordinator.state.catalog import TaskKey, TaskResult
from coded_kmeans.coordinator.state.job_records import JobRecords
from coded_kmeans.coordinator.state.start import HOME_GROUP_INDEX, JobStart
from coded_kmeans.coordinator.state.uploads.validation_tasks import (
    ValidationTasks,
)
from coded_kmeans.lloyd.layout import ObjectFormat, ShareLayout


@dataclass(frozen=True)
class LiveObject:
    """An object that every worker of a group should hold."""

    group_index: int
    format: ObjectFormat
    surplus_count: int


_Objects: TypeAlias = Iterator[tuple[str | None, int, ObjectFormat]]
"""The name, the group index and the format of each object. One that does not exist has no name."""


def _get_segment_format(layout: ShareLayout, row_count: int) -> ObjectFormat:
    return layout.get_format("rows", layout.count_blocks(row_count))


def describe_segment(records: JobRecords, segment: Segment) -> LiveObject:
    segment_format = _get_segment_format(records.layout, segment.row_count)
    return LiveObject(segment.group_index, segment_format, records.job.surplus_count)


def _iterate_committed_objects(records: JobRecords, start: JobStart) -> _Objects:
    get_format = records.retained_layout.get_format
    for commit in records.retained_commits:
        yield from ((name, index, get_format("centers")) for index, name in enumerate(commit.centers))
        yield from ((name, index, get_format(commit.release_kind)) for index, name in enumerate(commit.releases))
        for kind, name in commit.get_home_objects().items():
            yield name, HOME_GROUP_INDEX, get_format(kind, holder_count=len(start.history_holders))
        for name, group_index, batch in zip(commit.labels, commit.label_groups, records.retained_batches, strict=False):
            yield name, group_index, get_format("labels", batch.block_count)


def _iterate_rows(records: JobRecords, validation_tasks: ValidationTasks) -> _Objects:
    layout = records.layout
    for manifest in records.manifests:
        for segment in manifest.segments:
            yield segment.object_name, segment.group_index, _get_segment_format(layout, segment.row_count)
    for number in records.finished_validations & validation_tasks.keys():
        group_index, task = validation_tasks[number]
        for name, row_count in zip(task.outputs, task.row_counts, strict=True):
            yield name, group_index, _get_segment_format(layout, row_count)
    for index, copy in records.copies.items():
        first_count = records.batches[index].block_count - sum(count for _, count in copy.further_parts)
        for name, block_count in ((copy.object_name, first_count), *copy.further_parts):
            yield name, copy.group_index, layout.get_format("rows", block_count)


def has_update(records: JobRecords, pass_index: int) -> bool:
    """Return whether the totals of the pass have been consumed. If the update's result is lost, the pass runs again."""
    key = TaskKey(records.job.job_id, pass_index, "update", 0)
    return pass_index < records.job.committed_iteration or key in records.results


def list_update_outputs(result: TaskResult) -> tuple[str, str]:
    """Return the names of the centers and the release of an update or a scatter."""
    format_name = functools.partial(format_object_name, result.key.job_id, suffix=result.attempt_id)
    return format_name("centers"), format_name("release")


def _iterate_part_outputs(records: JobRecords, result: TaskResult) -> _Objects:
    (job_id, pass_index, _, number), get_format = result.key, records.layout.get_format
    part, format_name = (
        BatchPart.decode_number(number),
        functools.partial(format_object_name, job_id, suffix=result.attempt_id),
    )
    batch = next(each for each in records.get_batches(pass_index) if each.index == part.batch_index)
    if records.find_batch_result(pass_index, batch):
        return
    if pass_index:
        yield format_name("labels"), result.group_index, get_format("labels", part.select_segments(batch).block_count)
    if pass_index < records.job.parameters.iteration_count:
        holder_count = records.get_release_rule(pass_index).holder_count
        yield format_name("totals"), result.group_index, get_format("totals", holder_count=holder_count)
    if records.sums_outcomes(pass_index):
        yield format_name("outcomes"), result.group_index, get_format("outcomes")


def _iterate_task_outputs(records: JobRecords, start: JobStart) -> _Objects:
    job, get_format = records.job, records.layout.get_format
    for (_, pass_index, kind, number), result in records.results.items():
        format_name = functools.partial(format_object_name, job.job_id, suffix=result.attempt_id)
        if kind in ("update", "scatter") and not (result.key.is_partial_update and has_update(records, pass_index)):
            centers, release = list_update_outputs(result)
            group_index = number if kind == "scatter" else HOME_GROUP_INDEX
            yield centers, group_index, get_format("centers")
            yield release, group_index, get_format("release")
            if kind == "update" and records.stores_counts(pass_index) and start.history_holders:
                history_format = get_format("history", holder_count=len(start.history_holders))
                yield format_name("history"), group_index, history_format
        if kind == "update" and not number and records.stores_counts(pass_index):
            yield format_name("counts"), number, get_format("counts")
        if (
            (kind in ("assign", "gather") or result.key in records.speculative_batches)
            and pass_index < job.parameters.iteration_count
            and not has_update(records, pass_index)
        ):
            totals_format = get_format("totals", holder_count=records.get_release_rule(pass_index).holder_count)
            yield format_name("totals"), HOME_GROUP_INDEX if kind == "gather" else result.group_index, totals_format
        if kind in ("assign", "gather") and records.sums_outcomes(pass_index):
            group_index = HOME_GROUP_INDEX if kind == "gather" else result.group_index
            yield format_name("outcomes"), group_index, get_format("outcomes")
        if kind == "statistics":
            yield format_name("statistics"), HOME_GROUP_INDEX, get_format("statistics")
        if kind == "part":
            yield from _iterate_part_outputs(records, result)
        if kind == "assign" and pass_index:
            yield format_name("labels"), result.group_index, get_format("labels", records.batches[number].block_count)


def list_live_objects(records: JobRecords, start: JobStart, validation_tasks: ValidationTasks) -> dict[str, LiveObject]:
    """Return the committed results and, if the job can continue, the inputs of its remaining tasks."""
    parts = [_iterate_committed_objects(records, start)]
    if records.job.state != "succeeded" and not records.has_replaced_shape:
        parts += [start.iterate_objects(), _iterate_rows(records, validation_tasks)]
        parts.append(_iterate_task_outputs(records, start))
    return {
        name: LiveObject(group_index, object_format, records.retained_layout.group.surplus_count)
        for name, group_index, object_format in itertools.chain(*parts)
        if name
    }
