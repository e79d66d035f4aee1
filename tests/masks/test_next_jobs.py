"""Masks that are prepared for a recurring job before its creation, in scripted simulations."""

import pytest

from coded_kmeans.coordinator.handlers import creation
from coded_kmeans.coordinator.masks import next_jobs, pool
from tests.masks.test_availability import (
    ROW_COUNT,
    get_masks,
    list_mask_uses,
    read_masks,
    start_cluster,
    suspend_preparations,
)

OPEN_SECONDS, SLOW_RATE = 60, 1000.0


def set_worker_rate(monkeypatch, bytes_per_second):
    for module in (creation, next_jobs):
        monkeypatch.setattr(module, "find_worker_rate", lambda *_: bytes_per_second)


@pytest.fixture
def cluster(monkeypatch):
    """Jobs this small would not prefer leader masks."""
    for module in (creation, next_jobs):
        monkeypatch.setattr(module, "prefers_leader_masks", lambda *_: True)
    set_worker_rate(monkeypatch, SLOW_RATE)
    with start_cluster() as cluster:
        yield cluster


def create_night(cluster, **options):
    defaults = {"name": "nightly", "expected_row_count": ROW_COUNT, "cutoff": cluster.get_datetime(OPEN_SECONDS)}
    return cluster.create_job("a", 2, **defaults | options)


def run_night(cluster, **options):
    cluster.finish_job(job_id := create_night(cluster, **options), "a")
    cluster.advance_time(10)
    return job_id


def count_masks(cluster):
    return max(len(read_masks(disk)) for disk in cluster.disks)


def test_each_night_starts_with_complete_masks(cluster):
    run_night(cluster)
    for _ in range(2):
        assert count_masks(cluster) == 3
        with suspend_preparations():
            job_id = create_night(cluster)
            assert get_masks(cluster, job_id).coverage == 1
            cluster.finish_job(job_id, "a")
        assert list_mask_uses(cluster, job_id) == [True] * 3
        cluster.advance_time(10)


def test_masks_survive_a_restart_of_the_coordinator_and_a_cancelled_night(cluster):
    run_night(cluster)
    masks = read_masks(cluster.disks[0])
    cluster.restart_coordinators(cluster.save_store())
    cluster.advance_time(pool.DISCARD_SECONDS + 10)
    cluster.call("admin", "cancel_job", create_night(cluster))
    cluster.advance_time(pool.DISCARD_SECONDS + 10)
    assert get_masks(cluster, create_night(cluster)).coverage == 1 and read_masks(cluster.disks[0]) == masks


def test_night_with_another_format_replaces_the_masks(cluster):
    run_night(cluster)
    masks, job_id = read_masks(cluster.disks[0]), create_night(cluster, precision_bits=9)
    cluster.advance_time(pool.DISCARD_SECONDS + 10)
    assert get_masks(cluster, job_id).coverage == 1 and masks.keys().isdisjoint(read_masks(cluster.disks[0]))


def test_job_with_another_name_takes_none(cluster):
    run_night(cluster)
    with suspend_preparations():
        assert get_masks(cluster, create_night(cluster, name="weekly")).coverage == 0


@pytest.mark.parametrize("cause", ["expiry", "deletion"])
def test_masks_are_deleted_without_a_next_job(cluster, monkeypatch, cause):
    monkeypatch.setattr(next_jobs, "PERIOD_SECONDS", 20)
    job_id = run_night(cluster)
    assert count_masks(cluster)
    if cause == "deletion":
        cluster.call("admin", "delete_job", job_id)
    cluster.advance_time(5 if cause == "deletion" else OPEN_SECONDS + 20)
    assert not count_masks(cluster)


@pytest.mark.parametrize("options", [{"name": None}, {"cutoff": None}, {"expected_row_count": None}], ids=str)
def test_job_that_does_not_recur_leaves_no_masks(cluster, options):
    run_night(cluster, **options)
    assert not count_masks(cluster)


def test_short_preparation_waits_for_the_job(cluster, monkeypatch):
    set_worker_rate(monkeypatch, 1e6)
    run_night(cluster)
    assert not count_masks(cluster)
