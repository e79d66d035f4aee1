"""A task whose inputs exist, as the scheduler receives it."""

from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

from coded_kmeans.api.tasks import AssignTask, JobTask
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coordinator.state.catalog import TaskKey


class PlacedTask(NamedTuple):
    key: TaskKey
    group_index: int
    task: JobTask
    select_part: "Callable[[float], PlacedTask] | None" = None
    """Returns the next task of the same chain, with at most that fraction of the usual size."""


@dataclass(frozen=True)
class ReadyTask:
    key: TaskKey
    group_index: int
    group: GroupParameters
    task: JobTask
    row_count: int = 0
    is_shared: bool = False
    """Another group has a task with the same key."""
    reads_copy: bool = False
    slot_fraction: float = 1.0
    """The part of a scheduler slot that a validation or a batch occupies."""
    merged_keys: tuple[TaskKey, ...] = ()
    """The validations that this task runs in one attempt. They get its result, and `key` is never stored."""
    result_key: TaskKey | None = None
    """Where the result is stored, if not under `key`."""
    select_part: "Callable[[float], ReadyTask] | None" = field(default=None, compare=False)
    """Returns the task's first part: at most that fraction of a full task of its kind, or else the smallest part."""

    @property
    def lacks_centers(self) -> bool:
        """Whether it is an early batch."""
        return isinstance(self.task, AssignTask) and self.task.centers is None
