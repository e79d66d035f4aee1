"""Validations and the batches of a running job share a group without starving each other."""

import asyncio
from unittest import mock

import pytest

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coordinator.scheduling.admission import BatchLoad
from coded_kmeans.coordinator.scheduling.group_driver import GroupDriver
from coded_kmeans.coordinator.state.catalog import TaskKey
from coded_kmeans.coordinator.state.progress import ReadyTask
from tests.scheduling.admission import count_admitted_batches
from tests.simulation.scheduler import run_in_virtual_time

GROUP = GroupParameters(6, 1, 1, 2)
TASK_COUNT = 20


def create_job(kind, input_name):
    task = mock.Mock(inputs=(input_name,), row_counts=(1,))
    return mock.Mock(
        **{"job.warm_start": None},
        early_batches=[],
        speculative_tasks=[],
        ready_tasks=[ReadyTask(TaskKey(input_name, 0, kind, index), 0, GROUP, task) for index in range(TASK_COUNT)],
    )


@pytest.mark.parametrize("load", [BatchLoad(1.0, False), BatchLoad(0.0, False)], ids=["unstarted", "started"])
@pytest.mark.parametrize("arrival_order", [("rows", "missing", "staged"), ("missing", "staged", "rows")])
def test_each_kind_gets_slots_and_a_validation_without_its_inputs_gets_none(monkeypatch, arrival_order, load):
    async def run_forever(driver, ready):
        driver._attempts[ready.key] = mock.Mock(get_load=lambda: load)
        await asyncio.Event().wait()

    async def schedule_tasks():
        context = mock.Mock(stalls={}, **{"view.jobs": {}, "list_usable_workers.return_value": range(GROUP.size)})
        heartbeat = mock.Mock(write_error=None, connected_peers=b"\xff", silent_peers=b"", missing_lane_peers=b"")
        context.registry.links = dict.fromkeys(range(GROUP.size), mock.Mock(heartbeat=heartbeat))
        context.cluster.group = GROUP
        context.registry.location_bitmaps = {"rows": 0b111111, "staged": 0b11111, "missing": 0b1111}
        context.cluster.batch_budget_bytes = context.cluster.worker_memory_budget_bytes = 2**30
        context.count_lanes.return_value, context.view.coordinators = 0, {}
        context.get_budgeted_cluster.return_value = context.cluster
        driver = GroupDriver(context, 0, {"lease": 1})
        driver._tasks = asyncio.get_running_loop()
        for name in arrival_order:
            context.view.jobs[name] = create_job("assign" if name == "rows" else "validate", name)
            for _ in range(TASK_COUNT):
                await driver._schedule_tasks()
                await asyncio.sleep(0)
        return sorted(key.job_id for key in driver._running)

    monkeypatch.setattr(GroupDriver, "_run_task", run_forever)
    assert (slot_count := count_admitted_batches(load)) >= 2
    assert run_in_virtual_time(schedule_tasks()) == ["rows"] * slot_count + ["staged"] * slot_count
