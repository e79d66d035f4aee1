"""Jobs finish while workers restart in rotation. The simulation compares every result with the reference."""

import asyncio
import itertools
from dataclasses import replace

import numpy as np
import pytest
from msgspec import structs

from coded_kmeans.api.tasks import AssignTask
from coded_kmeans.coordinator.scheduling.batch_divider import BatchDivider
from coded_kmeans.coordinator.scheduling.group_driver import GroupDriver
from coded_kmeans.worker.attempt import WorkerAttempt
from tests.masks.test_simulation import create_scenario
from tests.simulation.runner import run_scenario
from tests.simulation.scenario import Upload
from tests.simulation.test_disk_faults import run_script

BLOCK_SECONDS, RESTART_PERIOD_SECONDS = 4, 4
BLOCK_ROW_COUNT = create_scenario().cluster.group.block_row_count
ONE_BATCH = {
    "batch_block_limit": 4,
    "uploads": (Upload("a", "upload", 0.0, np.random.default_rng(0).random((4 * BLOCK_ROW_COUNT, 1))),),
}


@pytest.fixture
def single_segment_parts(monkeypatch):
    monkeypatch.setattr(GroupDriver, "_select_early_batches", lambda *_: {})
    monkeypatch.setattr(
        BatchDivider, "choose_part", lambda _, ready: ready.select_part(0) if ready.select_part else ready
    )


def test_job_finishes_while_workers_restart_one_at_a_time(monkeypatch):
    async def run_long_program(attempt):
        task = attempt.plan.task
        for _ in range(BLOCK_SECONDS * task.block_count if isinstance(task, AssignTask) else 0):
            attempt._record_local_progress()
            await asyncio.sleep(1)
        await run_program(attempt)

    async def restart_workers(job):
        await job.upload_rows()
        await job.admin.seal_job(job.job_id)
        for worker in itertools.islice(itertools.cycle(job.cluster.workers), 40):
            await asyncio.sleep(RESTART_PERIOD_SECONDS)
            if job.read_job().state == "succeeded":
                return
            worker.kill()
            worker.start()
        raise AssertionError("the job has not finished")

    run_program = WorkerAttempt._run_program
    monkeypatch.setattr(WorkerAttempt, "_run_program", run_long_program)
    run_script(restart_workers, **ONE_BATCH)


@pytest.mark.usefixtures("single_segment_parts")
@pytest.mark.parametrize(("group_size", "cluster_count"), [(7, 3), (9, 3), (7, 1), (9, 1)])
def test_joined_parts_have_the_labels_and_totals_of_their_batch(group_size, cluster_count):
    def prepare_cluster(cluster, _):
        cluster.on_transaction = keys.extend

    generator, keys = np.random.default_rng(0), []
    uploads = tuple(
        Upload(holder, holder, 0.0, generator.random((count, 1))) for holder, count in (("a", 21), ("b", 12))
    )
    centers = generator.random((cluster_count, 1))
    scenario = create_scenario(iteration_count=1, initial_centers=centers, uploads=uploads, batch_block_limit=16)
    scenario = replace(scenario, cluster=structs.replace(scenario.cluster, group_size=group_size))
    assert not run_scenario(scenario, 0, prepare_cluster=prepare_cluster).violations
    assert sum("/part/" in key for key in keys) >= 4


@pytest.mark.usefixtures("single_segment_parts")
def test_part_that_is_lost_while_its_join_waits_is_repeated(monkeypatch):
    async def lose_part(job):
        async def lose_and_wait(driver, ready):
            if ready.key[1:3] == (1, "join") and not lost_names:
                lost_names.append(ready.task.labels[1])
                await asyncio.sleep(2)
                job.lose_objects(range(9), lost_names)
                await asyncio.sleep(0.5)
            await wait_for_quorum(driver, ready)

        monkeypatch.setattr(GroupDriver, "_wait_for_quorum", lose_and_wait)
        await job.upload_rows()
        await job.finish_job()

    lost_names, wait_for_quorum = [], GroupDriver._wait_for_quorum
    run_script(lose_part, **ONE_BATCH)
    assert lost_names
