"""Shares that no repair can restore, on real processes."""

import shutil

import numpy as np
import pytest

from coded_kmeans.api.upload_requests import WithdrawUpload
from coded_kmeans.errors import CodedKMeansError, RefusedError
from tests.cli.support import wait_until
from tests.coordinator.support import ROWS, TIMEOUT_SECONDS, start_cluster
from tests.coordinator.test_recovery import MetadataLoss
from tests.unattended.support import CUTOFF, expire_cutoff


def delete_objects(cluster, job_id, names):
    """Leave one share of each object."""
    cluster.kill_processes("workers", 1, 2, 3)
    for index in (1, 2, 3):
        for name in names:
            (cluster.get_data_directory(index) / job_id / name).unlink(missing_ok=True)
    cluster.start_processes()


def wait_for_reason(client, job_id, text):
    wait_until(lambda: text in (client.get_status(job_id).reason or ""))
    return client.get_status(job_id).reason


def test_lost_upload_is_named_and_its_holder_uploads_it_again():
    with start_cluster() as cluster:
        holder, job_id = cluster.clients["a"], cluster.create_job(holders="a")
        lost_names = cluster.list_rows(job_id)
        cluster.clients["b"].upload(job_id, ROWS["b"], name="other")
        delete_objects(cluster, job_id, lost_names)
        reason = wait_for_reason(holder, job_id, "lost")
        assert reason.endswith(": upload 'rows' of holder a; their holders must upload the same rows again")
        assert "'rows'" not in wait_for_reason(cluster.clients["b"], job_id, "an upload of holder a")
        with pytest.raises(RefusedError, match="stays open: some of its inputs are lost"):
            cluster.admin.seal_job(job_id)
        receipt = holder.upload(job_id, ROWS["a"], name="rows")
        assert holder.get_status(job_id).reason is None
        MetadataLoss(cluster, "wipe").apply()
        cluster.start_processes()
        assert holder.upload(job_id, ROWS["a"], name="rows") == receipt
        wait_until(lambda: not lost_names & cluster.list_rows(job_id))
        cluster.finish_job(job_id)


@pytest.fixture
def job_with_lost_upload():
    with start_cluster() as cluster:
        job_id = cluster.create_job(holders="a", cutoff=CUTOFF)
        delete_objects(cluster, job_id, cluster.list_rows(job_id))
        wait_for_reason(cluster.admin, job_id, "lost")
        yield cluster, cluster.clients["a"], job_id


def test_upload_that_is_stored_again_keeps_its_order(job_with_lost_upload):
    cluster, holder, job_id = job_with_lost_upload
    holder.upload(job_id, ROWS["b"], name="second")
    holder.upload(job_id, ROWS["a"], name="rows")
    assert [upload.name for upload in holder.list_uploads(job_id)] == ["rows", "second"]
    cluster.finish_job(job_id, {"a": np.concatenate([ROWS["a"], ROWS["b"]])})


def test_withdrawal_includes_an_upload_that_is_stored_again_meanwhile(job_with_lost_upload, monkeypatch):
    _, holder, job_id = job_with_lost_upload
    pool, lost_id = holder._client._coordinators, holder.list_uploads(job_id)[0].upload_id
    call_in_order = pool.call_in_order

    async def upload_before_withdrawal(request, *arguments, **options):
        if isinstance(request, WithdrawUpload) and request.upload_id == lost_id:
            await holder._client.upload(job_id, ROWS["a"], name="rows")
        return await call_in_order(request, *arguments, **options)

    monkeypatch.setattr(pool, "call_in_order", upload_before_withdrawal)
    holder.withdraw_upload(job_id, "rows")
    assert holder.list_uploads(job_id) == []


def test_lost_upload_gets_no_receipt_after_the_cutoff(job_with_lost_upload):
    cluster, holder, job_id = job_with_lost_upload
    with pytest.raises(CodedKMeansError, match="cannot be stored again"):
        holder.upload(
            job_id, ROWS["a"], name="rows", on_progress=lambda count, _: count or expire_cutoff(cluster, job_id)
        )


def test_unreachable_shares_pause_a_job_and_lost_shares_fail_it():
    with start_cluster() as cluster:
        job_id = cluster.create_job()
        names = cluster.list_rows(job_id)
        with cluster.exclude_workers(1, 2, 3):
            cluster.admin.seal_job(job_id)
            cluster.kill_processes("workers", 1, 2, 3)
        assert "lost" not in wait_for_reason(cluster.admin, job_id, "responsive workers")
        assert cluster.admin.get_status(job_id).state == "paused"
        saved_directory = shutil.copytree(cluster.directory / "workers", cluster.directory / "saved")
        for index in (1, 2, 3):
            shutil.rmtree(cluster.get_data_directory(index))
        cluster.start_processes()
        with pytest.raises(CodedKMeansError, match="the initial centers, upload 'rows' of holder a, upload 'rows' of"):
            cluster.admin.wait_for_job(job_id, timeout_seconds=TIMEOUT_SECONDS)
        cluster.admin.cancel_job(job_id)  # The job has already stopped, and keeps its reason.
        assert cluster.admin.get_status(job_id).state == "failed"

        cluster.kill_processes("workers", 1, 2, 3)
        for index in (1, 2, 3):
            shutil.copytree(saved_directory / f"{index}/data", cluster.get_data_directory(index), dirs_exist_ok=True)
        cluster.start_processes()
        assert names == cluster.list_rows(job_id)
        cluster.admin.retry_job(job_id)
        cluster.finish_job(job_id)
