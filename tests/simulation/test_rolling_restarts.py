"""Jobs finish while workers restart in rotation. The simulation compares every result with the reference."""

import asyncio
import itertools
from collections import Counter
from dataclasses import replace

import numpy as np
import pytest
from msgspec import structs

from coded_kmeans.api.tasks import AssignTask, PerturbTask, ReseedTask, SeedTask, UpdateTask, ValidateTask
from coded_kmeans.coding.lagrange import get_code
from coded_kmeans.coding.linear_checksum import remove_trailer
from coded_kmeans.coordinator.maintenance import validation
from coded_kmeans.coordinator.scheduling.batch_divider import BatchDivider
from coded_kmeans.coordinator.scheduling.group_driver import GroupDriver
from coded_kmeans.coordinator.state import start
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.planning import sample_tasks
from coded_kmeans.planning.sample_parts import DivisibleTask
from coded_kmeans.worker.attempt import WorkerAttempt
from tests.cli.support import INITIAL_CENTERS
from tests.masks.test_simulation import create_scenario
from tests.simulation.recovery import ROWS, start_recovery_cluster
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


def run_with_restarts(monkeypatch, task_type, get_seconds, **changes):
    """Tasks of `task_type` take `get_seconds(task)` longer. The group has S = 2."""

    async def run_long_program(attempt):
        for _ in range(get_seconds(task) if isinstance(task := attempt.plan.task, task_type) else 0):
            attempt._record_local_progress()
            await asyncio.sleep(1)
        await run_program(attempt)

    async def restart_workers(job, is_finished):
        for worker in itertools.cycle(job.cluster.workers):
            await asyncio.sleep(RESTART_PERIOD_SECONDS)
            if is_finished(job.read_job()):
                return
            worker.kill()
            worker.start()

    async def run_job(job):
        await job.create_job()
        await restart_workers(job, lambda record: record.row_count)
        await job.admin.seal_job(job.job_id)
        await restart_workers(job, lambda record: record.state == "succeeded")

    run_program = WorkerAttempt._run_program
    monkeypatch.setattr(WorkerAttempt, "_run_program", run_long_program)
    run_script(run_job, **ONE_BATCH, **changes)


def test_job_finishes_while_workers_restart_one_at_a_time(monkeypatch):
    run_with_restarts(monkeypatch, AssignTask, lambda task: BLOCK_SECONDS * task.block_count)


def test_update_finishes_while_workers_restart_one_at_a_time(monkeypatch):
    def get_seconds(task):
        return BLOCK_SECONDS * len(range(*task.cluster_range or (0, 4)))

    run_with_restarts(monkeypatch, UpdateTask, get_seconds, initial_centers=np.linspace([0], [1], 4))


def test_validation_finishes_while_workers_restart_one_at_a_time(monkeypatch):
    monkeypatch.setattr(validation, "choose_validation_block_limit", lambda _, batch_block_limit: batch_block_limit)
    run_with_restarts(monkeypatch, ValidateTask, lambda task: BLOCK_SECONDS * len(task.inputs))


def restart_during_undivided_tasks(monkeypatch, cluster, task_type):
    async def restart_and_run(driver, ready, attempt, policy):
        if isinstance(ready.task, task_type) and undivided_tasks.setdefault(type(ready.task), ready.task) == ready.task:
            for worker in cluster.workers[:2]:
                cluster.scheduler.call_later(0, worker.kill)
                cluster.scheduler.call_later(0.1, worker.start)
        return await run_attempt(driver, ready, attempt, policy)

    undivided_tasks, run_attempt = {}, GroupDriver._run_attempt
    monkeypatch.setattr(GroupDriver, "_run_attempt", restart_and_run)


def test_warm_start_is_the_same_if_only_short_attempts_keep_their_quorum(monkeypatch):
    def run_warm_start():
        job_id = cluster.create_job("b", initial_centers=None, initial_centers_from_job=source_id, **shape)
        cluster.call("admin", "seal_job", job_id)
        cluster.call("admin", "wait_for_job", job_id)
        return cluster.call("b", "download", job_id).quantized_centers.tolist()

    shape = {"cluster_count": len(INITIAL_CENTERS), "feature_count": 2}
    with start_recovery_cluster() as cluster:
        cluster.finish_job(source_id := cluster.create_job(), "a")
        expected_centers = run_warm_start()
        restart_during_undivided_tasks(monkeypatch, cluster, ReseedTask | PerturbTask)
        assert run_warm_start() == expected_centers


def run_job_with_tied_uploads(cluster, row_counts):
    """Return the centers of a job that starts with k-means++, and its number of tasks by kind."""
    job_id = cluster.create_job("", initial_centers=None, cluster_count=3, feature_count=2)
    for index, row_count in enumerate(row_counts):
        cluster.call("a", "upload", job_id, ROWS["a"][5 * index :][:row_count], name=f"rows-{index}")
    cluster.call("admin", "seal_job", job_id)
    cluster.call("admin", "wait_for_job", job_id)
    task_counts = Counter(task.kind for task in cluster.call("admin", "list_tasks", job_id))
    return cluster.call("a", "download", job_id).quantized_centers.tolist(), task_counts


@pytest.mark.parametrize(
    ("group_size", "row_counts", "kinds"),
    [(6, (4, 4, 4, 9, 9), ("sample", "order", "pack")), (4, (5,) * 4, ("sample", "compare", "order", "pack"))],
)
def test_sample_is_the_same_if_only_short_attempts_keep_their_quorum(monkeypatch, group_size, row_counts, kinds):
    def record_sample(driver, ready, task, *arguments):
        if isinstance(task, SeedTask):
            shares = {
                index: np.hstack([np.frombuffer(remove_trailer(each), np.uint64).reshape(3, -1) for each in objects])
                for index, disk in enumerate(cluster.disks)
                if all(objects := [memoryview(disk.objects.get(name, b"")) for name in task.sample])
            }
            code = get_code(PRIME_FIELD, ready.group)
            sample = code.decode({index: each.ravel() for index, each in shares.items()}, ready.group.degree)
            samples[ready.key.job_id] = sample.tolist()
        return create_attempt(driver, ready, task, *arguments)

    samples, create_attempt = {}, GroupDriver._create_attempt
    monkeypatch.setattr(sample_tasks, "choose_pair_count", lambda *_: 4)
    monkeypatch.setattr(GroupDriver, "_create_attempt", record_sample)
    with start_recovery_cluster(group_size=group_size) as cluster:
        expected_centers, undivided_counts = run_job_with_tied_uploads(cluster, row_counts)
        restart_during_undivided_tasks(monkeypatch, cluster, DivisibleTask)
        centers, task_counts = run_job_with_tied_uploads(cluster, row_counts)
    expected_sample, sample = samples.values()
    assert (sample, centers) == (expected_sample, expected_centers)
    assert all(undivided_counts[kind] == 1 and task_counts[kind] >= 4 for kind in kinds)


def test_large_sort_without_surplus_answers_runs_in_parts(monkeypatch):
    with start_recovery_cluster(group_size=4) as cluster:
        expected_centers, undivided_counts = run_job_with_tied_uploads(cluster, (5,) * 4)
        monkeypatch.setattr("coded_kmeans.planning.seeding.SORTED_VALUES_PER_SCORE", 0)
        centers, task_counts = run_job_with_tied_uploads(cluster, (5,) * 4)
    assert centers == expected_centers and undivided_counts["order"] == 1 and task_counts["order"] >= 4


def test_seeding_has_one_result_although_the_size_of_its_tasks_changes(monkeypatch):
    def choose_part(_, ready):
        return ready.select_part(next(fractions)) if isinstance(ready.task, SeedTask) else ready

    def run_job():
        job_id = cluster.create_job(initial_centers=None, cluster_count=4, feature_count=2)
        cluster.call("admin", "seal_job", job_id)
        cluster.call("admin", "wait_for_job", job_id)
        kinds = {task.kind for task in cluster.call("admin", "list_tasks", job_id)}
        return cluster.call("a", "download", job_id).quantized_centers.tolist(), "trial" in kinds

    monkeypatch.setattr(start, "choose_round_count", lambda _, plan, block_limit: 8 if block_limit > 1 else 1)
    monkeypatch.setattr(start, "choose_trial_count", lambda _, plan, limit: plan.trial_count if limit > 1 else 1)
    fractions = iter([0, 0, 1, 1])
    with start_recovery_cluster() as cluster:
        expected_centers, has_trial_tasks = run_job()
        monkeypatch.setattr(BatchDivider, "choose_part", choose_part)
        assert not has_trial_tasks and run_job() == (expected_centers, True)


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


def test_update_starts_again_after_the_loss_of_its_first_part(monkeypatch):
    async def lose_part_and_run(driver, ready, attempt, policy):
        if isinstance(ready.task, UpdateTask) and ready.task.cluster_range[0] and not lost_names:
            lost_names.append(ready.task.centers)
            for worker, disk in zip(cluster.workers[:4], cluster.disks, strict=False):
                cluster.scheduler.call_later(0, worker.kill)
                cluster.scheduler.call_later(0.1, disk.objects.pop, ready.task.centers, None)
                cluster.scheduler.call_later(0.2, worker.start)
        return await run_attempt(driver, ready, attempt, policy)

    def choose_part(_, ready):
        return ready.select_part(0) if isinstance(ready.task, UpdateTask) else ready

    lost_names, run_attempt = [], GroupDriver._run_attempt
    monkeypatch.setattr(GroupDriver, "_run_attempt", lose_part_and_run)
    monkeypatch.setattr(BatchDivider, "choose_part", choose_part)
    with start_recovery_cluster() as cluster:
        cluster.finish_job(cluster.create_job(), "a")
    assert lost_names


@pytest.mark.parametrize("task_type", [SeedTask, PerturbTask, AssignTask])
def test_result_of_a_start_is_recomputed_if_only_an_absent_worker_could_repair_it(monkeypatch, task_type):
    async def remove_shares_and_run(driver, ready, attempt, policy):
        names = [name for name in ready.task.inputs if "/rows" not in name]
        if isinstance(ready.task, task_type) and names and not removed_names:
            removed_names.append(names[0])
            for worker in cluster.workers[:4]:
                cluster.scheduler.call_later(0, worker.kill)
            for worker, disk in zip(cluster.workers[:3], cluster.disks, strict=False):
                cluster.scheduler.call_later(0.1, disk.objects.pop, names[0], None)
                cluster.scheduler.call_later(0.2, worker.start)
        return await run_attempt(driver, ready, attempt, policy)

    removed_names, run_attempt = [], GroupDriver._run_attempt
    with start_recovery_cluster() as cluster:
        expected_centers = run_job_with_tied_uploads(cluster, [30])[0]
        monkeypatch.setattr(GroupDriver, "_run_attempt", remove_shares_and_run)
        assert run_job_with_tied_uploads(cluster, [30])[0] == expected_centers
    assert removed_names
