"""Updates that run as several tasks. The simulation compares every commit and release with the reference."""

import asyncio
from dataclasses import replace

import numpy as np
import pytest
from msgspec import structs

from coded_kmeans.coordinator.scheduling.group_driver import GroupDriver
from coded_kmeans.coordinator.state import iterations
from coded_kmeans.planning import sizing
from tests.masks.test_simulation import create_scenario
from tests.simulation.runner import run_scenario
from tests.simulation.scenario import Upload
from tests.simulation.test_disk_faults import run_script
from tests.simulation.workload import wait_until

CENTERS = np.array([[0.0], [0.3], [0.3], [0.7], [1.0]])


@pytest.fixture(autouse=True)
def part_numbers(monkeypatch):
    """Each part has two clusters, and reserves its memory."""

    async def record_part(driver, result, keys):
        if result.key.kind == "update":
            numbers.append(result.key.number)
        await record_result(driver, result, keys)

    numbers, record_result = [], GroupDriver._record_result
    monkeypatch.setattr(GroupDriver, "_record_result", record_part)
    monkeypatch.setattr(iterations, "choose_updated_cluster_count", lambda *_: 2)
    monkeypatch.setattr(sizing, "MINIMUM_BATCH_MEMORY_BYTES", 1)
    return numbers


@pytest.mark.parametrize("group_size", [7, 9], ids=["E0", "E2"])
def test_parts_give_the_centers_and_flags_of_a_whole_update(part_numbers, group_size):
    generator = np.random.default_rng(0)
    uploads = tuple(Upload(holder, f"upload-{holder}", 0.0, generator.random((20, 1)) ** 2) for holder in "abc")
    scenario = create_scenario(iteration_count=2, initial_centers=CENTERS, uploads=uploads, batch_block_limit=32)
    scenario = replace(scenario, cluster=structs.replace(scenario.cluster, group_size=group_size))
    assert not run_scenario(scenario, 0).violations
    assert part_numbers == [3, 1, 0] * 2


def test_lost_part_is_repeated_and_consumed_parts_are_deleted(monkeypatch, part_numbers):
    async def lose_part(job):
        nonlocal blocked_key
        await job.upload_rows()
        await job.admin.seal_job(job.job_id)
        await wait_until(lambda: part_numbers)
        await asyncio.sleep(2)
        job.lose_objects(range(9), job.list_names(0, "release"))
        blocked_key = (1, "update", 3)
        await wait_until(lambda: job.read_job().committed_iteration == 1)
        await asyncio.sleep(5)
        assert part_numbers == [3, 3, 1, 0]
        assert [len(job.list_names(index, "release")) for index in range(9)] == [1] * 9
        blocked_key = None
        await wait_until(lambda: job.read_job().state == "succeeded")

    blocked_key, can_start = (0, "update", 1), GroupDriver._can_start
    monkeypatch.setattr(
        GroupDriver, "_can_start", lambda driver, ready: ready.key[1:] != blocked_key and can_start(driver, ready)
    )
    run_script(lose_part, iteration_count=2, initial_centers=CENTERS)
