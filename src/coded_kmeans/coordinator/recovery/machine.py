"""The transitions of recovery, without I/O or a clock. Its invariants are in docs/metadata.md, "Invariants".

A caller has a Goal. It passes each Event to `handle_event` and executes the returned Instruction, whose outcome is the
next Event. Concurrent callers share one State, which describes one session and is discarded with it.
"""

from collections.abc import Mapping
from enum import Enum, IntEnum, auto
from typing import Literal, TypeAlias

from msgspec import Struct
from msgspec.structs import replace

from coded_kmeans.api.record_versions import RecordVersion
from coded_kmeans.coordinator.state.catalog import Generation, Placement
from coded_kmeans.coordinator.state.view import Session
from coded_kmeans.mpc.runtime.messages import build_bitmap, iterate_bitmap


class Agreement(IntEnum):
    """How many workers have sent a report in this session that agrees with the store."""

    NONE = auto()
    ONE_WORKER = auto()
    READ_QUORUM = auto()
    """2 S + 1 of each group. Q of any one group suffice too, because every group holds what a response has shown."""
    QUORUM = auto()


class Fencing(IntEnum):
    """How far this coordinator has increased the generation number in this session."""

    NONE = auto()
    INCREASED = auto()
    """Once. A rollback may have removed another generation with the same number."""
    FENCED = auto()
    CONFIRMED = auto()
    """Q workers of each group have stored the second increase, so jobs may change."""


class State(Struct, frozen=True):
    session: Session
    agreement: Agreement = Agreement.NONE
    fencing: Fencing = Fencing.NONE
    agreeing_workers: int = 0
    """The bitmap that `agreement` counts."""

    def enter_session(self, session: Session) -> "State":
        return self if session == self.session else State(session)


class Observation(Struct, frozen=True):
    """The view and the configuration at one instant."""

    session: Session
    generation: Generation
    generation_revision: int
    placement: Placement
    quorum: int
    read_quorum: int


class Check(Struct, frozen=True):
    """Compare the store with the reports, and require `agreement`."""

    agreement: Agreement


class Fence(Struct, frozen=True):
    """Have Q workers of each group store a fence of this session and placement, with at least `minimum_number`."""

    minimum_number: int = 0


class Maintain(Struct, frozen=True):
    """Reconcile or verify workers. `highest_rank` is of the plans that the workers ran before this goal began."""

    highest_rank: tuple[int, int]


Goal: TypeAlias = Check | Fence | Maintain
ViewState: TypeAlias = Literal["earlier", "refreshed", "reloaded"]
_RECHECKS: dict[ViewState, ViewState] = {"earlier": "refreshed", "refreshed": "reloaded"}
"""A report may be newer than the view. A refresh may keep a cached job, or miss a concurrent tombstone."""


class Outcome(Enum):
    STARTED = auto()
    REFRESHED = auto()
    QUORUM_REPORTED = auto()
    REPORTS_AWAITED = auto()
    GENERATION_CONFIRMED = auto()
    VIEW_OUTDATED = auto()
    """Time has passed, or a write has failed or has ended the generation."""
    TIMED_OUT = auto()
    NOTHING_PENDING = auto()


class Compared(Struct, frozen=True):
    reporting_workers: int
    divergent_records: Mapping[str, frozenset[RecordVersion]]
    """By scope, the trusted workers' records, if the view lacks or contradicts one of them."""
    store_version: int | None
    view_state: ViewState = "earlier"
    """How the view was read, relative to the arrival of the reports."""
    has_known_placement: bool = True
    """False while the absent workers could hold a replacement that release 0.4.0 or earlier has confirmed."""


class Increased(Struct, frozen=True):
    """This coordinator has written an activation or a fence, in a transaction that began in `session`."""

    session: Session


Event: TypeAlias = Outcome | Compared | Increased


class Action(Enum):
    REFRESH = auto()
    COUNT_REPORTS = auto()
    """Find out whether enough workers have reported for a reconciliation."""
    AWAIT_ALL_REPORTS = auto()
    """Wait briefly for the reports beyond a quorum, whose workers would otherwise become unverified."""
    CONFIRM_GENERATION = auto()
    """Have Q workers of each group store the generation and the placement."""
    RECONCILE = auto()
    VERIFY_WORKERS = auto()
    FINISH = auto()


class Compare(Struct, frozen=True):
    counts_reports: bool


class Recheck(Struct, frozen=True):
    comparison: Compared
    view_state: ViewState


class WriteFence(Struct, frozen=True):
    absent_workers: int


class EndGeneration(Struct, frozen=True):
    reason: str


class AwaitReports(Struct, frozen=True):
    report_count: int
    """Per group."""


class Reject(Struct, frozen=True):
    report_count: int


Instruction: TypeAlias = Action | Compare | Recheck | WriteFence | EndGeneration | AwaitReports | Reject


def handle_event(
    state: State, goal: Goal, event: Event, basis: Observation, current: Observation
) -> tuple[State, Instruction]:
    """Return the next state, and the next instruction for the caller with `goal`.

    `basis` is the observation at the start of the instruction that caused `event`, and `current` that at its end.
    """
    state = state.enter_session(current.session)
    if isinstance(goal, Fence) and basis.session != current.session:
        event = Outcome.STARTED
    match event:
        case Outcome.STARTED:
            return state, _start_goal(state, goal, current)
        case Outcome.REFRESHED:
            return state, _select_comparison(state, goal, current)
        case Outcome.TIMED_OUT:
            return state, Reject(_count_required_reports(goal, current))
        case Outcome.NOTHING_PENDING:
            return state, Action.FINISH
        case Increased(session) if session == state.session:
            is_second = isinstance(goal, Fence) and state.fencing >= Fencing.INCREASED
            fencing = Fencing.FENCED if is_second else Fencing.INCREASED
            return replace(state, fencing=max(state.fencing, fencing)), Action.REFRESH
        case Outcome.GENERATION_CONFIRMED if _has_required_fences(state, goal, basis):
            return replace(state, fencing=Fencing.CONFIRMED), Action.FINISH
        case _ if basis != current:  # The remaining events are evidence only about `basis`.
            return state, Action.REFRESH
        case Compared() if event.divergent_records and event.view_state in _RECHECKS:
            return state, Recheck(event, _RECHECKS[event.view_state])
        case Compared() if scopes := sorted(event.divergent_records):
            return state, EndGeneration(f"the metadata lacks or contradicts records that workers hold, for {scopes}")
        case Compared():
            state = _count_reports(state, event, current)
            return state, _continue_goal(state, goal, current, event.store_version)
        case Outcome.QUORUM_REPORTED:
            return state, Action.AWAIT_ALL_REPORTS
        case Outcome.REPORTS_AWAITED if isinstance(goal, Maintain):
            return state, Action.RECONCILE
        case Outcome.GENERATION_CONFIRMED if _is_fenced(state, current):
            return state, WriteFence(absent_workers=0)
        case Outcome.GENERATION_CONFIRMED:
            workers = {index for _, index in current.placement.former_members}.union(*current.placement.groups)
            return state, WriteFence(build_bitmap(workers) & ~state.agreeing_workers)
    return state, Action.REFRESH


def _is_fenced(state: State, current: Observation) -> bool:
    return state.fencing >= Fencing.FENCED and current.generation.spare_count == current.placement.rank


def _has_required_fences(state: State, goal: Goal, current: Observation) -> bool:
    return isinstance(goal, Fence) and _is_fenced(state, current) and current.generation.number >= goal.minimum_number


def _start_goal(state: State, goal: Goal, current: Observation) -> Instruction:
    if isinstance(goal, Fence) and not _is_fenced(state, current):
        return Action.AWAIT_ALL_REPORTS
    return Action.CONFIRM_GENERATION if _has_required_fences(state, goal, current) else Action.REFRESH


def _select_comparison(state: State, goal: Goal, current: Observation) -> Instruction:
    match current.generation.state, goal:
        case "active", Fence():
            return Compare(counts_reports=not _is_fenced(state, current))
        case "active", _:
            return Compare(counts_reports=state.agreement < Agreement.QUORUM)
        case "reconciling", Maintain():
            return Action.COUNT_REPORTS
        case "restoring", Maintain():
            return Action.FINISH
    return Reject(current.quorum)


def _count_reports(state: State, comparison: Compared, current: Observation) -> State:
    workers = state.agreeing_workers | comparison.reporting_workers
    if state.agreement < Agreement.QUORUM and workers:
        counts = [(workers & build_bitmap(members)).bit_count() for members in current.placement.groups]
        if min(counts) >= current.quorum and comparison.has_known_placement:
            agreement = Agreement.QUORUM
        elif min(counts) >= current.read_quorum or max(counts) >= current.quorum:
            agreement = Agreement.READ_QUORUM
        else:
            agreement = Agreement.ONE_WORKER
        state = replace(state, agreement=max(state.agreement, agreement))
    return replace(state, agreeing_workers=workers)


def _continue_goal(state: State, goal: Goal, current: Observation, store_version: int | None) -> Instruction:
    """Return the instruction after a comparison that has found no divergence."""
    match goal:
        case Check(agreement) if state.agreement >= agreement:
            return Action.FINISH
        case Fence() if state.agreement == Agreement.QUORUM:
            return Action.CONFIRM_GENERATION
        case Maintain((number, lease_revision)) if state.agreement >= Agreement.READ_QUORUM:
            # An attempt under a lease that the store has lost would outrank every new one of the same generation.
            if number == current.generation.activation_number and store_version and lease_revision > store_version:
                return EndGeneration(f"workers run attempts under lease revision {lease_revision}, which is lost")
            return Action.VERIFY_WORKERS
        case Maintain():
            return Action.FINISH
    return AwaitReports(_count_required_reports(goal, current))


def _count_required_reports(goal: Goal, current: Observation) -> int:
    counts = {Check(Agreement.ONE_WORKER): 0, Check(Agreement.READ_QUORUM): current.read_quorum}
    return counts.get(goal, current.quorum) if isinstance(goal, Check) else current.quorum


def end_generation(generation: Generation, next_id: str) -> Generation:
    return replace(generation, generation_id=next_id, state="reconciling")


def begin_restore(generation: Generation, next_id: str) -> Generation:
    return replace(generation, generation_id=next_id, state="restoring")


def finish_restore(generation: Generation, snapshot_number: int, fence_id: str) -> Generation:
    return replace(generation, state="reconciling", snapshot_number=snapshot_number, fence_id=fence_id)


def activate_generation(
    generation: Generation,
    ballot_number: int,
    unverified_workers: int,
    fence_id: str,
    rejected_records: tuple[str, ...] = (),
) -> Generation:
    """Q workers of each group must hold generation `ballot_number`, or a ballot for it."""
    return replace(
        generation,
        state="active",
        number=ballot_number + 1,
        unverified_workers=tuple(iterate_bitmap(unverified_workers)),
        fence_id=fence_id,
        rejected_records=rejected_records,
        fence_count=0,
        spare_count=None,
        snapshot_number=None,
        has_placement_fences=True,
    )


def add_fence(generation: Generation, placement: Placement, absent_workers: int, fence_id: str) -> Generation:
    """Q workers of each group must hold `generation` and `placement`."""
    return replace(
        generation,
        number=generation.number + 1,
        unverified_workers=tuple(iterate_bitmap(absent_workers | build_bitmap(generation.unverified_workers))),
        fence_count=generation.fence_count + 1,
        fence_id=fence_id,
        previous_fence_id=generation.fence_id,
        spare_count=placement.rank,
        rejected_records=(),
        has_placement_fences=True,
    )


def trust_workers(generation: Generation, verified_workers: int) -> Generation:
    workers = build_bitmap(generation.unverified_workers) & ~verified_workers
    return replace(generation, unverified_workers=tuple(iterate_bitmap(workers)))
