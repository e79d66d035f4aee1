"""A job's life cycle on real processes."""

import asyncio
import shutil
import time
from contextlib import ExitStack, closing
from datetime import UTC, datetime, timedelta

import numpy as np
import pytest
from msgspec.structs import replace

from coded_kmeans.api.records import Manifest
from coded_kmeans.api.requests import Segment
from coded_kmeans.api.upload_requests import CommitUpload, UploadReceipt
from coded_kmeans.client.sync_client import Client
from coded_kmeans.cluster.directory import get_client_identity
from coded_kmeans.coordinator.state.catalog import format_manifest_key
from coded_kmeans.errors import CodedKMeansError, InvalidInputError, NotFoundError, RefusedError, UnavailableError
from coded_kmeans.fields.prime import PRIME
from coded_kmeans.net.interface import Identity
from coded_kmeans.net.peer_certificates import compute_identity_revocation_id
from coded_kmeans.storage.objects import ObjectStore
from coded_kmeans.worker.service import Worker
from tests.cli.support import wait_until
from tests.coordinator.support import COORDINATOR, HOLDER_A, ROWS, TIMEOUT_SECONDS, start_cluster

RESULT_KINDS = {"centers", "release", "counts", "labels", "commit"}


@pytest.fixture(scope="module")
def cluster():
    with start_cluster() as running_cluster:
        yield running_cluster


def test_cutoff_seals_the_job_and_a_retry_returns_the_receipt(cluster):
    cutoff = datetime.now(UTC) + timedelta(seconds=6)
    empty_job, job_id = cluster.create_job(holders="", cutoff=cutoff), cluster.create_job(cutoff=cutoff)
    upload, plan = cluster.begin_upload(HOLDER_A, job_id)
    late_commit = CommitUpload(upload, (cluster.store_segment(HOLDER_A, job_id, plan),))
    wait_until(lambda: "labels" in cluster.list_kinds(0, job_id))  # No request triggers the seal.
    status = cluster.admin.wait_for_job(job_id, timeout_seconds=TIMEOUT_SECONDS)
    assert status.sealed_at >= cutoff.timestamp()
    with pytest.raises(RefusedError, match="is sealed"):
        cluster.send_request(HOLDER_A, COORDINATOR, late_commit, UploadReceipt)
    assert cluster.clients["a"].upload(job_id, ROWS["a"], name="rows") == status.uploads[0]
    with pytest.raises(InvalidInputError, match="with other rows"):
        cluster.clients["a"].upload(job_id, ROWS["b"], name="rows")
    assert cluster.admin.get_status(job_id) == status
    cluster.assert_result(job_id, 2)
    assert cluster.admin.get_status(empty_job).state == "failed"


def test_interrupted_upload_skips_stored_segments(cluster):
    job_id = cluster.create_job(holders="")
    rows = np.random.default_rng(2).integers(256, size=(400_000, 2))

    def interrupt_upload(stored_row_count, _):
        if stored_row_count >= 20_000:
            raise InterruptedError

    with pytest.raises(InterruptedError):
        cluster.clients["a"].upload(job_id, rows, name="rows", on_progress=interrupt_upload)
    assert cluster.admin.get_status(job_id).row_count == 0
    progress = []
    cluster.clients["a"].upload(job_id, rows, name="rows", on_progress=lambda count, _: progress.append(count))
    assert 0 < progress[0] < len(rows)
    assert cluster.admin.get_status(job_id).row_count == len(rows)
    cluster.admin.delete_job(job_id)


def test_cancel_keeps_committed_iterations_and_retry_resumes(cluster):
    admin, job_id = cluster.admin, cluster.create_job(12)
    admin.seal_job(job_id)
    cluster.wait_for_iteration(job_id, 1)
    for _ in range(2):
        admin.cancel_job(job_id)
    status = admin.get_status(job_id)
    assert status.state == "cancelled"
    cluster.assert_result(job_id, status.committed_iteration)
    with pytest.raises(RefusedError, match="has not committed"):
        cluster.clients["a"].download(job_id, iteration=status.committed_iteration + 1)
    admin.retry_job(job_id)
    cluster.finish_job(job_id)
    with pytest.raises(RefusedError, match="succeeded"):
        admin.cancel_job(job_id)


def test_job_cancelled_before_its_seal_stays_closed(cluster):
    job_id = cluster.create_job(holders="")
    with pytest.raises(RefusedError, match="has no uploads"):
        cluster.admin.seal_job(job_id)
    cluster.admin.cancel_job(job_id)
    for action in (cluster.admin.retry_job, cluster.admin.seal_job):
        with pytest.raises(RefusedError, match="never sealed"):
            action(job_id)
    with pytest.raises(RefusedError, match="cancelled"):
        cluster.clients["a"].upload(job_id, ROWS["a"])


def test_success_releases_rows_and_delete_releases_everything(cluster):
    job_id = cluster.finish_job(cluster.create_job())
    wait_until(lambda: all(cluster.list_kinds(index, job_id) == RESULT_KINDS for index in range(4)))
    cluster.assert_result(job_id, 1)
    cluster.kill_processes("workers", 3)
    for _ in range(2):
        cluster.admin.delete_job(job_id)
    with pytest.raises(NotFoundError):
        cluster.clients["a"].download(job_id)
    wait_until(lambda: not any(cluster.list_objects(index, job_id) for index in range(3)))
    assert cluster.list_objects(3, job_id)
    cluster.start_processes()
    wait_until(lambda: not (cluster.get_data_directory(3) / job_id).exists())


class FullObjectStore(ObjectStore):
    def get_free_bytes(self):
        return 2**20


def test_creation_and_upload_are_refused_when_more_than_s_disks_are_full(cluster):
    job_id = cluster.create_job(holders="")

    async def run_with_full_workers(indexes, operation):
        """Run workers `indexes` in this process, where they report a full disk."""
        cluster.kill_processes("workers", *indexes)
        await asyncio.to_thread(wait_for_responsive_count, 4 - len(indexes))
        with ExitStack() as stack:
            for index in indexes:
                owner = f"worker {index} of cluster {cluster.config.cluster_id}"
                objects = stack.enter_context(closing(FullObjectStore(cluster.get_data_directory(index), owner)))
                network = cluster.create_network(Identity("worker", str(index)))
                # A process's exit closes its clients' connections. Here a revocation of the clients does.
                clients = [get_client_identity(name) for name in cluster.clients]
                stack.callback(network.peer_certificates.add_revocations, map(compute_identity_revocation_id, clients))
                worker = Worker(cluster.config, index, network, objects)
                stack.callback(asyncio.create_task(worker.serve(cluster.config.worker_addresses[index])).cancel)
            await asyncio.to_thread(wait_for_responsive_count, 4)
            await asyncio.to_thread(operation)

    def wait_for_responsive_count(count):
        wait_until(lambda: len(cluster.admin.get_cluster_status().responsive_workers) == count)

    def assert_refusals():
        for operation in (cluster.create_job, lambda: cluster.clients["b"].upload(job_id, ROWS["b"])):
            with pytest.raises(RefusedError, match=r"of free disk, which workers \[2, 3\] lack"):
                operation()

    try:
        asyncio.run(run_with_full_workers([3], lambda: cluster.clients["a"].upload(job_id, ROWS["a"])))
        asyncio.run(run_with_full_workers([2, 3], assert_refusals))
    finally:
        cluster.start_processes()
    cluster.finish_job(job_id, {"a": ROWS["a"]})


def test_overflow_is_refused_at_creation_and_at_upload_commit(cluster):
    with pytest.raises(InvalidInputError, match="would overflow"):
        cluster.create_job(precision_bits=30)
    job_id, row_limit = cluster.create_job(holders="", precision_bits=29), 2**29 - 1
    upload, plan = cluster.begin_upload(HOLDER_A, job_id)
    commit = CommitUpload(upload, (cluster.store_segment(HOLDER_A, job_id, plan),))

    async def add_large_upload(catalog):
        """Record another holder's upload without storing its rows."""
        segments = (Segment(f"{job_id}/rows-0", 0, row_limit - upload.row_count + 1),)
        manifest = Manifest(holder="b", name="rows", sequence=0, fingerprint="", segments=segments)
        job, revision = await catalog.read_job(job_id)
        job = replace(job, row_count=manifest.row_count, upload_count=1)
        assert await catalog.write_job(job, revision, {format_manifest_key(job_id, "b", "rows"): manifest})

    cluster.run_with_catalog(add_large_upload)
    for request in (commit, upload):
        with pytest.raises(InvalidInputError, match="cluster sums would overflow"):
            cluster.send_request(HOLDER_A, COORDINATOR, request, UploadReceipt)
    assert cluster.admin.get_status(job_id).row_count + upload.row_count == row_limit + 1
    cluster.admin.delete_job(job_id)


def test_failed_job_keeps_its_rows_and_retry_resumes_it(cluster):
    job_id = cluster.create_job()
    name = f"{job_id}/{cluster.list_objects(0, job_id, 'rows')[0]}"
    paths = [cluster.get_data_directory(index) / name for index in range(4)]
    wait_until(lambda: all(path.exists() for path in paths))
    contents = [path.read_bytes() for path in paths]
    for index, content in enumerate(contents):
        wrong_share = np.random.default_rng(index).integers(PRIME, size=(len(content) - 40) // 8, dtype=np.uint64)
        cluster.replace_object(index, name, wrong_share.tobytes())
    cluster.admin.seal_job(job_id)
    with pytest.raises(CodedKMeansError, match="failed"):
        cluster.admin.wait_for_job(job_id, timeout_seconds=TIMEOUT_SECONDS)
    status = cluster.admin.get_status(job_id)
    assert (status.state, status.committed_iteration) == ("failed", 0)
    assert "uploads: 'rows' of holder a, 'rows' of holder b." in status.reason
    assert "uploads: an upload of holder a, 'rows' of holder b." in cluster.clients["b"].get_status(job_id).reason
    for path, content in zip(paths, contents, strict=True):
        path.with_suffix(".original").write_bytes(content)
        path.with_suffix(".original").replace(path)
    cluster.admin.retry_job(job_id)
    cluster.finish_job(job_id)


def test_repair_fills_a_spare_and_an_empty_machine():
    with start_cluster(worker_count=5) as cluster:
        finished_job, open_job = cluster.finish_job(cluster.create_job()), cluster.create_job()
        wait_until(lambda: cluster.list_kinds(0, finished_job) == RESULT_KINDS)

        def is_filled(index):
            return all(
                cluster.list_objects(index, job_id) == cluster.list_objects(0, job_id)
                for job_id in (finished_job, open_job)
            )

        with pytest.raises(InvalidInputError, match="is a spare"):
            cluster.admin.replace_worker(4)
        cluster.kill_processes("workers", 1)
        for _ in range(2):
            assert cluster.admin.replace_worker(1).groups == ((0, 4, 2, 3),)
        with pytest.raises(RefusedError, match="no spare"):
            cluster.admin.replace_worker(2)
        wait_until(lambda: is_filled(4))
        cluster.kill_processes("workers", 2)
        shutil.rmtree(cluster.get_data_directory(2))
        cluster.start_processes()
        wait_until(lambda: is_filled(2))

        cluster.kill_processes("workers", 0)
        cluster.finish_job(open_job)
        cluster.assert_result(finished_job, 2)
        cluster.kill_processes("workers", 3)  # That download needed both repaired shares, and a third to check them.
        holder = Client(cluster.directory / "profiles/a.toml", timeout_seconds=10)
        with holder, pytest.raises(UnavailableError, match="2 of 4 workers succeeded and 3 are required"):
            holder.download(finished_job)


def test_retention_deletes_only_ended_jobs():
    with start_cluster(retention_seconds=1) as cluster:
        open_job, ended_job = cluster.create_job(), cluster.create_job()
        cancelled_at = time.time()
        cluster.admin.cancel_job(ended_job)
        wait_until(lambda: [status.job_id for status in cluster.admin.list_jobs()] == [open_job])
        assert time.time() >= cancelled_at + 1
        wait_until(lambda: not any(cluster.list_objects(index, ended_job) for index in range(4)))
        assert "rows" in cluster.list_kinds(0, open_job)
