"""Schedules with at most S paused workers, under which no job may report `paused` and no attempt may be abandoned."""

import asyncio
from dataclasses import replace

import pytest

from coded_kmeans.api.tasks import RepairTask, ValidateTask
from coded_kmeans.coordinator.masks.inventory import CATCH_UP_SECONDS
from coded_kmeans.coordinator.scheduling.group_driver import INPUT_STALL_SECONDS
from coded_kmeans.worker.attempt import WorkerAttempt
from tests.masks.test_simulation import MaskedRun, create_scenario
from tests.masks.test_simulation import run_seed as run_seed_with_masks
from tests.simulation.rotation import batch_failures as batch_failures
from tests.simulation.rotation import bind_rotation
from tests.simulation.runner import run_scenario
from tests.simulation.scenario import draw_scenario
from tests.simulation.test_disk_faults import run_script


def test_three_jobs_on_slow_links_never_report_a_pause():
    def add_rotation(job):
        changes = {"mode": "rotation", "rotation_seconds": 30.0, "latency_seconds": 0.09, "faults": ()}
        return replace(job, **changes, other_jobs=tuple(map(add_rotation, job.other_jobs)))

    assert not run_scenario(add_rotation(draw_scenario(400_311)), 400_311).violations


@pytest.mark.parametrize("seed", [50_011, 50_051, 50_073])
def test_schedule_with_masks_and_a_later_seal(seed):
    assert not run_seed_with_masks(seed).violations


@pytest.mark.parametrize("stage", ["scores", "sums"])
def test_workers_that_first_connect_during_a_batch_replace_paused_ones(batch_failures, stage):
    prepare_cluster = bind_rotation(0, stage, lambda _, injector, workers: injector._pause_machines(workers))
    scenario = create_scenario(iteration_count=1, seal_seconds=6.0)
    assert not run_scenario(scenario, 0, prepare_cluster=prepare_cluster).violations
    assert not batch_failures


def test_workers_that_missed_a_preparation_replace_paused_ones(batch_failures):
    prepare_cluster = bind_rotation(0.5, "scores", lambda _, injector, workers: injector._pause_machines(workers))
    scenario = create_scenario(iteration_count=1, seal_seconds=CATCH_UP_SECONDS + 10)
    run = MaskedRun(scenario, prepare_cluster=prepare_cluster)
    assert not run.violations and not batch_failures and not run.list_batches(is_masked=False)


def list_states_during_repair(seconds):
    """Return the states of a job whose rows are on Q workers, S of which are paused."""
    states = set()

    async def poll_status(job):
        await job.upload_rows()
        await asyncio.sleep(1)
        for worker in job.cluster.workers[:2]:
            worker.loop.pause()
        await asyncio.sleep(3)
        for index in (2, 3):
            job.lose_objects([index], job.list_names(index, "rows"))
        await job.admin.seal_job(job.job_id)
        while "succeeded" not in states and job.cluster.scheduler.now < seconds + 10:
            states.add((await job.admin.get_status(job.job_id)).state)
            await asyncio.sleep(0.5)

    run_script(poll_status)
    return states


@pytest.mark.parametrize(("is_advancing", "expected_state"), [(True, "succeeded"), (False, "paused")])
def test_slow_repair_pauses_a_job_only_if_it_does_not_advance(monkeypatch, is_advancing, expected_state):
    async def run_slow_repair(attempt):
        for _ in range(int(2 * INPUT_STALL_SECONDS) * isinstance(attempt.plan.task, RepairTask)):
            attempt._progress += is_advancing
            await asyncio.sleep(1)
        await run_program(attempt)

    run_program = WorkerAttempt._run_program
    monkeypatch.setattr(WorkerAttempt, "_run_program", run_slow_repair)
    assert list_states_during_repair(100 if is_advancing else 2 * INPUT_STALL_SECONDS) == {"running", expected_state}


def test_frames_of_a_blocking_repair_precede_those_of_older_attempts(monkeypatch):
    def record_priority(attempt, *arguments, **options):
        priorities.setdefault(type(attempt.plan.task), attempt._priority)
        send(attempt, *arguments, **options)

    priorities, send = {}, WorkerAttempt.send
    monkeypatch.setattr(WorkerAttempt, "send", record_priority)
    assert "succeeded" in list_states_during_repair(100)
    assert priorities[RepairTask] < priorities[ValidateTask]
