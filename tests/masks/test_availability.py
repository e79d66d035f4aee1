"""Masks during outages, pauses and uploads, and those of recurring jobs, in scripted simulations."""

import contextlib
from unittest import mock

import pytest

from coded_kmeans.api.objects import is_mask_name
from coded_kmeans.api.tasks import AssignTask
from coded_kmeans.coordinator.handlers import creation
from coded_kmeans.coordinator.masks import pool
from coded_kmeans.coordinator.masks.availability import select_objects
from coded_kmeans.coordinator.masks.inventory import CATCH_UP_SECONDS
from coded_kmeans.coordinator.scheduling.attempt_state import STALL_SECONDS
from coded_kmeans.coordinator.scheduling.group_driver import GroupDriver
from coded_kmeans.planning.masks import MaskPlan
from tests.cli.support import INITIAL_CENTERS
from tests.masks.monitor import MaskMonitor
from tests.simulation.recovery import ROWS, start_recovery_cluster
from tests.simulation.rotation import batch_failures as batch_failures
from tests.simulation.slicing import use_batch_block_limit

ROW_COUNT = len(ROWS["a"])


@contextlib.contextmanager
def start_cluster(**options):
    """By default 6 workers with S = 1. A mask that serves two attempts fails the cluster's next step."""
    with start_recovery_cluster(**options) as cluster:
        cluster.mask_monitor = MaskMonitor(cluster)
        with cluster.mask_monitor.patch_workers():
            yield cluster


@pytest.fixture
def cluster():
    with start_cluster() as cluster:
        yield cluster


@pytest.fixture
def single_object_preparations(monkeypatch):
    monkeypatch.setattr(MaskPlan, "count_attempt_objects", lambda _: 1)


def get_masks(cluster, job_id):
    return cluster.get_status(job_id).masks


def wait_for_masks(cluster, job_id):
    """Return every status up to the end of the preparation."""
    statuses = []
    for _ in range(200):
        statuses.append(masks := get_masks(cluster, job_id))
        if masks.coverage == masks.maximum_coverage > 0 and not masks.degraded_coverage:
            return statuses
        cluster.advance_time(0.2)
    pytest.fail(f"the preparation does not end: {masks}")


def create_prepared_job(cluster, iteration_count=2):
    wait_for_masks(cluster, job_id := cluster.create_job("a", iteration_count, expected_row_count=ROW_COUNT))
    cluster.advance_time(1)
    return job_id


def list_mask_uses(cluster, job_id):
    return [task.used_masks for task in cluster.call("admin", "list_tasks", job_id) if task.kind == "assign"]


def read_masks(disk):
    return {name: data for name, data in disk.objects.items() if is_mask_name(name)}


def restart_workers(cluster, workers):
    with cluster.stop_machines(workers):
        cluster.advance_time(1)
    context = cluster.coordinators[0].service._context
    cluster.run_until(lambda: len(context.list_usable_workers(0)) == len(cluster.workers))


@contextlib.contextmanager
def pause_workers(workers):
    for machine in workers:
        machine.loop.pause()
    yield
    for machine in workers:
        machine.loop.resume()


def suspend_preparations():
    return mock.patch.object(pool.MaskPool, "_can_start", lambda _: False)


def test_selection_prefers_objects_on_more_workers():
    locations = {"a": 0b0111, "b": 0b1111, "c": 0b1111, "d": 0b0011}
    assert select_objects(locations, 0b1111, 3, 2) == ["b", "c"]
    assert select_objects(locations, 0b1111, 3, 3) == ["b", "c", "a"]
    assert select_objects(locations, 0b1111, 3, 4) == select_objects(locations, 0b1110, 3, 3) == []


def test_object_without_a_common_quorum_blocks_no_others():
    assert select_objects({"a": 0b0111, "b": 0b1110, "c": 0b1110}, 0b1111, 3, 2) == ["b", "c"]


def test_batches_use_masks_that_only_a_quorum_stores(cluster):
    job_id = create_prepared_job(cluster)
    with suspend_preparations():
        restart_workers(cluster, cluster.workers[:1])
        cluster.advance_time(pool.DISCARD_SECONDS + 5)
        masks = get_masks(cluster, job_id)
        cluster.finish_job(job_id, "a")
    assert list_mask_uses(cluster, job_id) == [True] * 3 and masks.coverage == masks.degraded_coverage == 1


@pytest.mark.parametrize("is_budget_exhausted", [False, True])
def test_open_job_replaces_degraded_masks_gradually(cluster, single_object_preparations, is_budget_exhausted):
    job_id = create_prepared_job(cluster)
    old_masks = read_masks(cluster.disks[1])
    if is_budget_exhausted:
        budget_bytes = max(sum(map(len, read_masks(disk).values())) for disk in cluster.disks) * 5 // 4
        for machine in cluster.workers:
            machine.service._store._get_mask_budget = lambda _: budget_bytes
    restart_workers(cluster, cluster.workers[:1])
    coverages = {each.coverage for each in wait_for_masks(cluster, job_id)}
    assert coverages == ({2 / 3, 1} if is_budget_exhausted else {1})
    cluster.run_until(lambda: not any(old_masks.keys() & disk.objects.keys() for disk in cluster.disks))
    with cluster.stop_machines(cluster.workers[5:]):
        assert list_mask_uses(cluster, cluster.finish_job(job_id, "a").job_id) == [True] * 3


def test_masks_outlast_an_outage_during_which_they_lack_a_quorum(monkeypatch):
    """Worker 0 lacks the masks, which S = 3 tolerates. Workers 7 to 9 are silent for longer than every timeout."""
    monkeypatch.setattr(pool, "MAXIMUM_CATCH_UP_SECONDS", CATCH_UP_SECONDS)
    with start_cluster(group_size=10, threshold=3) as cluster:
        job_id = create_prepared_job(cluster, iteration_count=1)
        restart_workers(cluster, cluster.workers[:1])
        old_names = set(read_masks(cluster.disks[1]))
        with pause_workers(cluster.workers[7:]):
            cluster.advance_time(CATCH_UP_SECONDS + pool.DISCARD_SECONDS + 5)
            assert get_masks(cluster, job_id).coverage == 1 and old_names < set(read_masks(cluster.disks[1]))
        cluster.advance_time(10)
        assert old_names == set(read_masks(cluster.disks[1]))
        assert list_mask_uses(cluster, cluster.finish_job(job_id, "a").job_id) == [True] * 2


def test_pauses_longer_than_the_catch_up_time_waste_no_preparation(cluster, single_object_preparations):
    """One worker is always paused, so a mask is useful only if every worker stores it."""
    names = set()
    with pause_workers(cluster.workers[:1]):
        job_id = cluster.create_job("a", 2, expected_row_count=ROW_COUNT)
        cluster.advance_time(CATCH_UP_SECONDS + 15)
    with pause_workers(cluster.workers[1:2]):
        for _ in range(15):
            cluster.advance_time(5)
            names.update(*map(read_masks, cluster.disks))
        assert list_mask_uses(cluster, cluster.finish_job(job_id, "a").job_id) == [True] * 3
    assert len(names) == 3


@pytest.mark.parametrize("worker_count", [1, 5])
def test_used_masks_never_return_with_a_silent_worker_and_old_disks(cluster, worker_count):
    """Worker 5 misses the first pass and keeps its masks. The coordinator restarts, and forgets which were used."""
    job_id = create_prepared_job(cluster, iteration_count=3)
    old_masks, hosts = [read_masks(disk) for disk in cluster.disks], cluster.coordinators + cluster.workers[:5]
    with cluster.block_links(hosts, cluster.workers[5:]), cluster.block_links(cluster.workers[5:], hosts):
        cluster.advance_time(4)
        cluster.call("admin", "seal_job", job_id)
        cluster.run_until(lambda: cluster.mask_monitor.opening_attempts)
        with cluster.stop_machines(cluster.coordinators + cluster.workers[:worker_count]):
            for disk, masks in zip(cluster.disks[:worker_count], old_masks, strict=False):
                disk.lose_power()
                disk.objects |= masks
            assert cluster.mask_monitor.opening_attempts.keys() <= read_masks(cluster.disks[5]).keys()
    cluster.assert_result(job_id, "a")
    assert any(list_mask_uses(cluster, job_id)) == (worker_count == 1)


def test_paused_worker_abandons_no_batch_while_the_group_has_other_batches(cluster, batch_failures, monkeypatch):
    """Worker 0 lacks the masks, so the batches that have them need worker 1."""
    started_tasks, create_attempt = [], GroupDriver._create_attempt

    def record_task(driver, ready, task, *arguments):
        started_tasks.extend([task] * isinstance(task, AssignTask))
        return create_attempt(driver, ready, task, *arguments)

    monkeypatch.setattr(GroupDriver, "_create_attempt", record_task)
    with use_batch_block_limit(1, 1.0):
        job_id = create_prepared_job(cluster, iteration_count=1)
        with suspend_preparations():
            restart_workers(cluster, cluster.workers[:1])
            cluster.fabric.latency_seconds = 0.08
            cluster.start_call("admin", "seal_job", job_id)
            cluster.run_until(lambda: started_tasks)
        with pause_workers(cluster.workers[1:2]):
            cluster.advance_time(1.5 * STALL_SECONDS)
            paused_tasks = list(started_tasks)
        cluster.fabric.latency_seconds = 0.002
        cluster.assert_result(job_id, "a")
    assert paused_tasks[0].masks and not paused_tasks[-1].masks and not batch_failures


def test_batch_takes_no_masks_that_the_next_rotation_of_pauses_would_block(cluster, batch_failures):
    """Worker 0 lacks the masks and is paused, so their quorum is responsive only until the pauses rotate."""
    job_id = create_prepared_job(cluster, iteration_count=1)
    with suspend_preparations():
        restart_workers(cluster, cluster.workers[:1])
        with pause_workers(cluster.workers[:1]):
            cluster.advance_time(4)
            cluster.fabric.latency_seconds = 0.03
            cluster.start_call("admin", "seal_job", job_id)
            cluster.run_until(lambda: cluster.coordinators[0].service._context.view.own_claims)
    with pause_workers(cluster.workers[1:2]):
        cluster.advance_time(2 * STALL_SECONDS)
    cluster.fabric.latency_seconds = 0.002
    cluster.assert_result(job_id, "a")
    assert not batch_failures


def test_batch_takes_no_degraded_masks_between_two_pauses_of_a_rotation(cluster, batch_failures):
    """Worker 0 lacks the masks. No worker has missed a heartbeat when the batch starts."""
    job_id = create_prepared_job(cluster, iteration_count=1)
    with suspend_preparations():
        restart_workers(cluster, cluster.workers[:1])
        with pause_workers(cluster.workers[2:3]):
            cluster.advance_time(30)
        cluster.fabric.latency_seconds = 0.03
        cluster.start_call("admin", "seal_job", job_id)
        cluster.run_until(lambda: cluster.coordinators[0].service._context.view.own_claims)
    with pause_workers(cluster.workers[1:2]):
        cluster.advance_time(2 * STALL_SECONDS)
    cluster.fabric.latency_seconds = 0.002
    cluster.assert_result(job_id, "a")
    assert not batch_failures


@pytest.mark.parametrize("pause_seconds", [10, CATCH_UP_SECONDS + 10])
def test_worker_that_is_behind_in_a_preparation_replaces_a_paused_one_in_a_batch(
    cluster, batch_failures, pause_seconds
):
    """One batch fits the memory. After CATCH_UP_SECONDS, the others end every preparation but that of its masks."""
    with use_batch_block_limit(1, 3.0):
        with pause_workers(cluster.workers[:1]):
            job_id = cluster.create_job("a", 1, expected_row_count=ROW_COUNT)
            cluster.advance_time(pause_seconds)
            cluster.fabric.latency_seconds = 0.05
            cluster.start_call("admin", "seal_job", job_id)
            cluster.run_until(lambda: cluster.mask_monitor.opening_attempts)
        with pause_workers(cluster.workers[1:2]):
            cluster.fabric.latency_seconds = 0.002
            cluster.assert_result(job_id, "a")
    mask_uses = list_mask_uses(cluster, job_id)
    assert mask_uses[0] and (all(mask_uses) or pause_seconds > CATCH_UP_SECONDS) and not batch_failures


def test_preparation_that_waits_for_a_member_yields_its_memory_to_a_batch(cluster):
    """No batch fits the memory beside another attempt."""
    with use_batch_block_limit(1, 100.0), pause_workers(cluster.workers[:1]):
        job_id = cluster.create_job("a", 1, expected_row_count=ROW_COUNT)
        cluster.advance_time(CATCH_UP_SECONDS + 10)
        seal_time = cluster.scheduler.now
        assert all(list_mask_uses(cluster, cluster.finish_job(job_id, "a").job_id))
        assert cluster.scheduler.now < seal_time + CATCH_UP_SECONDS


@pytest.mark.parametrize("has_pauses", [False, True])
def test_preparation_proceeds_beside_a_continuous_series_of_uploads(cluster, single_object_preparations, has_pauses):
    """The padding of the last upload raises the need for masks, so the coverage is that before it starts."""
    job_id, uploads = cluster.create_job("", 2, expected_row_count=ROW_COUNT), []
    for index in range(3):
        with pause_workers(cluster.workers[index : index + has_pauses]):
            for row in ROWS["a"][4 * index : 4 * index + 4]:
                if len(uploads) == 11:
                    assert get_masks(cluster, job_id).coverage == 1
                uploads.append(cluster.start_call("a", "upload", job_id, row[None], name=str(len(uploads))))
                cluster.advance_time(0.5)
    cluster.run_until(lambda: all(each.done() for each in uploads))
    assert sum(each.result().row_count for each in uploads) == 12


def test_coverage_is_stable_while_a_worker_is_paused(cluster):
    job_id = create_prepared_job(cluster)
    with suspend_preparations():
        restart_workers(cluster, cluster.workers[:1])
        with pause_workers(cluster.workers[1:2]):
            cluster.advance_time(10)
            assert get_masks(cluster, job_id).coverage == 1
            cluster.advance_time(CATCH_UP_SECONDS)
            assert get_masks(cluster, job_id).coverage == 0


def test_status_predicts_the_coverage_at_the_cutoff(cluster, single_object_preparations, monkeypatch):
    monkeypatch.setattr(pool, "PERIOD_SECONDS", 2.0)
    cutoff_time = cluster.scheduler.now + 41
    job_id = cluster.create_job("a", 39, expected_row_count=ROW_COUNT, cutoff=cluster.get_datetime(41))
    cluster.advance_time(20)
    early_masks = get_masks(cluster, job_id)
    cluster.advance_time(cutoff_time - 0.5 - cluster.scheduler.now)
    coverage = get_masks(cluster, job_id).coverage
    assert early_masks.coverage < 0.3 and early_masks.cutoff_coverage == pytest.approx(coverage, abs=0.05)
    assert 0.4 < coverage < 0.6


def test_recurring_job_expects_the_rows_of_the_newest_sealed_job_of_its_name(cluster, monkeypatch):
    def get_expected_row_count(**options):
        job_id = cluster.create_job("", **options)
        cluster.call("admin", "cancel_job", job_id)
        return cluster.get_status(job_id).parameters.expected_row_count

    row_count = ROW_COUNT + len(ROWS["b"])
    monkeypatch.setattr(creation, "MINIMUM_MASKED_SCORE_COUNT", row_count * len(INITIAL_CENTERS))
    cluster.finish_job(cluster.create_job("a", name="nightly"), "a")
    assert get_expected_row_count(name="nightly") is None
    cluster.finish_job(cluster.create_job("ab", name="nightly"), "ab")
    cluster.call("admin", "cancel_job", cluster.create_job("a", name="nightly"))
    assert get_expected_row_count(name="nightly") == row_count
    assert get_expected_row_count(name="nightly", expected_row_count=7) == 7
    assert get_expected_row_count(name="weekly") is get_expected_row_count() is None

    job_id = cluster.create_job("abc", name="nightly")
    assert wait_for_masks(cluster, job_id)[-1].cutoff_coverage is None
    assert list_mask_uses(cluster, cluster.finish_job(job_id, "abc").job_id) == [True] * 2
