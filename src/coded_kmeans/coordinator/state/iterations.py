"""The tasks and commits of Lloyd's iterations, as a pure function of a job's records.

Pass `p` labels the rows under centers `C_p`. With `c` iterations committed, the totals of pass `c` are gathered in the
home group, which computes `C_(c+1)` and scatters it. Pass `c + 1` follows, and then commit `c + 1`.
`start.py` has the tasks that make `C_0`. In a job with outcomes, their totals are gathered after the last pass, and the
home group computes the statistics before the last commit.

A batch that has a copy is ready in two groups. The first result counts, and its outputs stay in the group that made it.
"""

import bisect
import functools
import itertools
import math
from collections.abc import Iterator
from dataclasses import replace
from typing import Literal

import msgspec

from coded_kmeans.api.objects import ObjectKind, compute_token, format_object_name
from coded_kmeans.api.records import Batch, Commit
from coded_kmeans.api.requests import TaskKind
from coded_kmeans.api.tasks import AssignTask, JoinTask, StatisticsTask, TransferPart, TransferTask, UpdateTask
from coded_kmeans.coordinator.state.batch_parts import BatchPart, find_finished_prefixes
from coded_kmeans.coordinator.state.catalog import BatchCopy, TaskKey
from coded_kmeans.coordinator.state.job_records import JobRecords
from coded_kmeans.coordinator.state.live_objects import list_update_outputs
from coded_kmeans.coordinator.state.ready_task import PlacedTask, ReadyTask
from coded_kmeans.coordinator.state.start import HOME_GROUP_INDEX, JobStart, create_ready_task
from coded_kmeans.lloyd.layout import CountRanges
from coded_kmeans.planning.sizing import choose_statistics_cluster_count, choose_updated_cluster_count


class JobIterations:
    def __init__(self, records: JobRecords, start: JobStart) -> None:
        self._records, self._job, self._start = records, records.job, start

    def iterate_tasks(self) -> Iterator[ReadyTask]:
        """Yield the tasks whose inputs exist. Some may have a result already."""
        yield from self._iterate_assignments(self._job.committed_iteration)
        yield from self._iterate_update_tasks()
        yield from self._iterate_assignments(self._job.committed_iteration + 1)
        if self._records.sums_outcomes(self._job.committed_iteration + 1):
            yield from self._iterate_statistics_tasks()

    def iterate_early_batches(self) -> Iterator[ReadyTask]:
        """Yield the batches without a copy whose group has the previous pass's centers, but not yet their own."""
        committed = self._job.committed_iteration
        for pass_index in range(committed + 1, min(committed + 2, self._job.parameters.iteration_count) + 1):
            for ready in self._iterate_assignments(pass_index, is_early=True):
                if not ready.is_shared and self._get_centers(pass_index - 1, ready.group_index):
                    yield ready

    def iterate_speculative_batches(self) -> Iterator[ReadyTask]:
        """Yield those of an open job. `speculation.py` describes them."""
        for key, batch in self._records.speculative_batches.items():
            yield replace(self._create_assignment(0, batch, self._start.get_centers(batch.group_index)), key=key)

    def build_next_commit(self) -> Commit | None:
        records, iteration = self._records, self._job.committed_iteration + 1
        centers = _require_all([self._get_centers(iteration, index) for index in range(records.cluster.group_count)])
        labels = _require_all([self._get_output(iteration, "assign", each.index, "labels") for each in records.batches])
        releases = _require_all([self._get_update_output(index, "release") for index in range(len(centers))])
        fallback = records.commits[-1].fallback if records.commits else self._start.get_fallback()
        if not (centers and labels and releases) or (self._job.parameters.has_fallback_centers and not fallback):
            return None
        statistics = self._get_output(iteration, "statistics", 0, "statistics")
        if records.sums_outcomes(iteration) and not statistics:
            return None
        results = [records.find_batch_result(iteration, batch) for batch in records.batches]
        label_groups = tuple(each.group_index for each in results if each)
        counts = self._get_update_output(HOME_GROUP_INDEX, "counts") if records.stores_counts(iteration - 1) else None
        history = (
            self._get_update_output(HOME_GROUP_INDEX, "history") if counts and self._start.history_holders else None
        )
        home_objects = {"counts": counts, "fallback": fallback, "statistics": statistics, "history": history}
        commit = Commit(iteration, centers, labels, releases, label_groups, records.release_size)
        return msgspec.structs.replace(commit, **home_objects)

    def _get_output(self, pass_index: int, kind: TaskKind, number: int, object_kind: ObjectKind) -> str | None:
        result = self._records.results.get(TaskKey(self._job.job_id, pass_index, kind, number))
        return format_object_name(self._job.job_id, object_kind, result.attempt_id) if result else None

    def _get_centers(self, pass_index: int, group_index: int) -> str | None:
        if pass_index == self._job.committed_iteration:
            commits = self._records.commits
            return commits[-1].centers[group_index] if commits else self._start.get_centers(group_index)
        if pass_index > self._job.committed_iteration + 1:
            return None
        return self._get_update_output(group_index, "centers")

    def _get_update_output(self, group_index: int, object_kind: ObjectKind) -> str | None:
        """Return the group's copy of an output of the update that follows the committed pass."""
        kind: TaskKind = "update" if group_index == HOME_GROUP_INDEX else "scatter"
        return self._get_output(self._job.committed_iteration, kind, group_index, object_kind)

    def _list_update_parts(self) -> tuple[TransferPart, ...]:
        """Return the stored outputs of the home group's update."""
        kinds: tuple[Literal["centers", "release"], ...] = ("centers", "release")
        names = [self._get_update_output(HOME_GROUP_INDEX, kind) for kind in kinds]
        return tuple(TransferPart(kind, (name,)) for kind, name in zip(kinds, names, strict=True) if name)

    def _get_batch_totals(self, pass_index: int, kind: ObjectKind, group_index: int) -> dict[int, str | None]:
        """Return by batch index the totals that the group has computed, and None for those that it still may."""
        totals = {}
        for batch in self._records.get_batches(pass_index):
            result = self._records.find_batch_result(pass_index, batch)
            if group_index in ((result.group_index,) if result else self._records.get_batch_groups(batch)):
                name = format_object_name(self._job.job_id, kind, result.attempt_id) if result else None
                totals[batch.index] = name
        return totals

    def _compute_gather_number(self, pass_index: int, group_index: int, batch_indexes: list[int]) -> int:
        """A batch whose result was lost may run again in another group. No earlier gather must then be used."""
        batches = self._records.get_batches(pass_index)
        if batch_indexes == [batch.index for batch in batches if batch.group_index == group_index]:
            return group_index
        return self._records.cluster.group_count + int(compute_token(group_index, *batch_indexes)[:15], 16)

    def _order_batches(self, pass_index: int) -> Iterator[tuple[Batch, BatchCopy | None]]:
        """Batches without a copy come first. The two groups then take the others from opposite ends."""
        batches, copies = self._records.get_batches(pass_index), self._records.copies
        yield from ((batch, None) for batch in sorted(batches, key=lambda batch: batch.index in copies))
        yield from ((batch, copies[batch.index]) for batch in reversed(batches) if batch.index in copies)

    @functools.cached_property
    def _segment_holders(self) -> dict[str, str]:
        return {segment.object_name: each.holder for each in self._records.manifests for segment in each.segments}

    def _list_count_ranges(self, batch: Batch) -> CountRanges:
        ranges: dict[str, list[tuple[int, int]]] = {holder: [] for holder in self._records.holders}
        holders, end = map(self._segment_holders.__getitem__, batch.object_names), 0
        for holder, run in itertools.groupby(zip(holders, batch.block_counts, strict=True), lambda pair: pair[0]):
            start, end = end, end + sum(block_count for _, block_count in run)
            ranges[holder].append((start, end))
        return tuple(map(tuple, ranges.values()))

    def _iterate_assignments(self, pass_index: int, is_early: bool = False) -> Iterator[ReadyTask]:
        prefixes = find_finished_prefixes(self._records.results.values(), pass_index)
        for batch, copy in self._order_batches(pass_index):
            if ((centers := self._get_centers(pass_index, (copy or batch).group_index)) is None) != is_early:
                continue
            start, attempt_ids = prefixes.get(batch.index, (0, []))
            if copy or (is_early and not start):
                yield self._create_assignment(pass_index, batch, centers, copy)
            elif centers and not self._records.find_batch_result(pass_index, batch):
                if start < len(batch.segments):
                    yield self._select_part(pass_index, batch, centers, start, math.inf)
                else:
                    yield self._create_join(pass_index, batch, attempt_ids)

    def _create_assignment(
        self, pass_index: int, batch: Batch, centers: str | None, copy: BatchCopy | None = None
    ) -> ReadyTask:
        records, job, parameters = self._records, self._job, self._job.parameters
        needs_labels, needs_totals, rows = pass_index > 0, pass_index < parameters.iteration_count, copy or batch
        ranges = self._list_count_ranges(batch) if records.get_release_rule(pass_index).holder_count else ()
        task = AssignTask(
            parameters, rows.object_names, batch.block_count, centers, needs_labels, needs_totals, count_ranges=ranges
        )
        key, group = TaskKey(job.job_id, pass_index, "assign", batch.index), records.layout.group
        is_shared, size = batch.index in records.copies, min(batch.block_count / job.batch_block_limit, 1)
        return ReadyTask(key, rows.group_index, group, task, batch.row_count, is_shared, bool(copy), size)

    def _select_part(self, pass_index: int, batch: Batch, centers: str, start: int, fraction: float) -> ReadyTask:
        """Return the task of the segments from index `start`, as `ReadyTask.select_part` describes."""
        block_counts = list(itertools.accumulate(batch.block_counts[start:]))
        segment_count = max(bisect.bisect_right(block_counts, fraction * self._job.batch_block_limit), 1)
        part = BatchPart(batch.index, start, start + segment_count)
        ready = self._create_assignment(pass_index, part.select_segments(batch), centers)
        if segment_count < len(batch.segments):  # Only the join counts its rows as finished.
            ready = replace(ready, row_count=0, result_key=ready.key._replace(kind="part", number=part.encode_number()))
        return replace(ready, select_part=functools.partial(self._select_part, pass_index, batch, centers, start))

    def _create_join(self, pass_index: int, batch: Batch, attempt_ids: list[str]) -> ReadyTask:
        """The key identifies the inputs, so that a join is cancelled when one of them is lost."""
        records, job = self._records, self._job

        def list_names(kind: ObjectKind, is_needed: bool) -> tuple[str, ...]:
            return tuple(format_object_name(job.job_id, kind, each) for each in attempt_ids if is_needed)

        labels = list_names("labels", pass_index > 0)
        totals = list_names("totals", pass_index < job.parameters.iteration_count)
        holder_count = records.get_release_rule(pass_index).holder_count
        outcomes = list_names("outcomes", records.sums_outcomes(pass_index))
        task = JoinTask(job.parameters, batch.block_count, labels, totals, holder_count, outcomes)
        key = TaskKey(job.job_id, pass_index, "join", int(compute_token(*attempt_ids)[:15], 16))
        result_key = TaskKey(job.job_id, pass_index, "assign", batch.index)
        return ReadyTask(key, batch.group_index, records.layout.group, task, batch.row_count, result_key=result_key)

    def _plan_gathers(
        self, pass_index: int, kind: Literal["totals", "outcomes"]
    ) -> tuple[list[ReadyTask], tuple[str, ...]]:
        """Return the gathers whose inputs exist and, once all have ended, the home group's parts of the totals."""
        records, job, gathers = self._records, self._job, []
        home_totals = list(self._get_batch_totals(pass_index, kind, HOME_GROUP_INDEX).values())
        for group_index in range(HOME_GROUP_INDEX + 1, records.cluster.group_count):
            if totals := self._get_batch_totals(pass_index, kind, group_index):
                number = self._compute_gather_number(pass_index, group_index, list(totals))
                inputs = _require_all(list(totals.values()))
                home_totals.append(self._get_output(pass_index, "gather", number, kind) if inputs else None)
                if inputs:
                    part = TransferPart(kind, inputs, holder_count=records.get_release_rule(pass_index).holder_count)
                    task = TransferTask(job.parameters, (part,), HOME_GROUP_INDEX)
                    key = TaskKey(job.job_id, pass_index, "gather", number)
                    gathers.append(ReadyTask(key, group_index, records.layout.group, task))
        return gathers, _require_all(home_totals)

    def _iterate_statistics_tasks(self) -> Iterator[ReadyTask]:
        """Yield the gathers of the last pass, and then the next part of the statistics."""
        records, job, pass_index = self._records, self._job, self._job.parameters.iteration_count
        results = {key.number: each for key, each in records.results.items() if key.kind == "statistics"}
        if 0 in results:
            return
        gathers, totals = self._plan_gathers(pass_index, "outcomes")
        yield from gathers
        if totals:
            cluster_count, budget_bytes = job.parameters.cluster_count, records.cluster.batch_budget_bytes
            start = cluster_count - min(results, default=cluster_count)
            count = choose_statistics_cluster_count(records.layout, job.row_count, budget_bytes)
            end = min(start + count, cluster_count)
            previous = self._get_output(pass_index, "statistics", cluster_count - start, "statistics")
            task = StatisticsTask(job.parameters, job.row_count, totals, records.size_step_bits, (start, end), previous)
            key = TaskKey(job.job_id, pass_index, "statistics", cluster_count - end)
            yield ReadyTask(key, HOME_GROUP_INDEX, records.layout.group, task)

    def _iterate_update_tasks(self) -> Iterator[ReadyTask]:
        job, pass_index, group = self._job, self._job.committed_iteration, self._records.layout.group
        if parts := self._list_update_parts():
            for group_index in range(HOME_GROUP_INDEX + 1, self._records.cluster.group_count):
                key = TaskKey(job.job_id, pass_index, "scatter", group_index)
                yield ReadyTask(key, HOME_GROUP_INDEX, group, TransferTask(job.parameters, parts, group_index))
            return
        gathers, inputs = self._plan_gathers(pass_index, "totals")
        yield from gathers
        if inputs and (centers := self._get_centers(pass_index, HOME_GROUP_INDEX)):
            select_part = functools.partial(self._plan_update, inputs, centers)
            yield create_ready_task(group, select_part(1)._replace(select_part=select_part))

    def _plan_update(self, totals: tuple[str, ...], centers: str, fraction: float) -> PlacedTask:
        """Return the whole update, or its next part. That reads the outputs of the previous part."""
        records, job, pass_index = self._records, self._job, self._job.committed_iteration
        rule, commits, cluster_count = (
            records.get_release_rule(pass_index),
            records.commits,
            job.parameters.cluster_count,
        )
        release, flags_all = (commits[-1].find_flags(HOME_GROUP_INDEX), False) if commits else self._start.get_flags()
        start, partial_history = 0, None
        if keys := [key for key in records.results if key.pass_index == pass_index and key.is_partial_update]:
            start, flags_all = cluster_count - min(keys).number, False
            centers, release = list_update_outputs(records.results[min(keys)])
            partial_history = self._get_output(pass_index, "update", min(keys).number, "history")
        history = self._start.plan_history_update(partial_history) if records.stores_counts(pass_index) else None
        budget_bytes, history_holder_count = records.cluster.batch_budget_bytes, history.holder_count if history else 0
        count = choose_updated_cluster_count(records.layout, job.row_count, rule, budget_bytes, history_holder_count)
        end = min(start + max(int(fraction * count), 1), cluster_count)
        stores_counts = records.stores_counts(pass_index) and end == cluster_count
        cluster_range = (start, end) if end - start < cluster_count else None
        task = UpdateTask(
            job.parameters,
            job.row_count,
            totals,
            centers,
            release,
            rule,
            flags_all,
            stores_counts,
            cluster_range,
            history,
        )
        return PlacedTask(TaskKey(job.job_id, pass_index, "update", cluster_count - end), HOME_GROUP_INDEX, task)


def _require_all(names: list[str | None]) -> tuple[str, ...]:
    """Return `names`, or nothing if one is missing."""
    return tuple(filter(None, names)) if all(names) else ()
