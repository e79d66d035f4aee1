"""Chooses and runs the repairs of one group: first what tasks need, then the least redundant objects."""

import asyncio
import logging
from collections import Counter
from collections.abc import Iterable, Iterator
from contextlib import contextmanager

from coded_kmeans.api.objects import parse_object_name
from coded_kmeans.api.tasks import RepairTask
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.scheduling.attempt import MAXIMUM_TIMEOUT_FACTOR, Attempt, AttemptLostError
from coded_kmeans.coordinator.state.progress import LiveObject
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.mpc.runtime.messages import build_mask

NEEDED_SCAN_SECONDS = 0.05
NEEDED_DELAY_SECONDS = 0.5
BACKGROUND_SCAN_SECONDS = 1.0
BACKGROUND_DELAY_SECONDS = 2.0
"""A missing copy is often still in flight, from an upload or from a slow member of an attempt."""
BACKGROUND_BYTES_PER_SECOND = 16 * 2**20
"""Of repaired shares. Each worker sends about 1.5 times as much."""
MAXIMUM_REPAIR_BYTES = 32 * 2**20
MAXIMUM_REPAIR_OBJECTS = 256
FAILED_TARGET_DELAY_SECONDS = 5.0

logger = logging.getLogger(__name__)


def _count_bytes(element_count: int, is_binary: bool) -> int:
    return element_count * (1 if is_binary else 8)


class GroupRepairer:
    def __init__(self, context: Context, group_index: int, fence: int) -> None:
        self._context, self._group_index, self._fence = context, group_index, fence
        self._loop = asyncio.get_running_loop()
        self._needed: Counter[str] = Counter()
        self._blocking: Counter[str] = Counter()
        self._retry_times: dict[int, float] = {}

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

    def _choose_task(self, names: Iterable[str], missing_since: dict[str, float], delay: float) -> RepairTask | None:
        """Return a repair of objects that the same senders hold. Update `missing_since`."""
        context, group, now = self._context, self._context.cluster.group, self._loop.time()
        members = context.get_members(self._group_index)
        responsive = context.registry.get_responsive_mask(members)
        eligible = responsive & ~build_mask(index for index, time in self._retry_times.items() if time > now)
        locations = {name: context.registry.location_masks.get(name, 0) & responsive for name in names}
        missing = {name: missing_since.get(name, now) for name, mask in locations.items() if eligible & ~mask}
        missing_since.clear()
        missing_since.update(missing)
        due = [name for name, since in missing.items() if name in self._blocking or now - since >= delay]
        due.sort(key=lambda name: (name not in self._blocking, locations[name].bit_count()))

        chosen: dict[str, LiveObject] = {}
        senders, byte_count = responsive, 0
        byte_limit = min(MAXIMUM_REPAIR_BYTES, context.cluster.worker_memory_budget_bytes // 32)
        for name in due:
            if not (live_object := self._get_live_object(name)):
                continue
            needed_count = context.cluster.get_group(live_object.surplus_count).decoding_count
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

    async def _run_task(self, task: RepairTask, timeout_factor: float) -> float:
        """Return the timeout factor for the next repair."""
        context, members = self._context, self._context.get_members(self._group_index)
        attempt = Attempt(
            context.registry,
            context.cluster.get_group(task.surplus_count),
            task=task,
            group_index=self._group_index,
            fence=self._fence,
            workers=members,
        )
        try:
            await attempt.run(timeout_factor)
        except AttemptLostError as error:
            logger.warning("repair abandoned: %s", error.reason)
            await asyncio.sleep(NEEDED_DELAY_SECONDS)
            return min(timeout_factor * (1 + error.is_stalled), MAXIMUM_TIMEOUT_FACTOR)
        finally:
            attempt.end()
            retry_time = self._loop.time() + FAILED_TARGET_DELAY_SECONDS
            self._retry_times |= dict.fromkeys(attempt.get_failed_workers(), retry_time)
        return 1.0

    async def repair_needed_forever(self) -> None:
        missing_since: dict[str, float] = {}
        timeout_factor = 1.0
        while True:
            if task := self._choose_task([*self._blocking, *self._needed], missing_since, NEEDED_DELAY_SECONDS):
                timeout_factor = await self._run_task(task, timeout_factor)
            else:
                await asyncio.sleep(NEEDED_SCAN_SECONDS)

    async def repair_background_forever(self) -> None:
        missing_since: dict[str, float] = {}
        timeout_factor = 1.0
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
                timeout_factor = await self._run_task(task, timeout_factor)
                await asyncio.sleep(max(next_time - self._loop.time(), NEEDED_SCAN_SECONDS))
            else:
                await asyncio.sleep(BACKGROUND_SCAN_SECONDS)
