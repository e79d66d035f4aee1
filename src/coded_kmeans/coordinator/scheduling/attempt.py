"""Connects the state machine of one attempt to the workers' connections and to the clock."""

import asyncio
import secrets
import statistics
from collections.abc import Callable, Collection

import msgspec

from coded_kmeans.api.control import (
    CoordinatorMessage,
    Decided,
    EndAttempt,
    Failed,
    Finished,
    JoinAttempt,
    Plan,
    Reported,
)
from coded_kmeans.api.frames import ATTEMPT_ID_BYTES
from coded_kmeans.api.objects import VALIDATED_SHARE_KINDS, format_object_name
from coded_kmeans.api.tasks import SlicedTask, Task
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coordinator.scheduling.admission import BatchLoad
from coded_kmeans.coordinator.scheduling.attempt_state import AttemptState, Disconnect, Failure, Received, Success, Tick
from coded_kmeans.coordinator.scheduling.group_memory import GroupMemory, Reservation
from coded_kmeans.coordinator.state.cluster.registry import MISSED_HEARTBEAT_SECONDS, WorkerLink, WorkerRegistry
from coded_kmeans.coordinator.waiting import ChangeSignal
from coded_kmeans.mpc.runtime.cost import Cost
from coded_kmeans.mpc.runtime.leader_load import LeaderLoad, LeaderPool
from coded_kmeans.mpc.runtime.messages import build_bitmap, iterate_bitmap
from coded_kmeans.mpc.slices.messages import RunSchedule
from coded_kmeans.planning.sizing import predict_task_cost, reserves_memory

TICK_SECONDS = 0.05
MAXIMUM_EAGER_LEADER_COUNT = 16
"""With more leaders, a tick for every report would saturate the coordinator."""
MAXIMUM_EAGER_GROUP_SIZE, COALESCING_SECONDS = 64, 0.05
"""The concurrent sliced attempts of a larger group collect their reports for this long before each tick."""
BLOCKED_SECONDS = 1.25
"""Without progress for this long, an attempt is not using the links."""
LINGER_SECONDS = 1.0
PREEMPTION_SECONDS = 2.0
"""The slower members of a finished attempt keep its memory this long. The next attempt allocates its own gradually."""


class Attempt:
    def __init__(
        self,
        registry: WorkerRegistry,
        group: GroupParameters,
        *,
        task: Task,
        group_index: int,
        fence: int,
        workers: tuple[int, ...],
        job_id: str = "",
        pass_index: int = 0,
        omitted_workers: Collection[int] = (),
        ignored_senders: Collection[int] = (),
        timeout_factor: float = 1.0,
        follows_failure: bool = False,
        is_urgent: bool = False,
        leaders: LeaderPool | None = None,
        first_leader: int | None = None,
        memory: GroupMemory | None = None,
    ) -> None:
        self._registry, self._group, self._loop = registry, group, asyncio.get_running_loop()
        self._links = {
            position: registry.links[index]
            for position, index in enumerate(workers)
            if index in registry.links and index not in omitted_workers
        }
        self._positions = {link: position for position, link in self._links.items()}
        self._latest_links = {link.index: link for link in self._links.values()}
        self._workers = workers
        self._connected_positions, self._omitted_positions = 0, self._get_positions(omitted_workers)
        self._link_change_count = -1
        self._progress_counters: dict[int, int] = {}
        """As `Tick.progress`."""
        self._transmitting_positions = 0
        self._awaited_positions = [
            position
            for position, index in enumerate(workers)
            if not (index in registry.links or index in omitted_workers or registry.has_ever_connected(index))
        ]
        self._decisions: list[Decided] = []
        """For the awaited positions, whose frames the other members queue like those of a paused worker."""
        incarnations = [b""] * len(workers)
        for position in self._awaited_positions:
            incarnations[position] = registry.reserved_incarnation
        for position, link in self._links.items():
            incarnations[position] = link.heartbeat.incarnation
        lane = memory.choose_lane(predict_task_cost(group, task)) if memory and isinstance(task, SlicedTask) else 0
        self.plan = Plan(
            attempt_id=secrets.token_bytes(ATTEMPT_ID_BYTES),
            job_id=job_id,
            pass_index=pass_index,
            group_index=group_index,
            fence=fence,
            term=registry.term,
            workers=workers,
            incarnations=tuple(incarnations),
            task=task,
            surplus_count=group.surplus_count,
            late_positions=self._find_late_positions(),
            follows_failure=follows_failure,
            is_urgent=is_urgent,
            lane=lane,
            ignored_senders=tuple(iterate_bitmap(self._get_positions(ignored_senders))),
        )
        self._changed, self._started_at = ChangeSignal(), self._loop.time()
        self._progress, self._advanced_at = 0, self._started_at
        self._centers: str | None = None
        self._slice_leaders: dict[int, int] = {}
        """By slice index, the worker that leads its latest run."""
        self.repeated_run_count, self.prologue_seconds = 0, 0.0
        # The default is random: a faulty worker must not lead the only slice of every attempt.
        offset = workers.index(first_leader) if first_leader in workers else int.from_bytes(self.plan.attempt_id)
        self._load = LeaderLoad(leaders, offset % group.size, lane)
        self.state = AttemptState(self.plan, group, timeout_factor, self._started_at, self._load)
        if memory and reserves_memory(task, group):
            self._memory, self._reservation = memory, Reservation(predict_task_cost(group, task), self._load)
        else:
            self._memory, self._reservation = GroupMemory(0), Reservation(Cost(0, 0, 0, 0), self._load)
        self._memory.reservations.add(self._reservation)

    def list_progress_counters(self) -> list[int]:
        return [link.heartbeat.progress.get(self.plan.attempt_id, 0) for link in self._links.values()]

    def get_load(self) -> BatchLoad:
        """Follow the median worker. One that catches up advances even while the others wait for it."""
        counters, now = self.list_progress_counters(), self._loop.time()
        is_queued = self._load.is_queued or self.state.awaits_centers
        if (progress := statistics.median_low(counters or [0])) > self._progress or is_queued:
            self._progress, self._advanced_at = progress, now
        return BatchLoad(self._load.unstarted_fraction, now > self._advanced_at + BLOCKED_SECONDS)

    @property
    def pending_run_count(self) -> int | None:
        return self._load.pending_run_count

    def provide_centers(self, name: str) -> None:
        """Let an early batch continue. Its duration counts from now."""
        self._centers, self._started_at = name, self._loop.time()
        self._changed.notify()

    def _find_late_positions(self) -> tuple[int, ...]:
        """Return the awaited members, those that have missed a heartbeat, and those that have received the least."""
        expected_since = self._loop.time() - MISSED_HEARTBEAT_SECONDS
        ranks = {
            position: (min(link.last_seen, expected_since), sum(link.heartbeat.progress.values()))
            for position, link in self._links.items()
            if position < self._group.size
        }
        awaited = [position for position in self._awaited_positions if position < self._group.size]
        return (*awaited, *sorted(ranks, key=ranks.__getitem__))[: self._group.privacy_threshold]

    def _broadcast(self, message: CoordinatorMessage) -> None:
        header = msgspec.msgpack.encode(message)
        for link in self._links.values():
            link.send(header, key=self.plan.attempt_id)

    def _admit_awaited_workers(self) -> None:
        for position in list(self._awaited_positions):
            if link := self._registry.links.get(self._workers[position]):
                self._awaited_positions.remove(position)
                self._links[position] = self._latest_links[link.index] = link
                self._positions[link] = position
                link.send(JoinAttempt(self.plan), key=self.plan.attempt_id)
                for message in self._decisions:
                    link.send(message, key=self.plan.attempt_id)

    def _end_on_new_links(self) -> None:
        """A worker that has restarted never rejoins. It would keep its peers' frames, and wait for their plan."""
        for index, link in self._latest_links.items():
            if (new_link := self._registry.links.get(index, link)) is not link:
                self._latest_links[index] = new_link
                new_link.send(EndAttempt(self.plan.attempt_id))

    def _count_runs(self, schedule: RunSchedule) -> None:
        for run_id, slice_index in schedule.started_runs.items():
            if not self._slice_leaders:
                self.prologue_seconds = self._loop.time() - self._started_at
            elif slice_index in self._slice_leaders:
                self.repeated_run_count += 1
                self._registry.repeated_run_counts[self._slice_leaders[slice_index]] += 1
            self._slice_leaders[slice_index] = leader = self._workers[run_id % self._group.size]
            self._registry.run_counts[leader] += 1

    def _handle_message(self, link: WorkerLink, message: Reported | Finished | Failed) -> None:
        if (position := self._positions.get(link)) is not None:
            self.state.handle_event(Received(position, message))
            self._changed.notify()

    def _get_positions(self, workers: Collection[int]) -> int:
        return build_bitmap(position for position, index in enumerate(self._workers) if index in workers)

    def _record_heartbeat(self, link: WorkerLink) -> None:
        heartbeat, attempt_id = link.heartbeat, self.plan.attempt_id
        if (position := self._positions.get(link)) is None:
            return
        if attempt_id in heartbeat.progress:
            local_counter = heartbeat.local_progress.get(attempt_id, 0)
            self._progress_counters[position] = heartbeat.progress[attempt_id] + local_counter
        else:
            self._progress_counters.pop(position, None)
        if (attempt_id in heartbeat.transmitting_attempts) != self._transmitting_positions >> position & 1:
            self._transmitting_positions ^= 1 << position

    def _create_tick(self) -> Tick:
        if self._link_change_count != self._registry.link_change_count:
            self._link_change_count = self._registry.link_change_count
            self._connected_positions = build_bitmap(
                position for position, link in self._links.items() if not link.connection.is_closed
            )
        liveness = self._registry.get_liveness(self._workers)
        return Tick(
            self._loop.time(),
            self._connected_positions,
            liveness.responsive & ~self._omitted_positions,
            liveness.timely,
            self._progress_counters,
            self._centers,
            self._transmitting_positions & self._connected_positions,
        )

    async def run(self, on_agreement: Callable[[], object] = lambda: None) -> Success | Failure:
        """Return a Success once the outputs are durable on a quorum. Call `end` whatever the outcome."""
        self._registry.attempt_handlers[self.plan.attempt_id] = self._handle_message
        self._registry.heartbeat_handlers[self.plan.attempt_id] = self._record_heartbeat
        self._broadcast(self.plan)
        while True:
            if self._link_change_count != self._registry.link_change_count:
                self._admit_awaited_workers()
                self._end_on_new_links()
            self._load.has_spare_epoch_memory = self._memory.admits_spare_epoch(self._reservation)
            for instruction in self.state.handle_event(self._create_tick()):
                match instruction:
                    case Decided():
                        self._broadcast(instruction)
                        if isinstance(instruction.decision, RunSchedule):
                            self._count_runs(instruction.decision)
                        if self._awaited_positions:
                            self._decisions.append(instruction)
                        on_agreement()
                    case Disconnect(position):
                        self._links[position].connection.close()
                    case _:
                        self._reservation.has_succeeded = isinstance(instruction, Success)
                        return instruction
            if len(self._load.run_weights) > MAXIMUM_EAGER_LEADER_COUNT or self._load.awaited_leaders:
                await asyncio.sleep(2 * TICK_SECONDS)
            else:
                await self._changed.wait(TICK_SECONDS)
                if self._group.size > MAXIMUM_EAGER_GROUP_SIZE and isinstance(self.plan.task, SlicedTask):
                    await asyncio.sleep(COALESCING_SECONDS)

    async def wait_for_stragglers(self) -> None:
        """Give the slower members time to finish, which is cheaper than repairing their outputs."""
        deadline = self._loop.time() + LINGER_SECONDS + (self._loop.time() - self._started_at) / 4
        self._reservation.is_preemptible, preemption_time = True, self._loop.time() + PREEMPTION_SECONDS
        while (tick := self._create_tick()).now < deadline:
            if tick.now > preemption_time and self._memory.is_overcommitted:
                return
            if not tick.connected & tick.responsive & ~self.state.failed & ~self.state.finished:
                return
            await asyncio.sleep(TICK_SECONDS)

    def end(self) -> None:
        self._load.close()
        self._memory.reservations.discard(self._reservation)
        self._registry.attempt_handlers.pop(self.plan.attempt_id, None)
        self._registry.heartbeat_handlers.pop(self.plan.attempt_id, None)
        for link in self._links.values():
            link.connection.discard(self.plan.attempt_id)
        self._broadcast(EndAttempt(self.plan.attempt_id))
        for position in self._awaited_positions:
            if new_link := self._registry.links.get(self._workers[position]):
                new_link.send(EndAttempt(self.plan.attempt_id))
        if self._awaited_positions:
            self._registry.missed_attempt_ids.append(self.plan.attempt_id)

    def discard_outputs(self) -> None:
        """Have the objects named after `attempt_id` deleted. No write of a record with that id may ever be started.

        The id is random and only this process records it, so no other coordinator or restored store refers to them.
        """
        job_id, suffix = self.plan.job_id, self.plan.attempt_id.hex()
        self._registry.abandoned_names.extend(
            format_object_name(job_id, kind, suffix) for kind in VALIDATED_SHARE_KINDS
        )

    def list_workers(self, positions: int) -> list[int]:
        return [self.plan.workers[position] for position in iterate_bitmap(positions)]
