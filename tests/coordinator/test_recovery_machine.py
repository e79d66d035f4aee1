"""The transitions of recovery, against a model of the store and the workers that has no I/O."""

from dataclasses import dataclass

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from coded_kmeans.api.record_versions import RecordVersion
from coded_kmeans.coordinator.recovery import machine
from coded_kmeans.coordinator.recovery.machine import (
    Action,
    Agreement,
    AwaitReports,
    Check,
    Compare,
    Compared,
    EndGeneration,
    Fence,
    Increased,
    Maintain,
    Observation,
    Outcome,
    Recheck,
    Reject,
    State,
    WriteFence,
)
from coded_kmeans.coordinator.state.catalog import Generation, Placement
from coded_kmeans.coordinator.state.view import Session
from coded_kmeans.mpc.runtime.messages import build_bitmap

PLACEMENT = Placement((tuple(range(6)), tuple(range(6, 12))), (12,))
REPLACED = Placement(((12, *range(1, 6)), tuple(range(6, 12))), (), ((0, 0),))
QUORUM, READ_QUORUM, ALL_WORKERS, STORE_VERSION = 5, 3, 2**13 - 1, 100
DIVERGENCE = {"job": frozenset([RecordVersion("job/job-1", "")])}
READ, MAINTAIN = Check(Agreement.READ_QUORUM), Maintain((0, 0))


@dataclass
class Caller:
    goal: machine.Goal
    basis: Observation
    instruction: machine.Instruction | None = None


class Model:
    """Executes instructions, and asserts the invariants from its own record of what has happened in the session."""

    def __init__(self, state="active", reporting_workers=ALL_WORKERS):
        self.current = Observation(Session(0, 0), Generation("id", state, number=1), 1, PLACEMENT, QUORUM, READ_QUORUM)
        self.state, self.reporting_workers = State(self.current.session), reporting_workers
        self.divergent_view_states = set()
        """Those in which the view lacks a worker's record."""
        self._agreeing_workers, self._increases, self._has_had_quorums = 0, [], False

    def interrupt_store(self):
        session = self.current.session
        self.current = replace(self.current, session=Session(0, session.interruption_count + 1))
        self._agreeing_workers, self._increases, self._has_had_quorums = 0, [], False

    def write_generation(self, generation):
        revision = self.current.generation_revision + 1
        self.current = replace(self.current, generation=generation, generation_revision=revision)

    def write_foreign_fence(self):
        if self.current.generation.state == "active":
            self.write_generation(machine.add_fence(self.current.generation, self.current.placement, 0, "foreign"))

    def replace_worker(self):
        self.current = replace(self.current, placement=REPLACED)

    def _compare_records(self, workers, view_state):
        return Compared(
            workers, DIVERGENCE if view_state in self.divergent_view_states else {}, STORE_VERSION, view_state
        )

    def _increase_number(self, kind, basis, generation):
        if basis.generation_revision != self.current.generation_revision:
            return Outcome.VIEW_OUTDATED
        self.write_generation(generation)
        self._increases += [kind] if basis.session == self.current.session else []
        return Increased(basis.session)

    def _execute_instruction(self, instruction, basis):
        match instruction:
            case Compare(counts_reports):
                return self._compare_records(self.reporting_workers if counts_reports else 0, "earlier")
            case Recheck(comparison, view_state):
                return self._compare_records(comparison.reporting_workers, view_state)
            case WriteFence(workers):
                fence = machine.add_fence(basis.generation, basis.placement, workers, "own")
                return self._increase_number("fence", basis, fence)
            case Action.RECONCILE:
                self.divergent_view_states = set()
                generation = machine.activate_generation(basis.generation, basis.generation.number, 0, "")
                return self._increase_number("activation", basis, generation)
            case EndGeneration():
                self.interrupt_store()
                self.write_generation(machine.end_generation(self.current.generation, "next"))
                return Outcome.VIEW_OUTDATED
            case AwaitReports():
                return Outcome.TIMED_OUT
        return {
            None: Outcome.STARTED,
            Action.REFRESH: Outcome.REFRESHED,
            Action.COUNT_REPORTS: Outcome.QUORUM_REPORTED,
            Action.AWAIT_ALL_REPORTS: Outcome.REPORTS_AWAITED,
            Action.CONFIRM_GENERATION: Outcome.GENERATION_CONFIRMED,
            Action.VERIFY_WORKERS: Outcome.NOTHING_PENDING,
        }[instruction]

    def _check_invariants(self, caller, event):
        current, instruction, is_current = self.current, caller.instruction, caller.basis == self.current
        is_clean = is_current and isinstance(event, Compared) and not event.divergent_records
        self._agreeing_workers |= event.reporting_workers if is_clean else 0
        counts = [(self._agreeing_workers & build_bitmap(each)).bit_count() for each in current.placement.groups]
        self._has_had_quorums |= min(counts) >= QUORUM
        assert not self.state.agreeing_workers & ~self._agreeing_workers
        assert self._has_had_quorums or self.state.agreement < Agreement.QUORUM
        match caller.goal, instruction:
            case Check(agreement), Action.FINISH:
                assert is_clean and current.generation.state == "active" and self.state.agreement >= agreement
            case Fence(minimum_number), Action.FINISH:
                assert event is Outcome.GENERATION_CONFIRMED and "fence" in self._increases[1:]
                assert caller.basis.session == current.session and caller.basis.generation.number >= minimum_number
                assert caller.basis.generation.spare_count == len(caller.basis.placement.spare_workers)
            case _, WriteFence(absent_workers):
                assert event is Outcome.GENERATION_CONFIRMED and is_current and self._has_had_quorums
                if "fence" not in self._increases[1:]:
                    assert (
                        not build_bitmap(sum(current.placement.groups, ())) & ~self._agreeing_workers & ~absent_workers
                    )
            case _, EndGeneration() if not (isinstance(caller.goal, Maintain) and any(caller.goal.highest_rank)):
                assert is_current and event.divergent_records and event.view_state == "reloaded"
            case _, Action.RECONCILE:
                assert is_current and current.generation.state == "reconciling"
        assert self.state.fencing < machine.Fencing.FENCED or "fence" in self._increases[1:]

    def advance_caller(self, caller):
        """Return whether the caller's goal has ended. A Compare involves no I/O, so it follows at once."""
        event = self._execute_instruction(caller.instruction, caller.basis)
        self.state, caller.instruction = machine.handle_event(
            self.state, caller.goal, event, caller.basis, self.current
        )
        self._check_invariants(caller, event)
        caller.basis = self.current
        if isinstance(caller.instruction, Compare):
            return self.advance_caller(caller)
        return caller.instruction is Action.FINISH or isinstance(caller.instruction, Reject)

    def pursue_goal(self, goal):
        """Return the instructions that involve I/O, and the last one."""
        caller, instructions, has_ended = Caller(goal, self.current), [], False
        while not has_ended:
            has_ended = self.advance_caller(caller)
            instructions.append(caller.instruction)
            assert len(instructions) < 50
        return instructions


def list_fences(instructions):
    return [each for each in instructions if isinstance(each, WriteFence)]


@pytest.mark.parametrize(
    ("workers", "expected"),
    [
        ([], Agreement.NONE),
        ([12], Agreement.ONE_WORKER),
        ([0, 1, 2, 3, 6, 7], Agreement.ONE_WORKER),
        ([0, 1, 2, 6, 7, 8], Agreement.READ_QUORUM),
        ([0, 1, 2, 3, 4], Agreement.READ_QUORUM),
        ([0, 1, 2, 3, 4, 6, 7, 8, 9, 12], Agreement.READ_QUORUM),
        ([0, 1, 2, 3, 4, 6, 7, 8, 9, 10], Agreement.QUORUM),
    ],
)
def test_reports_allow_the_documented_requests(workers, expected):
    model = Model(reporting_workers=build_bitmap(workers))
    for agreement, report_count in zip(list(Agreement)[1:], (0, READ_QUORUM, QUORUM), strict=True):
        last = model.pursue_goal(Check(agreement))[-1]
        assert last == (Action.FINISH if agreement <= expected else Reject(report_count))


def test_reports_count_until_the_session_ends():
    model = Model()
    model.pursue_goal(READ)
    model.reporting_workers = 0
    assert model.pursue_goal(READ) == [Action.REFRESH, Action.FINISH]
    model.interrupt_store()
    assert model.pursue_goal(READ)[-1] == Reject(READ_QUORUM)


@pytest.mark.parametrize("read_count", [1, 2, 3])
def test_only_a_divergence_from_the_reloaded_view_ends_the_generation(read_count):
    model = Model()
    model.divergent_view_states = set(["earlier", "refreshed", "reloaded"][:read_count])
    last = model.pursue_goal(READ)[-1]
    expected = (Reject(QUORUM), "reconciling") if read_count == 3 else (Action.FINISH, "active")
    assert (last, model.current.generation.state) == expected


@pytest.mark.parametrize(("state", "fence_count"), [("active", 2), ("reconciling", 1)])
def test_session_needs_two_increases_of_which_one_may_be_its_activation(state, fence_count):
    model = Model(state, ALL_WORKERS & ~build_bitmap([3, 12]))
    model.pursue_goal(MAINTAIN)
    assert list_fences(model.pursue_goal(Fence())) == [WriteFence(build_bitmap([3]))] * fence_count
    assert (model.current.generation.number, model.current.generation.unverified_workers) == (3, (3,))
    assert model.pursue_goal(Fence()) == [Action.CONFIRM_GENERATION, Action.FINISH]
    model.interrupt_store()
    assert len(list_fences(model.pursue_goal(Fence()))) == 2


def test_new_placement_needs_a_fence_that_lists_the_absent_former_member():
    model = Model(reporting_workers=ALL_WORKERS & ~1)
    model.pursue_goal(Fence())
    model.write_generation(machine.trust_workers(model.current.generation, 1))
    assert model.current.generation.unverified_workers == ()
    model.replace_worker()
    assert list_fences(model.pursue_goal(Fence())) == [WriteFence(1)]


def test_fence_counts_the_reports_beyond_a_quorum():
    model = Model(reporting_workers=ALL_WORKERS & ~1)
    model.pursue_goal(READ)
    model.reporting_workers = ALL_WORKERS
    assert list_fences(model.pursue_goal(Fence())) == [WriteFence(0)] * 2


def test_fence_waits_for_all_reports_again_in_a_new_session():
    model = Model()
    caller = Caller(Fence(), model.current, Action.REFRESH)
    model.interrupt_store()
    model.advance_caller(caller)
    assert caller.instruction is Action.AWAIT_ALL_REPORTS


def test_foreign_fences_do_not_starve_a_confirmed_one():
    model = Model()
    model.pursue_goal(Fence())
    caller = Caller(Fence(), model.current, Action.CONFIRM_GENERATION)
    model.write_foreign_fence()
    model.advance_caller(caller)
    assert caller.instruction is Action.FINISH


def test_fences_for_a_minimum_number_list_no_worker_and_count_foreign_increases():
    model = Model(reporting_workers=ALL_WORKERS & ~1)
    model.pursue_goal(Fence())
    goal = Fence(model.current.generation.number + 2)
    model.write_foreign_fence()
    assert list_fences(model.pursue_goal(goal)) == [WriteFence(0)]


@pytest.mark.parametrize(
    ("rank", "is_lost"), [((1, STORE_VERSION + 1), True), ((1, STORE_VERSION), False), ((0, STORE_VERSION + 1), False)]
)
def test_only_a_lost_lease_of_the_current_term_ends_the_generation(rank, is_lost):
    assert any(isinstance(each, EndGeneration) for each in Model().pursue_goal(Maintain(rank))) == is_lost


def test_unfinished_restore_is_neither_used_nor_reconciled():
    model = Model("restoring")
    assert [model.pursue_goal(each)[-1] for each in (READ, Fence(), MAINTAIN)] == [Reject(QUORUM)] * 2 + [Action.FINISH]
    assert model.current.generation.state == "restoring"


GOALS = [*map(Check, list(Agreement)[1:]), Fence(), Fence(), Fence(6), MAINTAIN]


@settings(max_examples=300, deadline=None, derandomize=True)
@given(st.randoms(use_true_random=True))
def test_invariants_hold_for_interleaved_callers_under_faults_and_every_goal_ends_after_them(random):
    model, callers = Model(random.choice(["active", "reconciling"])), []
    for _ in range(150):
        match random.randrange(40):
            case 0:
                model.interrupt_store()
            case 1:
                model.write_foreign_fence()
            case 2:
                model.replace_worker()
            case 3:
                model.divergent_view_states = set(["earlier", "refreshed", "reloaded"][: random.randrange(4)])
            case 4 | 5:
                model.reporting_workers = ALL_WORKERS & ~build_bitmap(
                    random.sample(range(13), random.choice([0, 1, 6]))
                )
            case _ if len(callers) < 3:
                callers.append(Caller(random.choice(GOALS), model.current))
            case _:
                if model.advance_caller(callers[index := random.randrange(3)]):
                    del callers[index]
    model.reporting_workers = ALL_WORKERS
    assert [model.pursue_goal(goal)[-1] for goal in (MAINTAIN, *GOALS)] == [Action.FINISH] * (len(GOALS) + 1)
