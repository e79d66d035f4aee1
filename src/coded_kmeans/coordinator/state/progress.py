"""What a job needs next, as a pure function of its records.

Pass `p` labels the rows under centers `C_p`. With `c` iterations committed, the totals of pass `c` are gathered in the
home group, which computes `C_(c+1)` and scatters it. Pass `c + 1` follows, and then commit `c + 1`.
`start.py` has the tasks that make `C_0`.

A batch that has a copy is ready in two groups. The first result counts, and its outputs stay in the group that made it.
"""

import functools
from collections import Counter
from collections.abc import Iterator, Set
from dataclasses import dataclass, field
from typing import Literal

from msgspec.structs import replace

from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.api.objects import ObjectKind, compute_token, format_object_name
from coded_kmeans.api.records import Batch, Commit, JobRecord, Manifest, format_manifest_name, list_batches
from coded_kmeans.api.requests import Segment, TaskKind
from coded_kmeans.api.tasks import AssignTask, JobTask, TransferPart, TransferTask, UpdateTask, ValidateTask
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coordinator.state.catalog import BatchCopy, TaskKey, TaskResult
from coded_kmeans.coordinator.state.start import HOME_GROUP_INDEX, JobStart
from coded_kmeans.coordinator.state.uploads.manifest_index import ManifestIndex
from coded_kmeans.coordinator.state.uploads.segments import iterate_segment_prefixes
from coded_kmeans.coordinator.state.uploads.staging import Staging
from coded_kmeans.lloyd.layout import ObjectFormat, ShareKind, ShareLayout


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


@dataclass(frozen=True)
class LiveObject:
    """An object that every worker of a group should hold."""

    group_index: int
    format: ObjectFormat
    surplus_count: int


@dataclass(frozen=True)
class JobProgress:
    cluster: ClusterConfig
    job: JobRecord
    revision: int
    manifests: tuple[Manifest, ...]
    commits: tuple[Commit, ...]
    results: dict[TaskKey, TaskResult]
    """Of the committed pass and the next one, or of the validations while the job is open."""
    stagings: tuple[Staging, ...] = ()
    """Oldest first."""
    partial_index: ManifestIndex = field(default_factory=ManifestIndex)
    """Of a prefix of `manifests`."""
    copies: dict[int, BatchCopy] = field(default_factory=dict)
    """By batch index."""

    @functools.cached_property
    def index(self) -> ManifestIndex:
        return self.partial_index.add_manifests(self.manifests[len(self.partial_index.by_name) :])

    @functools.cached_property
    def active_stagings(self) -> list[Staging]:
        """The unfinished uploads that can still become part of the job."""
        states = ("validating",) if self.job.is_closed else ("validating", "storing")
        return [each for each in self.stagings if each.state in states and self.job.state == "open"]

    @functools.cached_property
    def validating_stagings(self) -> list[Staging]:
        return [each for each in self.active_stagings if each.state == "validating"]

    @functools.cached_property
    def finished_validations(self) -> frozenset[int]:
        return frozenset(key.number for key in self.results if key.kind == "validate")

    @functools.cached_property
    def validation_tasks(self) -> dict[int, tuple[int, ValidateTask]]:
        """The group index and the task of each validation, by its number."""
        tasks = {}
        for staging in self.validating_stagings:
            segments = staging.list_validated_segments(self.layout)
            for validation in staging.validations:
                indexes = validation.segment_indexes
                task = ValidateTask(
                    self.job.parameters,
                    tuple(
                        staging.format_staged_name(self.layout, each, staging.encoding_ids[each]) for each in indexes
                    ),
                    tuple(segments[index].row_count for index in indexes),
                    tuple(segments[index].object_name for index in indexes),
                )
                tasks[validation.number] = segments[indexes[0]].group_index, task
        return tasks

    @functools.cached_property
    def row_counts(self) -> Counter[tuple[str, int]]:
        """By holder and group index, the unfinished uploads included."""
        counts = self.index.row_counts.copy()
        for staging in self.active_stagings:
            for group_index, row_count in staging.segments:
                counts[staging.holder, group_index] += row_count
        return counts

    @property
    def column_digest(self) -> str | None:
        """That of the uploads or, before the first table, of the job that the centers come from."""
        return self.index.column_digest or (self.job.warm_start.column_digest if self.job.warm_start else None)

    def find_manifest(self, holder: str, name: str) -> Manifest | None:
        return self.index.by_name.get((holder, name))

    def find_staging(self, holder: str, name: str) -> Staging | None:
        return next((each for each in self.active_stagings if (each.holder, each.upload.name) == (holder, name)), None)

    def describe_segment(self, segment: Segment) -> LiveObject:
        segment_format = self.layout.get_format("rows", self.layout.count_blocks(segment.row_count))
        return LiveObject(segment.group_index, segment_format, self.job.surplus_count)

    @functools.cached_property
    def batches(self) -> list[Batch]:
        return list_batches(self.job, self.manifests, self.cluster)

    @functools.cached_property
    def manifest_names(self) -> frozenset[str]:
        """Includes those of withdrawn uploads, whose copies remain on the workers."""
        uploads = self.manifests + self.job.withdrawals
        return frozenset(format_manifest_name(self.job.job_id, upload) for upload in uploads)

    @functools.cached_property
    def withdrawn_prefixes(self) -> frozenset[str]:
        """The object names of the withdrawn segments, without the trailing encoding id."""
        job = self.job
        return frozenset(
            prefix
            for each in job.withdrawals
            for prefix in iterate_segment_prefixes(
                job.job_id,
                self.layout,
                job.segment_row_count,
                each.holder,
                each.upload_id,
                each.fingerprint,
                each.row_count,
            )
        )

    @functools.cached_property
    def layout(self) -> ShareLayout:
        return self.job.get_layout(self.cluster)

    @functools.cached_property
    def start(self) -> JobStart:
        return JobStart(self.job, self.layout, self.cluster.group_count, self.manifests, self.batches, self.results)

    def _get_output(self, pass_index: int, kind: TaskKind, number: int, object_kind: ObjectKind) -> str | None:
        result = self.results.get(TaskKey(self.job.job_id, pass_index, kind, number))
        if result is None or _lacks_release(result):
            return None
        return format_object_name(self.job.job_id, object_kind, result.attempt_id)

    def _get_centers(self, pass_index: int, group_index: int) -> str | None:
        if pass_index == self.job.committed_iteration:
            return self.commits[-1].centers[group_index] if self.commits else self.start.get_centers(group_index)
        return self._get_update_output(group_index, "centers")

    def _get_update_output(self, group_index: int, object_kind: ObjectKind) -> str | None:
        """Return the group's copy of an output of the update that follows the committed pass."""
        kind: TaskKind = "update" if group_index == HOME_GROUP_INDEX else "scatter"
        return self._get_output(self.job.committed_iteration, kind, group_index, object_kind)

    def _list_update_parts(self) -> tuple[TransferPart, ...]:
        """Return the stored outputs of the home group's update."""
        kinds: tuple[Literal["centers", "release"], ...] = ("centers", "release")
        names = [self._get_update_output(HOME_GROUP_INDEX, kind) for kind in kinds]
        return tuple(TransferPart(kind, (name,)) for kind, name in zip(kinds, names, strict=True) if name)

    def get_batch_groups(self, batch: Batch) -> tuple[int, ...]:
        """Return the indexes of the groups that hold the rows of `batch`."""
        copy = self.copies.get(batch.index)
        return (batch.group_index, copy.group_index) if copy else (batch.group_index,)

    def find_batch_result(self, pass_index: int, batch: Batch) -> TaskResult | None:
        return self.results.get(TaskKey(self.job.job_id, pass_index, "assign", batch.index))

    def _get_batch_totals(self, group_index: int) -> dict[int, str | None]:
        """Return by batch index the totals that the group has computed, and None for those that it still may."""
        pass_index, totals = self.job.committed_iteration, {}
        for batch in self.batches:
            result = self.find_batch_result(pass_index, batch)
            if group_index in ((result.group_index,) if result else self.get_batch_groups(batch)):
                totals[batch.index] = self._get_output(pass_index, "assign", batch.index, "totals")
        return totals

    def _compute_gather_number(self, group_index: int, batch_indexes: list[int]) -> int:
        """A batch whose result was lost may run again in another group. No earlier gather must then be used."""
        if batch_indexes == [batch.index for batch in self.batches if batch.group_index == group_index]:
            return group_index
        return self.cluster.group_count + int(compute_token(group_index, *batch_indexes)[:15], 16)

    def _order_batches(self) -> Iterator[tuple[Batch, BatchCopy | None]]:
        """Batches without a copy come first. The two groups then take the others from opposite ends."""
        yield from ((batch, None) for batch in sorted(self.batches, key=lambda batch: batch.index in self.copies))
        yield from ((self.batches[index], self.copies[index]) for index in sorted(self.copies, reverse=True))

    def _iterate_assignments(self, pass_index: int) -> Iterator[ReadyTask]:
        parameters = self.job.parameters
        for batch, copy in self._order_batches():
            group_index, segments = (
                (copy.group_index, (copy.object_name,)) if copy else (batch.group_index, batch.object_names)
            )
            if centers := self._get_centers(pass_index, group_index):
                needs_labels, needs_totals = pass_index > 0, pass_index < parameters.iteration_count
                task = AssignTask(parameters, segments, batch.block_count, centers, needs_labels, needs_totals)
                key = TaskKey(self.job.job_id, pass_index, "assign", batch.index)
                is_shared, size = batch.index in self.copies, min(batch.block_count / self.job.batch_block_limit, 1)
                yield ReadyTask(key, group_index, self.layout.group, task, batch.row_count, is_shared, bool(copy), size)

    def _iterate_update_tasks(self) -> Iterator[ReadyTask]:
        job, pass_index = self.job, self.job.committed_iteration
        home_totals = list(self._get_batch_totals(HOME_GROUP_INDEX).values())
        for group_index in range(HOME_GROUP_INDEX + 1, self.cluster.group_count):
            if totals := self._get_batch_totals(group_index):
                number = self._compute_gather_number(group_index, list(totals))
                inputs = _require_all(list(totals.values()))
                home_totals.append(self._get_output(pass_index, "gather", number, "totals") if inputs else None)
                if inputs:
                    gather = TransferTask(job.parameters, (TransferPart("totals", inputs),), HOME_GROUP_INDEX)
                    yield ReadyTask(
                        TaskKey(job.job_id, pass_index, "gather", number), group_index, self.layout.group, gather
                    )
            if parts := self._list_update_parts():
                scatter = TransferTask(job.parameters, parts, group_index)
                yield ReadyTask(
                    TaskKey(job.job_id, pass_index, "scatter", group_index),
                    HOME_GROUP_INDEX,
                    self.layout.group,
                    scatter,
                )
        if (inputs := _require_all(home_totals)) and (centers := self._get_centers(pass_index, HOME_GROUP_INDEX)):
            release = next(iter(self.commits[-1].releases), None) if self.commits else self.start.get_release()
            release_size = job.parameters.get_release_size(len({manifest.holder for manifest in self.manifests}))
            flags_all_centers = not self.commits and self.start.flags_all_centers(release_size)
            update = UpdateTask(
                job.parameters, job.row_count, inputs, centers, release, release_size, flags_all_centers
            )
            yield ReadyTask(
                TaskKey(job.job_id, pass_index, "update", HOME_GROUP_INDEX), HOME_GROUP_INDEX, self.layout.group, update
            )

    def _iterate_validations(self) -> Iterator[ReadyTask]:
        for staging in self.validating_stagings:
            for validation in staging.validations:
                if validation.number not in self.finished_validations:
                    key, (group_index, task) = (
                        staging.get_task_key(validation),
                        self.validation_tasks[validation.number],
                    )
                    yield ReadyTask(key, group_index, self.layout.group, task, slot_fraction=validation.slot_fraction)

    @functools.cached_property
    def ready_tasks(self) -> list[ReadyTask]:
        """The tasks that have no result and whose inputs exist."""
        tasks = [ReadyTask(key, index, self.layout.group, task) for key, index, task in self.start.iterate_tasks()]
        if self.job.state != "running":
            return [*tasks, *self._iterate_validations()]
        committed = self.job.committed_iteration
        tasks += [*self._iterate_assignments(committed), *self._iterate_update_tasks()]
        return [task for task in [*tasks, *self._iterate_assignments(committed + 1)] if task.key not in self.results]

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
        return [*centers, *(segment.object_name for manifest in self.manifests for segment in manifest.segments)]

    def list_unusable_results(self, lost_names: Set[str]) -> list[TaskResult]:
        """Return the results whose tasks must run again."""
        lost_ids = {name.rpartition("-")[2] for name in lost_names}
        return [each for each in self.results.values() if _lacks_release(each) or each.attempt_id in lost_ids]

    def build_next_commit(self) -> Commit | None:
        iteration = self.job.committed_iteration + 1
        centers = _require_all([self._get_centers(iteration, index) for index in range(self.cluster.group_count)])
        labels = _require_all([self._get_output(iteration, "assign", batch.index, "labels") for batch in self.batches])
        releases = _require_all([self._get_update_output(index, "release") for index in range(len(centers))])
        if not (centers and labels and releases):
            return None
        results = [self.find_batch_result(iteration, batch) for batch in self.batches]
        return Commit(iteration, centers, labels, releases, tuple(each.group_index for each in results if each))

    def locate_labels(self, holder: str, iteration: int) -> dict[str, tuple[Segment, ...]]:
        """Return the segments of each upload of `holder`, with the group that holds their labels of `iteration`."""
        commit = self.commits[iteration - 1]
        groups = {name: commit.get_label_group(batch) for batch in self.batches for name in batch.object_names}
        return {
            manifest.name: tuple(replace(each, group_index=groups[each.object_name]) for each in manifest.segments)
            for manifest in self.manifests
            if manifest.holder == holder
        }

    @property
    def completed_row_passes(self) -> int:
        committed = self.job.committed_iteration
        if self.job.state == "succeeded":
            return (committed + 1) * self.job.row_count
        return committed * self.job.row_count + sum(result.row_count for result in self.results.values())

    @functools.cached_property
    def live_objects(self) -> dict[str, LiveObject]:
        """The committed results and, unless the job has succeeded, the inputs of its remaining tasks."""
        job = self.job
        objects: dict[str, LiveObject] = {}

        def add_object(name: str, group_index: int, kind: ShareKind, block_count: int = 1) -> None:
            objects[name] = LiveObject(group_index, self.layout.get_format(kind, block_count), job.surplus_count)

        for commit in self.commits:
            for group_index, name in enumerate(commit.centers):
                add_object(name, group_index, "centers")
            for group_index, name in enumerate(commit.releases):
                add_object(name, group_index, "release")
            for name, batch in zip(commit.labels, self.batches, strict=True):
                add_object(name, commit.get_label_group(batch), "labels", batch.block_count)
        if job.state == "succeeded":
            return objects
        objects |= {
            name: LiveObject(index, object_format, job.surplus_count)
            for name, index, object_format in self.start.iterate_objects()
            if name
        }
        segments = [segment for manifest in self.manifests for segment in manifest.segments]
        for number in self.finished_validations & self.validation_tasks.keys():
            group_index, task = self.validation_tasks[number]
            segments += [
                Segment(name, group_index, count) for name, count in zip(task.outputs, task.row_counts, strict=True)
            ]
        objects |= {segment.object_name: self.describe_segment(segment) for segment in segments}
        for index, copy in self.copies.items():
            add_object(copy.object_name, copy.group_index, "rows", self.batches[index].block_count)
        for (_, pass_index, kind, number), result in self.results.items():
            if kind not in ("assign", "gather", "update", "scatter") or _lacks_release(result):
                continue
            format_name = functools.partial(format_object_name, job.job_id, suffix=result.attempt_id)
            if kind in ("update", "scatter"):
                add_object(format_name("centers"), number, "centers")
                add_object(format_name("release"), number, "release")
            elif pass_index < job.parameters.iteration_count:
                add_object(
                    format_name("totals"), HOME_GROUP_INDEX if kind == "gather" else result.group_index, "totals"
                )
            if kind == "assign" and pass_index:
                add_object(format_name("labels"), result.group_index, "labels", self.batches[number].block_count)
        return objects


def can_copy_batches(cluster: ClusterConfig, job: JobRecord) -> bool:
    """With E = 0 the rows may be unvalidated, and a transfer would turn inconsistent shares into consistent ones."""
    return cluster.group_count > 1 and job.surplus_count > 0


def _lacks_release(result: TaskResult) -> bool:
    return result.key.kind in ("update", "scatter") and not result.has_release


def _require_all(names: list[str | None]) -> tuple[str, ...]:
    """Return `names`, or nothing if one is missing."""
    return tuple(filter(None, names)) if all(names) else ()
