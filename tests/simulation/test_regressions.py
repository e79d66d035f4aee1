"""Races that the simulation found, reproduced directly, because a seed's schedule changes with the code."""

import asyncio
from collections import defaultdict
from random import Random
from unittest import mock

import pytest

from coded_kmeans.api.control import Plan, RepairTask
from coded_kmeans.api.requests import StageMetrics
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.worker.attempt import WorkerAttempt
from coded_kmeans.worker.shares import ShareStore
from tests.simulation.disk import SimulatedDisk
from tests.simulation.scheduler import ProcessLoop, Scheduler


def run_in_virtual_time(coroutine, seed=0):
    scheduler = Scheduler(Random(seed))
    loop = ProcessLoop(scheduler, "test")
    task = loop.create_task(coroutine)
    scheduler.run_until(task.done)
    loop.kill()
    assert not scheduler.violations
    return task.result()


@pytest.mark.parametrize("operation", ["read", "delete"])
def test_inventory_matches_disk_after_write_races_with_operation(operation):
    async def run_race():
        disk, name = SimulatedDisk(lambda *_: None), "job/totals-0"
        store = ShareStore(disk, lambda change: None)
        await asyncio.gather(store.read(name) if operation == "read" else store.delete([name]), store.write(name, b"1"))
        assert sorted(store.names) == disk.list_names()

    for seed in range(100):
        run_in_virtual_time(run_race(), seed)


def test_ended_attempt_reports_no_failure_from_duty_that_was_already_runnable():
    async def end_attempt():
        task = RepairTask(False, {"job/rows-0": 8}, (0,))
        plan = Plan(
            attempt_id=bytes(16),
            job_id="",
            pass_index=0,
            group_index=0,
            fence=1,
            workers=(0, 1, 2, 3),
            incarnations=(b"1",) * 4,
            task=task,
        )
        notify, payloads = mock.Mock(), []
        attempt = WorkerAttempt(plan, GroupParameters(4, 1, 1), 0, mock.Mock(), None, notify, defaultdict(StageMetrics))
        inbox = attempt.session.inboxes[b"tag"]

        async def read_message():
            await inbox.wait_for_count(1)
            payloads.append(inbox.messages[1])

        await asyncio.sleep(1)
        attempt.session.start_duty(read_message())
        await asyncio.sleep(1)
        notify.reset_mock()
        attempt.receive(1, b"tag", b"share")
        attempt.end()
        await asyncio.sleep(1)
        notify.assert_not_called()
        assert not inbox.messages

    run_in_virtual_time(end_attempt())
