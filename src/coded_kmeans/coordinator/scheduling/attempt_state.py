"""One attempt from the coordinator's side, as a state machine without a clock or I/O.

Theory of operation
-------------------
There are two events. A `Received` message of a worker only updates the state. A `Tick` carries the time and the
liveness of the workers, and returns instructions: a `Decided` message to broadcast, a `Disconnect`, or the final
`Success` or `Failure`. Messages that arrive between two ticks are therefore judged together, and a failed check
among them outweighs a quorum of finished workers. The first rule that applies on a tick is taken:

    Phase       Condition                                               Instructions
    running     a worker reported a failed check or an invalid upload   none; the phase becomes collecting
    running     a quorum, or every responsive repair target, finished   Success
    running     fewer than a quorum can still take part                 Failure(lost)
    running     a repair has lost the sender that checks the others     Failure(lost)
    running     no progress for the stall timeout                       Disconnect..., Failure(stalled)
    running     only a new attempt has had a quorum, for too long       Disconnect..., Failure(stalled)
    running     otherwise                                               the arbiter's new decisions
    collecting  VERDICT_COUNT workers reported an invalid upload        Failure(invalid)
    collecting  a worker is named, all reported, or the window is over  Failure(inconsistent)

Nothing is decided while collecting, and no output of a failed attempt is used. Sets of positions are bitmaps.
"""

from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import Literal, NamedTuple, TypeAlias

from coded_kmeans.api.control import Decided, Failed, Finished, Plan, Reported
from coded_kmeans.api.tasks import AssignTask, PrepareTask, RepairTask, ResultTransferTask, ValidateTask
from coded_kmeans.coding.group import SURPLUS_COUNT, GroupParameters
from coded_kmeans.mpc.runtime.arbiter import Arbiter
from coded_kmeans.mpc.runtime.leader_load import LeaderLoad
from coded_kmeans.mpc.runtime.messages import INPUT_STEP, InputDecision, build_bitmap, iterate_bitmap

STALL_SECONDS = 8.0
"""How long an attempt may go without progress when waiting cannot help, for example after a lost message."""
PAUSED_STALL_SECONDS = 60.0
"""The same when a silent member may still resume and deliver what the others are waiting for."""
BROKEN_LINK_STALL_SECONDS = 4.0
"""Replaces STALL_SECONDS if the attempt includes both ends of a broken link, and a new one would not."""
REPEATED_VALIDATION_DEGRADED_SECONDS = 2.0
"""How long a validation that has failed a check before waits for a silent member which an omitted one could replace."""
DEGRADED_DECAY_RATE = 0.5
"""An attempt whose own members lack a quorum for under a third of the time is kept."""
TAKEOVER_SECONDS = 1.5
"""For this long, the first messages of a further run of a slice are no progress. Its first completed step is."""
MAXIMUM_TICK_GAP_SECONDS = 0.5
"""A longer gap means that the coordinator was paused, which says nothing about the workers."""
COLLECTION_SECONDS = 1.0
"""How long after the first failed check the reports of other workers are awaited."""
VERDICT_COUNT = SURPLUS_COUNT + 1
"""Every worker decodes a validation's verdict, and one whose copy of it is corrupted must not reject the upload."""
REPORTED_LINK_COUNT = 8


def format_links(links: Sequence[tuple[int, int]]) -> str:
    return ", ".join(f"{sender} -> {receiver}" for sender, receiver in links[:REPORTED_LINK_COUNT])


class Received(NamedTuple):
    position: int
    message: Reported | Finished | Failed


class Tick(NamedTuple):
    now: float
    connected: int
    """The positions whose connection at the start of the attempt is still open."""
    responsive: int
    """The positions that were not omitted and have a recent heartbeat, on any connection."""
    timely: int
    """The positions that have not missed a heartbeat, omitted ones included."""
    progress: Mapping[int, int]
    """The progress counter of each position whose last heartbeat lists the attempt."""
    centers: str | None = None
    """The object for an early batch, once it exists. Only the first one is used."""
    transmitting: int = 0
    """The positions whose queued frames of the attempt are advancing. At most S of them may just have slow links."""


class Disconnect(NamedTuple):
    """The worker's heartbeats arrive, but it never received the plan. It must not count towards a quorum."""

    position: int


@dataclass(frozen=True)
class Success:
    pass


@dataclass(frozen=True)
class Failure:
    """The attempt cannot finish. Unless its upload is invalid, a new one with fresh randomness can."""

    kind: Literal["lost", "stalled", "inconsistent", "invalid"]
    reason: str
    names_links: bool = False
    reports: Mapping[int, int | None] = field(default_factory=dict)
    """For each worker index that reported a failed check, the worker index that it pointed at."""
    is_worker_fault: bool = False
    """Whether every report rules out the task's inputs as the cause."""

    @property
    def named_workers(self) -> list[int]:
        """The workers that several receivers pointed at, or that failed a check of their own."""
        counts = Counter(suspect for suspect in self.reports.values() if suspect is not None)
        return sorted(index for index, count in counts.items() if count > 1 or self.reports.get(index) == index)


Instruction: TypeAlias = Decided | Disconnect | Success | Failure


class AttemptState:
    def __init__(
        self, plan: Plan, group: GroupParameters, timeout_factor: float, now: float, load: LeaderLoad | None = None
    ) -> None:
        self._plan, self._group, self._timeout_factor = plan, group, timeout_factor
        self._group_bitmaps = [((1 << group.size) - 1) << start for start in range(0, len(plan.workers), group.size)]
        self._quorums, self._group_index = [group.quorum] * len(self._group_bitmaps), plan.group_index
        if isinstance(task := plan.task, ResultTransferTask):
            self._group_bitmaps = [self._group_bitmaps[0], build_bitmap(task.receivers)]
            self._quorums, self._group_index = [group.quorum, task.receiving_group.quorum], task.sending_group_index
        self._arbiter = Arbiter(
            group, load, build_bitmap(plan.task.targets) if isinstance(plan.task, RepairTask) else 0
        )
        self.finished = self.failed = 0
        self._awaited = build_bitmap(position for position, incarnation in enumerate(plan.incarnations) if incarnation)
        """The positions of the plan that have not been connected yet, and so may still join."""
        self.awaits_centers = isinstance(plan.task, AssignTask) and plan.task.centers is None
        self.has_avoidable_link = False
        self.is_group_busy = False
        """Other batches use the links, so this one may lack a quorum for PAUSED_STALL_SECONDS, not STALL_SECONDS."""
        is_repeated_validation = isinstance(plan.task, ValidateTask) and plan.follows_failure
        self._degraded_limit = REPEATED_VALIDATION_DEGRADED_SECONDS if is_repeated_validation else STALL_SECONDS
        self._ticked_at = now
        self._progress = -1
        self._timeout_fraction = self._degraded_seconds = self._collection_seconds = 0.0
        self._working_seconds = 0.0
        """The time with a quorum and without a queue, which a new attempt would need again."""
        self._last_failure = "their connections closed"
        self._reports: dict[int, int | None] = {}
        self._first_report, self._is_worker_fault = "", True
        self._invalid_reasons: dict[int, str] = {}

    def handle_event(self, event: Received | Tick) -> list[Instruction]:
        """No event may follow a Success or a Failure, except messages that update `finished` and `failed`."""
        if isinstance(event, Tick):
            return self._handle_tick(event)
        match event.message:
            case Reported(report=report):
                self._arbiter.record_report(event.position, report)
            case Finished():
                self.finished |= 1 << event.position
            case Failed() as message:
                self._record_failure(event.position, message)
        return []

    def _record_failure(self, position: int, message: Failed) -> None:
        workers, suspect = self._plan.workers, message.suspect_position
        self.failed |= 1 << position
        self._last_failure = f"worker {workers[position]}: {message.reason}"
        if message.is_invalid_upload and isinstance(self._plan.task, ValidateTask):
            self._invalid_reasons[workers[position]] = message.reason
        elif message.is_inconsistent:
            is_located = suspect is not None and 0 <= suspect < len(workers)
            self._reports.setdefault(workers[position], workers[suspect or 0] if is_located else None)
        else:
            return
        self._first_report = self._first_report or self._last_failure
        self._is_worker_fault &= message.is_worker_fault or (
            message.is_invalid_upload and len(self._invalid_reasons) == 1
        )

    def _handle_tick(self, tick: Tick) -> list[Instruction]:
        elapsed_seconds, self._ticked_at = min(tick.now - self._ticked_at, MAXIMUM_TICK_GAP_SECONDS), tick.now
        live = tick.connected & ~self.failed
        responsive = live & tick.responsive
        if self._first_report:
            return self._collect_reports(elapsed_seconds, responsive)
        if self._is_complete(responsive):
            return [Success()]
        if not self._has_quorums(live | self.finished):
            return [Failure("lost", f"too few workers remain in group {self._group_index}: {self._last_failure}")]
        if self._has_lost_surplus_sender(live & tick.timely):
            return [Failure("lost", f"a sender of a repair in group {self._plan.group_index} stopped responding")]
        self._advance_timeouts(tick, elapsed_seconds, live)
        if self._timeout_fraction > 1 or self._degraded_seconds > self._timeout_factor * self._degraded_limit:
            disconnects = map(Disconnect, iterate_bitmap(responsive & ~build_bitmap(tick.progress)))
            return [*disconnects, self._describe_stall(responsive)]
        self._arbiter.load.live, self._arbiter.load.timely = live, tick.timely
        self._arbiter.load.stall_fraction = self._timeout_fraction
        self._awaited &= ~tick.connected
        self._arbiter.load.departed = self._group_bitmaps[0] & ~live & ~self._awaited
        decisions = self._arbiter.decide(tick.now, responsive & self._group_bitmaps[0])
        if self.awaits_centers and tick.centers:
            self.awaits_centers = False
            decisions.append(InputDecision(INPUT_STEP, tick.centers))
        return [Decided(self._plan.attempt_id, decision) for decision in decisions]

    def _collect_reports(self, elapsed_seconds: float, responsive: int) -> list[Instruction]:
        self._collection_seconds += elapsed_seconds
        if len(self._invalid_reasons) >= VERDICT_COUNT:
            return [Failure("invalid", Counter(self._invalid_reasons.values()).most_common(1)[0][0])]
        reports = self._reports | {index: index for index in self._invalid_reasons}
        reason = f"shares failed a check at {len(reports)} workers, first at {self._first_report}"
        failure = Failure("inconsistent", reason, reports=reports, is_worker_fault=self._is_worker_fault)
        is_pending = responsive & ~self.finished and self._collection_seconds < COLLECTION_SECONDS
        return [] if is_pending and (self._invalid_reasons or not failure.named_workers) else [failure]

    def _has_quorums(self, positions: int) -> bool:
        groups = zip(self._group_bitmaps, self._quorums, strict=True)
        return all((positions & bitmap).bit_count() >= quorum for bitmap, quorum in groups)

    def _has_lost_surplus_sender(self, timely: int) -> bool:
        """Return whether a repair waits for a sender without which a new attempt could proceed."""
        senders = build_bitmap(self._plan.task.senders) if isinstance(self._plan.task, RepairTask) else 0
        awaited_count = min(senders.bit_count(), self._group.decoding_count)
        return (
            self._has_quorums(timely)
            and self._group.minimum_sender_count <= (senders & timely).bit_count() < awaited_count
        )

    def _is_complete(self, responsive: int) -> bool:
        if isinstance(self._plan.task, RepairTask):
            return not build_bitmap(self._plan.task.targets) & responsive & ~self.finished
        return (self.finished & self._group_bitmaps[-1]).bit_count() >= self._quorums[-1]

    def _advance_timeouts(self, tick: Tick, elapsed_seconds: float, live: int) -> None:
        previous, self._progress = self._progress, sum(tick.progress.values())
        load = self._arbiter.load
        has_progress = self._progress != previous and tick.now > load.takeover_time + TAKEOVER_SECONDS
        has_progress |= (tick.transmitting & tick.responsive).bit_count() > self._group.fault_threshold
        if has_progress or load.is_queued or self.awaits_centers or not self._has_quorums(live & tick.responsive):
            self._timeout_fraction = 0.0
        else:
            # The time spent waiting for a silent member must not exhaust the shorter timeout when that member resumes.
            # A preparation of leader masks needs every member, so it also waits for one that has just become silent.
            needs_all = isinstance(self._plan.task, PrepareTask) and self._plan.task.mask_format.serves_one_leader
            silent = ~tick.timely | ~tick.responsive if needs_all else ~tick.responsive
            stall_seconds = BROKEN_LINK_STALL_SECONDS if self.has_avoidable_link else STALL_SECONDS
            timeout_seconds = self._timeout_factor * (PAUSED_STALL_SECONDS if live & silent else stall_seconds)
            self._timeout_fraction += elapsed_seconds / timeout_seconds
        # The running workers form a quorum only together with some that have left this attempt or were omitted. Under
        # rotating pauses such an attempt advances by one hop per rotation, and a new one would not wait at all.
        # It may wait for as long as it has worked, which at most doubles the loss of the better choice.
        rate = STALL_SECONDS / min(max(self._working_seconds, STALL_SECONDS), PAUSED_STALL_SECONDS)
        if self._has_quorums(tick.timely & live):
            self._working_seconds += 0.0 if load.is_queued or self.awaits_centers else elapsed_seconds
            self._degraded_seconds = max(self._degraded_seconds - DEGRADED_DECAY_RATE * rate * elapsed_seconds, 0.0)
        elif self._has_quorums(tick.timely):
            rate = STALL_SECONDS / PAUSED_STALL_SECONDS if self.is_group_busy else rate
            self._degraded_seconds += rate * elapsed_seconds

    def _describe_stall(self, responsive: int) -> Failure:
        workers, group_index = self._plan.workers, self._group_index
        links = self._arbiter.find_failing_links(responsive & self._group_bitmaps[0])
        if not links and (receivers := responsive & ~self._group_bitmaps[0] & ~self.finished):
            indexes = [workers[position] for position in iterate_bitmap(receivers)][:REPORTED_LINK_COUNT]
            return Failure(
                "stalled", f"a transfer stalls: links from group {group_index} to workers {indexes} may fail"
            )
        if not links:
            return Failure("stalled", f"group {group_index} made no progress")
        # A sender may itself wait for another worker, for its disk or for its engine.
        names = format_links([(workers[sender], workers[receiver]) for sender, receiver in links])
        cause = f"{len(links)} links between workers fail or have a blocked sender"
        reason = f"group {group_index} cannot agree: {cause}, such as {names}"
        return Failure("stalled", reason, names_links=True)
