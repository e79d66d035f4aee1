"""Jobs with leader masks in the seeded simulation: lost and paused leaders, in a preparation and in a batch."""

from collections import defaultdict

import numpy as np
import pytest

from coded_kmeans.api.tasks import AssignTask, PrepareTask
from coded_kmeans.coordinator.scheduling.attempt_state import Success
from coded_kmeans.mpc.slices import leader_runs
from coded_kmeans.mpc.slices.runner import _Runner
from tests.masks.test_simulation import (
    PASS_COUNT,
    MaskedRun,
    call_at_stage,
    create_scenario,
    restart_with_old_masks,
    reuse_first_masks,
    run_seed,
)
from tests.simulation.scenario import FIRST_CHECKED_SEED, FIRST_CORRUPTION_SEED, Upload

SLICE_COUNT, BATCH_COUNT = 7, 2
"""Of the nine workers, two are spare leaders."""


@pytest.fixture(autouse=True)
def choose_leader_masks(monkeypatch):
    monkeypatch.setattr("coded_kmeans.coordinator.handlers.creation.prefers_leader_masks", lambda *_: True)


@pytest.fixture
def leaders(monkeypatch):
    """The positions that have begun to lead a run of a batch, in order."""
    positions, lead_run = [], _Runner._lead_run

    def record_leader(runner, run_id):
        if runner._program.schedule == "single epoch":
            positions.append(run_id)
        return lead_run(runner, run_id)

    monkeypatch.setattr(_Runner, "_lead_run", record_leader)
    return positions


def create_leader_scenario(batch_count=BATCH_COUNT, **changes):
    """Each batch has one block per slice, and three clusters, so that its tournament selects a minimum."""
    generator, group = np.random.default_rng(0), create_scenario().cluster.group
    rows = generator.random((batch_count * SLICE_COUNT * group.block_row_count, 1))
    uploads, centers = (Upload("a", "upload", 0.0, rows),), generator.random((3, 1))
    return create_scenario(uploads=uploads, initial_centers=centers, batch_block_limit=SLICE_COUNT, **changes)


def assert_all_batches_use_masks(run):
    assert not run.violations and not run.list_batches(is_masked=False)
    assert run.list_batches(is_masked=True) == [Success()] * len(run.list_batches(is_masked=True))
    assert all(
        plan.task.mask_format.serves_one_leader for plan, _, _ in run.attempts if isinstance(plan.task, AssignTask)
    )


def test_every_batch_uses_masks_and_no_object_is_left(leaders):
    run = MaskedRun(create_leader_scenario())
    assert_all_batches_use_masks(run)
    assert len(leaders) == SLICE_COUNT * BATCH_COUNT * PASS_COUNT
    assert run.count_prepared_objects() == len(run.monitor.opening_attempts)


@pytest.mark.parametrize("period_seconds", [1.0, 30.0])
def test_masks_are_prepared_and_used_under_rotating_pauses(period_seconds):
    """S workers are paused at all times, so every worker must finish its run of every preparation."""
    scenario = create_leader_scenario(1, mode="rotation", rotation_seconds=period_seconds, seal_seconds=500.0)
    assert_all_batches_use_masks(run := MaskedRun(scenario))
    assert run.count_prepared_objects() == len(run.monitor.opening_attempts)


def test_spare_leaders_take_over_the_slices_of_s_lost_leaders(leaders):
    def kill_leaders(cluster):
        for position in leaders[:2]:
            cluster.workers[position].kill()
            cluster.scheduler.call_later(20.0, cluster.workers[position].start)

    run = MaskedRun(create_leader_scenario(1), prepare_cluster=call_at_stage(kill_leaders, "argmin"))
    assert_all_batches_use_masks(run)
    assert len(set(leaders[: SLICE_COUNT + 2])) == SLICE_COUNT + 2


def test_batch_that_runs_out_of_leaders_is_the_only_one_without_masks(monkeypatch, leaders):
    """One leader is lost, and one pauses until the second spare leader begins. The lost one's successor is then lost.

    Without PAUSED_LEADER_SECONDS, a late heartbeat may use a spare before the faults. So the slices select the leaders.
    """
    monkeypatch.setattr(leader_runs, "PAUSED_LEADER_SECONDS", 0.0)
    slice_leaders, lead_run = defaultdict(list), _Runner._lead_run

    def record_slice(runner, run_id):
        if runner._program.schedule == "single epoch":
            slice_leaders[runner._slice_indexes[run_id]].append(run_id)
        return lead_run(runner, run_id)

    monkeypatch.setattr(_Runner, "_lead_run", record_slice)

    def kill_worker(cluster, position):
        cluster.workers[position].kill()
        cluster.scheduler.call_later(20.0, cluster.workers[position].start)

    def kill_spare_leader(cluster, lost_leaders, paused_leader):
        if len(leaders) < SLICE_COUNT + 2:
            cluster.scheduler.call_later(0.001, kill_spare_leader, cluster, lost_leaders, paused_leader)
        else:
            _, spare_leader = lost_leaders
            kill_worker(cluster, spare_leader)
            cluster.workers[paused_leader].loop.resume()

    def stop_leaders(cluster):
        lost_leaders, [paused_leader], *_ = (each for each in slice_leaders.values() if len(each) == 1)
        kill_worker(cluster, lost_leaders[0])
        cluster.workers[paused_leader].loop.pause()
        kill_spare_leader(cluster, lost_leaders, paused_leader)

    scenario = create_leader_scenario(1, latency_seconds=0.1)
    run = MaskedRun(scenario, prepare_cluster=call_at_stage(stop_leaders, "argmin"))
    first_outcome, *outcomes = run.list_batches(is_masked=True)
    assert not run.violations and first_outcome.kind == "stalled" and outcomes == [Success()] * (PASS_COUNT - 1)
    assert run.list_batches(is_masked=False) == [Success()]


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_preparation_ends_without_workers_that_stay_absent(fault):
    def stop_workers(cluster, _):
        for machine in cluster.workers[:2]:
            cluster.scheduler.call_later(1.0, lambda own=machine: own.kill() if fault == "kill" else own.loop.pause())
            cluster.scheduler.call_later(
                88.0, lambda own=machine: own.start() if fault == "kill" else own.loop.resume()
            )

    run = MaskedRun(create_leader_scenario(1, seal_seconds=75.0), prepare_cluster=stop_workers)
    assert_all_batches_use_masks(run)
    assert {outcome for plan, _, outcome in run.attempts if isinstance(plan.task, PrepareTask)} == {Success()}


def test_workers_refuse_used_leader_masks(monkeypatch):
    reuse_first_masks(monkeypatch, 1)
    run = MaskedRun(create_leader_scenario(1), prepare_cluster=restart_with_old_masks(2))
    assert not run.violations and run.monitor.opening_attempts
    assert Success() not in run.list_batches(is_masked=True)[1:]


@pytest.mark.parametrize("first_seed", [FIRST_CHECKED_SEED, FIRST_CORRUPTION_SEED])
def test_seeded_faults(leaders, first_seed):
    runs = {seed: run_seed(seed) for seed in range(first_seed, first_seed + 3)}
    assert {seed: run.violations for seed, run in runs.items() if run.violations} == {}
    assert leaders
