"""The attempts of a group stay within the workers' memory budget."""

import asyncio
import dataclasses
from unittest import mock

import pytest
from msgspec.structs import replace

from coded_kmeans.api.tasks import AssignTask, PrepareTask, ValidateTask
from coded_kmeans.coordinator.scheduling.attempt import Attempt
from coded_kmeans.coordinator.scheduling.attempt_state import Failure
from coded_kmeans.coordinator.scheduling.group_driver import GroupDriver
from coded_kmeans.coordinator.scheduling.group_memory import GroupMemory, Reservation
from coded_kmeans.coordinator.state.catalog import TaskKey
from coded_kmeans.coordinator.state.progress import ReadyTask
from coded_kmeans.coordinator.waiting import ChangeSignal
from coded_kmeans.lloyd.layout import ShareLayout
from coded_kmeans.mpc.runtime.cost import Cost, SliceMemory
from coded_kmeans.mpc.runtime.leader_load import LeaderLoad
from coded_kmeans.planning import sizing
from coded_kmeans.planning.engines import MINIMUM_ENGINE_ATTEMPT_BYTES
from coded_kmeans.planning.masks import plan_masks
from tests.planning.test_sizing import PARAMETERS, create_cluster
from tests.simulation.scheduler import run_in_virtual_time

COST = Cost(0, 0, 0, 0, fixed_bytes=100, slices=SliceMemory(10, run_bytes=10, lookahead_bytes=5, epoch_bytes=50))


def create_tasks(cluster):
    parameters = replace(PARAMETERS, expected_row_count=300_000_000)
    layout, block_count = ShareLayout(cluster.group, parameters), sizing.choose_batch_block_limit(cluster, parameters)
    plan = plan_masks(cluster, layout, block_count, sizing.choose_segment_block_count(layout, block_count))
    batch = AssignTask(parameters, (), block_count, "input", True, True)
    names = tuple(map(str, range(plan.count_batch_objects(block_count))))
    row_count = sizing.choose_validation_block_limit(layout, block_count) * cluster.group.block_row_count
    return {
        "direct": batch,
        "masks": replace(batch, masks=names, mask_format=plan.mask_format),
        "prepare": PrepareTask(plan.mask_format, plan.count_attempt_objects()),
        "validate": ValidateTask(parameters, ("input",), (row_count,), ("",)),
    }


def fill_memory(memory, cost):
    while memory.admits_attempt(cost):
        memory.reservations.add(Reservation(cost, LeaderLoad()))
    return list(memory.reservations)


@pytest.mark.parametrize(("group_size", "budget_mebibytes"), [(12, 512), (24, 5120), (100, 5120), (150, 12288)])
def test_attempts_fit_the_budget_with_every_run_and_every_admitted_spare_epoch(group_size, budget_mebibytes):
    cluster = create_cluster(group_size, budget_mebibytes)
    for task in create_tasks(cluster).values():
        memory, cost = GroupMemory(cluster.worker_memory_budget_bytes), sizing.predict_task_cost(cluster.group, task)
        byte_count, slices = sizing.RESERVED_MEMORY_BYTES, cost.slices
        for each in fill_memory(memory, cost):
            for _ in range(2):
                each.load.spare_epoch_count += memory.admits_spare_epoch(each)
            byte_count += cost.fixed_bytes + slices.slice_count * slices.run_bytes
            byte_count += each.load.spare_epoch_count * slices.epoch_bytes
        assert len(memory.reservations) >= 2 and any(each.load.spare_epoch_count == 2 for each in memory.reservations)
        assert byte_count <= cluster.worker_memory_budget_bytes


def test_finished_slices_release_their_memory():
    first, _ = fill_memory(memory := GroupMemory(610), COST)
    first.load.pending_run_count = 2
    assert not memory.admits_attempt(COST)
    first.load.pending_run_count = 1
    assert memory.admits_attempt(COST)


def test_finished_attempt_keeps_its_memory_for_paused_workers_unless_it_is_preemptible():
    first, _ = fill_memory(memory := GroupMemory(540), COST)
    first.load.clear()
    first.has_succeeded = True
    assert not memory.admits_attempt(COST)
    first.is_preemptible = True
    assert not memory.is_overcommitted
    assert len(fill_memory(memory, COST)) == 3 and memory.is_overcommitted


def test_attempt_waits_for_the_memory_of_a_spare_epoch_only_while_another_advances():
    first, second = fill_memory(memory := GroupMemory(500), COST)
    second.load = LeaderLoad(first.load.pool)
    first.load.spare_epoch_count, second.load.lacks_pads = 2, True
    second.load.has_spare_epoch_memory = memory.admits_spare_epoch(second)
    assert not second.load.has_spare_epoch_memory and not second.load.is_queued
    first.load.is_advancing = True
    assert second.load.is_queued
    first.load.pending_run_count = 5
    assert memory.admits_spare_epoch(second)


def test_attempt_above_the_budget_runs_alone():
    assert len(fill_memory(GroupMemory(1), COST)) == 1


def test_large_attempt_gets_the_lane_with_the_least_work_left():
    memory, cost = GroupMemory(2**40), dataclasses.replace(COST, sent_bytes=MINIMUM_ENGINE_ATTEMPT_BYTES)
    assert memory.choose_lane(cost) == 0
    memory.lane_count, reservations = 3, []
    assert memory.choose_lane(dataclasses.replace(cost, sent_bytes=cost.sent_bytes - 1)) == 0
    for _ in range(3):
        reservations.append(Reservation(cost, LeaderLoad(lane=memory.choose_lane(cost))))
        memory.reservations.add(reservations[-1])
    assert [each.load.lane for each in reservations] == [1, 2, 3]
    reservations[1].load.pending_run_count = 1
    assert memory.choose_lane(cost) == 2


def test_retries_without_masks_wait_for_memory_and_starve_no_validation(monkeypatch):
    cluster, started_tasks, byte_counts = create_cluster(150, 12288), [], []
    tasks = create_tasks(cluster)

    async def run_attempt(attempt, on_agreement):
        started_tasks.append(attempt.plan.task)
        await asyncio.sleep(20 - asyncio.get_running_loop().time() % 20)
        return Failure("lost", "too few workers remain")

    async def count_failure(policy, *_):
        policy.failure_count += 1

    async def run_driver():
        context = mock.Mock(stalls={}, cluster=cluster, **{"view.jobs": {}, "view.changed": ChangeSignal()})
        context.get_members.return_value = context.list_usable_workers.return_value = tuple(range(150))
        context.registry.links, context.registry.location_bitmaps = {}, {"input": 2**150 - 1}
        context.suspects.excluded_workers = set()
        context.count_lanes.return_value = 0
        context.view.coordinators = {}
        context.get_budgeted_cluster.return_value = context.cluster
        driver = GroupDriver(context, 0, {"lease": 1})
        driver._tasks, driver._faults.handle_failure = asyncio.get_running_loop(), count_failure
        driver._masks.add_masks = lambda *_: (tasks["masks"], set())
        driver._merger.merge_validations = lambda ready, _: ready
        for kind, task in (("assign", tasks["direct"]), ("validate", tasks["validate"])):
            ready_tasks = [ReadyTask(TaskKey(kind, 0, kind, index), 0, cluster.group, task) for index in range(20)]
            context.view.jobs[kind] = mock.Mock(
                ready_tasks=ready_tasks, early_batches=[], speculative_tasks=[], **{"job.warm_start": None}
            )
            for _ in range(300):
                await driver._schedule_tasks()
                await asyncio.sleep(0.25)
                costs = [sizing.predict_task_cost(cluster.group, each.plan.task) for each in driver._attempts.values()]
                byte_counts.append(sum(cost.count_held_bytes(cost.slices.slice_count, 0) for cost in costs))

    monkeypatch.setattr(Attempt, "run", run_attempt)
    monkeypatch.setattr(f"{GroupDriver.__module__}.get_writable_bitmap", lambda *_: 2**150 - 1)
    run_in_virtual_time(run_driver())
    assert started_tasks[:4] == [tasks["masks"]] * 4
    assert started_tasks.count(tasks["direct"]) >= 4 and tasks["validate"] in started_tasks
    assert max(byte_counts) + sizing.RESERVED_MEMORY_BYTES <= cluster.worker_memory_budget_bytes
