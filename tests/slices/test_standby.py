"""A leader that withholds the frames of its surplus followers, under pauses, departures and any order of frames."""

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.mpc.slices.messages import REPLY, SEEDS, SHARES
from coded_kmeans.mpc.slices.standby import FIRST_STANDBY_STEP, count_deferred_bytes, count_spare_followers
from tests.masks.support import prepare_objects
from tests.masks.test_comparisons import check_tournament, create_format
from tests.slices.test_runs import LEADER, Run
from tests.support.protocol import Faults, Network

GROUP = GroupParameters(15, 2, 4, 2)
STEP_COUNT = FIRST_STANDBY_STEP + 6
STANDBY_COUNT = GROUP.fault_threshold - count_spare_followers(GROUP)
OTHERS = [position for position in range(GROUP.size) if position != LEADER]


def create_run(schedule="single epoch"):
    return Run(GROUP, STEP_COUNT, schedule)


def poll_leader(run):
    for frames in run.leader.activate_followers():
        run.send_frames(LEADER, frames)


def list_receivers(run, step):
    return {frame[1] for frame in run.sent_frames if frame[2] == step and frame[3] & (SHARES | SEEDS)}


def run_until_step(run, step, paused=()):
    run.run_until_idle(count_copies=lambda _, to, *rest: None if to in paused or run.leader.step >= step else 1)


@pytest.mark.parametrize("paused_count", range(GROUP.fault_threshold + 1))
def test_surplus_followers_get_only_the_result(paused_count):
    run, paused = create_run(), OTHERS[:paused_count]
    run_until_step(run, STEP_COUNT, paused)
    run.run_until_idle()
    run.check_results()
    standby = set(range(GROUP.size)) - list_receivers(run, FIRST_STANDBY_STEP)
    assert len(standby) == max(STANDBY_COUNT - paused_count, 0) and standby.isdisjoint([LEADER, *paused])
    for position in standby:
        assert run.list_steps(position, SHARES | SEEDS) == [*range(FIRST_STANDBY_STEP), STEP_COUNT - 1]
        assert max(run.list_steps(position, REPLY)) <= FIRST_STANDBY_STEP


def test_run_without_leader_masks_has_no_standby_followers():
    (run := create_run("any leader")).run_until_idle()
    assert all(len(list_receivers(run, step)) == GROUP.size for step in range(STEP_COUNT))
    assert count_deferred_bytes(run.program) == 0 < count_deferred_bytes(create_run().program)


@pytest.mark.parametrize(("paused_count", "activated_count"), [(1, 0), (2, 2), (4, 3), (5, 0)])
def test_blocked_run_activates_the_missing_and_the_spare_followers(paused_count, activated_count):
    run_until_step(run := create_run(), FIRST_STANDBY_STEP + 2)
    active = list_receivers(run, FIRST_STANDBY_STEP)
    paused = sorted(active - {LEADER})[:paused_count]
    for expected_count in (0, activated_count):
        run_until_step(run, STEP_COUNT, paused)
        poll_leader(run)
        assert len(list_receivers(run, FIRST_STANDBY_STEP) - active) == expected_count
    run_until_step(run, STEP_COUNT, paused)
    assert (run.leader.step == STEP_COUNT) == (paused_count <= GROUP.fault_threshold)


def test_departed_standby_follower_gets_nothing():
    run_until_step(run := create_run(), FIRST_STANDBY_STEP + 2)
    departed, *_ = set(OTHERS) - list_receivers(run, FIRST_STANDBY_STEP)
    run.leader.remove_followers({departed})
    run.run_until_idle()
    assert list_receivers(run, STEP_COUNT - 1) == set(range(GROUP.size)) - {departed}


@settings(deadline=None, max_examples=60, derandomize=True)
@given(st.randoms(use_true_random=True))
def test_run_finishes_while_any_s_followers_are_paused(random):
    """The paused set changes with each step, and may include standby followers. Frames arrive in any order."""
    run = create_run()
    sizes = [random.choice([0, GROUP.fault_threshold * (step > FIRST_STANDBY_STEP)]) for step in range(STEP_COUNT + 1)]
    paused_sets = [random.sample(OTHERS, size) for size in sizes]
    for _ in range(2 * STANDBY_COUNT + 1):
        run.run_until_idle(random.choice, lambda _, to, *rest: None if to in paused_sets[run.leader.step] else 1)
        poll_leader(run)
    assert run.leader.step == STEP_COUNT
    run.run_until_idle(random.choice)
    run.check_results()


def test_masks_prepared_with_standby_followers_give_exact_indexes():
    mask_format, network = create_format(9, 8), Network(GROUP, faults=Faults(max_delay_ticks=4))
    check_tournament(network, mask_format, prepare_objects(GROUP, mask_format, 1), 6)
