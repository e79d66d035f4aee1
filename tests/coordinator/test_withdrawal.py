"""Withdrawals, required holders and job names on real processes."""

from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

import pytest

from coded_kmeans.api.requests import ChangeJob
from coded_kmeans.api.upload_requests import CommitUpload, UploadPlan, UploadReceipt, WithdrawUpload
from coded_kmeans.errors import CodedKMeansError, NotFoundError, PermissionDeniedError, RefusedError
from tests.cli.support import wait_until
from tests.coordinator.support import ADMIN, COORDINATOR, HOLDER_A, HOLDER_B, ROWS, TIMEOUT_SECONDS, start_cluster
from tests.coordinator.test_recovery import MetadataLoss


@pytest.fixture(scope="module")
def cluster():
    with start_cluster() as running_cluster:
        yield running_cluster


def test_delayed_duplicates_affect_neither_a_withdrawal_nor_a_later_upload(cluster):
    job_id, holder = cluster.create_job(holders="b"), cluster.clients["a"]
    kept_objects = cluster.list_rows(job_id)
    upload, plan = cluster.begin_upload(HOLDER_A, job_id, name="rows")
    commit = CommitUpload(upload, (cluster.store_segment(HOLDER_A, job_id, plan),))
    cluster.commit_upload(HOLDER_A, commit)
    (withdrawn_object,) = cluster.list_rows(job_id) - kept_objects
    withdrawal = WithdrawUpload(job_id, holder.list_uploads(job_id)[0].upload_id)
    for identity, error_type in ((HOLDER_B, NotFoundError), (ADMIN, PermissionDeniedError)):
        with pytest.raises(error_type):
            cluster.send_request(identity, COORDINATOR, withdrawal)

    def send_duplicates():
        cluster.send_request(HOLDER_A, COORDINATOR, withdrawal)
        for request, response_type in ((upload, UploadPlan), (commit, UploadReceipt)):
            with pytest.raises(RefusedError, match="was withdrawn"):
                cluster.send_request(HOLDER_A, COORDINATOR, request, response_type)

    send_duplicates()
    assert (holder.list_uploads(job_id), holder.get_status(job_id).row_count) == ([], len(ROWS["b"]))
    wait_until(lambda: not any(withdrawn_object in cluster.list_objects(index, job_id) for index in range(4)))
    assert kept_objects <= cluster.list_rows(job_id)
    holder.upload(job_id, ROWS["a"], name="rows")
    send_duplicates()
    cluster.finish_job(job_id)
    send_duplicates()
    with pytest.raises(RefusedError, match="is sealed"):
        holder.withdraw_upload(job_id, "rows")


def test_withdrawal_is_atomic_against_the_seal(cluster):
    for _ in range(4):
        job_id = cluster.create_job(iteration_count=1)
        request = WithdrawUpload(job_id, cluster.clients["a"].list_uploads(job_id)[0].upload_id)
        with ThreadPoolExecutor() as executor:
            withdrawal = executor.submit(cluster.send_request, HOLDER_A, COORDINATOR, request)
            executor.submit(cluster.send_request, ADMIN, COORDINATOR, ChangeJob(job_id, "seal")).result()
        assert isinstance(withdrawal.exception(), RefusedError | None)
        cluster.finish_job(job_id, ROWS if withdrawal.exception() else {"b": ROWS["b"]})


@pytest.mark.parametrize("method", ["restore", "wipe", "rollback"])
def test_withdrawal_survives_metadata_loss(method):
    with start_cluster() as cluster:
        loss, holder = MetadataLoss(cluster, method), cluster.clients["a"]
        withdrawn_job, replaced_job, sealed_job = job_ids = [cluster.create_job() for _ in range(3)]
        loss.save()
        for job_id in job_ids:
            holder.withdraw_upload(job_id, "rows")
        holder.upload(replaced_job, ROWS["a"][:50], name="rows")
        cluster.finish_job(sealed_job, {"b": ROWS["b"]})
        loss.apply()
        cluster.start_processes()
        cluster.finish_job(withdrawn_job, {"b": ROWS["b"]})
        cluster.finish_job(replaced_job, {"a": ROWS["a"][:50], "b": ROWS["b"]})
        cluster.assert_result(sealed_job, 2, {"b": ROWS["b"]})


def test_upload_that_replaced_a_withdrawn_one_keeps_its_receipt_after_a_restore():
    with start_cluster() as cluster:
        loss, holder, job_id = MetadataLoss(cluster, "restore"), cluster.clients["a"], cluster.create_job()
        loss.save()
        holder.withdraw_upload(job_id, "rows")
        receipt = holder.upload(job_id, ROWS["a"], name="rows")
        cluster.finish_job(job_id)
        wait_until(lambda: not any(cluster.list_objects(index, job_id, "job") for index in range(4)))
        loss.apply()
        cluster.start_processes()
        assert holder.upload(job_id, ROWS["a"], name="rows") == receipt


def test_upload_order_survives_two_metadata_losses_after_withdrawals():
    with start_cluster() as cluster:
        holder, job_id = cluster.clients["a"], cluster.create_job()
        for client in (holder, cluster.clients["b"]):
            client.withdraw_upload(job_id, "rows")
        for name, rows in (("first", ROWS["a"][:50]), ("second", ROWS["a"][50:])):
            holder.upload(job_id, rows, name=name)
            MetadataLoss(cluster, "wipe").apply()
            cluster.start_processes()
        assert [upload.name for upload in holder.list_uploads(job_id)] == ["first", "second"]
        cluster.finish_job(job_id, {"a": ROWS["a"]})


def test_required_holders_block_the_seal_and_fail_the_job_at_the_cutoff(cluster):
    cutoff = datetime.now(UTC) + timedelta(seconds=6)
    expiring_job = cluster.create_job(holders="", required_holders=["b"], cutoff=cutoff)
    job_id = cluster.create_job(required_holders=["a", "b"])
    cluster.clients["b"].withdraw_upload(job_id, "rows")
    assert cluster.admin.get_status(job_id).missing_holders == ("b",)
    with pytest.raises(RefusedError, match=r"have no upload: b$"):
        cluster.admin.seal_job(job_id)
    cluster.clients["b"].upload(job_id, ROWS["b"], name="rows")
    cluster.finish_job(job_id)
    with pytest.raises(CodedKMeansError, match=r"failed: required holders had no upload at the cutoff: b$"):
        cluster.admin.wait_for_job(expiring_job, timeout_seconds=TIMEOUT_SECONDS)


def test_name_means_the_newest_job(cluster):
    cluster.admin.cancel_job(cluster.create_job(holders="", name="nightly"))
    newest_job, _ = (cluster.create_job(holders="", name=name) for name in ("nightly", "weekly"))
    assert cluster.clients["a"].get_status("nightly").job_id == newest_job
    with pytest.raises(NotFoundError, match="'monthly'"):
        cluster.admin.get_status("monthly")


def test_job_named_latest_takes_precedence_over_the_newest_job(cluster):
    named_job, newest_job = cluster.create_job(holders="", name="latest"), cluster.create_job(holders="")
    assert cluster.admin.get_status("latest").job_id == named_job
    cluster.admin.delete_job(named_job)
    assert cluster.admin.get_status("latest").job_id == newest_job
