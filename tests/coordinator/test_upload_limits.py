"""Duplicate rows, unfinished uploads and the limits on one holder."""

import asyncio
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from coded_kmeans.api.records import Manifest
from coded_kmeans.api.requests import Segment
from coded_kmeans.api.upload_requests import BeginUpload, ListUploads, UploadList
from coded_kmeans.api.worker_requests import StoreShare
from coded_kmeans.coordinator.handlers.admission import MAXIMUM_UNFINISHED_COUNT, allocate_segments, check_admission
from coded_kmeans.coordinator.state.progress import JobProgress
from coded_kmeans.coordinator.state.uploads.storage_checks import RESERVED_DISK_BYTES
from coded_kmeans.errors import InvalidInputError, RefusedError, UnavailableError
from coded_kmeans.worker.requests import RequestHandler
from coded_kmeans.worker.shares import ShareStore
from tests.cli.support import wait_until
from tests.coordinator.support import COORDINATOR, HOLDER_A, HOLDER_B, ROWS, start_cluster
from tests.coordinator.test_view import CLUSTER, JOB
from tests.simulation.disk import SimulatedDisk


@pytest.fixture(scope="module")
def cluster():
    with start_cluster() as running_cluster:
        yield running_cluster


def list_unfinished(cluster, holder, job_id):
    response, _ = cluster.send_request(holder, COORDINATOR, ListUploads(job_id), UploadList)
    return [(each.name, each.state) for each in response.unfinished]


def test_same_rows_under_a_second_name_count_twice_only_on_request(cluster):
    job_id, holder = cluster.create_job(1, holders="a"), cluster.clients["a"]
    with pytest.raises(InvalidInputError, match="upload 'copy' has the same rows as upload 'rows'"):
        holder.upload(job_id, ROWS["a"][::-1], name="copy")
    cluster.clients["b"].upload(job_id, ROWS["a"], name="copy")
    receipt = holder.upload(job_id, ROWS["a"], name="copy", allow_duplicate=True)
    assert holder.upload(job_id, ROWS["a"], name="copy") == receipt
    for name in ("rows", "copy"):
        holder.withdraw_upload(job_id, name)
    holder.upload(job_id, ROWS["a"], name="third")
    cluster.finish_job(job_id, {"a": ROWS["a"], "b": ROWS["a"]})


def test_content_digest_links_neither_holders_nor_jobs(cluster):
    job_ids = [cluster.create_job(holders="a") for _ in range(2)]
    cluster.clients["b"].upload(job_ids[0], ROWS["a"], name="rows")
    manifests = [
        manifest
        for job_id in job_ids
        for manifest in cluster.run_with_catalog(lambda catalog, job_id=job_id: catalog.read_manifests(job_id))
    ]
    assert len({manifest.content_digest for manifest in manifests}) == len(manifests) == 3


def test_interrupted_uploads_are_listed_and_their_shares_are_released(cluster):
    job_id, holder = cluster.create_job(holders=""), cluster.clients["a"]

    def interrupt_upload(stored_row_count, _):
        if stored_row_count:
            raise InterruptedError

    def list_staging_ids():
        return {name.split("-")[3][:16] for index in range(4) for name in cluster.list_objects(index, job_id, "upload")}

    for seed in range(3):
        with pytest.raises(InterruptedError):
            rows = np.random.default_rng(seed).integers(256, size=(50_000, 2))
            holder.upload(job_id, rows, name="rows", on_progress=interrupt_upload)
    assert list_unfinished(cluster, HOLDER_A, job_id) == [("rows", "storing")]
    assert list_unfinished(cluster, HOLDER_B, job_id) == []
    wait_until(lambda: len(list_staging_ids()) == 1)
    holder.withdraw_upload(job_id, "rows")
    assert list_unfinished(cluster, HOLDER_A, job_id) == []
    wait_until(lambda: not list_staging_ids())


def test_unfinished_uploads_of_one_holder_are_limited(cluster):
    job_id = cluster.create_job(holders="")
    for index in range(MAXIMUM_UNFINISHED_COUNT):
        cluster.begin_upload(HOLDER_A, job_id, name=str(index))
    with pytest.raises(InvalidInputError, match="limit of 64 unfinished uploads"):
        cluster.begin_upload(HOLDER_A, job_id)
    cluster.clients["b"].upload(job_id, ROWS["b"])
    cluster.admin.delete_job(job_id)


def create_progress(holders, row_count=1):
    segments = (Segment("", 0, row_count),)
    manifests = tuple(
        Manifest(holder=holder, name=str(index), sequence=index, fingerprint="", segments=segments)
        for index, holder in enumerate(holders)
    )
    return JobProgress(CLUSTER, replace(JOB, segment_row_count=2**20), 1, manifests, (), {})


def test_holders_at_their_upload_limit_do_not_lock_out_another():
    upload, holders = BeginUpload(JOB.job_id, "next", 1, ""), []
    for index, limit in enumerate([4096 >> shift for shift in range(13)] + [1, 1]):
        holders += [str(index)] * limit
        check_admission(create_progress(holders[:-1]), str(index), upload)
        with pytest.raises(InvalidInputError, match=f"its limit of {limit} uploads"):
            check_admission(create_progress(holders), str(index), upload)


def test_holder_whose_rows_exceed_the_free_disk_is_refused_and_another_is_not():
    progress = create_progress(["a"], row_count=2**24)
    context = mock.Mock(cluster=CLUSTER, **{"view.jobs": {JOB.job_id: progress}})
    context.get_members.return_value = range(CLUSTER.group_size)
    free_bytes = RESERVED_DISK_BYTES + progress.layout.count_segment_bytes(2**24)
    context.registry.links = {index: mock.Mock(**{"heartbeat.free_bytes": free_bytes}) for index in range(7)}
    context.cluster = replace(CLUSTER, group_count=1)
    assert allocate_segments(context, progress, "b", 100) == ((0, 100),)
    with pytest.raises(RefusedError, match="one holder's rows"):
        allocate_segments(context, progress, "a", 100)


def test_worker_keeps_half_of_its_disk_from_one_holder_across_a_restart():
    disk, payload = SimulatedDisk(lambda *_: None), bytes(1024)
    disk.get_free_bytes = lambda: 20 * len(payload) - sum(map(len, disk.objects.values()))

    async def count_stored_shares(holder, first_key):
        handler = RequestHandler(CLUSTER, ShareStore(disk, lambda _: None), {}, int)
        requests = [StoreShare("0" * 16, "upload", f"{first_key + index:032x}", "0" * 44) for index in range(30)]
        calls = [handler.handle_request(holder, request, payload) for request in requests]
        outcomes = await asyncio.gather(*calls, return_exceptions=True)
        errors = [each for each in outcomes if isinstance(each, Exception)]
        assert all(isinstance(each, UnavailableError) and "has reached its limit" in str(each) for each in errors)
        return len(outcomes) - len(errors)

    assert asyncio.run(count_stored_shares(HOLDER_A, 0)) == 10
    assert asyncio.run(count_stored_shares(HOLDER_A, 100)) == 0
    assert asyncio.run(count_stored_shares(HOLDER_B, 0)) == 5
