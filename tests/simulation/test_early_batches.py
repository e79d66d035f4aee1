"""Batches that start before their centers exist."""

import asyncio
import dataclasses

import pytest

from coded_kmeans.api.config import DEFAULT_MEMORY_BUDGET_BYTES
from coded_kmeans.api.tasks import AssignTask, UpdateTask
from coded_kmeans.coordinator.scheduling import group_driver
from coded_kmeans.coordinator.scheduling.attempt import Attempt
from coded_kmeans.coordinator.scheduling.attempt_state import STALL_SECONDS, Failure, Success
from coded_kmeans.coordinator.scheduling.group_memory import GroupMemory
from coded_kmeans.mpc.runtime.deferred_input import WAIT_STAGE
from coded_kmeans.mpc.slices.anchors import Epoch
from coded_kmeans.net.mesh import Mesh
from tests.masks.test_simulation import BATCH_COUNT, PASS_COUNT, WORKER_COUNT, MaskedRun, call_at_stage, create_scenario
from tests.simulation.scenario import Fault, Upload


def is_early(plan):
    return isinstance(plan.task, AssignTask) and plan.task.centers is None


def test_pads_are_dealt_before_the_centers_and_outlast_a_slow_update(monkeypatch):
    run_attempt, receive_pads, record_result = Attempt.run, Epoch.receive_pads, group_driver.GroupDriver._record_result
    epochs, results, update_times = [], {}, {}

    async def delay_update(attempt, **options):
        if isinstance(attempt.plan.task, UpdateTask):
            await asyncio.sleep(2 * STALL_SECONDS)
            update_times[attempt.plan.pass_index] = asyncio.get_running_loop().time()
        return await run_attempt(attempt, **options)

    async def record_epoch(epoch):
        tables = await receive_pads(epoch)
        epochs.append((epoch._session.channel.plan.attempt_id, asyncio.get_running_loop().time()))
        return tables

    def record_timing(driver, result, keys):
        results[result.key[1:]] = result
        return record_result(driver, result, keys)

    monkeypatch.setattr(Attempt, "run", delay_update)
    monkeypatch.setattr(Epoch, "receive_pads", record_epoch)
    monkeypatch.setattr(group_driver.GroupDriver, "_record_result", record_timing)
    run = MaskedRun(create_scenario())
    assert not run.violations
    assert (run.list_batches(True), run.list_batches(False)) == ([Success()] * BATCH_COUNT * PASS_COUNT, [])
    plans = [plan for plan, _, _ in run.attempts if is_early(plan)]
    assert [plan.pass_index for plan in plans] == [1, 1, 2, 2]
    for plan in plans:
        times = [time for attempt_id, time in epochs if attempt_id == plan.attempt_id]
        assert len(times) == WORKER_COUNT and max(times) < update_times[plan.pass_index - 1]
    for (pass_index, kind, _), result in results.items():
        if kind == "assign" and pass_index:
            assert result.started_at >= results[pass_index - 1, "update", 0].finished_at


def test_frames_of_an_update_precede_those_of_older_batches(monkeypatch):
    send_hop, priorities = Mesh.send_hop, {}

    def record_priority(mesh, header, messages, key=None, priority=0):
        priorities[key] = priority
        send_hop(mesh, header, messages, key, priority)

    monkeypatch.setattr(Mesh, "send_hop", record_priority)
    run = MaskedRun(create_scenario(seal_seconds=1.0, iteration_count=1))
    updates, batches = (
        [priorities[plan.attempt_id] for plan, _, _ in run.attempts if isinstance(plan.task, task_type)]
        for task_type in (UpdateTask, AssignTask)
    )
    assert not run.violations and max(updates) < min(batches)


def test_retry_gets_the_memory_of_early_batches(monkeypatch):
    """The last batch of pass 0 fails once early batches wait. Its retry, without masks, fits only alone."""
    run_attempt, admits_attempt, plans = Attempt.run, GroupMemory.admits_attempt, []

    async def fail_last_batch(attempt, **options):
        plans.append(attempt.plan)
        if isinstance(attempt.plan.task, AssignTask) and count_batches() == BATCH_COUNT:
            attempt._load.pending_run_count = 1
            await asyncio.sleep(5)
            return Failure("lost", "too few workers remain")
        return await run_attempt(attempt, **options)

    def count_batches():
        return sum(isinstance(plan.task, AssignTask) for plan in plans)

    def admit_retry_alone(memory, cost):
        is_retry = cost.fixed_bytes > DEFAULT_MEMORY_BUDGET_BYTES / 4
        return admits_attempt(memory, dataclasses.replace(cost, fixed_bytes=2**40) if is_retry else cost)

    monkeypatch.setattr(Attempt, "run", fail_last_batch)
    monkeypatch.setattr(GroupMemory, "admits_attempt", admit_retry_alone)
    run = MaskedRun(create_scenario())
    assert not run.violations
    assert [outcome for plan, _, outcome in run.attempts if is_early(plan)][:2] == [None, None]


def test_early_batches_of_a_paused_job_do_not_block_the_preparation_of_masks(monkeypatch):
    """The first job's update fails until the second job is sealed."""
    run_attempt, start_seconds, open_seconds = Attempt.run, 15.0, 30.0

    async def fail_update(attempt, **options):
        is_failing = asyncio.get_running_loop().time() < start_seconds + open_seconds
        if isinstance(attempt.plan.task, UpdateTask) and is_failing:
            return Failure("stalled", "group 0 made no progress")
        return await run_attempt(attempt, **options)

    monkeypatch.setattr(Attempt, "run", fail_update)
    first = create_scenario(seal_seconds=1.0, iteration_count=1)
    uploads = (Upload("b", "upload", 0.0, first.uploads[0].rows),)
    second = dataclasses.replace(first, uploads=uploads, start_seconds=start_seconds, seal_seconds=open_seconds)
    run = MaskedRun(dataclasses.replace(first, other_jobs=(second,)))
    assert not run.violations
    assert any(is_early(plan) and time < start_seconds for plan, time, _ in run.attempts)
    job_id = next(plan.job_id for plan, _, _ in run.attempts if is_early(plan))
    tasks = [plan.task for plan, _, _ in run.attempts if isinstance(plan.task, AssignTask) and plan.job_id != job_id]
    assert tasks and all(task.masks for task in tasks)


@pytest.mark.parametrize(
    "kind", ["kill_coordinator", "wipe_and_pause_workers", "exceed_fault_threshold", "cancel_and_retry_job"]
)
def test_fault_while_a_batch_waits_for_its_centers(kind):
    faults = []

    def prepare_cluster(cluster, injector):
        def start_fault(_):
            faults.append(Fault(kind, "protocol", 1, 0.0, 8.0))
            injector._start_fault(faults[0])

        call_at_stage(start_fault, WAIT_STAGE)(cluster, injector)

    assert not MaskedRun(create_scenario(), prepare_cluster=prepare_cluster).violations
    assert faults
