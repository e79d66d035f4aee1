"""Recorded histories with a fault at every point of a run and of an epoch's deal, and planted bugs for the checker."""

import contextlib
import inspect
import itertools

import pytest
from msgspec.structs import replace

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coordinator.scheduling.attempt_state import Success
from coded_kmeans.mpc.runtime.messages import iterate_bitmap
from coded_kmeans.mpc.slices import runner
from coded_kmeans.mpc.slices.agreement import SliceAgreement
from coded_kmeans.mpc.slices.leader import Leader
from coded_kmeans.mpc.slices.messages import REPLY, RunSchedule, RunSelection
from coded_kmeans.mpc.slices.pads import PadTable
from coded_kmeans.net.mesh import Mesh
from tests.slices.history import START_SECONDS, RecordedCluster
from tests.slices.history_checker import check_history
from tests.slices.history_faults import (
    FAULT_KINDS,
    MODES,
    Case,
    FaultTarget,
    list_points,
    observe_points,
    record_history,
)

SMALL_GROUP, LARGE_GROUP = GroupParameters(6, 1, 1, 2), GroupParameters(9, 2, 2, 2)
OTHER_GROUPS = [GroupParameters(4, 1, 1), LARGE_GROUP, GroupParameters(7, 1, 2)]
"""Without surplus answers, with a pad code of degree 1, and with S > T."""
SITE_GROUP = GroupParameters(12, 2, 3, 2)


def check_case(case, down_count=0):
    """Return the history. A pause never costs an attempt if it ends, or if the group has slack."""
    try:
        check_history(history := record_history(case, down_count))
        assert len(history.attempts) == 1 or case.kind != "pause"
    except AssertionError as error:
        error.add_note(f"replay: check_case({case}, {down_count})")
        raise
    return history


def count_runs(history):
    return sum(
        len(each.started_runs) for record in history.attempts.values() for each in record.list_decisions(RunSchedule)
    )


@pytest.mark.parametrize("kind", FAULT_KINDS)
def test_fault_at_every_point(kind):
    """The modes alternate. `python -m tests.slices` runs all combinations."""
    modes = itertools.islice(itertools.cycle(MODES), FAULT_KINDS.index(kind), None)
    points = list_points(SMALL_GROUP, 2)
    histories = [check_case(Case(SMALL_GROUP, 2, point, kind, next(modes))) for point in points]
    assert {("step", step) for step in range(len(histories[0].program.exchanges))} < set(points)
    assert any(count_runs(history) > history.program.slice_count > 1 for history in histories)


@pytest.mark.parametrize("mode", MODES)
@pytest.mark.parametrize("group", OTHER_GROUPS, ids=str)
def test_faults_in_batches_of_several_epochs(group, mode):
    points = list_points(group, 2 * group.size)
    assert ("epoch agreed", 1) in points
    for index, kind in enumerate(FAULT_KINDS):
        point = points[(index * len(points) // len(FAULT_KINDS) + 11 * MODES.index(mode)) % len(points)]
        check_case(Case(group, 2 * group.size, point, kind, mode))


@pytest.mark.parametrize("kind", FAULT_KINDS)
def test_fault_while_a_site_is_down(kind):
    """With S > T, the site's T workers are down from the start, and the fault's target uses the remaining slack."""
    points = list_points(SITE_GROUP, 4)
    for index, mode in enumerate(("permanent", "zombie")):
        point = points[(3 * FAULT_KINDS.index(kind) + 17 * index) % len(points)]
        check_case(Case(SITE_GROUP, 4, point, kind, mode), down_count=SITE_GROUP.privacy_threshold)


def test_worker_that_is_killed_during_its_batch_gets_no_further_frames_or_seeds():
    history = check_case(Case(SITE_GROUP, 4, ("step", 1), "kill"))
    (record,) = history.attempts.values()
    ((time, schedule),) = [each for each in record.decisions if getattr(each[1], "departed_positions", ())]
    frames = [each for each in record.transmissions if each.header and each.time > time + 0.1]
    assert frames and not [each for each in frames if (each.receiver,) == schedule.departed_positions]


@pytest.mark.parametrize("kind", ["pause_within_hop", "cut_inbound_links"])
def test_second_run_opens_the_same_stored_mask_on_identical_shares(kind):
    points = [point for point in list_points(SMALL_GROUP, 4, has_stored_masks=True) if point[0] == "step"]
    histories = [check_case(Case(SMALL_GROUP, 4, point, kind, "zombie", has_stored_masks=True)) for point in points]
    assert any(count_runs(each) > each.program.slice_count > 1 and len(each.attempts) == 1 for each in histories)


@pytest.mark.parametrize("seed", range(6))
def test_concurrent_batches_finish_after_all_their_runs_have_lost_frames(seed):
    cluster, delays = RecordedCluster(SMALL_GROUP, 8, seed), iter(range(40))

    def reset_connections():
        for connection in [each for each in cluster.fabric.connections if each.identity.role == each.peer.role]:
            connection.reset()

    def handle_point(point, _):
        for index in delays if point == ("step", 3) else ():
            cluster.scheduler.call_later(index / 10, reset_connections)

    observe_points(cluster, handle_point)
    check_history(cluster.run(batch_count=3))


def measure_backlogs(batch_count):
    """Return the bytes that the peers hold for a paused worker, at their peak during each batch."""
    cluster, peak_sizes = RecordedCluster(SMALL_GROUP, 2), [0] * batch_count
    cluster.fabric.socket_buffer_bytes, pause = 256, FaultTarget(cluster, 0).pause()

    def measure_backlog(*_):
        connections = [each for each in cluster.fabric.connections if each._is_mesh and each.peer.name == "0"]
        byte_count = sum(each.queued_bytes + each.unacknowledged_bytes for each in connections)
        index = len(cluster.history.attempts) - 1
        peak_sizes[index] = max(peak_sizes[index], byte_count)

    cluster.on_send = measure_backlog
    cluster.scheduler.call_at(START_SECONDS, next, pause)
    check_history(history := cluster.run(batch_count, 20.0, lambda: next(pause, None)))
    assert [record.outcome for record in history.attempts.values()] == [Success()] * batch_count
    return peak_sizes


def test_backlog_of_a_paused_worker_does_not_grow_with_the_pause():
    peak_sizes = measure_backlogs(30)
    assert 0 < max(peak_sizes[2:]) <= max(peak_sizes[:2])


def test_backlog_grows_if_ended_attempts_keep_their_frames(monkeypatch):
    monkeypatch.setattr(Mesh, "discard", lambda *_: None)
    peak_sizes = measure_backlogs(5)
    assert max(peak_sizes[2:]) > max(peak_sizes[:2])


def wrap_method(monkeypatch, owner, name, wrapper):
    """`wrapper` takes the original method, and then its arguments."""
    method = getattr(owner, name)
    monkeypatch.setattr(owner, name, lambda *arguments: wrapper(method, *arguments))


def change_decisions(monkeypatch, decision_type, change):
    def decide(method, *arguments):
        return change(decision) if isinstance(decision := method(*arguments), decision_type) else decision

    wrap_method(monkeypatch, SliceAgreement, "decide", decide)


def count_a_run_twice(monkeypatch):
    change_decisions(
        monkeypatch, RunSelection, lambda each: replace(each, run_ids=(each.run_ids[1], *each.run_ids[1:]))
    )


def select_the_first_runs(monkeypatch):
    run_ids = {}

    def record_runs(schedule):
        for run_id, slice_index in schedule.started_runs.items():
            run_ids.setdefault(slice_index, run_id)
        return schedule

    change_decisions(monkeypatch, RunSchedule, record_runs)
    change_decisions(monkeypatch, RunSelection, lambda each: replace(each, run_ids=tuple(run_ids.values())))


def lead_twice_with_one_epoch(monkeypatch):
    def use_first_epoch(schedule):
        started_runs = {run_id % LARGE_GROUP.size: index for run_id, index in schedule.started_runs.items()}
        return replace(schedule, started_runs=started_runs)

    change_decisions(monkeypatch, RunSchedule, use_first_epoch)


def omit_an_anchor(monkeypatch):
    def shorten_sets(schedule):
        return replace(schedule, agreed_epochs={epoch: each[1:] for epoch, each in schedule.agreed_epochs.items()})

    change_decisions(monkeypatch, RunSchedule, shorten_sets)


def load_another_slice(monkeypatch):
    wrap_method(
        monkeypatch, runner._Inputs, "load_slice", lambda load, inputs, shares, _, *rest: load(inputs, shares, 0, *rest)
    )


def load_another_slice_on_one_worker(monkeypatch):
    def apply_schedule(method, own, schedule):
        is_faulty = own._session.position == 0
        method(own, replace(schedule, started_runs=dict.fromkeys(schedule.started_runs, 0)) if is_faulty else schedule)

    wrap_method(monkeypatch, runner._Runner, "_apply_schedule", apply_schedule)


def apply_dealings_of_other_runs(monkeypatch):
    def receive_frame(method, own, sender, header, payload):
        _, step, flags = runner.HEADER.unpack(header)
        for each in own._followers.values() if flags != REPLY else ():
            each.record_frame(step, flags, payload)
        for run_id, each in own._followers.items():
            own._schedule_follower(run_id, each)
        method(own, sender, header, payload)

    wrap_method(monkeypatch, runner._Runner, "_receive_frame", receive_frame)


def share_pads_between_leaders(monkeypatch):
    for name, function in inspect.getmembers(PadTable, inspect.isfunction):
        if "leader" in inspect.signature(function).parameters:
            wrap_method(monkeypatch, PadTable, name, lambda method, table, _, *rest: method(table, 0, *rest))


def share_seeds_between_runs(monkeypatch):
    wrap_method(monkeypatch, runner._Runner, "_create_seeds", lambda create, own, _, *rest: create(own, 0, *rest))


def seed_fixed_followers(monkeypatch):
    monkeypatch.setattr(Leader, "choose_seeded_positions", lambda _: tuple(range(LARGE_GROUP.privacy_threshold)))


def seed_pads_of_running_workers(monkeypatch):
    def decide(method, own, *arguments):
        if isinstance(decision := method(own, *arguments), RunSchedule):
            running = tuple(iterate_bitmap(own._load.timely))[: LARGE_GROUP.privacy_threshold]
            return replace(decision, opened_epochs=dict.fromkeys(decision.opened_epochs, running))
        return decision

    wrap_method(monkeypatch, SliceAgreement, "decide", decide)


def reverse_the_slices(monkeypatch):
    async def run(method, own, load_slice):
        return [each[::-1] for each in await method(own, load_slice)]

    wrap_method(monkeypatch, runner._Runner, "run", run)


@pytest.mark.parametrize(
    ("plant_bug", "expected_pattern"),
    [
        (lambda _: None, None),
        (count_a_run_twice, "the selection counts the slices"),
        (select_the_first_runs, "is unfinished or cancelled"),
        (lead_twice_with_one_epoch, "is started twice"),
        (omit_an_anchor, "incomplete set of anchors"),
        (load_another_slice, "opens another slice"),
        (load_another_slice_on_one_worker, "are mixed"),
        (apply_dealings_of_other_runs, "without an earlier dealing"),
        (share_pads_between_leaders, "reuses a pad"),
        (share_seeds_between_runs, "reuses a seed"),
        (seed_fixed_followers, r"absent worker \d is sent shares"),
        (seed_pads_of_running_workers, r"paused worker \d is sent shares of pads"),
        (reverse_the_slices, "differ from the reference"),
    ],
)
def test_checker_detects_planted_bug(monkeypatch, plant_bug, expected_pattern):
    """A leader is paused during the first of two batches. Its slice's second run has the same epoch, or another."""
    plant_bug(monkeypatch)
    block_count = 4 if plant_bug is share_pads_between_leaders else 2 * LARGE_GROUP.size
    cluster = RecordedCluster(LARGE_GROUP, block_count, attempt_limit=1)
    if plant_bug is load_another_slice:  # Only a stored value mask is opened without a pad.
        cluster.store_masks()

    def handle_point(point, position):
        if point == ("step", len(cluster.history.program.exchanges) - 2) and not cluster.history.pauses:
            next(FaultTarget(cluster, position).pause())

    observe_points(cluster, handle_point)
    history = cluster.run(batch_count=2, interval_seconds=10.0)
    with pytest.raises(AssertionError, match=expected_pattern) if expected_pattern else contextlib.nullcontext():
        check_history(history)
