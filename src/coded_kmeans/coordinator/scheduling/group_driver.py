"""Runs the tasks of one group while this coordinator holds the group's lease."""

import asyncio
import logging
from collections.abc import Collection

from coded_kmeans.api.requests import TaskKind
from coded_kmeans.api.tasks import TransferTask
from coded_kmeans.coordinator.context import Context, Stall
from coded_kmeans.coordinator.scheduling.attempt import (
    BLOCKED_SECONDS,
    MAXIMUM_TIMEOUT_FACTOR,
    Attempt,
    AttemptLostError,
)
from coded_kmeans.coordinator.scheduling.repairer import GroupRepairer
from coded_kmeans.coordinator.state.catalog import TOMBSTONE_PREFIX, TaskKey, TaskResult
from coded_kmeans.coordinator.state.lifecycle import fail_job
from coded_kmeans.coordinator.state.progress import ReadyTask
from coded_kmeans.coordinator.waiting import RETRY_SECONDS, repeat_forever
from coded_kmeans.errors import UnavailableError
from coded_kmeans.mpc.runtime.messages import build_mask
from coded_kmeans.planning.sizing import BATCHES_IN_FLIGHT, SPARE_BATCH_COUNT, STAGGER_FRACTION

INCONSISTENT_ATTEMPT_LIMIT = 3
"""A task whose shares fail their checks this often, with no sender identified, fails its job."""
MAXIMUM_RETRY_SECONDS = 5.0
INPUT_STALL_SECONDS = 10.0

logger = logging.getLogger(__name__)


class GroupDriver:
    def __init__(self, context: Context, group_index: int, fence: dict[str, int]) -> None:
        self._context, self._group_index, self._fence = context, group_index, fence
        (self._fence_revision,) = fence.values()
        self._loop = asyncio.get_running_loop()
        self._repairer = GroupRepairer(context, group_index, self._fence_revision)
        self._tasks = asyncio.TaskGroup()
        self._running: dict[TaskKey, asyncio.Task[None]] = {}
        self._last_start_time = self._seconds_per_row = 0.0
        self._attempts: dict[TaskKey, Attempt] = {}

    async def run(self) -> None:
        async with self._tasks:
            self._tasks.create_task(self._repairer.repair_needed_forever())
            self._tasks.create_task(self._repairer.repair_background_forever())
            await repeat_forever(self._schedule_tasks, self._context.view.changed, period_seconds=0.25)

    async def _schedule_tasks(self) -> None:
        ready = {
            task.key: task
            for progress in self._context.view.jobs.values()
            for task in progress.ready_tasks
            if task.group_index == self._group_index
        }
        for key in [key for key, task in self._running.items() if key not in ready or task.done()]:
            self._running.pop(key).cancel()
        for key, task in ready.items():
            if key not in self._running and self._has_capacity(key.kind) and self._is_due(task, len(ready)):
                self._running[key] = self._tasks.create_task(self._run_task(task))
                self._last_start_time = self._loop.time()

    def _is_due(self, ready: ReadyTask, ready_count: int) -> bool:
        """Stagger the batches, so that one is in its large hops while the others are in their small ones."""
        interval = self._seconds_per_row * ready.row_count * STAGGER_FRACTION / BATCHES_IN_FLIGHT
        if all(attempt.is_blocked for attempt in self._attempts.values()):  # No attempt is using the links.
            interval = min(interval, BLOCKED_SECONDS)
        return (
            not self._running
            or ready_count <= BATCHES_IN_FLIGHT
            or self._loop.time() >= self._last_start_time + interval
        )

    def _has_capacity(self, kind: TaskKind) -> bool:
        """An attempt that waits for a paused worker is kept, and the others continue with a further batch meanwhile."""
        peers = [key for key in self._running if key.kind == kind]
        blocked_count = sum(key in self._attempts and self._attempts[key].is_blocked for key in peers)
        return kind == "scatter" or len(peers) < BATCHES_IN_FLIGHT + min(blocked_count, SPARE_BATCH_COUNT)

    def _get_workers(self, ready: ReadyTask) -> list[tuple[int, ...]]:
        receivers = [ready.task.receiving_group_index] if isinstance(ready.task, TransferTask) else []
        return [self._context.get_members(index) for index in [self._group_index, *receivers]]

    def _count_usable_workers(self, ready: ReadyTask, excluded_workers: Collection[int]) -> int:
        """Return the responsive workers that hold every input, or those of the receiving group if they are fewer."""
        registry, excluded = self._context.registry, build_mask(excluded_workers)
        masks = [registry.get_responsive_mask(members) & ~excluded for members in self._get_workers(ready)]
        for name in ready.task.inputs:
            masks[0] &= registry.location_masks.get(name, 0)
        return min(mask.bit_count() for mask in masks)

    async def _wait_for_quorum(self, ready: ReadyTask, excluded_workers: set[int]) -> None:
        context, quorum = self._context, self._context.cluster.group.quorum
        if self._count_usable_workers(ready, excluded_workers) < quorum:
            excluded_workers.clear()
        stall_time = self._loop.time() + INPUT_STALL_SECONDS
        with self._repairer.prioritize(ready.task.inputs, is_blocking=True):
            while (count := self._count_usable_workers(ready, excluded_workers)) < quorum:
                if self._loop.time() > stall_time:
                    context.stalls[ready.key] = Stall(
                        False,
                        f"group {self._group_index} is waiting for workers or repairs: "
                        f"{count} responsive workers hold a task's inputs, and {quorum} are needed",
                    )
                await asyncio.sleep(0.05)
        if self._loop.time() > stall_time:
            context.stalls.pop(ready.key, None)

    async def _run_task(self, ready: ReadyTask) -> None:
        """Start attempts until one succeeds. The scheduler cancels this once the task has a result."""
        context, key = self._context, ready.key
        excluded_workers: set[int] = set()
        started_at, timeout_factor, failure_count, inconsistent_count = context.clock.get_local_time(), 1, 0, 0
        try:
            while inconsistent_count < INCONSISTENT_ATTEMPT_LIMIT:
                await self._wait_for_quorum(ready, excluded_workers)
                try:
                    attempt_id = await self._run_attempt(ready, excluded_workers, timeout_factor)
                except AttemptLostError as error:
                    logger.warning("%s: attempt abandoned: %s", key, error.reason)
                    failure_count, reason = failure_count + 1, error.reason
                    if error.is_stalled:
                        timeout_factor = min(2 * timeout_factor, MAXIMUM_TIMEOUT_FACTOR)
                    if error.suspect_worker is not None:
                        excluded_workers.add(error.suspect_worker)
                    else:
                        inconsistent_count += error.is_inconsistent
                    if error.is_stalled or failure_count > 1:
                        context.stalls[key] = Stall(False, reason)
                    await asyncio.sleep(min((failure_count - 1) * RETRY_SECONDS, MAXIMUM_RETRY_SECONDS))
                else:
                    timing = ready.row_count, started_at, context.clock.get_local_time()
                    await self._record_result(TaskResult(key, attempt_id, self._group_index, *timing))
                    return
            await fail_job(context, ready, reason, self._fence)
            await context.view.refresh()
        except UnavailableError as error:
            logger.warning("%s: %s", key, error)
        finally:
            context.stalls.pop(key, None)

    async def _run_attempt(self, ready: ReadyTask, excluded_workers: set[int], timeout_factor: int) -> str:
        context, key = self._context, ready.key
        attempt = Attempt(
            context.registry,
            ready.group,
            task=ready.task,
            group_index=self._group_index,
            fence=self._fence_revision,
            workers=sum(self._get_workers(ready), ()),
            job_id=key.job_id,
            pass_index=key.pass_index,
            excluded_workers=excluded_workers,
        )
        self._attempts[key], started_at = attempt, self._loop.time()
        try:
            with self._repairer.prioritize(ready.task.inputs, is_blocking=False):
                await attempt.run(timeout_factor, on_agreement=lambda: context.stalls.pop(key, None))
        except BaseException:
            attempt.end()
            raise
        finally:
            self._attempts.pop(key, None)
        if ready.row_count:
            self._seconds_per_row = (self._loop.time() - started_at) / ready.row_count
        self._tasks.create_task(attempt.wait_for_stragglers()).add_done_callback(lambda _: attempt.end())
        return attempt.plan.attempt_id.hex()

    async def _record_result(self, result: TaskResult) -> None:
        """Select `result` unless the task has one. Finished work outlasts a metadata outage."""
        context, key = self._context, result.key.format_key()
        conditions = {key: 0, TOMBSTONE_PREFIX + result.key.job_id: 0, **self._fence}
        while True:
            try:
                await context.catalog.write(conditions, {key: result})
                await context.view.refresh()
                return
            except UnavailableError:
                await asyncio.sleep(RETRY_SECONDS)
