"""The tasks that give a job its initial centers, as a pure function of its records.

Centers from a file are in every group before the job exists. Otherwise the home group obtains them: it copies another
job's while the job is open, or runs k-means++ after the seal. A `start` transfer then takes them to each other group.

k-means++ has one `sample` task per batch, followed by `order` and `pack` tasks. Each `seed` task continues from the
latest stored state, and has the number of points in its own: first the k seed points, and then their k centers. All
have pass index 0, and can be recomputed. If a round does not fit the memory, `trial` tasks run its first trials.
Likewise, `compare` tasks precede an `order` task. sample_results.py divides the tasks up to `pack` into parts.

A warm start gets its seed points from `reseed` task 0 instead. Earlier `reseed` tasks have their `end_step` as their
number. In seeding version 1, the seed points are the centers. From version 3, the last task of a warm start also
stores the job's fallback centers. Those of any other job are its initial centers.
"""

import functools
import itertools
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from coded_kmeans.api.objects import ObjectKind, format_object_name
from coded_kmeans.api.records import Batch, JobRecord, Manifest
from coded_kmeans.api.requests import StartProgress, TaskKind
from coded_kmeans.api.tasks import (
    CopyTask,
    HistoryUpdate,
    JobTask,
    PerturbTask,
    ReseedTask,
    SampleTask,
    SeedTask,
    TransferPart,
    TransferTask,
)
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coordinator.state.catalog import TaskKey, TaskResult
from coded_kmeans.coordinator.state.ready_task import PlacedTask, ReadyTask
from coded_kmeans.coordinator.state.sample_results import SampleResults, decode_units
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd.layout import ObjectFormat, ShareKind, ShareLayout
from coded_kmeans.lloyd.release import (
    choose_large_cluster_size,
    choose_minimum_source_count,
    choose_release_rule,
    keeps_source_flags,
    projects_flagged_centers,
)
from coded_kmeans.lloyd.seeding.plan import SeedingPlan, choose_sampled_rows, count_omitted_uploads, count_sampled_rows
from coded_kmeans.lloyd.seeding.reseeding import get_reseeding_format
from coded_kmeans.lloyd.seeding.rounds import get_state_format
from coded_kmeans.planning.sample_parts import DivisibleTask, count_units, get_output_shape
from coded_kmeans.planning.sample_tasks import SampleTasks
from coded_kmeans.planning.seeding import (
    COPIED_KINDS,
    MaskedTask,
    choose_masks,
    choose_perturbed_center_count,
    choose_round_count,
    choose_trial_count,
    list_reseeding_splits,
)

HOME_GROUP_INDEX = 0


def create_ready_task(group: GroupParameters, placed: PlacedTask, fraction: float = 1.0) -> ReadyTask:
    """A part runs under the key of the whole task, and its result has its own."""
    part = placed.select_part(fraction) if placed.select_part and fraction < 1 else placed
    select_part = functools.partial(create_ready_task, group, placed) if placed.select_part else None
    return ReadyTask(
        placed.key,
        part.group_index,
        group,
        part.task,
        slot_fraction=fraction,
        result_key=part.key,
        select_part=select_part,
    )


def _scale_count(count: int, fraction: float) -> int:
    return max(int(fraction * count), 1)


class _Sample(NamedTuple):
    tasks: dict[int, SampleTask]
    """By batch index. A batch may have no sampled row."""
    later_tasks: SampleTasks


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
        return bool(self.job.warm_start and (self.job.warm_start.counts or self._is_perturbing))

    @property
    def _is_perturbing(self) -> bool:
        return self.job.parameters.seeding_version > 1

    def _get_output(self, kind: TaskKind, number: int, object_kind: ObjectKind) -> str | None:
        result = self.results.get(TaskKey(self.job.job_id, 0, kind, number))
        return format_object_name(self.job.job_id, object_kind, result.attempt_id) if result else None

    def get_centers(self, group_index: int) -> str | None:
        """Return the group's object of the initial centers, once it exists."""
        if self.job.initial_centers:
            return self.job.initial_centers[group_index]
        if group_index != HOME_GROUP_INDEX:
            return self._get_output("start", group_index, "centers")
        if self._is_perturbing:
            has_flags = not self._is_reseeding or self._get_output("reseed", 0, "release")
            return self._get_output("seed", 2 * self.job.parameters.cluster_count, "centers") if has_flags else None
        if self._is_reseeding:
            return self._get_output("reseed", 0, "centers")
        return self._list_copies().get("centers") or self._get_output(
            "seed", self.job.parameters.cluster_count, "centers"
        )

    def _list_copies(self) -> dict[ShareKind, str]:
        """Return the objects that the job has copied from its source."""
        if not (source := self.job.warm_start) or not source.copy_id:
            return {}
        names = zip(COPIED_KINDS, source.object_names, strict=True)
        return {kind: format_object_name(self.job.job_id, kind, source.copy_id) for kind, name in names if name}

    @functools.cached_property
    def _tested_holders(self) -> list[str]:
        """Those whose power sums the totals of the final update have, sorted."""
        parameters, holders = self.job.parameters, sorted({manifest.holder for manifest in self.manifests})
        rule = choose_release_rule(parameters, len(holders), parameters.iteration_count)
        return holders if rule.holder_count and parameters.has_release_history else []

    @property
    def _source_history_holders(self) -> tuple[str, ...]:
        return self.job.warm_start.history_holders if self.job.warm_start else ()

    @functools.cached_property
    def history_holders(self) -> tuple[str, ...]:
        """Those of the sealed job's release history, sorted. It keeps a holder that is absent from this job."""
        return tuple(sorted({*self._tested_holders, *self._source_history_holders}))

    def get_history_copy(self) -> str | None:
        """Return the copy of the source's release history. Unlike the other copies, it serves the final update."""
        return self._list_copies().get("history")

    def plan_history_update(self, partial_history: str | None) -> HistoryUpdate | None:
        """Return that of the final update, or of its part that follows the one with the output `partial_history`."""
        if not (indexes := {holder: index for index, holder in enumerate(self.history_holders)}):
            return None
        previous_holders = self.history_holders if partial_history else self._source_history_holders
        job_indexes, previous_indexes = (
            tuple(indexes[holder] for holder in each) for each in (self._tested_holders, previous_holders)
        )
        return HistoryUpdate(len(indexes), job_indexes, partial_history or self.get_history_copy(), previous_indexes)

    def get_fallback(self) -> str | None:
        """Return the home group's object of the job's fallback centers, once it exists. Each commit names it too."""
        if not self.job.parameters.has_fallback_centers:
            return None
        if self.job.warm_start:
            return self._get_output("seed", 2 * self.job.parameters.cluster_count, "fallback")
        return self.get_centers(HOME_GROUP_INDEX)

    def _perturbs_fallback(self) -> bool:
        """A file's centers may be rows, which only the holders of the earlier jobs could estimate (leak)."""
        if not (source := self.job.warm_start) or not source.fallback:
            return True
        return source.is_fallback_from_file and any(each.holder not in source.holders for each in self.manifests)

    def is_fallback_from_file(self) -> bool:
        """Return whether the fallback centers of the sealed job may include unperturbed centers of a file."""
        if source := self.job.warm_start:
            return source.is_fallback_from_file and not self._perturbs_fallback()
        return self.job.start == "file"

    def get_flags(self) -> tuple[str | None, bool]:
        """Return `UpdateTask.release` and `flags_all_centers` for the initial centers, once they exist."""
        release = self._get_output("reseed", 0, "release") if self._is_reseeding else self._list_copies().get("release")
        return release, self._flags_all_centers()

    def _flags_all_centers(self) -> bool:
        """The centers of k-means++ have not passed the release rule (leak). Those of a file need not."""
        if not (source := self.job.warm_start):
            return not self.job.initial_centers
        holders = (manifest.holder for manifest in self.manifests)
        return not keeps_source_flags(self.release_size, source.release_size, holders, source.holders)

    def _choose_minimum_source_count(self) -> int:
        if not (source := self.job.warm_start) or not self._is_perturbing:
            return 0
        holders = (manifest.holder for manifest in self.manifests)
        return choose_minimum_source_count(source.release_size, source.minimum_cluster_size, holders, source.holders)

    def _projects_centers(self) -> bool:
        source, holders = self.job.warm_start, (manifest.holder for manifest in self.manifests)
        if not source or not self._perturbs_fallback():
            return False
        return projects_flagged_centers(self.job.parameters, holders, source.holders)

    def _choose_large_cluster_size(self) -> int:
        source = self.job.warm_start
        return choose_large_cluster_size(source.release_size, source.minimum_cluster_size) if source else 0

    def _count_chosen_centers(self) -> int:
        return max((key.number for key in self.results if key.kind == "seed"), default=0)

    def get_seeding_progress(self) -> int | None:
        """Return how many centers k-means++ has chosen, or None unless it is running."""
        job = self.job
        is_seeding = job.state == "running" and not job.committed_iteration and job.start == "k-means++"
        chosen_count = min(self._count_chosen_centers(), job.parameters.cluster_count)
        return chosen_count if is_seeding and not self.get_centers(HOME_GROUP_INDEX) else None

    def describe_progress(self) -> StartProgress | None:
        job, cluster_count = self.job, self.job.parameters.cluster_count
        if job.state != "running" or job.committed_iteration or self.get_centers(HOME_GROUP_INDEX):
            return None
        if not self._list_outputs("pack"):
            outputs = [names for kind in self._sample_task_shapes for names in self._list_outputs_by_task(kind)]
            return StartProgress("sampling", sum(map(bool, outputs)), len(outputs))
        if self._is_reseeding and not self._get_output("reseed", 0, "release"):
            return StartProgress("reseeding", self._count_reseeding_steps(), len(self._reseeding_plan.reseeding_steps))
        if (chosen_count := self._count_chosen_centers()) < cluster_count and not self._is_reseeding:
            return StartProgress("choosing", chosen_count, cluster_count)
        return StartProgress("perturbing", max(chosen_count - cluster_count, 0), cluster_count)

    def list_irreplaceable_inputs(self) -> tuple[str, ...]:
        return self.job.initial_centers or tuple(self._list_copies().values())

    @functools.cached_property
    def _uploads(self) -> list[Manifest]:
        """Those that are sampled."""
        uploads = sorted(self.manifests, key=lambda each: (each.row_count, each.holder, each.name))
        return uploads[count_omitted_uploads(self.job.parameters, [each.row_count for each in uploads]) :]

    @functools.cached_property
    def _sample(self) -> _Sample:
        job, segment_rows, row_counts = self.job, {}, [upload.row_count for upload in self._uploads]
        sampled_counts = count_sampled_rows(job.parameters, row_counts, self._is_reseeding)
        for upload, sampled_count in zip(self._uploads, sampled_counts, strict=True):
            indexes = choose_sampled_rows(job.parameters, upload.row_count, sampled_count)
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
        upload_ranges = [
            [ranges[each.object_name] for each in upload.segments if each.object_name in ranges]
            for upload in self._uploads
        ]
        return _Sample(tasks, SampleTasks(self.layout, row_counts, upload_ranges, job.batch_block_limit))

    def _create_task(
        self, kind: TaskKind, number: int, task: JobTask, group_index: int = HOME_GROUP_INDEX
    ) -> PlacedTask:
        if isinstance(task, MaskedTask):
            task = choose_masks(self.layout, self.job.batch_block_limit, task)
        return PlacedTask(TaskKey(self.job.job_id, 0, kind, number), group_index, task)

    @functools.cached_property
    def _sample_results(self) -> SampleResults:
        row_counts = {
            name: block_count * self.layout.group.block_row_count
            for batch in self.batches
            for name, block_count in zip(batch.object_names, batch.block_counts, strict=True)
        }
        return SampleResults(self.job.job_id, self.results, row_counts)

    @functools.cached_property
    def _sample_task_shapes(self) -> dict[TaskKind, Mapping[int, DivisibleTask]]:
        """The tasks that make the sample, by kind and number. Those after the extraction lack their input names."""
        tasks, later_tasks = self._sample
        return {
            "sample": tasks,
            "compare": dict(enumerate(later_tasks.list_compare_tasks(()))),
            "order": dict(enumerate(later_tasks.list_order_tasks((), [()] * len(later_tasks.compared_pairs)))),
            "pack": dict(enumerate(later_tasks.list_pack_tasks((), ()))),
        }

    def _list_outputs_by_task(self, kind: TaskKind) -> list[list[str]]:
        return [self._sample_results.list_outputs(kind, *each) for each in self._sample_task_shapes[kind].items()]

    def _list_outputs(self, kind: TaskKind) -> tuple[str, ...] | None:
        """Return the objects that the tasks of `kind` have stored, or None if one is missing."""
        names = self._list_outputs_by_task(kind)
        return tuple(itertools.chain(*names)) if all(names) else None

    def _create_seed_task(self, packed: tuple[str, ...], fraction: float) -> PlacedTask:
        job, plan, first = self.job, self._sample.later_tasks.plan, self._count_chosen_centers()
        round_count = min(choose_round_count(self.layout, plan, job.batch_block_limit), job.parameters.cluster_count)
        trial_count = _scale_count(round_count * choose_trial_count(self.layout, plan, job.batch_block_limit), fraction)
        end = min(first + max(trial_count // plan.trial_count, 1), job.parameters.cluster_count)
        state = self._get_output("seed", first, "seeding") if first else None
        number = max(self._list_trial_numbers(), default=0)
        first_trial, incumbent = number % plan.trial_count, self._get_output("trial", number, "seeding")
        end = first + 1 if first_trial else end
        task = SeedTask(job.parameters, plan.row_count, packed, state, first, end, first_trial, None, incumbent)
        end_trial = first_trial + trial_count
        if end_trial < plan.trial_count:
            return self._create_task("trial", first * plan.trial_count + end_trial, replace(task, end_trial=end_trial))
        return self._create_task("seed", end, task)

    def _list_trial_numbers(self) -> list[int]:
        """Return those of the current round's results. A `trial` task's number counts the trials of all rounds."""
        numbers, index = [key.number for key in self.results if key.kind == "trial"], self._count_chosen_centers()
        return [number for number in numbers if number // self._sample.later_tasks.plan.trial_count == index]

    @property
    def _reseeding_plan(self) -> SeedingPlan:
        added_count = self.job.warm_start.added_cluster_count if self.job.warm_start else 0
        return SeedingPlan(self.job.parameters, self._sample.later_tasks.plan.row_count, added_count)

    def _create_reseed_task(self, packed: tuple[str, ...], fraction: float) -> PlacedTask:
        copies, plan = self._list_copies(), self._reseeding_plan
        flags, first = (copies.get("release"), self._choose_minimum_source_count()), self._count_reseeding_steps()
        splits = list_reseeding_splits(self.layout, plan, self.job.batch_block_limit, self._projects_centers())
        bounds = [0, *splits, len(plan.reseeding_steps)]
        steps = next(range(*each) for each in itertools.pairwise(bounds) if each[1] > first)
        stop = min(first + _scale_count(len(steps), fraction), steps.stop)
        end, state = stop if stop < bounds[-1] else None, self._get_output("reseed", first, "seeding")
        arguments = plan.parameters, plan.row_count, packed, copies["centers"], copies.get("counts")
        task = ReseedTask(*arguments, *flags, first, end, state, self._projects_centers(), copies.get("fallback"))
        size = self._choose_large_cluster_size()
        task = replace(task, perturbs_fallback=self._perturbs_fallback(), large_cluster_size=size)
        return self._create_task("reseed", end or 0, replace(task, added_cluster_count=plan.added_count))

    def _count_reseeding_steps(self) -> int:
        return max((key.number for key in self.results if key.kind == "reseed"), default=0)

    def _create_next_task(self, packed: tuple[str, ...], fraction: float) -> PlacedTask:
        job, plan, cluster_count = self.job, self._sample.later_tasks.plan, self.job.parameters.cluster_count
        release, first = self._get_output("reseed", 0, "release"), max(self._count_chosen_centers() - cluster_count, 0)
        if self._is_reseeding and not release:
            return self._create_reseed_task(packed, fraction)
        state = self._get_output("seed", cluster_count + first, "seeding") or self._get_output("reseed", 0, "seeding")
        if not state:
            return self._create_seed_task(packed, fraction)
        center_count = _scale_count(choose_perturbed_center_count(self.layout, plan, job.batch_block_limit), fraction)
        end = min(first + center_count, cluster_count)
        source = self._list_copies().get("counts"), self._choose_large_cluster_size(), self._get_partial_fallback()
        task = PerturbTask(job.parameters, plan.row_count, packed, state, first, end, release, job.row_count, *source)
        return self._create_task("seed", cluster_count + end, task)

    def _get_partial_fallback(self) -> str | None:
        """Return the output of the last ReseedTask that lacks the perturbed centers."""
        return self._get_output("reseed", 0, "fallback") if self.job.parameters.has_fallback_centers else None

    def _list_first_pending(
        self, kind: TaskKind, tasks: Sequence[DivisibleTask], fraction: float = 1
    ) -> list[PlacedTask]:
        """These tasks run one at a time, because lockstep tasks reserve no memory."""
        placed = (self._create_task(kind, number, task) for number, task in enumerate(tasks))
        parts = (self._sample_results.find_pending_part(each, fraction) for each in placed)
        return list(itertools.islice(filter(None, parts), 1))

    def _iterate_seeding_tasks(self) -> Iterator[PlacedTask]:
        tasks, later_tasks = self._sample
        if packed := self._list_outputs("pack"):
            select_part = functools.partial(self._create_next_task, packed)
            yield select_part(1)._replace(select_part=select_part)
            return
        placed = (self._create_task("sample", index, tasks[index], self.batches[index].group_index) for index in tasks)
        yield from filter(None, map(self._sample_results.find_pending_part, placed))
        if (extracted := self._list_outputs("sample")) is None:
            return
        if not all(compared := self._list_outputs_by_task("compare")):
            yield from self._list_first_pending("compare", later_tasks.list_compare_tasks(extracted))
            return
        orderings = later_tasks.list_order_tasks(extracted, compared)
        yield from self._list_first_pending("order", orderings, later_tasks.order_fraction)
        if (ordered := self._list_outputs("order")) is not None:
            yield from self._list_first_pending("pack", later_tasks.list_pack_tasks(extracted, ordered))

    def iterate_tasks(self) -> Iterator[PlacedTask]:
        """Yield the tasks whose inputs exist. Some may have a result already."""
        job, source = self.job, self.job.warm_start
        if source and job.is_copying_centers:
            names, history = source.object_names[:4], (source.history, len(source.history_holders))
            yield self._create_task("copy", 0, CopyTask(job.parameters, *names, source.added_cluster_count, *history))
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
            (name, HOME_GROUP_INDEX, self.layout.get_format(kind, holder_count=len(self._source_history_holders)))
            for kind, name in self._list_copies().items()
        )
        yield self.get_fallback(), HOME_GROUP_INDEX, self.layout.get_format("fallback")
        for name in (self._get_output("reseed", 0, "release"), self._get_partial_fallback()):
            yield name, HOME_GROUP_INDEX, self.layout.get_format("release")
        for _, _, kind, number in () if self.get_centers(HOME_GROUP_INDEX) else self.results:
            if kind in ("sample", "compare", "order", "pack"):
                yield self._get_output(kind, number, "sample"), HOME_GROUP_INDEX, self._get_sample_format(kind, number)
            elif kind == "reseed" and number:
                state_format = get_reseeding_format(group, self._sample.later_tasks.plan, number)
                yield self._get_output(kind, number, "seeding"), HOME_GROUP_INDEX, state_format
            elif kind == "reseed" or (kind == "seed" and number):
                plan, point_count = self._sample.later_tasks.plan, number or job.parameters.cluster_count
                state_format = get_state_format(group, plan, point_count)
                yield self._get_output(kind, number, "seeding"), HOME_GROUP_INDEX, state_format
        for number in self._list_trial_numbers():
            state_format = get_state_format(group, self._sample.later_tasks.plan, self._count_chosen_centers() + 1)
            yield self._get_output("trial", number, "seeding"), HOME_GROUP_INDEX, state_format

    def _get_sample_format(self, kind: TaskKind, number: int) -> ObjectFormat:
        task_number, units = decode_units(number)
        task = self._sample_task_shapes[kind][task_number]
        return ObjectFormat(PRIME_FIELD, get_output_shape(task, units or range(count_units(task))))
