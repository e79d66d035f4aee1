"""Shares that are inconsistent, or that belong to no job, on real processes."""

import secrets

import pytest

from coded_kmeans.api.upload_requests import CommitUpload, UploadReceipt
from coded_kmeans.api.worker_requests import StoreShare
from coded_kmeans.errors import CodedKMeansError, NotFoundError
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.fields.random import RandomStream
from tests.cli.support import wait_until
from tests.coordinator.support import COORDINATOR, HOLDER_A, TIMEOUT_SECONDS, WORKER, start_cluster


@pytest.fixture(scope="module")
def cluster():
    with start_cluster() as running_cluster:
        yield running_cluster


def test_reason_names_the_uploads_of_inconsistent_shares_and_hides_names_from_other_holders(cluster):
    def randomize_share(share):
        return PRIME_FIELD.sample(RandomStream(), len(share) // 8).tobytes()

    job_id = cluster.create_job(holders="b")
    upload, plan = cluster.begin_upload(HOLDER_A, job_id, name="private-name")
    commit = CommitUpload(upload, (cluster.store_segment(HOLDER_A, job_id, plan, randomize_share),))
    cluster.send_request(HOLDER_A, COORDINATOR, commit, UploadReceipt)
    cluster.admin.seal_job(job_id)
    with pytest.raises(CodedKMeansError, match=r"uploads: 'rows' of holder b, 'private-name' of holder a\."):
        cluster.admin.wait_for_job(job_id, timeout_seconds=TIMEOUT_SECONDS)
    status = cluster.clients["b"].get_status(job_id)
    assert "uploads: 'rows' of holder b, an upload of holder a." in status.reason
    assert "private-name" not in repr(status)


def test_deletion_releases_the_shares_of_a_job_that_was_never_created(cluster):
    job_id, other_job = secrets.token_hex(8), cluster.create_job()
    with pytest.raises(NotFoundError):
        cluster.admin.delete_job(job_id)
    cluster.send_request(HOLDER_A, WORKER, StoreShare(job_id, "rows", "0" * 32, "1" * 32), payload=bytes(8))
    cluster.finish_job(other_job)
    wait_until(lambda: not cluster.list_objects(0, other_job, "rows"))
    assert cluster.list_objects(0, job_id), "absence from the metadata must not release an object"
    cluster.admin.delete_job(job_id)
    wait_until(lambda: not cluster.list_objects(0, job_id))
    cluster.assert_result(other_job, 2)
