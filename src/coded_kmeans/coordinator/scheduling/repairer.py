"""Chooses and runs the repairs of one group: first what tasks need, then the least redundant objects.

Staged shares are repaired only if their validation lacks a quorum or is overdue. They are evidence against no worker,
and the repaired ones are staged too, so the validation still checks every share.
"""

import asyncio
import functools
import logging
import math
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from typing import cast

from msgspec.structs import replace

from coded_kmeans.api.control import HUNG_MESSAGE
from coded_kmeans.api.objects import is_validated_share_name, parse_object_name
from coded_kmeans.api.tasks import RepairTask, ValidateTask, describe_missing_checksum
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coordinator.context import Context, Stall
from coded_kmeans.coordinator.maintenance.validation import has_input_quorum
from coded_kmeans.coordinator.scheduling.attempt import Attempt
from coded_kmeans.coordinator.scheduling.attempt_state import Success
from coded_kmeans.coordinator.scheduling.broken_links import BrokenLinks
from coded_kmeans.coordinator.scheduling.fault_handler import FaultHandler
from coded_kmeans.coordinator.scheduling.repair_pacing import RepairPacer
from coded_kmeans.coordinator.scheduling.repair_runner import Repair, RepairRunner
from coded_kmeans.coordinator.scheduling.retry_policy import FULL_SWEEP_COUNT, GiveUp, RetryPolicy, Slack
from coded_kmeans.coordinator.state.catalog import TaskKey
from coded_kmeans.coordinator.state.cluster.registry import MISSED_HEARTBEAT_SECONDS
from coded_kmeans.coordinator.state.inventory_cache import IncompleteObjects, InventoryCache, list_incomplete_objects
from coded_kmeans.coordinator.state.progress import JobProgress, LiveObject, ReadyTask
from coded_kmeans.coordinator.state.results import get_writable_bitmap, list_objects_without_quorum
from coded_kmeans.coordinator.state.uploads.missing_shares import describe_staged_objects
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.mpc.runtime.messages import build_bitmap

NEEDED_SCAN_SECONDS = 0.05
IDLE_SCAN_SECONDS = 0.25
"""Replaces NEEDED_SCAN_SECONDS while no task lacks its quorum and no input is known to be missing."""
NEEDED_DELAY_SECONDS = 0.5
STAGED_SCAN_SECONDS = 0.25
BACKGROUND_SCAN_SECONDS = 1.0
BACKGROUND_DELAY_SECONDS = 2.0
"""A missing copy is often still in flight, from an upload or from a slow member of an attempt."""
MAXIMUM_REPAIR_BYTES = 32 * 2**20
MAXIMUM_REPAIR_OBJECTS = 256
MAXIMUM_CANDIDATE_COUNT = 16 * MAXIMUM_REPAIR_OBJECTS
"""The choice of a background repair considers no further job once it has this many objects."""
FAILED_TARGET_DELAY_SECONDS = 5.0
MAXIMUM_TARGET_DELAY_SECONDS = 300.0
"""The delay doubles with each consecutive failure of a target, but only for the repairs that no task needs."""
OVERDUE_VALIDATION_SECONDS = 10.0
"""From its first attempt. A worker that holds its inputs may have a hung disk, a slow link or no peers."""
GIVE_UP_DELAY_SECONDS = 60.0
"""Unvalidated shares that no quorum could repair are tried again after this time."""

logger = logging.getLogger(__name__)


def _count_bytes(task: RepairTask) -> int:
    return sum(task.element_counts.values()) * (1 if task.is_binary else 8)


def _has_checksum(name: str, group: GroupParameters) -> bool:
    return group.has_linear_checksums and is_validated_share_name(name)


class GroupRepairer:
    def __init__(
        self, context: Context, group_index: int, fence: int, faults: FaultHandler, links: BrokenLinks
    ) -> None:
        self._context, self._group_index, self._fence, self._faults = context, group_index, fence, faults
        self._links, self._loop = links, asyncio.get_running_loop()
        self._pacer = RepairPacer(context, group_index)
        self._needed: Counter[str] = Counter()
        self._blocking: Counter[str] = Counter()
        self._first_attempts: set[Attempt] = set()
        """The running attempts that a task waits for, and that follow no failure."""
        self._target_failures: dict[int, tuple[float, float]] = {}
        """By worker index: the time of the latest failure, and the delay of background repairs."""
        self._stalled_validations: set[TaskKey] = set()
        self._failure_times: dict[str, float] = {}
        """When each object's repair last failed its checks with no remedy left, for example on a faulty target."""

    @contextmanager
    def prioritize(self, names: Iterable[str], is_blocking: bool) -> Iterator[None]:
        """Repair `names` before other objects, and without any delay or rate limit if a task lacks its quorum."""
        counter, counts = self._blocking if is_blocking else self._needed, Counter(names)
        counter += counts
        try:
            yield
        finally:
            counter -= counts

    def measure_progress(self) -> int:
        """Return a number that changes while a blocking repair advances, or 0 without one. A retry is no progress."""
        return sum(1 + sum(attempt.list_progress_counters()) for attempt in self._first_attempts)

    def _get_live_object(self, name: str) -> LiveObject | None:
        progress = self._context.view.jobs.get(parse_object_name(name)[0])
        return progress.live_objects.get(name) if progress else None

    def _can_repair(self, name: str, group: GroupParameters, sender_count: int) -> bool:
        context = self._context
        if _has_checksum(name, group) and name not in context.lost_objects and not context.lacks_linear_checksum(name):
            return sender_count > group.degree
        return sender_count >= context.count_needed_senders(name, group)

    def _get_eligible_targets(self, is_background: bool) -> int:
        """Return the bitmap of the usable workers that can store shares, and have not failed recently."""
        context, now = self._context, self._loop.time()
        delayed_workers = build_bitmap(
            index
            for index, (failed_at, delay_seconds) in self._target_failures.items()
            if now < failed_at + (delay_seconds if is_background else FAILED_TARGET_DELAY_SECONDS)
        )
        return get_writable_bitmap(context, self._group_index) & ~delayed_workers

    def _record_target_outcomes(self, attempt: Attempt, task: RepairTask) -> None:
        for index in attempt.list_workers(attempt.state.finished & build_bitmap(task.targets)):
            self._target_failures.pop(index, None)
        for index in attempt.list_workers(attempt.state.failed):
            _, delay_seconds = self._target_failures.get(index, (0.0, FAILED_TARGET_DELAY_SECONDS / 2))
            self._target_failures[index] = self._loop.time(), min(2 * delay_seconds, MAXIMUM_TARGET_DELAY_SECONDS)

    def _choose_task(
        self,
        runner: RepairRunner,
        names: Iterable[str],
        missing_since: dict[str, float],
        delay: float,
        staged_objects: Mapping[str, LiveObject] = {},
        is_background: bool = False,
    ) -> RepairTask | None:
        """Return a repair of live or `staged_objects` that the same senders hold. Update `missing_since`."""
        context, group, now = self._context, self._context.cluster.group, self._loop.time()
        members = context.get_members(self._group_index)
        responsive = build_bitmap(context.list_usable_workers(self._group_index))
        eligible = self._get_eligible_targets(is_background)
        bitmaps = context.registry.location_bitmaps
        locations = {
            name: bitmap & responsive for name in names if (bitmap := bitmaps.get(name, 0)) & eligible != eligible
        }
        missing = {name: missing_since.get(name, now) for name in locations}
        missing_since.clear()
        missing_since.update(missing)
        eligible &= ~runner.get_busy_workers()
        is_paced = not staged_objects and self._pacer.get_delay_seconds(is_background) > 0

        def is_due(name: str) -> bool:
            targets, has_quorum = eligible & ~locations[name], locations[name].bit_count() >= group.quorum
            if name in self._blocking:
                return bool(targets)
            deferred_workers = self._pacer.deferred_workers if has_quorum and not staged_objects else 0
            return bool(targets & ~deferred_workers) and not is_paced and now - missing[name] >= delay

        due = list(filter(is_due, missing))
        due.sort(
            key=lambda name: (self._failure_times.get(name, 0), name not in self._blocking, locations[name].bit_count())
        )

        chosen: dict[str, LiveObject] = {}
        senders, byte_count = responsive, 0
        byte_limit = min(MAXIMUM_REPAIR_BYTES, context.cluster.worker_memory_budget_bytes // 32)
        byte_limit >>= len(runner.repairs)  # Concurrent repairs share the workers' memory.
        if due and not staged_objects and due[0] not in self._blocking:
            byte_limit = int(min(byte_limit, self._pacer.get_byte_limit()))
        for name in due:
            if not (live_object := staged_objects.get(name) or self._get_live_object(name)):
                continue
            if not live_object.surplus_count and now < self._failure_times.get(name, -math.inf) + GIVE_UP_DELAY_SECONDS:
                continue
            job_group, copy_count = context.cluster.get_group(live_object.surplus_count), locations[name].bit_count()
            if not self._can_repair(name, job_group, copy_count):
                continue
            if chosen:  # Leave enough common senders for S of them to pause.
                needed_count = context.count_needed_senders(name, job_group)
                sender_count = min(senders.bit_count(), needed_count + group.fault_threshold)
                # No object loses the sender that checks the others.
                sender_count = max(sender_count, min(max(senders.bit_count(), copy_count), job_group.degree + 2))
                first = next(iter(chosen.values()))
                is_same_code = (live_object.format.field, live_object.surplus_count) == (
                    first.format.field,
                    first.surplus_count,
                )
                if not is_same_code or (senders & locations[name]).bit_count() < sender_count:
                    continue
            chosen[name] = live_object
            senders &= locations[name]
            byte_count += live_object.format.byte_count
            if byte_count >= byte_limit or len(chosen) == MAXIMUM_REPAIR_OBJECTS:
                break
        if not chosen or responsive.bit_count() < group.quorum:
            return None
        targets = tuple(position for position, index in enumerate(members) if (eligible & ~senders) >> index & 1)
        element_counts = {name: live_object.format.element_count for name, live_object in chosen.items()}
        first = next(iter(chosen.values()))
        return RepairTask(first.format.field is BINARY_FIELD, element_counts, targets, first.surplus_count)

    def _find_senders(self, task: RepairTask, group: GroupParameters, failed_count: int) -> tuple[set[int], set[int]]:
        """Return the usable workers that hold every object, divided into senders and the hung or suspect others.

        Without the suspects, too few may remain to locate a wrong share. So after `failed_count` failed checks, the
        attempts ignore all suspects, none, and each one alone in turn.
        """
        context = self._context
        senders = {
            index
            for index in context.list_usable_workers(self._group_index)
            if context.registry.links[index].objects.issuperset(task.element_counts)
        }
        hung = {index for index in senders if context.registry.links[index].heartbeat.write_error == HUNG_MESSAGE}
        if not all(self._can_repair(name, group, len(senders - hung)) for name in task.element_counts):
            hung.clear()
        suspects = (senders - hung) & context.suspects.suspect_workers
        choices = [suspects]
        if len(senders - hung - suspects) < group.decoding_count:
            choices += [set(), *({index} for index in sorted(suspects) if len(suspects) > 1)]
        choices = [each for each in choices if len(senders - hung - each) >= group.checked_sender_count] or [set()]
        ignored = hung | choices[failed_count % len(choices)]
        return senders - ignored, ignored

    def _list_awaited_senders(self, task: RepairTask, group: GroupParameters, senders: set[int]) -> tuple[int, ...]:
        """Return the positions of `senders`, without those that have missed a heartbeat if the others suffice."""
        timely = self._context.registry.get_responsive_workers(sorted(senders), MISSED_HEARTBEAT_SECONDS)
        is_enough = all(len(timely) >= self._context.count_needed_senders(name, group) for name in task.element_counts)
        return tuple(sorted(map(self._context.get_members(self._group_index).index, timely if is_enough else senders)))

    def _get_slack(self, task: RepairTask, policy: RetryPolicy, senders: set[int], needed_count: int) -> Slack:
        """An attempt needs a quorum of dealers, enough senders, and one target. That target changes with each retry."""
        context, group_index = self._context, self._group_index
        target = context.get_members(group_index)[task.targets[policy.failure_count % len(task.targets)]]
        margin, kept = context.get_quorum_margin(group_index), {target}
        if len(senders) > needed_count:
            margin = min(margin, len(senders) - needed_count)
        else:
            kept |= senders
        return Slack(
            [index for index in context.list_usable_workers(group_index) if index not in kept],
            margin,
            context.list_dispensable_workers(group_index),
        )

    def _record_missing_checksums(self, task: RepairTask, reason: str) -> bool:
        """Return whether `reason` names an object without a linear checksum. Its repair then awaits more senders."""
        context, members = self._context, self._context.get_members(self._group_index)
        names = [name for name in task.element_counts if describe_missing_checksum(name) in reason]
        context.unchecked_senders.update(dict.fromkeys(names, build_bitmap(members[each] for each in task.senders)))
        return bool(names)

    async def _start_task(self, runner: RepairRunner, task: RepairTask, validation: ReadyTask | None = None) -> None:
        targets = build_bitmap(map(self._context.get_members(self._group_index).__getitem__, task.targets))
        await runner.run_repair(
            targets, functools.partial(self._run_task, task, validation), validation.key if validation else None
        )

    async def _run_task(self, task: RepairTask, validation: ReadyTask | None, repair: Repair) -> RetryPolicy | None:
        """Run one attempt. Return the policy of a series of failed repairs, or None outside one.

        If the objects are the inputs of `validation`, and stay inconsistent, its upload is refused.
        """
        context, members = self._context, self._context.get_members(self._group_index)
        group, is_validated = context.cluster.get_group(task.surplus_count), task.surplus_count > 0 and not validation
        if (policy := repair.policy) is None or policy.is_validated != is_validated:
            policy = self._faults.create_policy(group, is_validation=bool(validation))
        senders, ignored_senders = self._find_senders(task, group, policy.inconsistent_count)
        if validation and len(senders - policy.self_reporting_workers) > group.degree:
            ignored_senders |= senders & policy.self_reporting_workers  # The commitment checks D + 1 other senders.
            senders -= ignored_senders
        slacks = [self._get_slack(task, policy, senders, group.decoding_count)]
        disconnected, slacks = self._links.choose_omitted(context.list_usable_workers(self._group_index), slacks)
        omitted = policy.choose_omitted(slacks) | disconnected
        has_checksums = all(_has_checksum(name, group) for name in task.element_counts)
        task = replace(task, has_checksums=has_checksums, checks_degree=bool(validation and policy.inconsistent_count))
        if has_checksums or task.checks_degree or group.minimum_sender_count < group.decoding_count:
            task = replace(task, senders=self._list_awaited_senders(task, group, senders - omitted))
        repair.attempt = attempt = Attempt(
            context.registry,
            group,
            task=replace(task, targets=tuple(target for target in task.targets if members[target] not in omitted)),
            group_index=self._group_index,
            fence=self._fence,
            workers=members,
            omitted_workers=omitted | context.suspects.excluded_workers,
            ignored_senders=ignored_senders,
            timeout_factor=policy.timeout_factor,
            follows_failure=policy.inconsistent_count > 0,
            is_urgent=not {*self._blocking, *self._iterate_uncommittable_objects()}.isdisjoint(task.element_counts),
        )
        if attempt.plan.is_urgent and not policy.failure_count:
            self._first_attempts.add(attempt)
        try:
            outcome = await attempt.run()
        finally:
            self._first_attempts.discard(attempt)
            attempt.end()
            repair.attempt = None
        if isinstance(outcome, Success) or outcome.kind != "inconsistent":
            self._record_target_outcomes(attempt, task)
        if isinstance(outcome, Success):
            for name in task.element_counts:
                self._failure_times.pop(name, None)
                context.unchecked_senders.pop(name, None)
            self._faults.record_success(policy, omitted - disconnected)
            await self._faults.clear_suspects(policy.restored_workers.keys() - omitted)
            return None
        logger.warning("repair abandoned: %s", outcome.reason)
        if self._record_missing_checksums(task, outcome.reason):  # No worker is at fault.
            return repair.policy
        if outcome.kind == "stalled":
            self._links.record_stall(disconnected)
        verdict = await self._faults.handle_failure(policy, outcome, slacks, omitted, group, task.element_counts)
        if validation and policy.inconsistent_count >= FULL_SWEEP_COUNT and self._is_blocked(validation):
            context.stalls[validation.key] = Stall(True, outcome.reason)
            self._stalled_validations.add(validation.key)
            if len(policy.self_reporting_workers) == 1 and self._may_regain_sender(senders, group):
                verdict = None
        if verdict == GiveUp() and validation:
            if self._is_blocked(validation):
                await self._faults.reject_upload(validation, outcome.reason)
        elif verdict == GiveUp() or (is_validated and outcome.kind == "inconsistent" and not policy.is_sweeping):
            self._failure_times = {
                name: time for name, time in self._failure_times.items() if self._get_live_object(name)
            }
            self._failure_times |= dict.fromkeys(task.element_counts, self._loop.time())
        if verdict == GiveUp():
            return None
        await asyncio.sleep(policy.delay_seconds)
        return policy

    def _may_regain_sender(self, senders: set[int], group: GroupParameters) -> bool:
        """Return whether no sender can be spared, and an unusable member may hold a further share."""
        usable_count = len(self._context.list_usable_workers(self._group_index))
        return len(senders) <= group.degree + 1 and usable_count < group.size

    def _clear_stalls(self, blocked_keys: set[TaskKey]) -> None:
        for key in self._stalled_validations - blocked_keys:
            self._context.stalls.pop(key, None)
        self._stalled_validations &= blocked_keys

    def _iterate_uncommittable_objects(self) -> Iterator[str]:
        """Yield this group's objects for whose repair a commit waits."""
        for progress in self._context.view.jobs.values():
            if progress.next_commit:
                for name in list_objects_without_quorum(self._context, progress.next_commit):
                    if progress.live_objects[name].group_index == self._group_index:
                        yield name

    async def repair_needed_forever(self) -> None:
        missing_since: dict[str, float] = {}
        async with asyncio.TaskGroup() as tasks:
            runner, scanned_at = RepairRunner(tasks), -math.inf
            while True:
                if not (self._blocking or missing_since) and self._loop.time() < scanned_at + IDLE_SCAN_SECONDS:
                    await asyncio.sleep(NEEDED_SCAN_SECONDS)
                    continue
                scanned_at = self._loop.time()
                with self.prioritize(self._iterate_uncommittable_objects(), is_blocking=True):
                    names = [*self._blocking, *self._needed]
                    task = self._choose_task(runner, names, missing_since, NEEDED_DELAY_SECONDS)
                    if task and self._blocking.keys().isdisjoint(task.element_counts):
                        self._pacer.record_repair(_count_bytes(task))
                if task:
                    await self._start_task(runner, task)
                    continue
                if not missing_since:
                    runner.policies.clear()
                await asyncio.sleep(NEEDED_SCAN_SECONDS)

    def _is_blocked(self, validation: ReadyTask) -> bool:
        return not has_input_quorum(self._context, validation.group_index, cast(ValidateTask, validation.task))

    def _get_staged_objects(self, progress: JobProgress, validation: ReadyTask) -> dict[str, LiveObject]:
        return describe_staged_objects(progress.layout, self._group_index, cast(ValidateTask, validation.task))

    async def repair_staged_forever(self) -> None:
        """Each repair serves one validation, so that a failure is attributed to one upload."""
        try:
            await self._scan_validations_forever()
        finally:
            self._clear_stalls(set())

    async def _scan_validations_forever(self) -> None:
        missing_since: dict[TaskKey, dict[str, float]] = {}
        overdue_times: dict[TaskKey, float] = {}
        async with asyncio.TaskGroup() as tasks:
            runner = RepairRunner(tasks)
            while True:
                validations = [
                    (progress, ready)
                    for progress in self._context.view.jobs.values()
                    for ready in (progress.ready_tasks if progress.complete_stagings else ())
                    if ready.group_index == self._group_index and ready.key.kind == "validate"
                ]
                missing_since = {ready.key: missing_since.get(ready.key, {}) for _, ready in validations}
                overdue_times = {key: time for key, time in overdue_times.items() if key in missing_since}
                runner.policies = {key: each for key, each in runner.policies.items() if key in missing_since}
                stalled = [ready for _, ready in validations if ready.key in self._stalled_validations]
                self._clear_stalls({ready.key for ready in stalled if self._is_blocked(ready)})
                for progress, ready in validations:
                    if ready.task.inputs[0] in self._needed:  # It has an attempt, perhaps a merged one.
                        overdue_times.setdefault(ready.key, self._loop.time() + OVERDUE_VALIDATION_SECONDS)
                    if self._loop.time() > overdue_times.get(ready.key, math.inf) or self._is_blocked(ready):
                        objects, times = self._get_staged_objects(progress, ready), missing_since[ready.key]
                        if task := self._choose_task(runner, objects, times, NEEDED_DELAY_SECONDS, objects):
                            await self._start_task(runner, task, ready)
                await asyncio.sleep(STAGED_SCAN_SECONDS)

    def _list_candidates(self, runner: RepairRunner, jobs: Mapping[str, IncompleteObjects]) -> list[str]:
        """Return the group's incomplete objects of the jobs that `_choose_task` would prefer."""
        context, group_index = self._context, self._group_index
        responsive = build_bitmap(context.list_usable_workers(group_index))
        eligible = self._get_eligible_targets(is_background=True) & ~runner.get_busy_workers()
        get_group, quorum = functools.cache(context.cluster.get_group), context.cluster.group.quorum
        failure_times = {name.partition("/")[0]: time for name, time in self._failure_times.items()}
        ranks, missing_bytes = [], Counter[int]()
        classes = [(key, each) for key, job in jobs.items() for each in job.classes if each.group_index == group_index]
        for _, each in classes:
            missing_bytes[each.locations] += each.byte_count
        self._pacer.update_deferred_workers(missing_bytes)
        for job_id, (_, locations, name, _) in classes:
            sender_count, group = (
                (locations & responsive).bit_count(),
                get_group(jobs[job_id].objects[name].surplus_count),
            )
            targets = eligible & ~locations & ~(self._pacer.deferred_workers if sender_count >= quorum else 0)
            can_repair = targets and (sender_count >= quorum or self._can_repair(name, group, sender_count))
            is_finished = context.view.jobs[job_id].job.state == "succeeded"
            ranks.append((not can_repair, failure_times.get(job_id, 0), sender_count, is_finished, job_id))
        names: dict[str, list[str]] = {}
        name_count = 0
        for job_id in dict.fromkeys(rank[-1] for rank in sorted(ranks)):
            names[job_id] = [name for name, each in jobs[job_id].objects.items() if each.group_index == group_index]
            if (name_count := name_count + len(names[job_id])) >= MAXIMUM_CANDIDATE_COUNT:
                break
        return [name for job_id in jobs if job_id in names for name in names[job_id]]

    async def repair_background_forever(self) -> None:
        incomplete_objects = InventoryCache(self._context, list_incomplete_objects)
        missing_since: dict[str, float] = {}
        async with asyncio.TaskGroup() as tasks:
            runner = RepairRunner(tasks)
            while True:
                candidates = self._list_candidates(runner, incomplete_objects.scan_jobs())
                names = (name for name in candidates if name not in self._blocking and name not in self._needed)
                if task := self._choose_task(
                    runner, names, missing_since, BACKGROUND_DELAY_SECONDS, is_background=True
                ):
                    self._pacer.record_repair(_count_bytes(task))
                    await self._start_task(runner, task)
                    await asyncio.sleep(NEEDED_SCAN_SECONDS)
                    continue
                if not missing_since:
                    runner.policies.clear()
                delay_seconds = self._pacer.get_delay_seconds(is_background=True) or BACKGROUND_SCAN_SECONDS
                await runner.changed.wait(min(delay_seconds, BACKGROUND_SCAN_SECONDS))
