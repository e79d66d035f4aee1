"""The tasks that validate a job's complete uploads, as a pure function of its records."""

from collections.abc import Iterator
from typing import TypeAlias

from coded_kmeans.api.tasks import ValidateTask
from coded_kmeans.coordinator.state.job_records import JobRecords
from coded_kmeans.coordinator.state.ready_task import ReadyTask

ValidationTasks: TypeAlias = dict[int, tuple[int, ValidateTask]]
"""The group index and the task of each validation, by its number."""


def build_validation_tasks(records: JobRecords) -> ValidationTasks:
    tasks = {}
    for staging in records.complete_stagings:
        segments = staging.list_validated_segments(records.layout)
        for validation in staging.validations:
            indexes = validation.segment_indexes
            task = ValidateTask(
                records.job.parameters,
                tuple(staging.format_staged_name(records.layout, each, staging.encoding_ids[each]) for each in indexes),
                tuple(segments[index].row_count for index in indexes),
                tuple(segments[index].object_name for index in indexes),
            )
            tasks[validation.number] = segments[indexes[0]].group_index, task
    return tasks


def iterate_ready_validations(records: JobRecords, tasks: ValidationTasks) -> Iterator[ReadyTask]:
    for staging in records.complete_stagings:
        for validation in staging.validations:
            if validation.number not in records.finished_validations:
                key, (group_index, task) = staging.get_task_key(validation), tasks[validation.number]
                yield ReadyTask(key, group_index, records.layout.group, task, slot_fraction=validation.slot_fraction)
