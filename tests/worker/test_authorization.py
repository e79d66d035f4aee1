"""Every role's access to every request of a worker and of a coordinator, and their handling of invalid input."""

import asyncio
import math
import secrets
import typing

import msgspec
import psutil
import pytest
from msgspec.structs import replace

from coded_kmeans.api import control, requests
from coded_kmeans.api.audit import ListAuditEntries
from coded_kmeans.api.cluster_requests import AddRevocations, GetClusterStatus, ReadmitWorker, ReplaceWorker
from coded_kmeans.api.messages import Encoding, GetRevision
from coded_kmeans.api.reconfiguration_requests import GetConfiguration, GetReconfigurationStatus, StoreConfiguration
from coded_kmeans.api.requests import (
    ChangeJob,
    CreateJob,
    ExtendJob,
    FindJob,
    GetJobStatus,
    ListJobs,
    ListTasks,
    LocateResult,
    ResultLocation,
)
from coded_kmeans.api.upload_requests import (
    BeginUpload,
    CommitUpload,
    GetUploadSettings,
    ListUploads,
    MissingSegments,
    UploadReceipt,
    WithdrawUpload,
)
from coded_kmeans.api.worker_requests import (
    ConfirmRevocations,
    GetMetrics,
    ReadCenters,
    ReadLabels,
    ReadStatistics,
    StoreShare,
    WorkerRequest,
)
from coded_kmeans.cluster.certificates import CertificateAuthority
from coded_kmeans.errors import InvalidInputError, PermissionDeniedError, RefusedError, UnavailableError
from coded_kmeans.lloyd.commitment import count_commitment_elements
from coded_kmeans.net.framing import FRAME_PREFIX
from coded_kmeans.net.interface import MAXIMUM_HEADER_BYTES, Identity
from coded_kmeans.net.rpc import ENVELOPE, RpcClient
from coded_kmeans.net.tls import TlsNetwork
from tests.cli.support import wait_until
from tests.coordinator.support import ADMIN, COORDINATOR, HOLDER_A, HOLDER_B, ROWS, WORKER, start_cluster
from tests.support.framing import encode_frame

TOKEN = "0" * 32
UNKNOWN_JOB = "0" * 16
METADATA_MEMBER = Identity("metadata", "0")
UNKNOWN_WORKER = Identity("worker", "99")
ANY_RESPONSE = typing.Any


@pytest.fixture(scope="module")
def cluster():
    with start_cluster(worker_count=5) as running_cluster:
        pids = [process.pid for kind in running_cluster.launcher.get_processes().values() for process in kind]
        yield running_cluster
        assert [process.pid for kind in running_cluster.launcher.get_processes().values() for process in kind] == pids
        for path in running_cluster.directory.glob("*/*/process.log"):
            assert '"ERROR"' not in path.read_text()


@pytest.fixture(scope="module")
def job_id(cluster):
    """A cancelled job: it has rows, committed results and objects of an uncommitted iteration."""
    job_id = cluster.create_job(100)
    cluster.admin.seal_job(job_id)
    cluster.wait_for_iteration(job_id, 1)
    cluster.admin.cancel_job(job_id)
    wait_until(lambda: cluster.list_objects(0, job_id, "commit")[:2] == ["commit-0", "commit-1"])
    return job_id


def list_segment_names(cluster, holder, job_id):
    location, _ = cluster.send_request(holder, COORDINATOR, LocateResult(job_id), ResultLocation)
    assert list(location.uploads) == ["rows"]
    return tuple(segment.object_name for segment in location.uploads["rows"])


def issue_network(cluster, identity, directory, authority=None):
    authority = authority or CertificateAuthority.load(cluster.directory / "ca.crt", cluster.directory / "ca.key")
    paths = directory / f"{identity.role}.crt", directory / f"{identity.role}.key"
    authority.issue(identity, *paths)
    return TlsNetwork(cluster.directory / "ca.crt", *paths)


def build_request_matrix(cluster, job_id):
    """Return (server, request, authorized roles) for every request type."""
    upload = BeginUpload(UNKNOWN_JOB, "rows", 1, TOKEN)
    parameters = cluster.admin.get_status(job_id).parameters
    clients, holder, admin = {"holder", "admin"}, {"holder"}, {"admin"}
    return [
        (COORDINATOR, GetClusterStatus(), clients),
        (COORDINATOR, GetJobStatus(job_id), clients),
        (COORDINATOR, ListJobs(), clients),
        (COORDINATOR, GetRevision(), clients),
        (COORDINATOR, LocateResult(job_id), holder),
        (COORDINATOR, FindJob("latest"), clients),
        (COORDINATOR, GetUploadSettings(job_id), clients),
        (COORDINATOR, ReadmitWorker(99), admin),
        (COORDINATOR, upload, holder),
        (COORDINATOR, CommitUpload(upload, ()), holder),
        (COORDINATOR, ListUploads(UNKNOWN_JOB), holder),
        (COORDINATOR, WithdrawUpload(UNKNOWN_JOB, TOKEN), holder),
        (COORDINATOR, CreateJob(UNKNOWN_JOB, replace(parameters, cluster_count=0), None, ()), admin),
        *((COORDINATOR, ChangeJob(UNKNOWN_JOB, action), admin) for action in ("seal", "cancel", "retry", "delete")),
        (COORDINATOR, ExtendJob(UNKNOWN_JOB, 2e9), admin),
        (COORDINATOR, ListAuditEntries(), clients),
        (COORDINATOR, ListTasks(job_id), admin),
        (COORDINATOR, ReplaceWorker(99), admin),
        (COORDINATOR, AddRevocations((TOKEN,)), admin),
        (WORKER, StoreShare(UNKNOWN_JOB, "upload", TOKEN, "0" * 44), holder),
        (WORKER, StoreShare(UNKNOWN_JOB, "centers", TOKEN, TOKEN), admin),
        (WORKER, ReadCenters(job_id, 1), holder),
        (WORKER, ReadStatistics(job_id, 1), holder),
        (WORKER, ReadLabels(job_id, 1, list_segment_names(cluster, HOLDER_A, job_id)), holder),
        (COORDINATOR, GetReconfigurationStatus(), admin),
        *((server, GetConfiguration(), clients) for server in (COORDINATOR, WORKER)),
        *((server, StoreConfiguration(b""), clients) for server in (COORDINATOR, WORKER)),
        (WORKER, GetMetrics(), admin),
        (WORKER, ConfirmRevocations(()), admin),
    ]


@pytest.mark.parametrize("identity", [HOLDER_A, ADMIN, COORDINATOR, METADATA_MEMBER], ids=lambda each: each.role)
def test_request_matrix(cluster, job_id, identity, tmp_path):
    matrix, network = build_request_matrix(cluster, job_id), issue_network(cluster, identity, tmp_path)
    request_types = typing.get_args(requests.CoordinatorRequest | WorkerRequest)
    assert {type(request) for _, request, _ in matrix} == set(request_types)

    async def is_authorized(server, request):
        client = RpcClient(await network.connect(cluster.get_address(server), server))
        try:
            await client.call(request, ANY_RESPONSE)
        except PermissionDeniedError:
            return False
        except InvalidInputError:
            pass
        finally:
            client.close()
        return True

    for server, request, roles in matrix:
        assert asyncio.run(is_authorized(server, request)) == (identity.role in roles), request


@pytest.mark.parametrize("identity", [Identity("worker", "4"), UNKNOWN_WORKER], ids=["spare", "unknown"])
def test_worker_certificate_gets_no_response_to_any_request(cluster, job_id, identity, tmp_path):
    network = issue_network(cluster, identity, tmp_path)

    async def call(server, request):
        client = RpcClient(await network.connect(cluster.get_address(server), server))
        with pytest.raises((UnavailableError, TimeoutError)):
            await asyncio.wait_for(client.call(request, ANY_RESPONSE), 1)
        client.close()

    async def call_all(matrix):
        await asyncio.gather(*(call(server, request) for server, request, _ in matrix))

    asyncio.run(call_all(build_request_matrix(cluster, job_id)))


@pytest.mark.parametrize("server", [WORKER, COORDINATOR], ids=lambda each: each.role)
@pytest.mark.parametrize(
    "identity", [HOLDER_A, ADMIN, COORDINATOR, Identity("worker", "1")], ids=lambda each: each.role
)
def test_certificate_of_another_cluster_is_refused(cluster, identity, server, tmp_path):
    network = issue_network(cluster, identity, tmp_path, CertificateAuthority.create(cluster.config.cluster_id))
    with pytest.raises(PermissionDeniedError):
        asyncio.run(network.connect(cluster.get_address(server), server))


def test_holder_reads_only_its_own_committed_labels(cluster, job_id):
    own_names, other_names = (list_segment_names(cluster, holder, job_id) for holder in (HOLDER_A, HOLDER_B))
    _, labels = cluster.send_request(HOLDER_A, WORKER, ReadLabels(job_id, 1, own_names))
    assert len(labels) == 2 * math.ceil(len(ROWS["a"]) / cluster.config.group.block_row_count)
    stored_names = [(f"{job_id}/{name}",) for name in cluster.list_objects(0, job_id)]
    for names in [other_names, own_names + other_names, ("../identity.key",), *stored_names]:
        if names != own_names:
            with pytest.raises(PermissionDeniedError):
                cluster.send_request(HOLDER_A, WORKER, ReadLabels(job_id, 1, names))
    with pytest.raises(InvalidInputError, match="duplicate"):
        cluster.send_request(HOLDER_A, WORKER, ReadLabels(job_id, 1, own_names * 256))
    for iteration in (cluster.admin.get_status(job_id).committed_iteration + 1, 0, -1, 2**63):
        for request in (ReadCenters(job_id, iteration), ReadLabels(job_id, iteration, own_names)):
            with pytest.raises(UnavailableError, match="no committed iteration"):
                cluster.send_request(HOLDER_A, WORKER, request)


def test_holder_can_neither_overwrite_nor_claim_a_segment_and_cannot_commit_a_wrong_size(cluster):
    job_id = cluster.create_job(holders="b")
    upload, plan = cluster.begin_upload(HOLDER_A, job_id)
    encoding = cluster.store_segment(HOLDER_A, job_id, plan)
    overwrite = StoreShare(job_id, "upload", plan.segments[0].key, encoding.encoding_id)
    share_bytes = 3 * 8 * 4 * math.ceil(len(ROWS["a"]) / cluster.config.group.block_row_count)
    share_bytes += 8 * count_commitment_elements(cluster.config.group)
    for holder in (HOLDER_A, HOLDER_B):
        for index in range(3):
            cluster.send_request(holder, Identity("worker", str(index)), overwrite, payload=bytes(share_bytes))
    other_job = cluster.create_job(holders="")
    claimed_upload, claimed_plan = cluster.begin_upload(HOLDER_A, other_job)
    claimed_encoding = cluster.store_segment(HOLDER_A, other_job, claimed_plan)
    cluster.send_request(HOLDER_B, COORDINATOR, claimed_upload, ANY_RESPONSE)
    short_upload, short_plan = cluster.begin_upload(HOLDER_B, job_id)
    short_encoding = cluster.store_segment(HOLDER_B, job_id, short_plan, lambda share: share[:-96])

    async def commit(request):
        client = RpcClient(await cluster.connect(HOLDER_B, COORDINATOR))
        assert (await client.call(request, MissingSegments))[0] == MissingSegments((0,))
        client.close()

    async def commit_both():
        claim, short = CommitUpload(claimed_upload, (claimed_encoding,)), CommitUpload(short_upload, (short_encoding,))
        await asyncio.gather(commit(claim), commit(short))

    asyncio.run(commit_both())
    assert isinstance(cluster.commit_upload(HOLDER_A, CommitUpload(upload, (encoding,))), UploadReceipt)
    cluster.finish_job(job_id)


@pytest.mark.parametrize("identity", [HOLDER_A, ADMIN, COORDINATOR], ids=lambda each: each.role)
def test_control_and_mesh_frames_on_an_inbound_connection_have_no_effect(cluster, job_id, identity):
    names = [f"{job_id}/{name}" for name in cluster.list_objects(0, job_id, "rows")]
    messages = [
        control.DeleteObjects(names),
        control.StoreRecord(f"{job_id}/commit-99", 99),
        control.ReadRecord(names[0]),
        control.InventoryChange(added=[f"cluster/tombstone-{job_id}"]),
        control.Heartbeat(b"x", 0, b"", {}, 0.0),
    ]
    headers = [*map(msgspec.msgpack.encode, messages), secrets.token_bytes(48)]

    async def send_frames(server):
        connection, responses = await cluster.connect(identity, server), asyncio.Queue()
        connection.start(lambda header, payload: responses.put_nowait((header, payload)), lambda: None)
        for header in [*headers, *(ENVELOPE.pack(0, False) + header for header in headers)]:
            connection.send(header, b"payload")
            response, payload = await asyncio.wait_for(responses.get(), 60)
            assert ENVELOPE.unpack_from(response)[1] and b"InvalidInputError" in response and not payload
        connection.close()

    for server in (WORKER, COORDINATOR):
        asyncio.run(send_frames(server))
    assert len(cluster.list_objects(0, job_id, "rows")) == len(names) == 2
    assert "commit-99" not in cluster.list_objects(0, job_id)


def test_coordinator_reads_and_writes_only_records():
    with start_cluster() as cluster:
        job_id = cluster.create_job()
        wait_until(lambda: cluster.list_kinds(0, job_id) == {"centers", "rows", "job", "manifest"})
        cluster.kill_processes("coordinators")
        names = [f"{job_id}/{name}" for name in cluster.list_objects(0, job_id)] + ["../identity.key"]

        async def read_objects():
            connections, contents = asyncio.Queue(), asyncio.Queue()

            def handle_frame(header, payload):
                if isinstance(
                    message := msgspec.msgpack.decode(header, type=control.WorkerMessage), control.RecordContent
                ):
                    contents.put_nowait((message.name, bytes(payload)))

            network = cluster.create_network(COORDINATOR)
            listener = await network.listen(cluster.get_address(COORDINATOR), connections.put_nowait)
            while (connection := await connections.get()).peer != WORKER:
                connection.close()
            connection.start(handle_frame, lambda: None)
            connection.send(msgspec.msgpack.encode(control.StoreRecord(f"{job_id}/labels-0", 99)), b"share")
            connection.send(msgspec.msgpack.encode(control.DeleteObjects(["../identity.key"])))
            for name in names:
                connection.send(msgspec.msgpack.encode(control.ReadRecord(name)))
            results = [await contents.get() for _ in names]
            connection.close()
            listener.close()
            return {name for name, content in results if content}

        readable_names = asyncio.run(asyncio.wait_for(read_objects(), 60))
        assert readable_names == {name for name in names if "/job-" in name or "/manifest-" in name}
        assert cluster.list_objects(0, job_id, "labels") == []
        assert cluster.launcher.get_processes()["workers"][0].state == "running"
        assert (cluster.directory / "workers/0/identity.key").exists()


def test_invalid_field_values_are_refused(cluster):
    job_id = cluster.create_job()
    parameters, encodings = cluster.admin.get_status(job_id).parameters, (Encoding(TOKEN, b"\xff"),)
    upload, share = BeginUpload(job_id, "other", 1, TOKEN), StoreShare(job_id, "upload", TOKEN, "0" * 44)
    invalid_parameters = [
        *(
            replace(parameters, **{field: value})
            for field in ("cluster_count", "iteration_count", "precision_bits")
            for value in (-1, 0, 2**63, 1.5, math.nan)
        ),
        *(replace(parameters, lower_bounds=bounds) for bounds in ((), (0.0,), (math.nan, 0.0), (-math.inf, 0.0))),
    ]
    cases = [
        *(
            (HOLDER_A, COORDINATOR, replace(upload, row_count=count), b"")
            for count in (-1, 0, 2**40, 2**64 - 1, math.nan)
        ),
        *((HOLDER_A, COORDINATOR, replace(upload, name=name), b"") for name in ("", "x" * 256, None)),
        *((HOLDER_A, COORDINATOR, GetJobStatus(name), b"") for name in ("", "../x", f"{job_id}/", f"{job_id}\n")),
        *((HOLDER_A, COORDINATOR, LocateResult(job_id, iteration), b"") for iteration in (-1, 0, 2**63)),
        (HOLDER_A, COORDINATOR, CommitUpload(upload, (Encoding(TOKEN, b"\xff" * 100_000),)), b""),
        *((ADMIN, COORDINATOR, CreateJob(UNKNOWN_JOB, each, None, encodings), b"") for each in invalid_parameters),
        *(
            (ADMIN, COORDINATOR, CreateJob(UNKNOWN_JOB, parameters, cutoff, encodings), b"")
            for cutoff in (math.nan, math.inf, -math.inf, -1.0, 1e300)
        ),
        *((ADMIN, COORDINATOR, ReplaceWorker(index), b"") for index in (-1, 5, 2**63)),
        *(
            (HOLDER_A, WORKER, replace(share, **{field: value}), bytes(8))
            for field in ("job_id", "kind", "key", "encoding_id")
            for value in ("", "../../identity.key", "commit", 1)
        ),
        *((HOLDER_A, WORKER, share, payload) for payload in (b"", bytes(7), b"\xff" * 8)),
        *((HOLDER_A, WORKER, ReadLabels(job_id, 1, names), b"") for names in ((), ("x",) * 257)),
    ]
    for identity, server, request, payload in cases:
        with pytest.raises(InvalidInputError):
            cluster.send_request(identity, server, request, ANY_RESPONSE, payload)
    with pytest.raises(RefusedError, match="do not hold initial center shares"):
        cluster.send_request(ADMIN, COORDINATOR, CreateJob(UNKNOWN_JOB, parameters, None, encodings), ANY_RESPONSE)
    cluster.finish_job(job_id)


def test_path_like_upload_name_cannot_address_the_upload_of_another_holder(cluster):
    job_id = cluster.create_job(holders="b")
    cluster.clients["a"].upload(job_id, ROWS["a"], name="../b/rows")
    assert [(each.holder, each.name) for each in cluster.admin.get_status(job_id).uploads] == [
        ("b", "rows"),
        ("a", "../b/rows"),
    ]
    cluster.finish_job(job_id)


@pytest.mark.parametrize(
    ("server", "kind"), [(WORKER, "workers"), (COORDINATOR, "coordinators")], ids=["worker", "coordinator"]
)
def test_malformed_frames_are_refused_in_bounded_memory(cluster, server, kind):
    process = psutil.Process(cluster.launcher.get_processes()[kind][0].pid)
    initial_bytes = process.memory_info().rss
    closing_streams = [
        FRAME_PREFIX.pack(2**32 - 1, 0),
        FRAME_PREFIX.pack(0, 2**32 - 1),
        FRAME_PREFIX.pack(MAXIMUM_HEADER_BYTES + 1, 0),
        FRAME_PREFIX.pack(0, 32 * 2**20 + 1),
        encode_frame(b"", b""),
    ]
    invalid_messages = [
        b"",
        b"\xc1",
        b"\x81\xa1x" + b"\x91" * 100_000,
        b"\xdd\xff\xff\xff\xff",
        b"\xdb\xff\xff\xff\xff",
    ]
    truncated_streams = [b"\1", FRAME_PREFIX.pack(100, 32 * 2**20) + bytes(200)]

    async def send_stream(stream):
        """Return the connection and a queue of its response headers, where None means that it closed."""
        connection, events = await cluster.connect(HOLDER_A, server), asyncio.Queue()
        connection._stream.write_plaintext(stream)  # `send` would add a valid frame prefix.
        await asyncio.get_running_loop().sock_sendall(connection._socket, connection._stream.take_ciphertext())
        connection.start(lambda header, _: events.put_nowait(header), lambda: events.put_nowait(None))
        return connection, events

    async def send_streams():
        for stream in closing_streams:
            assert await (await send_stream(stream))[1].get() is None
        for message in invalid_messages:
            connection, events = await send_stream(encode_frame(ENVELOPE.pack(0, False) + message, b""))
            assert b"InvalidInputError" in await events.get()
            connection.close()
        connections = [(await send_stream(stream))[0] for stream in truncated_streams * 16]
        await asyncio.to_thread(lambda: cluster.finish_job(cluster.create_job()))
        assert process.memory_info().rss - initial_bytes < 128 * 2**20
        for connection in connections:
            connection.close()

    asyncio.run(asyncio.wait_for(send_streams(), 300))
