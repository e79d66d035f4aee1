"""A copy of a request that a paused coordinator executes late never takes effect twice, or after a later request."""

import contextlib
from datetime import UTC, datetime, timedelta

import pytest

from coded_kmeans.api.cluster_requests import ReadmitWorker, ReplaceWorker
from coded_kmeans.api.requests import ChangeJob, CreateJob, ExtendJob
from coded_kmeans.api.upload_requests import BeginUpload, CommitUpload, UploadReceipt, WithdrawUpload
from coded_kmeans.coordinator.state.cluster.suspects import SuspectRecord, format_suspect_key
from coded_kmeans.errors import RefusedError
from coded_kmeans.net.rpc import RpcClient
from tests.coordinator.support import ADMIN, COORDINATOR, HOLDER_A, ROWS, start_cluster


class InterceptedError(Exception):
    pass


@pytest.fixture(scope="module")
def cluster():
    with start_cluster(worker_count=5) as running_cluster:
        yield running_cluster


def capture_request(request_type, operation, is_delivered):
    """Return the first request of `request_type` that `operation` sends. An undelivered one ends the operation."""
    call, requests = RpcClient.call, []

    async def intercept_call(client, request, *arguments):
        if isinstance(request, request_type):
            requests.append(request)
            if not is_delivered:
                raise InterceptedError
        return await call(client, request, *arguments)

    with pytest.MonkeyPatch.context() as patch, contextlib.suppress(InterceptedError):
        patch.setattr(RpcClient, "call", intercept_call)
        operation()
    return requests[0]


def deliver_request(cluster, request, sender=ADMIN):
    with contextlib.suppress(RefusedError):
        cluster.send_request(sender, COORDINATOR, request, object)


@pytest.mark.parametrize("is_delivered", [True, False])
@pytest.mark.parametrize(("first_action", "second_action"), [("cancel", "retry"), ("retry", "cancel")])
def test_delayed_action_does_not_undo_a_later_one(cluster, first_action, second_action, is_delivered):
    job_id = cluster.create_job(500, holders="a")
    first, second = (getattr(cluster.admin, f"{action}_job") for action in (first_action, second_action))
    cluster.admin.seal_job(job_id)
    second(job_id)
    request = capture_request(ChangeJob, lambda: first(job_id), is_delivered)
    second(job_id)
    entries = cluster.admin.list_audit_entries(job_id=job_id)
    deliver_request(cluster, request)
    state, later_entries = cluster.admin.get_status(job_id).state, cluster.admin.list_audit_entries(job_id=job_id)
    cluster.admin.delete_job(job_id)
    assert (state == "cancelled") == (second_action == "cancel")
    assert later_entries == entries


def test_delayed_extension_and_deletion_do_not_follow_a_later_extension(cluster):
    cutoff = datetime.now(UTC) + timedelta(hours=1)
    job_id, admin = cluster.create_job(holders="", cutoff=cutoff), cluster.admin
    extension = capture_request(ExtendJob, lambda: admin.extend_job(job_id, cutoff + timedelta(days=1)), False)
    deletion = capture_request(ChangeJob, lambda: admin.delete_job(job_id), False)
    admin.extend_job(job_id, cutoff + timedelta(hours=1))
    for request in (extension, deletion):
        deliver_request(cluster, request)
        assert admin.get_status(job_id).cutoff == (cutoff + timedelta(hours=1)).timestamp()


def test_delayed_creation_does_not_take_the_name_of_a_later_job(cluster):
    request = capture_request(CreateJob, lambda: cluster.create_job(holders="", name="nightly"), False)
    job_id = cluster.finish_job(cluster.create_job(1, name="nightly"))
    deliver_request(cluster, request)
    assert cluster.admin.find_job("nightly").job_id == job_id


def test_delayed_start_of_an_upload_does_not_discard_its_correction(cluster):
    job_id, holder = cluster.create_job(1, holders="b"), cluster.clients["a"]
    request = capture_request(BeginUpload, lambda: holder.upload(job_id, ROWS["b"], name="rows"), False)
    commit = capture_request(CommitUpload, lambda: holder.upload(job_id, ROWS["a"], name="rows"), False)
    deliver_request(cluster, request, HOLDER_A)
    assert cluster.commit_upload(HOLDER_A, commit) == UploadReceipt("a", "rows", len(ROWS["a"]))


def test_delayed_withdrawal_does_not_remove_an_upload_that_was_confirmed_later(cluster):
    job_id, holder = cluster.create_job(1), cluster.clients["a"]
    request = capture_request(WithdrawUpload, lambda: holder.withdraw_upload(job_id, "rows"), False)
    holder.upload(job_id, ROWS["a"], name="rows")
    deliver_request(cluster, request, HOLDER_A)
    assert [each.name for each in holder.list_uploads(job_id)] == ["rows"]


def test_delayed_readmission_and_replacement_do_not_follow_later_decisions():
    with start_cluster(worker_count=5) as cluster:
        replacement = capture_request(ReplaceWorker, lambda: cluster.admin.replace_worker(1), False)
        readmission = capture_request(ReadmitWorker, lambda: cluster.admin.readmit_worker(1), True)
        cluster.run_with_catalog(lambda catalog: catalog.write({}, {format_suspect_key(1): SuspectRecord("excluded")}))
        for request in (readmission, replacement):
            deliver_request(cluster, request)
            status = cluster.admin.get_cluster_status()
            assert (status.groups, status.excluded_workers) == (((0, 1, 2, 3),), (1,))
