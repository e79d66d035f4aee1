"""The tasks that give a job its initial centers, as a pure function of its records.

Centers from a file are in every group before the job exists. Otherwise the home group obtains them: it copies another
job's while the job is open, or runs k-means++ after the seal. A `start` transfer then takes them to each other group.

k-means++ has one `sample` task per batch. Each `seed` task has the number of centers that exist after it: task 0 packs
the sample, and the others continue from the latest stored state. All have pass index 0, and can be recomputed.

A warm start whose source has stored its counts samples and packs likewise, and then runs one `reseed` task.
"""

import functools
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from coded_kmeans.api.objects import ObjectKind, format_object_name
from coded_kmeans.api.records import Batch, JobRecord, Manifest
from coded_kmeans.api.requests import TaskKind
from coded_kmeans.api.tasks import (
    CopyTask,
    JobTask,
    PackTask,
    ReseedTask,
    SampleTask,
    SeedTask,
    TransferPart,
    TransferTask,
)
from coded_kmeans.coordinator.state.catalog import TaskKey, TaskResult
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd.layout import ObjectFormat, ShareKind, ShareLayout
from coded_kmeans.lloyd.release import keeps_source_flags
from coded_kmeans.lloyd.seeding.plan import SeedingPlan, choose_sampled_rows
from coded_kmeans.lloyd.seeding.rounds import get_sample_format, get_state_format
from coded_kmeans.planning.seeding import choose_round_count

HOME_GROUP_INDEX = 0


class PlacedTask(NamedTuple):
    key: TaskKey
    group_index: int
    task: JobTask


class _Sample(NamedTuple):
    tasks: dict[int, SampleTask]
    """By batch index. A batch may have no sampled row."""
    ranges: tuple[tuple[int, int], ...]
    """As in PackTask."""
    plan: SeedingPlan


@dataclass(frozen=True)
class JobStart:
    job: JobRecord
    layout: ShareLayout
    group_count: int
    manifests: Sequence[Manifest]
    batches: Sequence[Batch]
    results: Mapping[TaskKey, TaskResult]
    release_size: int

    @property
    def _is_reseeding(self) -> bool:
        return bool(self.job.warm_start and self.job.warm_start.counts)

    def _get_output(self, kind: TaskKind, number: int, object_kind: ObjectKind) -> str | None:
        result = self.results.get(TaskKey(self.job.job_id, 0, kind, number))
        return format_object_name(self.job.job_id, object_kind, result.attempt_id) if result else None

    def get_centers(self, group_index: int) -> str | None:
        """Return the group's object of the initial centers, once it exists."""
        if self.job.initial_centers:
            return self.job.initial_centers[group_index]
        if group_index != HOME_GROUP_INDEX:
            return self._get_output("start", group_index, "centers")
        if self._is_reseeding:
            return self._get_output("reseed", 0, "centers")
        return self._list_copies().get("centers") or self._get_output(
            "seed", self.job.parameters.cluster_count, "centers"
        )

    def _list_copies(self) -> dict[ShareKind, str]:
        """Return the objects that the job has copied from its source."""
        if not (source := self.job.warm_start) or not source.copy_id:
            return {}
        names: dict[ShareKind, str | None] = {
            "centers": source.centers,
            "release": source.release,
            "counts": source.counts,
        }
        return {kind: format_object_name(self.job.job_id, kind, source.copy_id) for kind in names if names[kind]}

    def get_flags(self) -> tuple[str | None, bool]:
        """Return `UpdateTask.release` and `flags_all_centers` for the initial centers, once they exist."""
        if self._is_reseeding:
            return self._get_output("reseed", 0, "release"), False
        return self._list_copies().get("release"), self._flags_all_centers()

    def _flags_all_centers(self) -> bool:
        """The centers of k-means++ are records (leak), and those of a file are not."""
        if not (source := self.job.warm_start):
            return not self.job.initial_centers
        holders = (manifest.holder for manifest in self.manifests)
        return not keeps_source_flags(self.release_size, source.release_size, holders, source.holders)

    def _count_chosen_centers(self) -> int:
        return max((key.number for key in self.results if key.kind == "seed"), default=0)

    def get_seeding_progress(self) -> int | None:
        """Return how many centers k-means++ has chosen, or None unless it is running."""
        job = self.job
        is_seeding = job.state == "running" and not job.committed_iteration and job.start == "k-means++"
        return self._count_chosen_centers() if is_seeding and not self.get_centers(HOME_GROUP_INDEX) else None

    def list_irreplaceable_inputs(self) -> tuple[str, ...]:
        return self.job.initial_centers or tuple(self._list_copies().values())

    @functools.cached_property
    def _uploads(self) -> list[Manifest]:
        return sorted(self.manifests, key=lambda each: (each.row_count, each.holder, each.name))

    @functools.cached_property
    def _sample(self) -> _Sample:
        job, segment_rows = self.job, {}
        for upload in self._uploads:
            indexes = choose_sampled_rows(job.parameters, upload.row_count, job.row_count, self._is_reseeding)
            starts = np.cumsum([0, *(segment.row_count for segment in upload.segments)])
            parts = np.split(indexes, np.searchsorted(indexes, starts[1:-1]))
            for segment, start, part in zip(upload.segments, starts, parts, strict=False):
                if len(part):
                    segment_rows[segment.object_name] = part - start
        tasks, ranges, row_count = {}, {}, 0
        for batch in self.batches:
            names, rows, block_count = [], [], 0
            for name, count in zip(batch.object_names, batch.block_counts, strict=True):
                if name in segment_rows:
                    names.append(name)
                    rows += (segment_rows[name] + block_count * self.layout.group.block_row_count).tolist()
                    block_count += count
                    ranges[name] = row_count, (row_count := row_count + len(segment_rows[name]))
            if names:
                receiver = None if batch.group_index == HOME_GROUP_INDEX else HOME_GROUP_INDEX
                tasks[batch.index] = SampleTask(job.parameters, tuple(names), block_count, tuple(rows), receiver)
        return _Sample(tasks, tuple(map(ranges.__getitem__, segment_rows)), SeedingPlan(job.parameters, row_count))

    def _create_task(
        self, kind: TaskKind, number: int, task: JobTask, group_index: int = HOME_GROUP_INDEX
    ) -> PlacedTask:
        return PlacedTask(TaskKey(self.job.job_id, 0, kind, number), group_index, task)

    def _create_seed_task(self, packed: str) -> PlacedTask:
        job, plan, first = self.job, self._sample.plan, self._count_chosen_centers()
        end = min(first + choose_round_count(self.layout, plan, job.batch_block_limit), job.parameters.cluster_count)
        state = self._get_output("seed", first, "seeding") if first else None
        return self._create_task("seed", end, SeedTask(job.parameters, plan.row_count, packed, state, first, end))

    def _create_reseed_task(self, packed: str) -> PlacedTask:
        copies, row_count = self._list_copies(), self._sample.plan.row_count
        flags = copies.get("release"), self._flags_all_centers()
        task = ReseedTask(self.job.parameters, row_count, packed, copies["centers"], copies["counts"], *flags)
        return self._create_task("reseed", 0, task)

    def _iterate_seeding_tasks(self) -> Iterator[PlacedTask]:
        job, sample = self.job, self._sample
        if packed := self._get_output("seed", 0, "sample"):
            yield self._create_reseed_task(packed) if self._is_reseeding else self._create_seed_task(packed)
            return
        for index, task in sample.tasks.items():
            yield self._create_task("sample", index, task, self.batches[index].group_index)
        names = tuple(filter(None, (self._get_output("sample", index, "sample") for index in sample.tasks)))
        if len(names) == len(sample.tasks):
            row_counts = tuple(upload.row_count for upload in self._uploads)
            packing = PackTask(job.parameters, names, sample.ranges, row_counts, self._is_reseeding)
            yield self._create_task("seed", 0, packing)

    def iterate_tasks(self) -> Iterator[PlacedTask]:
        """Yield the tasks whose inputs exist. Some may have a result already."""
        job, source = self.job, self.job.warm_start
        if source and job.is_copying_centers:
            yield self._create_task("copy", 0, CopyTask(job.parameters, source.centers, source.release, source.counts))
        elif job.state != "running" or job.committed_iteration or job.initial_centers:
            return
        elif centers := self.get_centers(HOME_GROUP_INDEX):
            for index in range(HOME_GROUP_INDEX + 1, self.group_count):
                transfer = TransferTask(job.parameters, (TransferPart("centers", (centers,)),), index)
                yield self._create_task("start", index, transfer)
        else:
            yield from self._iterate_seeding_tasks()

    def iterate_objects(self) -> Iterator[tuple[str | None, int, ObjectFormat]]:
        """Yield the name, the group index and the format of each needed object. One that does not exist has no name."""
        job, group = self.job, self.layout.group
        for index in range(self.group_count):
            yield self.get_centers(index), index, self.layout.get_format("centers")
        yield from (
            (name, HOME_GROUP_INDEX, self.layout.get_format(kind)) for kind, name in self._list_copies().items()
        )
        yield self._get_output("reseed", 0, "release"), HOME_GROUP_INDEX, self.layout.get_format("release")
        for _, _, kind, number in () if self.get_centers(HOME_GROUP_INDEX) else self.results:
            if kind == "sample":
                shape = job.parameters.feature_count, len(self._sample.tasks[number].row_indexes)
                yield self._get_output(kind, number, "sample"), HOME_GROUP_INDEX, ObjectFormat(PRIME_FIELD, shape)
            elif kind == "seed" and not number:
                yield self._get_output(kind, 0, "sample"), HOME_GROUP_INDEX, get_sample_format(group, self._sample.plan)
            elif kind == "seed":
                state_format = get_state_format(group, self._sample.plan, number)
                yield self._get_output(kind, number, "seeding"), HOME_GROUP_INDEX, state_format
