import asyncio
import json
import os
import resource
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from contextlib import contextmanager

import msgspec
import numpy as np
import pytest

from coded_kmeans import (
    AsyncClient,
    Client,
    CodedKMeansError,
    InvalidInputError,
    JobSpec,
    NotFoundError,
    PermissionDeniedError,
    RefusedError,
    UnavailableError,
)
from coded_kmeans.api.objects import compute_token
from coded_kmeans.api.requests import ChangeJob
from coded_kmeans.api.upload_requests import (
    BeginUpload,
    CommitUpload,
    MissingSegments,
)
from coded_kmeans.api.worker_requests import StoreShare
from coded_kmeans.client.transfer import share_writer
from coded_kmeans.cluster.directory import initialize_cluster
from coded_kmeans.cluster.launcher import LocalCluster
from coded_kmeans.lloyd.reference import Reference
from coded_kmeans.net.interface import MAXIMUM_HEADER_BYTES
from tests.client.support import JOB_ID, SEGMENT_ROW_COUNT, create_job_spec, create_rows, pause_servers


def test_upload_waits_for_the_receipts_of_a_slow_responsive_worker(service, monkeypatch):
    has_quorum = asyncio.Event()

    async def delay_worker(role, index, request):
        if (role, index) == ("worker", 7):
            await has_quorum.wait()

    async def release_worker(writer):
        has_quorum.set()
        await wait_for_background_writes(writer)

    wait_for_background_writes = share_writer.ShareWriter.wait_for_background_writes
    monkeypatch.setattr(share_writer.ShareWriter, "wait_for_background_writes", release_worker)
    monkeypatch.setattr(share_writer, "GRACE_IDLE_SECONDS", 60)
    service.intercept_request = delay_worker
    rows, progress = create_rows(10_001), []
    receipt = service.run_client(lambda client: client.upload(JOB_ID, rows, on_progress=lambda *x: progress.append(x)))
    assert receipt.row_count == 10_001
    assert service.count_receipts() == [8] * 4
    service.assert_committed_rows(rows)
    assert progress == sorted(progress) and (progress[0], progress[-1]) == ((0, 10_001), (10_001, 10_001))


@pytest.mark.parametrize("background_window_bytes", [0, share_writer.BACKGROUND_WINDOW_BYTES])
def test_upload_does_not_wait_for_unresponsive_workers(service, monkeypatch, background_window_bytes):
    monkeypatch.setattr(share_writer, "BACKGROUND_WINDOW_BYTES", background_window_bytes)
    monkeypatch.setattr(share_writer, "GRACE_IDLE_SECONDS", 600)
    monkeypatch.setattr(share_writer, "GRACE_MAXIMUM_SECONDS", 600)
    pause_servers(service, "worker", (0, 5))
    service.responsive_workers = (1, 2, 3, 4, 6, 7)
    rows = create_rows(40_000)
    service.run_client(lambda client: asyncio.wait_for(client.upload(JOB_ID, rows), 60))
    assert service.count_receipts() == [6] * 14
    service.assert_committed_rows(rows)


def test_upload_reconnects_and_repeats_the_same_encoding(service):
    attempt_counts = Counter()

    async def drop_first_connection(role, index, request):
        if role == "worker":
            attempt_counts[index] += 1
            if attempt_counts[index] == 1:
                service.connections[role, index].close()

    service.intercept_request = drop_first_connection
    rows = create_rows(100)
    service.run_client(lambda client: client.upload(JOB_ID, rows))
    assert len(service.shares) == 1
    service.assert_committed_rows(rows)


def test_upload_repeats_a_share_after_an_internal_error_of_its_worker(service):
    failed_indexes = set()

    async def fail_first_request(role, index, request):
        if role == "worker" and index not in failed_indexes:
            failed_indexes.add(index)
            raise MemoryError

    service.intercept_request = fail_first_request
    rows = create_rows(100)
    service.run_client(lambda client: client.upload(JOB_ID, rows))
    service.assert_committed_rows(rows)


def test_upload_without_a_quorum_commits_nothing(service):
    pause_servers(service, "worker", (0, 1, 2))
    with pytest.raises(UnavailableError, match="6 are required; worker 0"):
        service.run_client(lambda client: client.upload(JOB_ID, create_rows(10)), timeout_seconds=1)
    assert not service.get_requests(CommitUpload)


def test_upload_reports_the_refusal_of_workers(service):
    async def refuse_shares(role, index, request):
        if role == "worker" and index < 3:
            raise RefusedError("the disk is full")

    service.intercept_request = refuse_shares
    with pytest.raises(RefusedError, match="the disk is full"):
        service.run_client(lambda client: client.upload(JOB_ID, create_rows(10)))


def test_upload_skips_stored_segments_and_encodes_missing_ones_again(service):
    rows = create_rows(3 * SEGMENT_ROW_COUNT)
    service.run_client(lambda client: client.upload(JOB_ID, rows))
    first_encodings = service.get_requests(CommitUpload)[0].encodings
    service.stored_encodings = {compute_token(index * SEGMENT_ROW_COUNT): first_encodings[index] for index in (0, 1)}
    service.received.clear()

    async def lose_segment(role, index, request):
        if isinstance(request, CommitUpload) and request.encodings[1] == first_encodings[1]:
            return MissingSegments((1,))
        return None

    service.intercept_request = lose_segment
    service.run_client(lambda client: client.upload(JOB_ID, rows))
    encodings = service.get_requests(CommitUpload)[-1].encodings
    assert [new.encoding_id == old.encoding_id for new, old in zip(encodings, first_encodings, strict=True)] == [
        True,
        False,
        False,
    ]
    assert len({request.encoding_id for request in service.get_requests(StoreShare)}) == 2
    service.assert_committed_rows(rows)


def test_invalid_value_in_the_last_row_sends_nothing(service, tmp_path):
    rows = create_rows(20_000)
    rows[-1, 2] = np.nan
    np.save(tmp_path / "rows.npy", rows)
    with pytest.raises(InvalidInputError, match=r"rows\.npy: row 19999, column 2"):
        service.run_client(lambda client: client.upload(JOB_ID, tmp_path / "rows.npy"))
    assert not service.get_requests(BeginUpload | StoreShare | CommitUpload)


@pytest.mark.parametrize("change", ["value", "append", "truncate"])
def test_file_that_changes_between_passes_is_not_committed(service, tmp_path, change):
    rows, path = create_rows(2 * 8192), tmp_path / "rows.npy"
    np.save(path, rows)
    changed_rows = {"value": -rows, "append": np.vstack([rows, rows[:1]]), "truncate": rows[:8192]}[change]

    async def change_file(role, index, request):
        if isinstance(request, BeginUpload):
            np.save(path, changed_rows)

    service.intercept_request = change_file
    with pytest.raises(InvalidInputError, match="changed during the upload"):
        service.run_client(lambda client: client.upload(JOB_ID, path))
    assert not service.get_requests(CommitUpload)
    assert change != "value" or not service.shares  # A later upload of the original rows would reuse such shares.


def test_default_array_name_and_fingerprint_depend_on_rows_job_and_key(service):
    def begin_upload(job_id, rows, key):
        service.run_client(lambda client: client.upload(job_id, rows), fingerprint_key=key)
        return service.get_requests(BeginUpload)[-1]

    rows = create_rows(10)
    original = begin_upload(JOB_ID, rows, b"key")
    assert begin_upload(JOB_ID, np.asfortranarray(rows), b"key") == original
    for arguments in ((JOB_ID, rows[::-1], b"key"), ("f" * 16, rows, b"key"), (JOB_ID, rows, b"other key")):
        other = begin_upload(*arguments)
        assert other.name != original.name and other.fingerprint != original.fingerprint


def test_unanswered_commit_is_an_unknown_outcome(service):
    async def ignore_commit(role, index, request):
        if isinstance(request, CommitUpload):
            await asyncio.Event().wait()

    service.intercept_request = ignore_commit
    with pytest.raises(UnavailableError, match=r"CommitUpload .* outcome is unknown"):
        service.run_client(lambda client: client.upload(JOB_ID, create_rows(10)), timeout_seconds=2)


def test_timeout_names_a_cause_that_all_coordinators_report_once(service):
    async def refuse_commit(role, index, request):
        if isinstance(request, CommitUpload):
            raise UnavailableError("common cause")

    service.intercept_request = refuse_commit
    with pytest.raises(UnavailableError, match=r"outcome is unknown: common cause$"):
        service.run_client(lambda client: client.upload(JOB_ID, create_rows(10)), timeout_seconds=2)


def test_refused_repetition_of_an_unanswered_change_is_an_unknown_outcome(service):
    async def lose_first_response(role, index, request):
        if not isinstance(request, ChangeJob):
            return
        if len(service.get_requests(ChangeJob)) > 1:
            raise RefusedError("the job is not in state failed")
        service.connections[role, index].close()

    service.intercept_request = lose_first_response
    with pytest.raises(UnavailableError, match="unknown"):
        service.run_client(lambda client: client.retry_job(JOB_ID))
    with pytest.raises(RefusedError):
        service.run_client(lambda client: client.retry_job(JOB_ID))


def test_calls_fail_over_from_a_paused_coordinator_and_prefer_its_successor(service):
    async def get_status_twice(client):
        return [await client.get_status(JOB_ID) for _ in range(2)]

    pause_servers(service, "coordinator", (0,))
    assert service.run_client(get_status_twice) == [service.status] * 2
    assert len(service.received) <= 3


def test_wait_for_job_outlasts_an_outage_and_reports_the_failure_reason(service):
    statuses = []

    async def simulate_outage(role, index, request):
        if 1 < len(service.received) < 40:
            raise UnavailableError("no metadata quorum")
        if statuses:
            return msgspec.structs.replace(service.status, state="failed", reason="the disk is full")
        return None

    service.intercept_request = simulate_outage
    with pytest.raises(CodedKMeansError, match="failed: the disk is full"):
        service.run_client(lambda client: client.wait_for_job(JOB_ID, on_status=statuses.append), timeout_seconds=1)
    assert [status.state for status in statuses] == ["open", "failed"]


def test_stopped_cluster_is_reported_before_the_timeout(service):
    start_time = time.monotonic()
    with (
        Client(service.directory / "profiles" / "a.toml", timeout_seconds=600) as client,
        pytest.raises(UnavailableError, match="check that the cluster is running"),
    ):
        client.wait_for_job(JOB_ID)
    assert time.monotonic() - start_time < 30


def test_invalid_arguments_are_refused_without_a_connection(service):
    with Client(service.directory / "profiles" / "a.toml") as client:
        for job_id in ("", "../x", JOB_ID.upper(), JOB_ID + "\n", "\udcff", None):
            with pytest.raises(InvalidInputError, match="invalid job id"):
                client.get_status(job_id)
        for name in ("", "x" * 256, "\udcff"):
            with pytest.raises(InvalidInputError, match="invalid upload name"):
                client.upload(JOB_ID, create_rows(1), name=name)
        for iteration in (-1, 2**64, 1.0):
            with pytest.raises(InvalidInputError, match="iteration must be an integer"):
                client.download(JOB_ID, iteration=iteration)
    with pytest.raises(CodedKMeansError, match="closed"):
        client.list_jobs()


def test_client_raises_the_soft_open_file_limit(service):
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (512, limits[1]))
    try:
        Client(service.directory / "profiles" / "a.toml").close()
        assert resource.getrlimit(resource.RLIMIT_NOFILE)[0] == 512 + 10
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)


def test_package_import_does_not_import_the_client():
    script = "import sys, coded_kmeans; assert not any('client' in m for m in sys.modules if 'coded_kmeans' in m)"
    subprocess.run([sys.executable, "-c", script], check=True)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Two groups of 6 worker processes (Q = 5, D = 2) and two coordinator processes."""
    directory = tmp_path_factory.mktemp("cluster")
    initialize_cluster(
        directory,
        worker_count=12,
        privacy_threshold=1,
        fault_threshold=1,
        holders=["a", "b"],
        group_size=6,
        coordinator_count=2,
    )
    local_cluster = LocalCluster(directory)
    try:
        local_cluster.start(detach=False)
        yield local_cluster
    finally:
        local_cluster.stop()


@pytest.fixture
def clients(cluster):
    with (
        Client(cluster.directory / "profiles" / "admin.toml") as admin,
        Client(cluster.directory / "profiles" / "a.toml") as holder,
        Client(cluster.directory / "profiles" / "b.toml") as other_holder,
    ):
        yield admin, holder, other_holder


@contextmanager
def pause_processes(cluster, kind, indexes):
    pids = [process.pid for process in cluster.get_processes()[kind] if process.index in indexes]
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def assert_matches_reference(result, job, rows):
    reference = Reference(job.parameters, job.initial_centers)
    for _ in range(result.iteration):
        reference.run_iteration([rows])
    np.testing.assert_array_equal(result.quantized_centers, reference.quantized_centers)
    np.testing.assert_array_equal(result.cluster_centers_, reference.centers)
    np.testing.assert_array_equal(result.labels_, reference.assign(rows))


def test_job_lifecycle_on_real_processes(clients, tmp_path):
    admin, holder, other_holder = clients
    job, rows = create_job_spec(), create_rows(210_008)
    np.save(tmp_path / "z.npy", rows[:210_001])
    job_id = admin.create_job(job)
    receipt = holder.upload(job_id, tmp_path / "z.npy")
    array_receipt = holder.upload(job_id, rows[210_001:])
    assert holder.upload(job_id, rows[210_001:]) == array_receipt
    with pytest.raises(RefusedError):
        holder.download(job_id)
    admin.seal_job(job_id)
    assert holder.upload(job_id, tmp_path / "z.npy") == receipt
    with pytest.raises(RefusedError):
        other_holder.upload(job_id, rows[:1])
    assert holder.wait_for_job(job_id).row_count == len(rows)

    assert_matches_reference(holder.download(job_id, iteration=1), job, rows)
    result = holder.download(job_id)
    assert_matches_reference(result, job, rows)
    np.testing.assert_array_equal(result.labels_by_upload["z.npy"], result.labels_[:210_001])
    with pytest.raises(RefusedError, match="has no upload"):
        other_holder.download(job_id)

    output_directory = tmp_path / "output"
    result.save(output_directory)
    dtypes = {path.name: np.load(path).dtype for path in output_directory.iterdir() if path.suffix != ".json"}
    assert dtypes == {"centers.npy": np.float64, "quantized_centers.npy": np.int64, "labels.npy": np.int32}
    status = admin.get_status(job_id)
    assert json.loads((output_directory / "result.json").read_text()) == {
        "format_version": 3,
        "job_name": None,
        "job_date": time.strftime("%Y-%m-%d", time.gmtime(status.created_at)),
        **{key: getattr(status, key) for key in ("cutoff", "created_at", "sealed_at", "ended_at")},
        "withheld_clusters": [],
        "duplicate_clusters": [],
        "transforms": [],
        "job_id": job_id,
        "job_state": "succeeded",
        "column_digest": None,
        "has_label_table": False,
        "parameters": json.loads(msgspec.json.encode(job.parameters)),
        "feature_names": [],
        "iteration": 2,
        "is_final": True,
        "uploads": [{"name": "z.npy", "row_count": 210_001}, {"name": array_receipt.name, "row_count": 7}],
    }

    assert job_id in [status.job_id for status in admin.list_jobs()]
    assert any(task.kind == "assign" for task in admin.list_tasks(job_id))
    assert list(admin.get_worker_metrics()) == list(range(12))
    with pytest.raises(PermissionDeniedError):
        holder.delete_job(job_id)
    admin.delete_job(job_id)
    with pytest.raises(NotFoundError):
        holder.get_status(job_id)


@pytest.mark.slow
@pytest.mark.parametrize("cluster_count", [1, 5])
def test_job_with_paused_processes(cluster, clients, cluster_count):
    admin, holder, _ = clients
    job, rows = create_job_spec(cluster_count), create_rows(1001)
    with pause_processes(cluster, "workers", (0, 6)), pause_processes(cluster, "coordinators", (0,)):
        job_id = admin.create_job(job)
        holder.upload(job_id, rows)
        admin.seal_job(job_id)
        holder.wait_for_job(job_id)
        assert_matches_reference(holder.download(job_id), job, rows)


@pytest.mark.slow
def test_names_and_the_job_list_work_beyond_one_frame(clients):
    admin, holder, _ = clients
    feature_names = [f"transaction_feature_number_{index:04}" for index in range(4096)]
    options = {"lower_bounds": 0, "upper_bounds": 1, "iteration_count": 1, "precision_bits": 4, "name": "wide"}
    job = JobSpec.create(initial_centers=np.zeros((1, 4096)), feature_names=feature_names, **options)
    job_ids = []
    for _ in range(85):
        job_ids.append(admin.create_job(job))
        admin.cancel_job(job_ids[-1])  # Frees the name.
    statuses = holder.list_jobs()
    assert len(msgspec.msgpack.encode(statuses)) > MAXIMUM_HEADER_BYTES
    assert [status.job_id for status in statuses if status.name == "wide"] == job_ids
    assert holder.get_status("wide").job_id == holder.get_status("latest").job_id == job_ids[-1]
    with pytest.raises(InvalidInputError, match=r"is ambiguous.* and 81 more"):
        admin.delete_job("wide")
    for job_id in job_ids:
        admin.delete_job(job_id)
    with pytest.raises(NotFoundError, match="'wide'"):
        holder.get_status("wide")


def test_asynchronous_client_loads_a_profile_and_reports_the_coordinators_certificate(cluster):
    async def get_cluster_status():
        async with AsyncClient.load_profile(cluster.directory / "profiles" / "a.toml") as client:
            return await client.get_cluster_status()

    assert {name.split()[0] for name in asyncio.run(get_cluster_status()).certificate_expiry_times} == {"coordinator"}


def test_synchronous_client_inside_an_event_loop_runs_callbacks_on_the_calling_thread(clients):
    admin, holder, _ = clients
    callback_threads = []

    def cancel_job(status):
        callback_threads.append(threading.current_thread())
        if status.state == "open":
            admin.cancel_job(status.job_id)

    async def wait_for_job():
        holder.wait_for_job(admin.create_job(create_job_spec()), on_status=cancel_job)

    with pytest.raises(CodedKMeansError, match="cancelled"):
        asyncio.run(wait_for_job())
    assert callback_threads == [threading.current_thread()] * 2


def test_wait_for_job_ends_on_timeout_and_on_keyboard_interrupt(clients):
    admin, _, _ = clients
    job_id = admin.create_job(create_job_spec())
    with pytest.raises(UnavailableError, match=r"did not end within 0\.5 seconds"):
        admin.wait_for_job(job_id, timeout_seconds=0.5)
    previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        with pytest.raises(KeyboardInterrupt):
            admin.wait_for_job(job_id, on_status=lambda _: signal.raise_signal(signal.SIGINT))
    finally:
        signal.signal(signal.SIGINT, previous_handler)
    assert admin.get_status(job_id).state == "open"
