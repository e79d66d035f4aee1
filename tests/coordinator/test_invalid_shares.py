"""Shares that belong to no job, on real processes."""

import secrets

import pytest

from coded_kmeans.api.worker_requests import StoreShare
from coded_kmeans.errors import NotFoundError
from tests.cli.support import wait_until
from tests.coordinator.support import ADMIN, WORKER, start_cluster


@pytest.fixture(scope="module")
def cluster():
    with start_cluster() as running_cluster:
        yield running_cluster


def test_deletion_releases_the_shares_of_a_job_that_was_never_created(cluster):
    job_id, other_job = secrets.token_hex(8), cluster.create_job()
    with pytest.raises(NotFoundError):
        cluster.admin.delete_job(job_id)
    cluster.send_request(ADMIN, WORKER, StoreShare(job_id, "centers", "0" * 32, "1" * 32), payload=bytes(8))
    cluster.finish_job(other_job)
    wait_until(lambda: not cluster.list_objects(0, other_job, "rows"))
    assert cluster.list_objects(0, job_id), "absence from the metadata must not release an object"
    cluster.admin.delete_job(job_id)
    wait_until(lambda: not cluster.list_objects(0, job_id))
    cluster.assert_result(other_job, 2)
