"""The state machine of an attempt, driven directly by events."""

import pytest

from coded_kmeans.api.control import Decided, Failed, Finished, Plan, Reported
from coded_kmeans.api.tasks import RepairTask, TransferTask, ValidateTask
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coordinator.scheduling.attempt_state import (
    COLLECTION_SECONDS,
    PAUSED_STALL_SECONDS,
    STALL_SECONDS,
    AttemptState,
    Disconnect,
    Received,
    Success,
    Tick,
)
from coded_kmeans.mpc.runtime.leader_load import LeaderLoad
from coded_kmeans.mpc.runtime.messages import DEAL_STEP, DealReport, encode_bitmap

GROUP = GroupParameters(6, 1, 1, 2)
ATTEMPT_ID = bytes(16)
FIRST_WORKER = 10
"""Worker indexes differ from positions."""
TICK_SECONDS = 0.25
VALIDATE_TASK = ValidateTask(None, (), (), ())


class Machine:
    def __init__(self, task=VALIDATE_TASK, group_count=1, timeout_factor=1, load=None):
        self.positions = range(group_count * GROUP.size)
        plan = Plan(
            attempt_id=ATTEMPT_ID,
            job_id="job",
            pass_index=0,
            group_index=0,
            fence=1,
            workers=tuple(FIRST_WORKER + position for position in self.positions),
            incarnations=(b"1",) * len(self.positions),
            task=task,
            surplus_count=GROUP.surplus_count,
        )
        self.state, self.now = AttemptState(plan, GROUP, timeout_factor, 0.0, load), 0.0

    def receive(self, message, *positions):
        for position in positions:
            assert self.state.handle_event(Received(position, message)) == []

    def tick(self, closed=0, silent=0, progress=None, seconds=TICK_SECONDS):
        self.now += seconds
        everyone = (1 << len(self.positions)) - 1
        progress = dict.fromkeys(self.positions, 0) if progress is None else progress
        responsive = everyone & ~closed & ~silent
        return self.state.handle_event(Tick(self.now, everyone & ~closed, responsive, responsive, progress))

    def run_until_instructions(self, **options):
        while not (instructions := self.tick(**options)):
            assert self.now < 1000
        return instructions


def report_inconsistency(suspect_position):
    return Failed(ATTEMPT_ID, "a check failed", is_inconsistent=True, suspect_position=suspect_position)


def test_attempt_succeeds_when_a_quorum_has_finished():
    machine = Machine()
    machine.receive(Finished(ATTEMPT_ID), 0, 1, 2, 3, 3)
    assert machine.tick() == []
    machine.receive(Finished(ATTEMPT_ID), 4)
    assert machine.tick() == [Success()]


def test_transfer_needs_a_quorum_of_the_receiving_group():
    machine = Machine(TransferTask(None, (), 1), group_count=2)
    machine.receive(Finished(ATTEMPT_ID), *range(10))
    assert machine.tick() == []
    machine.receive(Finished(ATTEMPT_ID), 10)
    assert machine.tick() == [Success()]


def test_repair_waits_only_for_its_responsive_targets():
    machine = Machine(RepairTask(False, {}, (1, 2), 2))
    machine.receive(Finished(ATTEMPT_ID), 1)
    assert machine.tick() == []
    assert machine.tick(silent=0b100) == [Success()]


def test_deal_is_decided_once():
    machine = Machine()
    machine.receive(Reported(ATTEMPT_ID, DealReport(DEAL_STEP, encode_bitmap(0b111110))), *range(6))
    (decided,) = machine.tick()
    assert isinstance(decided, Decided) and decided.decision.dealers == (1, 2, 3, 4, 5)
    assert machine.tick() == []


def test_attempt_is_lost_without_a_quorum():
    machine = Machine()
    machine.receive(Failed(ATTEMPT_ID, "it lacks a stored mask"), 0)
    assert machine.tick() == []
    (failure,) = machine.tick(closed=0b10)
    assert failure.kind == "lost" and "worker 10: it lacks a stored mask" in failure.reason


@pytest.mark.parametrize("timeout_factor", [1, 4])
@pytest.mark.parametrize(("silent", "expected_seconds"), [(0, STALL_SECONDS), (1, PAUSED_STALL_SECONDS)])
def test_stall_timeout_is_longer_while_a_silent_worker_may_resume(silent, expected_seconds, timeout_factor):
    machine = Machine(timeout_factor=timeout_factor)
    (failure,) = machine.run_until_instructions(silent=silent)
    assert failure.kind == "stalled" and failure.names_links and "12 -> 11" in failure.reason
    assert machine.now == pytest.approx(timeout_factor * expected_seconds, abs=3 * TICK_SECONDS)


def test_stall_timeout_is_halved_with_an_avoidable_broken_link():
    machine = Machine()
    machine.state.has_avoidable_link = True
    (failure,) = machine.run_until_instructions()
    assert failure.kind == "stalled" and machine.now == pytest.approx(STALL_SECONDS / 2, abs=3 * TICK_SECONDS)


@pytest.mark.parametrize(("working_seconds", "expected_seconds"), [(1, STALL_SECONDS), (30, 30), (200, 60)])
def test_attempt_that_a_new_one_could_replace_waits_for_as_long_as_it_has_worked(working_seconds, expected_seconds):
    """Position 0 has left the attempt and is responsive, and then position 1 is paused."""
    machine = Machine()
    machine.receive(Failed(ATTEMPT_ID, "it lacks a stored mask"), 0)
    assert not any(machine.tick(progress={1: count}) for count in range(round(working_seconds / TICK_SECONDS)))
    assert machine.run_until_instructions(silent=0b10, progress=dict.fromkeys(range(6), 0))[-1].kind == "stalled"
    assert machine.now - working_seconds == pytest.approx(expected_seconds, abs=3 * TICK_SECONDS)


def test_attempt_does_not_stall_with_progress_or_without_a_quorum_or_while_the_coordinator_is_paused():
    machine = Machine()
    assert not any(machine.tick(progress={0: count}) for count in range(1000))
    assert not any(machine.tick(silent=0b11) for _ in range(1000))
    assert machine.tick(seconds=1000) == []


def test_timeout_of_a_queued_attempt_begins_when_its_leaders_are_free():
    older = LeaderLoad()
    load = LeaderLoad(older.pool)
    older.run_weights[0], load.awaited_leaders = 1.0, 0b1
    machine = Machine(load=load)
    assert not any(machine.tick() for _ in range(1000))
    older.close()
    expected_time = machine.now + STALL_SECONDS
    assert [failure.kind for failure in machine.run_until_instructions()] == ["stalled"]
    assert machine.now == pytest.approx(expected_time, abs=3 * TICK_SECONDS)


def test_attempt_that_needs_an_omitted_worker_is_abandoned():
    """Position 0 was omitted, and position 1 has been paused since. A new attempt could use position 0."""
    state, instructions, now = Machine().state, [], 0.0
    while not instructions and now < 2 * STALL_SECONDS:
        now += TICK_SECONDS
        instructions = state.handle_event(Tick(now, 0b111110, 0b111100, 0b111101, dict.fromkeys(range(1, 6), 0)))
    assert [failure.kind for failure in instructions] == ["stalled"]


def test_advancing_attempt_survives_occasional_late_heartbeats_beside_an_omitted_worker():
    state = Machine().state
    for count in range(1, 4000):
        timely = 0b111111 if count % 10 else 0b111101
        assert not state.handle_event(Tick(count * TICK_SECONDS, 0b111110, 0b111110, timely, {1: count}))


@pytest.mark.parametrize(("transmitting", "is_stalled"), [(0b1, True), (0b11, False)])
def test_hop_may_outlast_the_stall_timeout_while_more_than_s_workers_transmit(transmitting, is_stalled):
    state, progress = Machine().state, dict.fromkeys(range(6), 0)
    ticks = (Tick(count * TICK_SECONDS, *[0b111111] * 3, progress, None, transmitting) for count in range(1000))
    assert any(map(state.handle_event, ticks)) == is_stalled


def test_stall_disconnects_the_workers_that_lack_the_plan():
    instructions = Machine().run_until_instructions(progress=dict.fromkeys([0, 1, 2, 3], 0))
    assert instructions[:-1] == [Disconnect(4), Disconnect(5)]


def test_failed_check_outweighs_a_finished_quorum():
    machine = Machine()
    machine.receive(Finished(ATTEMPT_ID), 0, 1, 2, 3, 4)
    machine.receive(report_inconsistency(None), 5)
    (failure,) = machine.tick()
    assert (failure.kind, failure.reports) == ("inconsistent", {15: None})


def test_later_reports_are_collected_and_nothing_is_decided_meanwhile():
    machine = Machine()
    machine.receive(Reported(ATTEMPT_ID, DealReport(DEAL_STEP, encode_bitmap(0b111111))), *range(6))
    machine.receive(report_inconsistency(3), 0)
    assert machine.tick() == []
    machine.receive(report_inconsistency(3), 1)
    (failure,) = machine.tick()
    assert failure.reports == {10: 13, 11: 13} and failure.named_workers == [13]


@pytest.mark.parametrize(("suspect_position", "expected_named"), [(3, []), (None, []), (99, []), (-1, []), (0, [10])])
def test_single_report_names_only_its_own_worker(suspect_position, expected_named):
    machine = Machine()
    machine.receive(report_inconsistency(suspect_position), 0, 0)
    (failure,) = machine.run_until_instructions()
    assert failure.kind == "inconsistent" and failure.named_workers == expected_named
    assert machine.now == (TICK_SECONDS if expected_named else COLLECTION_SECONDS)


@pytest.mark.parametrize(
    ("task", "expected_kinds"), [(VALIDATE_TASK, ["invalid"]), (RepairTask(False, {}, (5,), 2), ["lost"])]
)
def test_invalid_upload_ends_only_a_validation(task, expected_kinds):
    machine = Machine(task)
    machine.receive(Failed(ATTEMPT_ID, "a value is out of range", is_invalid_upload=True), 0)
    assert machine.tick() == []
    machine.receive(Failed(ATTEMPT_ID, "a value is out of range", is_invalid_upload=True), 1, 2)
    assert [failure.kind for failure in machine.tick()] == expected_kinds


def test_invalid_verdict_of_one_worker_is_an_inconsistency():
    machine = Machine()
    machine.receive(Failed(ATTEMPT_ID, "a value is out of range", is_invalid_upload=True), 0)
    machine.receive(Finished(ATTEMPT_ID), 1, 2, 3, 4, 5)
    (failure,) = machine.tick()
    assert (failure.kind, failure.named_workers) == ("inconsistent", [10])
