"""Validations and the batches of a running job share a group without starving each other."""

import asyncio
from unittest import mock

import pytest

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coordinator.scheduling.admission import MINIMUM_BATCH_COUNT, BatchLoad
from coded_kmeans.coordinator.scheduling.group_driver import SLOT_COUNT, GroupDriver
from coded_kmeans.coordinator.state.catalog import TaskKey
from coded_kmeans.coordinator.state.progress import ReadyTask
from tests.simulation.scheduler import run_in_virtual_time

GROUP = GroupParameters(6, 1, 1, 2)
TASK_COUNT = 20


def create_job(kind, input_name):
    task = mock.Mock(inputs=(input_name,), row_counts=(1,))
    return mock.Mock(
        **{"job.warm_start": None},
        ready_tasks=[ReadyTask(TaskKey(input_name, 0, kind, index), 0, GROUP, task) for index in range(TASK_COUNT)],
    )


@pytest.mark.parametrize(
    ("arrival_order", "expected_validation_count"),
    [(("rows", "missing", "staged"), 1), (("missing", "staged", "rows"), SLOT_COUNT)],
)
def test_each_kind_gets_slots_and_a_validation_without_its_inputs_gets_none(
    monkeypatch, arrival_order, expected_validation_count
):
    async def run_forever(driver, ready):
        driver._attempts[ready.key] = mock.Mock(get_load=lambda: BatchLoad(1.0, False))
        await asyncio.Event().wait()

    async def schedule_tasks():
        context = mock.Mock(stalls={}, **{"view.jobs": {}, "list_usable_workers.return_value": range(GROUP.size)})
        context.registry.location_masks = {"rows": 0b111111, "staged": 0b11111, "missing": 0b1111}
        driver = GroupDriver(context, 0, {"lease": 1})
        driver._tasks = asyncio.get_running_loop()
        for name in arrival_order:
            context.view.jobs[name] = create_job("assign" if name == "rows" else "validate", name)
            await driver._schedule_tasks()
            await asyncio.sleep(0)
        return sorted(key.job_id for key in driver._running)

    monkeypatch.setattr(GroupDriver, "_run_task", run_forever)
    expected = ["rows"] * MINIMUM_BATCH_COUNT + ["staged"] * expected_validation_count
    assert run_in_virtual_time(schedule_tasks()) == expected
