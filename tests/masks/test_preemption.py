"""A finished preparation waits for a slow member, but not at the expense of the group's tasks."""

import asyncio
from unittest import mock

import pytest

from coded_kmeans.api.control import Heartbeat
from coded_kmeans.coordinator.masks.inventory import CATCH_UP_SECONDS
from coded_kmeans.coordinator.masks.pool import MaskPool
from tests.simulation.scheduler import run_in_virtual_time


@pytest.mark.parametrize("task_arrival_seconds", [0, 3 * CATCH_UP_SECONDS])
def test_task_preempts_a_preparation_whose_slow_member_keeps_advancing(task_arrival_seconds):
    heartbeat = Heartbeat(b"incarnation", 0, b"", {b"attempt": 0}, 0.0)
    attempt = mock.MagicMock(
        plan=mock.Mock(attempt_id=b"attempt", incarnations=[b"incarnation"]), list_workers=lambda _: []
    )
    registry = mock.Mock(links=[mock.Mock(heartbeat=heartbeat)], get_responsive_workers=lambda *_: [0])

    def must_release_memory(names):
        return heartbeat.progress[b"attempt"] >= task_arrival_seconds

    async def advance_once_per_second():
        pool = MaskPool(mock.Mock(registry=registry), 0, 0, mock.Mock(), lambda: True, must_release_memory)
        wait = asyncio.create_task(pool._wait_for_members(attempt, ["mask"]))
        while not wait.done() and heartbeat.progress[b"attempt"] < 5 * CATCH_UP_SECONDS:
            await asyncio.sleep(1)
            heartbeat.progress[b"attempt"] += 1
        wait.result()

    run_in_virtual_time(advance_once_per_second())
    assert heartbeat.progress[b"attempt"] == pytest.approx(max(task_arrival_seconds, CATCH_UP_SECONDS), abs=2)
