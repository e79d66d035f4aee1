"""Runs waiting validations as one attempt, because an attempt has about 90 hops however few rows it has.

A merged task gets one attempt, and passes only if all its uploads are valid. If it ends without a result, each of its
validations runs alone. So a verdict against an upload is never based on another one (journal/upload-validation.md).
"""

import asyncio
import dataclasses
import secrets
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from typing import cast

from coded_kmeans.api.tasks import ValidateTask
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.maintenance.validation import get_input_locations
from coded_kmeans.coordinator.state.catalog import TaskKey
from coded_kmeans.coordinator.state.progress import ReadyTask

MAXIMUM_MERGED_COUNT = 48
"""Their results, and a condition on each, must fit in one transaction."""
MINIMUM_SLOT_FRACTION = 0.25
"""Some messages have a fixed size."""
SMALL_INPUT_BYTES = 6 * 2**20
"""Of one worker. A task sends about 15 times its input, so the hops of a smaller one cost more than its bytes."""
FULL_SLOT_FRACTION = 0.75
"""From this size on, a task does not wait for others."""
UPLOAD_WAIT_SECONDS_PER_WORKER = 0.03
"""How long a small task waits for uploads that are being stored: about twice the CPU time of an attempt's hops."""
ATTEMPT_WAIT_SECONDS_PER_WORKER = 0.1
"""The same for the end of another small task."""


def _partition_tasks(tasks: Sequence[ReadyTask]) -> list[list[ReadyTask]]:
    """Return parts that each fit in one slot. Each task joins the first part that has room."""
    parts: list[list[ReadyTask]] = []
    fractions: list[float] = []
    for task in tasks:
        for index, part in enumerate(parts):
            if fractions[index] + task.slot_fraction <= 1 and len(part) < MAXIMUM_MERGED_COUNT:
                part.append(task)
                fractions[index] += task.slot_fraction
                break
        else:
            parts.append([task])
            fractions.append(task.slot_fraction)
    return parts


def _merge_tasks(part: Sequence[ReadyTask]) -> ReadyTask:
    if len(part) == 1:
        return part[0]
    tasks = [cast(ValidateTask, each.task) for each in part]
    return dataclasses.replace(
        part[0],
        key=part[0].key._replace(number=int.from_bytes(secrets.token_bytes(7))),
        task=ValidateTask(
            tasks[0].parameters,
            tuple(name for task in tasks for name in task.inputs),
            tuple(count for task in tasks for count in task.row_counts),
            tuple(name for task in tasks for name in task.outputs),
        ),
        slot_fraction=sum(each.slot_fraction for each in part),
        merged_keys=tuple(each.key for each in part),
    )


class ValidationMerger:
    def __init__(self, context: Context) -> None:
        self._context, self._loop = context, asyncio.get_running_loop()
        self._merged: dict[TaskKey, ReadyTask] = {}
        """The merged tasks of the last call."""
        self._started_keys: set[TaskKey] = set()
        """The validations that have had an attempt, alone or merged."""
        self._ready_times: dict[TaskKey, float] = {}

    def merge_validations(
        self, ready: Mapping[TaskKey, ReadyTask], running: Mapping[TaskKey, asyncio.Task[None]]
    ) -> dict[TaskKey, ReadyTask]:
        """Return one group's `ready` tasks with the validations merged, and without those that should wait.

        Call it before each scheduling step. A merged task keeps its key until its entry in `running` is done.
        """
        tasks = {key: task for key, task in ready.items() if key.kind != "validate"}
        validations = {key: task for key, task in ready.items() if key.kind == "validate"}
        self._ready_times = {key: self._ready_times.get(key, self._loop.time()) for key in validations}
        started = [self._merged[key] for key in running if key in self._merged]
        self._started_keys.update(running, *(task.merged_keys for task in started))
        self._started_keys &= validations.keys()
        running_keys = {key for key, task in running.items() if not task.done()}
        selected = [task for task in started if task.key in running_keys and validations.keys() >= {*task.merged_keys}]
        merged_keys = {key for task in selected for key in task.merged_keys}
        selected += [task for key, task in validations.items() if key in self._started_keys and key not in merged_keys]
        is_busy = any(task.key in running_keys and self._is_small([task]) for task in selected)
        waiting = [task for key, task in validations.items() if key not in self._started_keys]
        selected += [_merge_tasks(part) for part in self._iterate_parts(waiting) if not self._must_wait(part, is_busy)]
        self._merged = {task.key: task for task in selected if task.merged_keys}
        return tasks | {
            task.key: dataclasses.replace(task, slot_fraction=max(task.slot_fraction, MINIMUM_SLOT_FRACTION))
            for task in selected
        }

    def _iterate_parts(self, tasks: Sequence[ReadyTask]) -> Iterator[list[ReadyTask]]:
        """Only tasks of one job with their inputs on the same workers are merged, so merging costs no quorum."""
        tasks_by_location = defaultdict(list)
        for each in tasks:
            locations = get_input_locations(self._context, each.group_index, cast(ValidateTask, each.task))
            tasks_by_location[each.key.job_id, locations].append(each)
        for located in tasks_by_location.values():
            yield from _partition_tasks(located)

    def _is_small(self, part: Sequence[ReadyTask]) -> bool:
        layout = self._context.view.jobs[part[0].key.job_id].layout
        row_count = sum(sum(cast(ValidateTask, each.task).row_counts) for each in part)
        has_room = sum(task.slot_fraction for task in part) < FULL_SLOT_FRACTION
        return has_room and layout.count_segment_bytes(row_count) < SMALL_INPUT_BYTES

    def _must_wait(self, part: Sequence[ReadyTask], is_busy: bool) -> bool:
        if len(part) == MAXIMUM_MERGED_COUNT or not self._is_small(part):
            return False
        progress = self._context.view.jobs[part[0].key.job_id]
        seconds_per_worker = (self._loop.time() - self._ready_times[part[0].key]) / part[0].group.size
        if is_busy:
            return seconds_per_worker < ATTEMPT_WAIT_SECONDS_PER_WORKER
        is_storing = len(progress.active_stagings) > len(progress.validating_stagings)
        return is_storing and seconds_per_worker < UPLOAD_WAIT_SECONDS_PER_WORKER
