"""What a job needs next, as a pure function of its records. This is the scheduler's and the handlers' interface.

`uploads/validation_tasks.py`, `start.py` and `iterations.py` have the tasks of the three phases of a job, and
`live_objects.py` the objects that they need.
"""

import functools
from collections.abc import Set

from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.api.records import Commit, JobRecord
from coded_kmeans.api.requests import Segment
from coded_kmeans.api.tasks import AssignTask, JobTask
from coded_kmeans.coordinator.state.catalog import TaskResult
from coded_kmeans.coordinator.state.iterations import JobIterations
from coded_kmeans.coordinator.state.job_records import JobRecords
from coded_kmeans.coordinator.state.live_objects import LiveObject, describe_segment, list_live_objects
from coded_kmeans.coordinator.state.ready_task import ReadyTask
from coded_kmeans.coordinator.state.start import JobStart, create_ready_task
from coded_kmeans.coordinator.state.uploads.validation_tasks import (
    ValidationTasks,
    build_validation_tasks,
    iterate_ready_validations,
)

__all__ = ["JobProgress", "LiveObject", "ReadyTask", "can_copy_batches"]


class JobProgress(JobRecords):
    @functools.cached_property
    def start(self) -> JobStart:
        return JobStart(
            self.job,
            self.layout,
            self.cluster.group_count,
            self.manifests,
            self.batches,
            self.results,
            self.release_size,
        )

    @functools.cached_property
    def validation_tasks(self) -> ValidationTasks:
        return build_validation_tasks(self)

    @functools.cached_property
    def ready_tasks(self) -> list[ReadyTask]:
        """The tasks that have no result and whose inputs exist."""
        if self.has_replaced_shape:
            return []
        tasks = [create_ready_task(self.layout.group, each) for each in self.start.iterate_tasks()]
        if self.job.state != "running":
            return [*tasks, *iterate_ready_validations(self, self.validation_tasks)]
        tasks += JobIterations(self, self.start).iterate_tasks()
        return [task for task in tasks if task.key not in self.results]

    @functools.cached_property
    def early_batches(self) -> list[ReadyTask]:
        """The batches of each group's next pass, without their centers."""
        tasks = JobIterations(self, self.start).iterate_early_batches() if self.job.state == "running" else ()
        return [task for task in tasks if task.key not in self.results]

    @functools.cached_property
    def speculative_tasks(self) -> list[ReadyTask]:
        """The batches of the first pass that may run before the cutoff, and have no result."""
        tasks = JobIterations(self, self.start).iterate_speculative_batches() if self.job.accepts_uploads else ()
        return [task for task in tasks if task.key not in self.results]

    @functools.cached_property
    def next_commit(self) -> Commit | None:
        return JobIterations(self, self.start).build_next_commit() if self.job.state == "running" else None

    @functools.cached_property
    def live_objects(self) -> dict[str, LiveObject]:
        return list_live_objects(self, self.start, self.validation_tasks)

    def describe_segment(self, segment: Segment) -> LiveObject:
        return describe_segment(self, segment)

    def list_input_sequences(self, task: JobTask) -> tuple[int, ...]:
        """Return the `sequence` of each upload that has rows in the batch of `task`, or of all for another task."""
        names = set(task.inputs)
        return tuple(
            manifest.sequence
            for manifest in self.manifests
            if not isinstance(task, AssignTask) or any(segment.object_name in names for segment in manifest.segments)
        )

    def list_irreplaceable_inputs(self) -> list[str]:
        """Return the objects from which all results of the remaining iterations can be computed."""
        centers = (
            self.commits[-1].centers + self.commits[-1].releases[:1]
            if self.commits
            else self.start.list_irreplaceable_inputs()
        )
        segments = (segment.object_name for manifest in self.manifests for segment in manifest.segments)
        return [*centers, *filter(None, [self.start.get_history_copy()]), *segments]

    def list_unusable_results(self, lost_names: Set[str]) -> list[TaskResult]:
        """Return the results whose tasks must run again."""
        lost_ids = {name.rpartition("-")[2] for name in lost_names}
        return [each for each in self.results.values() if each.attempt_id in lost_ids]


def can_copy_batches(cluster: ClusterConfig, job: JobRecord) -> bool:
    """With E = 0 the rows may be unvalidated, and a transfer would turn inconsistent shares into consistent ones."""
    return cluster.group_count > 1 and job.surplus_count > 0
