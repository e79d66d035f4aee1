"""One attempt, from the coordinator's side: starts it, arbitrates, and decides when it is done or lost."""

import asyncio
import secrets
from collections.abc import Callable, Collection
from dataclasses import dataclass

import msgspec

from coded_kmeans.api.control import (
    HEARTBEAT_SECONDS,
    CoordinatorMessage,
    Decided,
    EndAttempt,
    Failed,
    Finished,
    Plan,
    Reported,
)
from coded_kmeans.api.frames import ATTEMPT_ID_BYTES
from coded_kmeans.api.tasks import JobTask, RepairTask
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coordinator.state.registry import RESPONSIVE_SECONDS, WorkerLink, WorkerRegistry
from coded_kmeans.coordinator.waiting import ChangeSignal
from coded_kmeans.mpc.runtime.arbiter import Arbiter
from coded_kmeans.mpc.runtime.messages import build_mask, iterate_mask

TICK_SECONDS = 0.05
STALL_SECONDS = 8.0
"""How long an attempt may go without progress when waiting cannot help, for example after a lost message."""
PAUSED_STALL_SECONDS = 60.0
"""The same when a silent member may still resume and deliver what the others are waiting for."""
MAXIMUM_TIMEOUT_FACTOR = 8
"""The stall timeouts double after each stalled attempt, up to this factor."""
BLOCKED_SECONDS = 1.25
"""Without progress for this long, an attempt is not using the links."""
MISSED_HEARTBEAT_SECONDS = 1.2 * HEARTBEAT_SECONDS
LINGER_SECONDS = 1.0
REPORTED_LINK_COUNT = 8


@dataclass(eq=False)
class AttemptLostError(Exception):
    """The attempt cannot finish. A new one with fresh randomness can."""

    reason: str
    is_stalled: bool = False
    is_inconsistent: bool = False
    suspect_worker: int | None = None


class Attempt:
    def __init__(
        self,
        registry: WorkerRegistry,
        group: GroupParameters,
        *,
        task: JobTask | RepairTask,
        group_index: int,
        fence: int,
        workers: tuple[int, ...],
        job_id: str = "",
        pass_index: int = 0,
        excluded_workers: Collection[int] = (),
    ) -> None:
        self._registry, self._group, self._loop = registry, group, asyncio.get_running_loop()
        self._links = {
            position: registry.links[index]
            for position, index in enumerate(workers)
            if index in registry.links and index not in excluded_workers
        }
        self._positions = {link: position for position, link in self._links.items()}
        self._excluded_workers = excluded_workers
        incarnations = [b""] * len(workers)
        for position, link in self._links.items():
            incarnations[position] = link.heartbeat.incarnation
        self.plan = Plan(
            attempt_id=secrets.token_bytes(ATTEMPT_ID_BYTES),
            job_id=job_id,
            pass_index=pass_index,
            group_index=group_index,
            fence=fence,
            workers=workers,
            incarnations=tuple(incarnations),
            task=task,
            surplus_count=group.surplus_count,
            late_positions=self._find_late_positions(),
        )
        group_mask = (1 << group.size) - 1
        self._group_masks = [group_mask << start for start in range(0, len(workers), group.size)]
        self._arbiter = Arbiter(group)
        self._changed = ChangeSignal()
        self._finished = self._failed = 0
        self._last_failure = "their connections closed"
        self._error: AttemptLostError | None = None
        self._started_at = self._progressed_at = self._loop.time()

    @property
    def is_blocked(self) -> bool:
        return self._loop.time() > self._progressed_at + BLOCKED_SECONDS

    def _find_late_positions(self) -> tuple[int, ...]:
        """Return the members that have missed a heartbeat, and then those that have received the least."""
        expected_since = self._loop.time() - MISSED_HEARTBEAT_SECONDS
        ranks = {
            position: (min(link.last_seen, expected_since), sum(link.heartbeat.progress.values()))
            for position, link in self._links.items()
            if position < self._group.size
        }
        return tuple(sorted(ranks, key=ranks.__getitem__)[: self._group.privacy_threshold])

    def _broadcast(self, message: CoordinatorMessage) -> None:
        header = msgspec.msgpack.encode(message)
        for link in self._links.values():
            link.send(header, key=self.plan.attempt_id)

    def _handle_message(self, link: WorkerLink, message: Reported | Finished | Failed) -> None:
        if (position := self._positions.get(link)) is None:
            return
        match message:
            case Reported():
                self._arbiter.record_report(position, message.report)
            case Finished():
                self._finished |= 1 << position
            case Failed():
                self._failed |= 1 << position
                self._last_failure = f"worker {link.index}: {message.reason}"
                if message.is_inconsistent and self._error is None:
                    suspect = None if message.suspect_position is None else self.plan.workers[message.suspect_position]
                    reason = self._last_failure + ("" if suspect is None else f"; worker {suspect} sent a wrong share")
                    self._error = AttemptLostError(reason, is_inconsistent=True, suspect_worker=suspect)
        self._changed.notify()

    def _get_member_masks(self) -> tuple[int, int]:
        """Return the positions that can still take part, and those of them that are responsive."""
        live = build_mask(position for position, link in self._links.items() if not link.connection.is_closed)
        live &= ~self._failed
        return live, live & self._get_responsive_positions()

    def _get_responsive_positions(self, timeout_seconds: float = RESPONSIVE_SECONDS) -> int:
        workers = self._registry.get_responsive_workers(self.plan.workers, timeout_seconds)
        responsive = set(workers).difference(self._excluded_workers)
        return build_mask(position for position, index in enumerate(self.plan.workers) if index in responsive)

    def _has_quorums(self, positions: int) -> bool:
        return all((positions & mask).bit_count() >= self._group.quorum for mask in self._group_masks)

    def _is_degraded(self, live: int) -> bool:
        """Return whether the running workers form a quorum only together with some that have left this attempt.

        Under rotating pauses such an attempt advances by one hop per rotation, and a new one would not wait at all.
        """
        running = self._get_responsive_positions(MISSED_HEARTBEAT_SECONDS)
        return self._has_quorums(running) and not self._has_quorums(running & live)

    def _is_complete(self, responsive: int) -> bool:
        if isinstance(self.plan.task, RepairTask):
            return not build_mask(self.plan.task.targets) & responsive & ~self._finished
        return (self._finished & self._group_masks[-1]).bit_count() >= self._group.quorum

    def _describe_stall(self, responsive: int) -> str:
        workers = self.plan.workers
        links = self._arbiter.find_failing_links(responsive & self._group_masks[0])
        if not links:
            return f"group {self.plan.group_index} made no progress"
        names = ", ".join(f"{workers[sender]} -> {workers[to]}" for sender, to in links[:REPORTED_LINK_COUNT])
        return f"group {self.plan.group_index} cannot agree: {len(links)} links between workers fail, such as {names}"

    def _close_one_way_links(self, responsive: int) -> None:
        """Disconnect members whose heartbeats arrive but omit the attempt. They must not count towards a quorum."""
        for position in iterate_mask(responsive):
            if self.plan.attempt_id not in self._links[position].heartbeat.progress:
                self._links[position].connection.close()

    async def run(self, timeout_factor: float, on_agreement: Callable[[], object] = lambda: None) -> None:
        """Return once the outputs are durable on a quorum, or raise AttemptLostError. Call `end` in either case."""
        attempt_id = self.plan.attempt_id
        self._registry.attempt_handlers[attempt_id] = self._handle_message
        self._broadcast(self.plan)
        progress, timeout_fraction, degraded_seconds, checked_at = -1, 0.0, 0.0, self._loop.time()
        while True:
            if self._error:
                raise self._error
            live, responsive = self._get_member_masks()
            if self._is_complete(responsive):
                return
            if not self._has_quorums(live | self._finished):
                raise AttemptLostError(f"too few workers remain in group {self.plan.group_index}: {self._last_failure}")
            now = self._loop.time()
            for decision in self._arbiter.decide(now, responsive & self._group_masks[0]):
                self._broadcast(Decided(attempt_id, decision))
                on_agreement()

            previous, progress = progress, sum(link.heartbeat.progress.get(attempt_id, 0) for link in self._positions)
            # The time spent waiting for a silent member must not exhaust the shorter timeout when that member resumes.
            can_waiting_help = live != responsive and self._has_quorums(responsive)
            timeout_seconds = timeout_factor * (PAUSED_STALL_SECONDS if can_waiting_help else STALL_SECONDS)
            # A long gap means that this process was paused, which says nothing about the workers.
            elapsed_seconds, checked_at = min(now - checked_at, 10 * TICK_SECONDS), now
            if progress != previous or not self._has_quorums(self._get_responsive_positions()):
                timeout_fraction, self._progressed_at = 0.0, now
            else:
                timeout_fraction += elapsed_seconds / timeout_seconds
            if live.bit_count() < len(self.plan.workers) and self._is_degraded(live):
                degraded_seconds += elapsed_seconds
            if timeout_fraction > 1 or degraded_seconds > timeout_factor * STALL_SECONDS:
                self._close_one_way_links(responsive)
                raise AttemptLostError(self._describe_stall(responsive), is_stalled=True)
            await self._changed.wait(TICK_SECONDS)

    async def wait_for_stragglers(self) -> None:
        """Give the slower members time to finish, which is cheaper than repairing their outputs."""
        deadline = self._loop.time() + LINGER_SECONDS + (self._loop.time() - self._started_at) / 4
        while self._get_member_masks()[1] & ~self._finished and self._loop.time() < deadline:
            await asyncio.sleep(TICK_SECONDS)

    def end(self) -> None:
        self._registry.attempt_handlers.pop(self.plan.attempt_id, None)
        for link in self._links.values():
            link.connection.discard(self.plan.attempt_id)
        self._broadcast(EndAttempt(self.plan.attempt_id))

    def get_failed_workers(self) -> list[int]:
        return [self.plan.workers[position] for position in iterate_mask(self._failed)]
