"""Chooses and runs the repairs of one group: first what tasks need, then the least redundant objects.

Staged shares are repaired only if their validation lacks a quorum. They are evidence against no worker, and the
repaired ones are staged too, so the validation still checks every share.
"""

import asyncio
import logging
import math
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager

from msgspec.structs import replace

from coded_kmeans.api.objects import parse_object_name
from coded_kmeans.api.tasks import RepairTask, ValidateTask
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.maintenance.validation import has_input_quorum
from coded_kmeans.coordinator.scheduling.attempt import Attempt
from coded_kmeans.coordinator.scheduling.attempt_state import Success
from coded_kmeans.coordinator.scheduling.fault_handler import FaultHandler
from coded_kmeans.coordinator.scheduling.retry_policy import GiveUp, RetryPolicy, Slack
from coded_kmeans.coordinator.state.catalog import TaskKey
from coded_kmeans.coordinator.state.progress import LiveObject, ReadyTask
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.lloyd.commitment import get_staged_format
from coded_kmeans.mpc.runtime.messages import build_mask

NEEDED_SCAN_SECONDS = 0.05
IDLE_SCAN_SECONDS = 0.25
"""Replaces NEEDED_SCAN_SECONDS while no task lacks its quorum and no input is known to be missing."""
NEEDED_DELAY_SECONDS = 0.5
STAGED_SCAN_SECONDS = 0.25
BACKGROUND_SCAN_SECONDS = 1.0
BACKGROUND_DELAY_SECONDS = 2.0
"""A missing copy is often still in flight, from an upload or from a slow member of an attempt."""
BACKGROUND_BYTES_PER_SECOND = 16 * 2**20
"""Of repaired shares. Each worker sends about 1.5 times as much."""
MAXIMUM_REPAIR_BYTES = 32 * 2**20
MAXIMUM_REPAIR_OBJECTS = 256
FAILED_TARGET_DELAY_SECONDS = 5.0
GIVE_UP_DELAY_SECONDS = 60.0
"""Unvalidated shares that no quorum could repair are tried again after this time."""

logger = logging.getLogger(__name__)


def _count_bytes(element_count: int, is_binary: bool) -> int:
    return element_count * (1 if is_binary else 8)


class GroupRepairer:
    def __init__(self, context: Context, group_index: int, fence: int, faults: FaultHandler) -> None:
        self._context, self._group_index, self._fence, self._faults = context, group_index, fence, faults
        self._loop = asyncio.get_running_loop()
        self._needed: Counter[str] = Counter()
        self._blocking: Counter[str] = Counter()
        self._retry_times: dict[int, float] = {}
        self._failure_times: dict[str, float] = {}
        """When each object's repair last failed its checks with no remedy left, for example on a faulty target."""

    @contextmanager
    def prioritize(self, names: Iterable[str], is_blocking: bool) -> Iterator[None]:
        """Repair `names` without the rate cap, and without delay if a task lacks its quorum."""
        counter, counts = self._blocking if is_blocking else self._needed, Counter(names)
        counter += counts
        try:
            yield
        finally:
            counter -= counts

    def _get_live_object(self, name: str) -> LiveObject | None:
        progress = self._context.view.jobs.get(parse_object_name(name)[0])
        return progress.live_objects.get(name) if progress else None

    def _count_needed_senders(self, name: str, live_object: LiveObject) -> int:
        """Shares that have been inconsistent are never repaired from too few to detect it."""
        group = self._context.cluster.get_group(live_object.surplus_count)
        return group.decoding_count if name in self._failure_times else group.minimum_sender_count

    def _choose_task(
        self,
        names: Iterable[str],
        missing_since: dict[str, float],
        delay: float,
        staged_objects: Mapping[str, LiveObject] = {},
    ) -> RepairTask | None:
        """Return a repair of live or `staged_objects` that the same senders hold. Update `missing_since`."""
        context, group, now = self._context, self._context.cluster.group, self._loop.time()
        members = context.get_members(self._group_index)
        responsive = build_mask(context.list_usable_workers(self._group_index))
        eligible = responsive & ~build_mask(index for index, time in self._retry_times.items() if time > now)
        masks = context.registry.location_masks
        locations = {name: mask & responsive for name in names if (mask := masks.get(name, 0)) & eligible != eligible}
        missing = {name: missing_since.get(name, now) for name in locations}
        missing_since.clear()
        missing_since.update(missing)
        due = [name for name, since in missing.items() if name in self._blocking or now - since >= delay]
        due.sort(
            key=lambda name: (self._failure_times.get(name, 0), name not in self._blocking, locations[name].bit_count())
        )

        chosen: dict[str, LiveObject] = {}
        senders, byte_count = responsive, 0
        byte_limit = min(MAXIMUM_REPAIR_BYTES, context.cluster.worker_memory_budget_bytes // 32)
        for name in due:
            if not (live_object := staged_objects.get(name) or self._get_live_object(name)):
                continue
            if not live_object.surplus_count and now < self._failure_times.get(name, -math.inf) + GIVE_UP_DELAY_SECONDS:
                continue
            needed_count = self._count_needed_senders(name, live_object)
            if locations[name].bit_count() < needed_count:
                continue
            if chosen:  # Leave enough common senders for S of them to pause.
                sender_count = min(senders.bit_count(), needed_count + group.fault_threshold)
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

    def _find_senders(self, task: RepairTask, group: GroupParameters) -> tuple[set[int], set[int]]:
        """Return the usable workers that hold every object, divided into senders and suspects that can be spared."""
        context = self._context
        senders = {
            index
            for index in context.list_usable_workers(self._group_index)
            if context.registry.links[index].objects.issuperset(task.element_counts)
        }
        suspects = senders & context.suspects.suspect_workers
        return (senders - suspects, suspects) if len(senders - suspects) >= group.decoding_count else (senders, set())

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

    async def _run_task(
        self, task: RepairTask, policy: RetryPolicy | None, validation: ReadyTask | None = None
    ) -> RetryPolicy | None:
        """Run one attempt. `policy` and the result are those of a series of failed repairs, or None outside one.

        If the objects are the inputs of `validation`, and stay inconsistent, its upload is refused.
        """
        context, members = self._context, self._context.get_members(self._group_index)
        group, is_validated = context.cluster.get_group(task.surplus_count), task.surplus_count > 0 and not validation
        if policy is None or policy.is_validated != is_validated:
            policy = self._faults.create_policy(group, is_validation=bool(validation))
        senders, ignored_senders = self._find_senders(task, group)
        slacks = [self._get_slack(task, policy, senders, group.decoding_count)]
        omitted = policy.choose_omitted(slacks)
        if group.minimum_sender_count < group.decoding_count:
            task = replace(task, senders=tuple(sorted(map(members.index, senders - omitted))))
        attempt = Attempt(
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
        )
        try:
            outcome = await attempt.run()
        finally:
            attempt.end()
        if isinstance(outcome, Success) or outcome.kind != "inconsistent":
            retry_time = self._loop.time() + FAILED_TARGET_DELAY_SECONDS
            self._retry_times |= dict.fromkeys(attempt.list_workers(attempt.state.failed), retry_time)
        if isinstance(outcome, Success):
            for name in task.element_counts:
                self._failure_times.pop(name, None)
            self._faults.record_success(policy, omitted)
            await self._faults.clear_suspects(policy.restored_workers.keys() - omitted)
            return None
        logger.warning("repair abandoned: %s", outcome.reason)
        verdict = await self._faults.handle_failure(policy, outcome, slacks, omitted, group, task.element_counts)
        if verdict == GiveUp() and validation:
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

    async def repair_needed_forever(self) -> None:
        missing_since: dict[str, float] = {}
        policy, scanned_at = None, -math.inf
        while True:
            if not (self._blocking or missing_since) and self._loop.time() < scanned_at + IDLE_SCAN_SECONDS:
                await asyncio.sleep(NEEDED_SCAN_SECONDS)
                continue
            scanned_at = self._loop.time()
            if task := self._choose_task([*self._blocking, *self._needed], missing_since, NEEDED_DELAY_SECONDS):
                policy = await self._run_task(task, policy)
            else:
                policy = policy if missing_since else None
                await asyncio.sleep(NEEDED_SCAN_SECONDS)

    def _list_blocked_inputs(self) -> Iterator[tuple[ReadyTask, dict[str, LiveObject]]]:
        """Yield each validation of this group that too few workers can run, with its inputs."""
        for progress in self._context.view.jobs.values():
            for ready in progress.ready_tasks if progress.validating_stagings else ():
                task = ready.task
                if (
                    ready.group_index == self._group_index
                    and isinstance(task, ValidateTask)
                    and not has_input_quorum(self._context, ready.group_index, task)
                ):
                    formats = [get_staged_format(progress.layout, row_count) for row_count in task.row_counts]
                    objects = [LiveObject(ready.group_index, each, ready.group.surplus_count) for each in formats]
                    yield ready, dict(zip(task.inputs, objects, strict=True))

    async def repair_staged_forever(self) -> None:
        """Each repair serves one validation, so that a failure is attributed to one upload."""
        states: dict[TaskKey, tuple[dict[str, float], RetryPolicy | None]] = {}
        while True:
            blocked = list(self._list_blocked_inputs())
            states = {ready.key: states.get(ready.key, ({}, None)) for ready, _ in blocked}
            for ready, objects in blocked:
                missing_since, policy = states[ready.key]
                if task := self._choose_task(objects, missing_since, NEEDED_DELAY_SECONDS, objects):
                    states[ready.key] = missing_since, await self._run_task(task, policy, ready)
            await asyncio.sleep(STAGED_SCAN_SECONDS)

    async def repair_background_forever(self) -> None:
        missing_since: dict[str, float] = {}
        policy = None
        while True:
            names = (
                name
                for progress in self._context.view.jobs.values()
                for name, live_object in progress.live_objects.items()
                if live_object.group_index == self._group_index
                and name not in self._blocking
                and name not in self._needed
            )
            if task := self._choose_task(names, missing_since, BACKGROUND_DELAY_SECONDS):
                byte_count = _count_bytes(sum(task.element_counts.values()), task.is_binary)
                next_time = self._loop.time() + byte_count / BACKGROUND_BYTES_PER_SECOND
                policy = await self._run_task(task, policy)
                await asyncio.sleep(max(next_time - self._loop.time(), NEEDED_SCAN_SECONDS))
            else:
                policy = policy if missing_since else None
                await asyncio.sleep(BACKGROUND_SCAN_SECONDS)
