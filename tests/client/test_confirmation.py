"""The checks that precede a share: the cluster file, the cluster's settings, the groups and the revocations."""

import asyncio

import msgspec
import pytest

from coded_kmeans import Client, InvalidInputError, PermissionDeniedError
from coded_kmeans.api.cluster_requests import GetClusterStatus
from coded_kmeans.api.config import ClusterConfig, Profile, load_config
from coded_kmeans.api.upload_requests import BeginUpload, CommitUpload
from coded_kmeans.api.worker_requests import StoreShare
from coded_kmeans.client.transfer import upload
from coded_kmeans.net.interface import Identity
from coded_kmeans.net.peer_certificates import compute_identity_revocation_id
from tests.client.support import JOB_ID, SEGMENT_ROW_COUNT, create_job_spec, create_rows


def upload_rows(client):
    return client.upload(JOB_ID, create_rows(10))


def create_job(client):
    return client.create_job(create_job_spec())


def revoke_servers(service, *servers):
    identities = [Identity(role, str(index)) for role, index in servers]
    service.status_overrides = {"revocation_ids": tuple(map(compute_identity_revocation_id, identities))}


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({"privacy_threshold": 0}, "privacy threshold must be at least 1"),
        ({"privacy_threshold": 3}, "too few"),
        ({"fault_threshold": -1}, "fault threshold at least 0"),
        ({"group_size": 3}, "group size 3 does not work"),
        ({"group_count": 0}, "group_count and worker_memory_budget_bytes must be at least 1"),
        ({"group_count": 2}, "need 16 worker_addresses, got 8"),
        ({"worker_memory_budget_bytes": 0}, "must be at least 1"),
        ({"coordinator_addresses": []}, "must not be empty"),
        ({"coordinator_addresses": ["localhost"]}, "host:port"),
        ({"worker_addresses": ["localhost:1"] * 8}, "belongs to 8 processes"),
        ({"worker_operators": ["a"]}, "0 or 8 entries"),
        ({"worker_operators": list("abcdefga")}, "operator 'a' has 2 workers"),
    ],
)
def test_invalid_cluster_file_is_refused(service, changes, expected):
    path = load_config(service.profile, Profile).cluster
    path.write_bytes(msgspec.toml.encode(msgspec.toml.decode(path.read_bytes()) | changes))
    for load_file in (lambda: load_config(path, ClusterConfig), lambda: Client(service.profile)):
        with pytest.raises(InvalidInputError, match=f"cluster.toml: .*{expected}"):
            load_file()


def test_cluster_object_without_privacy_is_refused(service):
    with pytest.raises(InvalidInputError, match="privacy threshold must be at least 1"):
        service.run_client(upload_rows, cluster=msgspec.structs.replace(service.cluster, privacy_threshold=0))


@pytest.mark.parametrize("operation", [upload_rows, create_job, lambda client: client.download(JOB_ID)])
@pytest.mark.parametrize(
    ("name", "value"),
    [("privacy_threshold", 0), ("privacy_threshold", 2), ("fault_threshold", 1), ("group_size", 7), ("cluster_id", "")],
)
def test_no_worker_is_contacted_if_the_cluster_differs_from_the_file(service, operation, name, value):
    service.status_overrides = {name: value}
    with pytest.raises(InvalidInputError, match=f"{name} is .* in the file and {value!r} in the cluster"):
        service.run_client(operation)
    assert all(role == "coordinator" for role, _ in service.connections)


@pytest.mark.parametrize("surplus_count", [-1, 2, 5])
def test_no_share_is_sent_for_an_invalid_surplus_count(service, surplus_count):
    service.status = msgspec.structs.replace(service.status, surplus_count=surplus_count)
    with pytest.raises(InvalidInputError, match=f"surplus_count {surplus_count}"):
        service.run_client(upload_rows)
    assert not service.shares


@pytest.mark.parametrize("operation", [upload_rows, create_job])
@pytest.mark.parametrize("members", [(0, 0, 1, 2, 3, 4, 5, 6), (-8, 0, 1, 2, 3, 4, 5, 6), tuple(range(1, 9))])
def test_no_share_is_sent_to_an_invalid_group(service, operation, members):
    service.groups = (members,)
    with pytest.raises(InvalidInputError, match=r"distinct workers|lists only 8 workers"):
        service.run_client(operation)
    assert not service.shares


def test_revocations_are_honored_and_remembered(service):
    revoke_servers(service, ("worker", 2), ("coordinator", 0))
    service.run_client(upload_rows)
    assert service.request_counts["coordinator", 0] == 1  # The status from which the client learned the revocation.
    service.status_overrides = {}
    service.run_client(upload_rows)
    service.run_client(lambda client: client.download(JOB_ID))
    assert (service.request_counts["worker", 2], service.request_counts["coordinator", 0]) == (0, 1)
    assert service.count_receipts() == [7]


def test_revoked_coordinator_cannot_conceal_revocations(service, monkeypatch):
    async def conceal_revocations(role, index, request):
        if (role, index) == ("coordinator", 0) and isinstance(request, GetClusterStatus):
            return msgspec.structs.replace(service.create_response(request), revocation_ids=())
        return None

    monkeypatch.setattr("coded_kmeans.client.connections.session.FIRST_POLL_TIMEOUT_SECONDS", 60)
    revoke_servers(service, ("worker", 2), ("coordinator", 0))
    service.intercept_request = conceal_revocations
    service.run_client(upload_rows)
    assert service.request_counts["worker", 2] == 0 and service.request_counts["coordinator", 0] <= 1


def test_worker_that_is_revoked_during_an_upload_gets_no_later_segment(service, monkeypatch):
    async def revoke_worker(role, index, request):
        if isinstance(request, StoreShare):
            revoke_servers(service, ("worker", 2))

    monkeypatch.setattr(upload, "MAXIMUM_PIPELINE_DEPTH", 1)
    service.intercept_request = revoke_worker
    rows = create_rows(5 * SEGMENT_ROW_COUNT)
    service.run_client(lambda client: client.upload(JOB_ID, rows))
    assert service.request_counts["worker", 2] <= 1
    service.assert_committed_rows(rows)


def test_revocation_ends_pending_writes(service):
    async def revoke_paused_workers(role, index, request):
        if role == "worker" and index < 3:
            revoke_servers(service, *(("worker", index) for index in range(3)))
            await asyncio.Event().wait()

    service.intercept_request = revoke_paused_workers
    with pytest.raises(PermissionDeniedError, match="is revoked"):
        service.run_client(upload_rows)
    assert service.get_requests(BeginUpload) and not service.get_requests(CommitUpload)
