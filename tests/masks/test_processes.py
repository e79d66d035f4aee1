"""Masks on real processes, disks and metadata stores."""

import shutil

import numpy as np
import pytest

from coded_kmeans.api.requests import MaskStatus
from coded_kmeans.evaluation.holders import wait_for_masks
from coded_kmeans.evaluation.progress import hide_progress
from tests.cli.support import wait_until
from tests.coordinator.support import ROWS, start_cluster
from tests.coordinator.test_recovery import MetadataLoss

WORKER_COUNT, ROW_COUNT = 6, sum(map(len, ROWS.values()))


def create_prepared_job(cluster, iteration_count=2, expected_row_count=ROW_COUNT):
    job_id = cluster.create_job(iteration_count, expected_row_count=expected_row_count)
    assert wait_for_masks(cluster.admin, job_id, hide_progress).coverage == 1
    return job_id


def list_mask_uses(cluster, job_id):
    return [task.used_masks for task in cluster.admin.list_tasks(job_id) if task.kind == "assign"]


def list_masks(cluster, job_id):
    return [name for index in range(WORKER_COUNT) for name in cluster.list_objects(index, job_id, "mask")]


@pytest.fixture(scope="module")
def cluster():
    with start_cluster(worker_count=WORKER_COUNT) as cluster:
        yield cluster


@pytest.mark.parametrize("expected_row_count", [ROW_COUNT // 2, ROW_COUNT, 3 * ROW_COUNT])
def test_every_pass_uses_masks_and_none_outlives_the_job(cluster, expected_row_count):
    job_id = cluster.finish_job(create_prepared_job(cluster, expected_row_count=expected_row_count))
    assert list_mask_uses(cluster, job_id) == [True] * 3 and cluster.admin.get_status(job_id).masks is None
    wait_until(lambda: not list_masks(cluster, job_id))


@pytest.mark.parametrize("action", ["cancel_job", "delete_job"])
def test_masks_are_deleted_with_their_job(cluster, action):
    job_id = create_prepared_job(cluster)
    assert list_masks(cluster, job_id)
    cluster.admin.cancel_job(job_id)
    getattr(cluster.admin, action)(job_id)
    wait_until(lambda: not list_masks(cluster, job_id))


def test_job_far_above_its_expected_size_prepares_no_tiny_masks(cluster):
    rows = {"a": np.random.default_rng(0).integers(256, size=(2000, 2))}
    job_id = cluster.create_job(holders="", expected_row_count=1)
    cluster.clients["a"].upload(job_id, rows["a"])
    assert cluster.admin.get_status(job_id).masks == MaskStatus(0, 0, 0)
    assert not any(list_mask_uses(cluster, cluster.finish_job(job_id, rows)))


def test_job_without_an_expected_row_count_has_no_masks(cluster):
    assert cluster.admin.get_status(job_id := cluster.create_job()).masks is None
    assert not any(list_mask_uses(cluster, cluster.finish_job(job_id)))


@pytest.mark.parametrize("method", ["restore", "rollback"])
def test_used_masks_stay_unused_after_a_restore_of_the_metadata_and_of_every_disk(method):
    with start_cluster(worker_count=WORKER_COUNT) as cluster:
        job_id, loss = create_prepared_job(cluster), MetadataLoss(cluster, method)
        loss.save()
        directories = {
            cluster.get_data_directory(index): cluster.directory / f"disk-{index}" for index in range(WORKER_COUNT)
        }
        for directory, backup in directories.items():
            shutil.copytree(directory, backup)
        used_names = set(list_masks(cluster, job_id))
        assert all(list_mask_uses(cluster, cluster.finish_job(job_id)))

        cluster.kill_processes("workers")
        loss.apply()
        for directory, backup in directories.items():
            shutil.rmtree(directory)
            shutil.copytree(backup, directory)
        cluster.start_processes()
        assert wait_for_masks(cluster.admin, job_id, hide_progress).coverage == 1
        wait_until(lambda: used_names.isdisjoint(list_masks(cluster, job_id)))
        assert all(list_mask_uses(cluster, cluster.finish_job(job_id)))
