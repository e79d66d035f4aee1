"""Runs the tasks of one group while this coordinator holds the group's lease."""

import asyncio
import contextlib
import dataclasses
import functools
import itertools
import logging
import operator
from collections.abc import Sequence
from typing import cast

from msgspec.structs import replace

from coded_kmeans.api.control import STORE_FAILURE_MESSAGE
from coded_kmeans.api.tasks import AssignTask, JobTask, SampleTask, TransferTask
from coded_kmeans.coordinator.context import Context, Stall
from coded_kmeans.coordinator.maintenance.validation import divide_validations
from coded_kmeans.coordinator.masks.pool import MaskPool
from coded_kmeans.coordinator.scheduling.admission import BatchLoad, admits_batch
from coded_kmeans.coordinator.scheduling.attempt import Attempt
from coded_kmeans.coordinator.scheduling.attempt_state import Failure, Success
from coded_kmeans.coordinator.scheduling.batch_divider import LOSS_COUNT, PART_FRACTION, BatchDivider
from coded_kmeans.coordinator.scheduling.broken_links import BrokenLinks
from coded_kmeans.coordinator.scheduling.fault_handler import FaultHandler
from coded_kmeans.coordinator.scheduling.group_memory import GroupMemory
from coded_kmeans.coordinator.scheduling.idle_work import list_jobs_before_cutoff
from coded_kmeans.coordinator.scheduling.leader_sites import list_leader_sites
from coded_kmeans.coordinator.scheduling.repairer import GroupRepairer
from coded_kmeans.coordinator.scheduling.retry_policy import FULL_SWEEP_COUNT, GiveUp, Restore, RetryPolicy, Slack
from coded_kmeans.coordinator.scheduling.validation_merger import ValidationMerger
from coded_kmeans.coordinator.state import lifecycle, warm_start
from coded_kmeans.coordinator.state.catalog import TOMBSTONE_PREFIX, TaskKey, TaskResult
from coded_kmeans.coordinator.state.progress import ReadyTask
from coded_kmeans.coordinator.state.results import get_writable_bitmap, write_while_running
from coded_kmeans.coordinator.status.links import describe_failing_links, inspect_group_links
from coded_kmeans.coordinator.waiting import (
    POLL_SECONDS,
    ChangeSignal,
    repeat_forever,
    retry_until_available,
    wait_until,
)
from coded_kmeans.errors import UnavailableError
from coded_kmeans.mpc.masks.format import MaskFormat
from coded_kmeans.mpc.runtime.leader_load import LeaderPool
from coded_kmeans.mpc.runtime.messages import build_bitmap, iterate_bitmap
from coded_kmeans.planning.sizing import predict_task_cost, reserves_memory

PERIOD_SECONDS = 0.25
INPUT_STALL_SECONDS = 10.0
REPAIR_STALL_SECONDS = 3.0
"""A task that lacks inputs is not stalled while a blocking repair has advanced within this time."""
RESTORATION_TIMEOUT_SECONDS = 10.0
"""How long a task waits for the repair of a suspect's inputs. Without them the suspect is not tested."""
MAXIMUM_INLINE_CLUSTER_COUNT = 64
"""The circuits of more clusters are built in a thread. Those of 1,024 take about as long as a lease lasts."""

logger = logging.getLogger(__name__)


class GroupDriver:
    def __init__(self, context: Context, group_index: int, fence: dict[str, int]) -> None:
        self._context, self._group_index, self._fence = context, group_index, fence
        (self._fence_revision,) = fence.values()
        self._loop = asyncio.get_running_loop()
        self._faults = FaultHandler(context, group_index, fence)
        self._links = BrokenLinks(context.registry)
        self._repairer = GroupRepairer(context, group_index, self._fence_revision, self._faults, self._links)
        self._memory = GroupMemory(context.cluster.batch_budget_bytes)
        self._memory_queue: dict[TaskKey, None] = {}
        """The running tasks whose next attempt waits for memory, in the order of their arrival."""
        self._masks = MaskPool(
            context,
            group_index,
            self._fence_revision,
            self._memory,
            self._has_priority_tasks,
            self._must_release_memory,
        )
        self._merger, self._divider = ValidationMerger(context), BatchDivider()
        self._tasks = asyncio.TaskGroup()
        self._running: dict[TaskKey, asyncio.Task[None]] = {}
        self._attempts: dict[TaskKey, Attempt] = {}
        self._waiting: set[TaskKey] = set()
        """The running tasks that have released their slots, because they lack a quorum or keep failing."""
        self._leaders, self._build_lock = LeaderPool(), asyncio.Lock()
        self._ready: dict[TaskKey, ReadyTask] = {}
        self._ready_changed = ChangeSignal()
        self._inputs: dict[TaskKey, Sequence[str]] = {}
        """Those of each running task at its start or, for an early batch, once its centers existed."""
        self._early_keys: set[TaskKey] = set()
        """The batches that still lack their centers, and have been started. Each starts early only once."""
        self._start_times: dict[TaskKey, float] = {}
        """The event loop's time at which each running task first had its centers and its memory."""
        self._blocking_priority = contextlib.ExitStack()

    async def run(self) -> None:
        await retry_until_available(self._context.suspects.refresh)
        async with self._tasks:
            self._tasks.create_task(self._repairer.repair_needed_forever())
            self._tasks.create_task(self._repairer.repair_background_forever())
            self._tasks.create_task(self._repairer.repair_staged_forever())
            self._tasks.create_task(self._masks.maintain_forever())
            await repeat_forever(self._schedule_tasks, self._context.view.changed, PERIOD_SECONDS)

    def _has_priority_tasks(self) -> bool:
        """Return whether a task advances, other than validations that all have their slots and their memory."""
        keys = self._running.keys() - self._waiting - self._early_keys - self._context.stalls.keys()
        return bool(keys) and (any(key.kind != "validate" for key in keys) or self._has_queued_validations())

    def _must_release_memory(self, mask_names: Sequence[str]) -> bool:
        """Return whether a task waits for memory, and no batch relies on the preparation of `mask_names`."""
        tasks = (each.plan.task for each in self._attempts.values())
        return bool(self._memory_queue.keys() - self._waiting) and not any(
            set(task.masks).intersection(mask_names) for task in tasks if isinstance(task, AssignTask)
        )

    def _has_queued_validations(self) -> bool:
        """Return whether one waits for memory or for a slot."""
        keys = {key for key in self._ready if key.kind == "validate"} - self._waiting - self._context.stalls.keys()
        return any(
            key in self._memory_queue if key in self._running else self._can_start(self._ready[key]) for key in keys
        )

    def _update_masked_batches(self) -> None:
        """Tell each batch with stored masks whether the group has other work. An abandoned batch loses its masks."""
        batches = [each for key, each in self._attempts.items() if key.kind == "assign"]
        if masked_batches := [each for each in batches if cast(AssignTask, each.plan.task).masks]:
            advancing = {each for each in batches if not (each.state.awaits_centers or each.get_load().is_blocked)}
            for attempt in masked_batches:
                attempt.state.is_group_busy = bool(advancing - {attempt})

    def _prioritize_awaited_inputs(self) -> None:
        """An attempt waits for a repair if pauses or failing links leave no quorum of the workers with its inputs."""
        self._blocking_priority.close()
        context, locations = self._context, self._context.registry.location_bitmaps
        workers = build_bitmap(context.list_usable_workers(self._group_index))
        inputs = [self._ready[key].task.inputs for key in self._attempts if key in self._ready]
        if inputs := [names for names in inputs if any(workers & ~locations.get(name, 0) for name in names)]:
            workers &= ~build_bitmap(inspect_group_links(context, self._group_index).unlinked_workers)
        for names in inputs:
            holders = functools.reduce(operator.and_, (locations.get(name, 0) for name in names), workers)
            if holders.bit_count() < context.cluster.group.quorum:
                self._blocking_priority.enter_context(self._repairer.prioritize(names, is_blocking=True))

    async def _fail_jobs_without_source(self) -> None:
        for progress in list(self._context.view.jobs.values()):
            if reason := warm_start.describe_missing_source(self._context, progress):
                await lifecycle.fail_job_for_loss(self._context, progress, reason)

    async def _schedule_tasks(self) -> None:
        await self._fail_jobs_without_source()
        self._memory.budget_bytes = self._context.get_budgeted_cluster(self._group_index).batch_budget_bytes
        self._memory.lane_count = self._context.count_lanes(self._group_index)
        ready = {
            task.key: task
            for progress in self._context.view.jobs.values()
            for task in progress.ready_tasks
            if task.group_index == self._group_index
        }
        ready = self._merger.merge_validations(ready, self._running) | {
            task.key: task
            for progress in list_jobs_before_cutoff(self._context)
            for task in progress.speculative_tasks
            if task.group_index == self._group_index
        }
        self._ready = ready = ready | self._select_early_batches(ready)
        self._ready_changed.notify()
        for key in [key for key, task in self._running.items() if key not in ready or task.done()]:
            self._running.pop(key).cancel()
        self._cancel_outdated_tasks(ready)
        for key, attempt in self._attempts.items():
            attempt.state.has_avoidable_link = key in ready and self._has_avoidable_link(ready[key], attempt)
        self._update_masked_batches()
        self._prioritize_awaited_inputs()
        stalled_job_ids = {key.job_id for key in self._context.stalls}
        for key, task in sorted(ready.items(), key=lambda item: item[0].job_id in stalled_job_ids):
            if key in self._waiting and self._has_capacity(key, ready) and self._has_quorums(task):
                self._waiting.remove(key)
            elif key not in self._running and self._has_capacity(key, ready) and self._can_start(task):
                self._running[key] = self._tasks.create_task(self._run_task(task))
                if task.lacks_centers:
                    self._early_keys.add(key)
                else:
                    self._inputs[key] = task.task.inputs
        self._leaders.has_pending_batches = len(ready) > len(self._attempts)

    def _cancel_outdated_tasks(self, ready: dict[TaskKey, ReadyTask]) -> None:
        """A task keeps its key when a result that it reads is lost, and nothing repairs the objects of that result."""
        self._inputs = {key: inputs for key, inputs in self._inputs.items() if key in self._running}
        for key, task in self._running.items():
            inputs = ready[key].task.inputs
            if not ready[key].lacks_centers:
                self._inputs.setdefault(key, inputs)
            if self._inputs.get(key, inputs) != inputs and not task.cancelling():
                task.cancel()

    def _is_pass_ending(self, ready: dict[TaskKey, ReadyTask]) -> bool:
        """Return whether all the group's batches have reached their slices, and at most one run per engine remains."""
        run_count = 0
        for key in (key for key in ready if key.kind == "assign"):
            if (attempt := self._attempts.get(key)) and attempt.pending_run_count is not None:
                run_count += attempt.pending_run_count
            elif attempt or not self._context.view.is_claimed(key, self._group_index):
                return False
        return run_count <= self._context.cluster.group_size * max(self._memory.lane_count, 1)

    def _select_early_batches(self, ready: dict[TaskKey, ReadyTask]) -> dict[TaskKey, ReadyTask]:
        """Return those that are running, and those that may start (journal/early-batches.md)."""
        tasks = [task for progress in self._context.view.jobs.values() for task in progress.early_batches]
        batches = {task.key: task for task in tasks if task.group_index == self._group_index}
        self._early_keys.intersection_update(batches)
        if not batches or self._masks.list_open_jobs():  # Those of a paused job would block every preparation.
            return {}
        keys = {key for key, task in self._running.items() if key in self._early_keys and not task.done()}
        if self._is_pass_ending(ready):
            keys |= batches.keys() - self._early_keys - self._running.keys()
        return {key: task for key, task in batches.items() if key in keys}

    def _refresh_task(self, ready: ReadyTask) -> ReadyTask:
        """Return `ready`, with its centers if it lacks them and they exist now."""
        ready = self._ready.get(ready.key, ready) if ready.lacks_centers else ready
        if not ready.lacks_centers:
            self._start_times.setdefault(ready.key, self._loop.time())
        return ready

    async def _wait_for_centers(self, ready: ReadyTask) -> ReadyTask:
        while (ready := self._refresh_task(ready)).lacks_centers:
            await self._ready_changed.wait(PERIOD_SECONDS)
        return ready

    async def _provide_centers(self, ready: ReadyTask, attempt: Attempt) -> None:
        """Name an early batch's centers once a quorum holds them. Then have them repaired, until cancelled."""
        ready = await self._wait_for_centers(ready)
        await self._wait_for_quorum(ready)
        assert isinstance(ready.task, AssignTask) and ready.task.centers
        if self._has_avoidable_link(ready, attempt) and (task := self._running.get(ready.key)):
            logger.info("%s: early batch cancelled, because it includes both ends of a failed link", ready.key)
            task.cancel()
            return
        attempt.provide_centers(ready.task.centers)
        with self._repairer.prioritize([ready.task.centers], is_blocking=False):
            await asyncio.Event().wait()

    def _can_start(self, ready: ReadyTask) -> bool:
        """A validation, whose inputs may never arrive, and an optional batch occupy no slot without a quorum."""
        if ready.is_shared and self._context.view.is_claimed(ready.key, self._group_index):
            return False
        if ready.key.kind == "speculate":
            return self._has_quorums(ready) and not self._has_queued_validations()
        return not (ready.key.kind == "validate" or ready.reads_copy or ready.lacks_centers) or self._has_quorums(ready)

    def _get_load(self, ready: ReadyTask) -> BatchLoad:
        attempt = self._attempts.get(ready.key)
        load = attempt.get_load() if attempt else BatchLoad(1.0, is_blocked=ready.key in self._waiting)
        return load._replace(size=ready.slot_fraction)

    def _has_capacity(self, candidate: TaskKey, ready: dict[TaskKey, ReadyTask]) -> bool:
        """Each kind has its own slots, so validations and a running job cannot starve each other.

        An attempt that waits for a paused worker is kept, and the others continue with a further one meanwhile.
        A waiting task counts only against the new tasks of its own job, so a paused job blocks no other.
        """
        kind, is_new = candidate.kind, candidate not in self._running
        released = {key for key in self._waiting if not is_new or key.job_id != candidate.job_id}
        peers = [key for key in self._running if key.kind == kind and key not in released]
        peers = [key for key in peers if ready[candidate].lacks_centers or not ready[key].lacks_centers]
        loads = [self._get_load(ready[key]) for key in peers]
        return kind in ("scatter", "start") or admits_batch(loads, self._memory.lane_count)

    async def _build_circuits(self, ready: ReadyTask, task: JobTask, built_formats: set[MaskFormat | None]) -> bool:
        """Cache the circuits from which the memory of `task` is predicted. Return whether that suspended the caller."""
        if not isinstance(task, AssignTask) or task.parameters.cluster_count <= MAXIMUM_INLINE_CLUSTER_COUNT:
            return False
        if is_new := task.mask_format not in built_formats:
            built_formats.add(task.mask_format)
            async with self._build_lock:
                await asyncio.to_thread(predict_task_cost, ready.group, task)
        return is_new

    def _request_memory(self, ready: ReadyTask, task: JobTask) -> bool:
        """Return whether an attempt of `task` may start now. The queue keeps one kind from starving another."""
        if not reserves_memory(task, ready.group):
            return True
        if is_required := not ready.lacks_centers and ready.key.kind != "speculate":
            self._memory_queue.setdefault(ready.key)
        if next((key for key in self._memory_queue if key not in self._waiting), ready.key) != ready.key:
            return False
        if self._memory.admits_attempt(predict_task_cost(ready.group, task)):
            self._memory_queue.pop(ready.key, None)
            return True
        if is_required:
            self._abandon_early_batch()
        return False

    def _abandon_early_batch(self) -> None:
        """Free the memory of one that cannot continue. Its stored masks are worth the wait for any other attempt."""
        tasks = {key: attempt.plan.task for key, attempt in self._attempts.items()}
        keys = [
            key
            for key, attempt in self._attempts.items()
            if attempt.state.awaits_centers and key in self._running and key in self._early_keys | self._waiting
        ]
        for key in reversed(keys):
            if len(keys) == len(tasks) or not cast(AssignTask, tasks[key]).masks:
                logger.info("%s: early batch cancelled, because another task needs its memory", key)
                self._running[key].cancel()
                return

    def _list_groups(self, ready: ReadyTask) -> list[int]:
        receiver = ready.task.receiving_group_index if isinstance(ready.task, TransferTask | SampleTask) else None
        return [self._group_index] if receiver is None else [self._group_index, receiver]

    def _get_slacks(self, ready: ReadyTask) -> list[Slack]:
        """Return the usable workers that hold every input, and then the usable ones of a receiving group.

        Workers that cannot store an output count as down, unless that leaves no quorum.
        """
        context = self._context
        bitmaps = [build_bitmap(context.list_usable_workers(index)) for index in self._list_groups(ready)]
        for name in ready.task.inputs:
            bitmaps[0] &= context.registry.location_bitmaps.get(name, 0)
        for position, index in enumerate(self._list_groups(ready)):
            if (
                writable_bitmap := bitmaps[position] & get_writable_bitmap(context, index)
            ).bit_count() >= ready.group.quorum:
                bitmaps[position] = writable_bitmap
        return [
            Slack(
                list(iterate_bitmap(bitmap)),
                bitmap.bit_count() - ready.group.quorum,
                context.list_dispensable_workers(index),
            )
            for index, bitmap in zip(self._list_groups(ready), bitmaps, strict=True)
        ]

    def _avoid_broken_links(self, ready: ReadyTask) -> tuple[set[int], list[Slack]]:
        """Return the workers to omit for their missing connections, and the slacks without them."""
        slacks = self._get_slacks(ready)
        workers = [index for each in self._list_groups(ready) for index in self._context.list_usable_workers(each)]
        return self._links.choose_omitted(
            workers, slacks, sorted(set(workers).difference(*(each.workers for each in slacks)))
        )

    def _has_avoidable_link(self, ready: ReadyTask, attempt: Attempt) -> bool:
        """Return whether `attempt` includes both ends of a broken link, of which a new attempt would omit one."""
        if not (self._links.is_avoiding and self._avoid_broken_links(ready)[0]):
            return False
        members = itertools.compress(attempt.plan.workers, attempt.plan.incarnations)
        return self._links.has_broken_link(self._context.registry.get_responsive_workers(list(members)))

    def _has_quorums(self, ready: ReadyTask) -> bool:
        return all(slack.margin >= 0 for slack in self._get_slacks(ready))

    def _describe_missing_inputs(self, ready: ReadyTask) -> Stall:
        context, count = self._context, min(len(slack.workers) for slack in self._get_slacks(ready))
        reason = (
            f"group {self._group_index} is waiting for workers or repairs: "
            f"{count} responsive workers hold a task's inputs, and {ready.group.quorum} are needed"
        )
        return Stall(False, reason + context.describe_suspects(self._group_index))

    async def _wait_for_quorum(self, ready: ReadyTask) -> None:
        stall_time, stalls = self._loop.time() + INPUT_STALL_SECONDS, self._context.stalls
        is_stalled, repair_progress = False, 0
        with self._repairer.prioritize(ready.task.inputs, is_blocking=True):
            while not (has_quorums := self._has_quorums(ready)) or ready.key in self._waiting:
                if has_quorums:
                    if is_stalled:
                        stalls.pop(ready.key, None)
                    stall_time, is_stalled = self._loop.time() + INPUT_STALL_SECONDS, False
                else:
                    self._waiting.add(ready.key)
                    previous, repair_progress = repair_progress, self._repairer.measure_progress()
                    if repair_progress not in (0, previous):
                        stall_time = max(stall_time, self._loop.time() + REPAIR_STALL_SECONDS)
                    if self._loop.time() > stall_time:
                        stalls[ready.key], is_stalled = self._describe_missing_inputs(ready), True
                await asyncio.sleep(POLL_SECONDS)
        if is_stalled:
            stalls.pop(ready.key, None)

    async def _wait_for_restoration(self, ready: ReadyTask, worker_index: int) -> None:
        with self._repairer.prioritize(ready.task.inputs, is_blocking=True):
            await wait_until(
                lambda: any(worker_index in slack.workers for slack in self._get_slacks(ready)),
                RESTORATION_TIMEOUT_SECONDS,
            )

    def _record_stall(self, key: TaskKey, failure: Failure, policy: RetryPolicy) -> None:
        stalls = self._context.stalls
        if failure.kind == "inconsistent":
            if policy.inconsistent_count >= FULL_SWEEP_COUNT:
                stalls[key] = Stall(True, failure.reason + self._context.describe_suspects(self._group_index))
        elif failure.names_links:
            stalls[key] = Stall(True, failure.reason)
        elif (failure.kind == "stalled" or policy.failure_count > 1) and not (
            key in stalls and stalls[key].names_cause
        ):
            stalls[key] = Stall(False, failure.reason)

    async def _run_task(self, ready: ReadyTask) -> None:
        """Start attempts until one succeeds. The scheduler cancels this once the task has a result."""
        context, key, is_validation = self._context, ready.key, ready.key.kind == "validate"
        policy = self._faults.create_policy(ready.group, is_validation)
        built_formats: set[MaskFormat | None] = set()
        loss_count = 0
        try:
            while key.kind not in ("validate", "speculate") or self._has_quorums(ready):
                ready = await self._wait_for_centers(ready) if policy.failure_count else self._refresh_task(ready)
                ready = self._divider.choose_part(ready)
                await self._wait_for_quorum(ready)
                disconnected, slacks = self._avoid_broken_links(ready)
                chosen = policy.choose_omitted(slacks)
                omitted = chosen | self._list_omitted_without_inputs(policy, slacks[0])
                task = ready.task
                # A retry, a part of a batch and a speculative batch use no stored masks.
                if (
                    isinstance(task, AssignTask)
                    and key.kind == "assign"
                    and not (policy.failure_count or ready.result_key)
                ):
                    task, omitted = self._masks.add_masks(key.job_id, task, slacks[0].workers)
                if await self._build_circuits(ready, task, built_formats):
                    continue
                if not self._request_memory(ready, task):
                    if not policy.failure_count:
                        self._start_times.pop(key, None)
                    await self._ready_changed.wait(PERIOD_SECONDS)
                    continue
                if isinstance(task, AssignTask):
                    self._masks.spend_masks(task.masks)
                omitted |= disconnected
                attempt, uses_masks = self._create_attempt(ready, task, policy, omitted), task is not ready.task
                result_keys, row_count = ready.merged_keys or (ready.result_key or key,), ready.row_count
                outcome = await self._run_attempt(ready, attempt, policy)
                ready = self._refresh_task(ready)
                if isinstance(outcome, Success):
                    self._faults.record_success(policy, chosen)
                    finished_at = context.clock.estimate_time()
                    timing = row_count, finished_at - (self._loop.time() - self._start_times[key]), finished_at
                    await self._record_result(
                        TaskResult(
                            key,
                            attempt.plan.attempt_id.hex(),
                            self._group_index,
                            *timing,
                            used_masks=uses_masks,
                            repeated_run_count=attempt.repeated_run_count,
                            prologue_seconds=attempt.prologue_seconds,
                        ),
                        result_keys,
                    )
                    return
                is_group_stall = outcome.names_links or (outcome.kind == "stalled" and len(slacks) == 1)
                if is_group_stall and (reason := describe_failing_links(context, self._group_index)):
                    outcome = dataclasses.replace(outcome, reason=reason)
                logger.warning("%s: attempt abandoned: %s", key, outcome.reason)
                if outcome.kind == "stalled":
                    self._links.record_stall(disconnected)
                elif outcome.kind == "lost":
                    self._divider.record_loss(ready, loss_count := loss_count + 1)
                    if is_validation and loss_count % LOSS_COUNT == 0:
                        await divide_validations(context, key, PART_FRACTION, self._fence)
                if ready.merged_keys:  # Each of its validations now runs alone.
                    return
                match await self._faults.handle_failure(
                    policy, outcome, slacks, omitted, ready.group, ready.task.inputs
                ):
                    case GiveUp():
                        give_up = lifecycle.reject_upload if is_validation else lifecycle.fail_job
                        await give_up(context, ready, outcome.reason, self._fence)
                        await context.view.refresh()
                        return
                    case Restore(worker_index) if worker_index in policy.restored_workers:
                        await self._wait_for_restoration(ready, worker_index)
                if not (uses_masks or ready.lacks_centers):
                    self._record_stall(key, outcome, policy)
                if key in context.stalls and not is_validation:
                    self._waiting.add(key)
                await asyncio.sleep(policy.delay_seconds)
        except UnavailableError as error:
            logger.warning("%s: %s", key, error)
        finally:
            context.stalls.pop(key, None)
            context.view.own_claims.discard((key, self._group_index))
            self._waiting.discard(key)
            self._memory_queue.pop(key, None)
            self._start_times.pop(key, None)

    def _list_omitted_without_inputs(self, policy: RetryPolicy, slack: Slack) -> set[int]:
        """Such a worker deals, and joins when a repair or the holder delivers its inputs. It may be the faulty one."""
        if not policy.inconsistent_count:
            return set()
        return set(self._context.get_members(self._group_index)) - {*slack.workers, policy.tested_worker}

    def _create_attempt(self, ready: ReadyTask, task: JobTask, policy: RetryPolicy, omitted: set[int]) -> Attempt:
        context, key = self._context, ready.key
        self._leaders.set_sites(list_leader_sites(context.cluster, context.get_members(self._group_index)))
        return Attempt(
            context.registry,
            ready.group,
            task=task,
            group_index=self._group_index,
            fence=self._fence_revision,
            workers=sum(map(context.get_members, self._list_groups(ready)), ()),
            job_id=key.job_id,
            pass_index=key.pass_index,
            omitted_workers=omitted | context.suspects.excluded_workers,
            timeout_factor=policy.timeout_factor,
            follows_failure=policy.inconsistent_count > 0,
            leaders=self._leaders,
            first_leader=policy.first_leader,
            memory=self._memory,
        )

    async def _run_attempt(self, ready: ReadyTask, attempt: Attempt, policy: RetryPolicy) -> Success | Failure:
        key, outcome = ready.key, None

        def clear_stall() -> None:
            """An agreement shows neither that checks and writes will pass, nor that a receiving group is reachable."""
            if (
                key.kind == "validate"
                and (stall := self._context.stalls.get(key))
                and STORE_FAILURE_MESSAGE in stall.reason
            ):
                return
            if policy.inconsistent_count < FULL_SWEEP_COUNT and len(self._list_groups(ready)) == 1:
                self._context.stalls.pop(key, None)

        self._attempts[key] = attempt
        if not policy.failure_count:  # After a failure, the other group with the batch's rows may run it too.
            self._context.view.own_claims.add((key, self._group_index))
        provider = self._tasks.create_task(self._provide_centers(ready, attempt)) if ready.lacks_centers else None
        try:
            with self._repairer.prioritize(ready.task.inputs, is_blocking=False):
                outcome = await attempt.run(on_agreement=clear_stall)
        finally:
            if provider:
                provider.cancel()
            self._attempts.pop(key, None)
            if not isinstance(outcome, Success):
                self._context.view.own_claims.discard((key, self._group_index))
                attempt.end()
                attempt.discard_outputs()
        if isinstance(outcome, Success):
            self._tasks.create_task(self._finish_attempt(attempt, policy)).add_done_callback(lambda _: attempt.end())
        return outcome

    async def _finish_attempt(self, attempt: Attempt, policy: RetryPolicy) -> None:
        await attempt.wait_for_stragglers()
        if policy.is_validated:
            await self._faults.clear_suspects(attempt.list_workers(attempt.state.finished & ~attempt.state.failed))

    async def _record_result(self, result: TaskResult, keys: tuple[TaskKey, ...]) -> None:
        """Select `result` for the tasks `keys` unless one has a result. Finished work outlasts a metadata outage."""
        context, records = self._context, {key.format_key(): replace(result, key=key) for key in keys}
        conditions = {**dict.fromkeys(records, 0), TOMBSTONE_PREFIX + result.key.job_id: 0, **self._fence}

        async def write_result() -> None:
            if result.key.kind == "copy":
                await warm_start.record_copy(context, result, self._fence)
            elif result.key.kind in ("validate", "speculate"):
                await context.catalog.write(conditions, records)
            else:
                await write_while_running(context, result.key.job_id, conditions, records)
            await context.view.refresh()

        await retry_until_available(write_result)
