"""Duplicate rows, unfinished uploads and the limits on one holder."""

import asyncio
import dataclasses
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
from coded_kmeans.coordinator.state.uploads.staging import Staging, Validation
from coded_kmeans.coordinator.state.uploads.storage_checks import RESERVED_DISK_BYTES
from coded_kmeans.errors import InvalidInputError, RefusedError, UnavailableError
from coded_kmeans.worker.requests import RequestHandler
from coded_kmeans.worker.shares import ShareStore
from tests.cli.support import wait_until
from tests.coordinator.support import COORDINATOR, HOLDER_A, HOLDER_B, ROWS, start_cluster
from tests.coordinator.test_view import CLUSTER, JOB
from tests.simulation.disk import SimulatedDisk

BLOCK_ROW_COUNT = CLUSTER.group.block_row_count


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


def create_wide_progress(job_id, row_count, **changes):
    """Each block is one batch, whose totals are much larger than its rows."""
    parameters = replace(JOB.parameters, cluster_count=1024, lower_bounds=(0,) * 64, upper_bounds=(1,) * 64)
    job = replace(JOB, job_id=job_id, parameters=parameters, segment_row_count=BLOCK_ROW_COUNT, **changes)
    job = replace(job, initial_centers=("centers",))
    return dataclasses.replace(create_progress(["a"] if row_count else [], row_count), job=job)


def create_context(jobs, free_bytes):
    context = mock.Mock(cluster=replace(CLUSTER, group_count=1))
    context.view.jobs = {each.job.job_id: each for each in jobs}
    context.registry.staged_names = {}
    context.get_members.return_value = range(CLUSTER.group_size)
    heartbeat = mock.Mock(free_bytes=RESERVED_DISK_BYTES + free_bytes)
    context.registry.links = {index: mock.Mock(heartbeat=heartbeat) for index in range(CLUSTER.group_size)}
    return context


@pytest.mark.parametrize(("job_id", "state"), [("0", "open"), ("1", "open"), ("1", "running"), ("1", "cancelled")])
def test_disk_check_counts_the_results_of_earlier_uploads(job_id, state):
    changes = {"state": state, "sealed_at": None if state == "open" else 1.0}
    jobs = [create_wide_progress("0", 0), create_wide_progress(job_id, 100 * BLOCK_ROW_COUNT, **changes)]
    context = create_context(jobs, 150 * jobs[0].layout.get_format("totals").byte_count)
    assert allocate_segments(context, context.view.jobs["0"], "b", 30 * BLOCK_ROW_COUNT)
    with pytest.raises(RefusedError, match="MiB for earlier uploads"):
        allocate_segments(context, context.view.jobs["0"], "b", 60 * BLOCK_ROW_COUNT)


def test_disk_check_ignores_succeeded_and_empty_jobs():
    jobs = [create_wide_progress(str(index), 0) for index in range(50)]
    jobs.append(create_wide_progress("50", 100 * BLOCK_ROW_COUNT, state="succeeded"))
    context = create_context(jobs, 150 * jobs[0].layout.get_format("totals").byte_count)
    assert allocate_segments(context, jobs[0], "b", 100 * BLOCK_ROW_COUNT)


def test_disk_check_counts_an_unfinished_upload_unless_it_is_replaced():
    row_count = 100 * BLOCK_ROW_COUNT
    upload, segments = BeginUpload("0", "rows", row_count, ""), ((0, BLOCK_ROW_COUNT),) * 100
    staging = Staging(staging_id="0", holder="a", upload=upload, version=0, created_revision=1, segments=segments)
    progress = dataclasses.replace(create_wide_progress("0", 0), stagings=(staging,))
    context = create_context([progress], 150 * progress.layout.get_format("totals").byte_count)
    assert allocate_segments(context, progress, "a", row_count, "rows")
    with pytest.raises(RefusedError, match="MiB for earlier uploads"):
        allocate_segments(context, progress, "b", row_count, "rows")


def test_disk_check_ignores_a_cancelled_job_that_cannot_be_retried():
    jobs = [create_wide_progress("0", 0), create_wide_progress("1", 100 * BLOCK_ROW_COUNT, state="cancelled")]
    context = create_context(jobs, 150 * jobs[0].layout.get_format("totals").byte_count)
    assert allocate_segments(context, jobs[0], "b", 100 * BLOCK_ROW_COUNT)


def test_disk_check_omits_the_validated_segments_of_an_unfinished_upload():
    row_count, validations = 2**22, (Validation(7, (0,)), Validation(8, (1,)))
    staging = Staging(
        staging_id="0",
        holder="a",
        upload=BeginUpload("0", "rows", 2 * row_count, ""),
        version=0,
        created_revision=1,
        segments=((0, row_count),) * 2,
        state="validating",
        validations=validations,
    )
    job = replace(JOB, segment_row_count=row_count, batch_block_limit=row_count)
    progress = dataclasses.replace(create_progress([]), job=job, stagings=(staging,))
    free_bytes = 3 * progress.layout.count_segment_bytes(row_count) // 2
    with pytest.raises(RefusedError, match="MiB for earlier uploads"):
        allocate_segments(create_context([progress], free_bytes), progress, "b", 1)
    progress = dataclasses.replace(progress, results={staging.get_task_key(validations[0]): mock.Mock()})
    assert allocate_segments(create_context([progress], free_bytes), progress, "b", 1)


def test_disk_check_counts_the_staged_shares_that_have_not_arrived():
    row_count = 2**22
    upload, segments = BeginUpload("0", "rows", row_count, ""), ((0, row_count),)
    staging = Staging(staging_id="0" * 16, holder="a", upload=upload, version=0, created_revision=1, segments=segments)
    job = replace(JOB, segment_row_count=row_count, batch_block_limit=row_count)
    progress = dataclasses.replace(create_progress([]), job=job, stagings=(staging,))
    context = create_context([progress], 3 * progress.layout.count_segment_bytes(row_count) // 2)
    with pytest.raises(RefusedError, match="MiB for earlier uploads"):
        allocate_segments(context, progress, "b", 1)
    name = staging.format_staged_name(progress.layout, 0, "0" * 44)
    context.registry.staged_names = context.registry.location_bitmaps = {name: 2**CLUSTER.group_size - 1}
    assert allocate_segments(context, progress, "b", 1)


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


def test_disk_check_counts_a_failed_job_only_if_it_has_enough_holders():
    job = create_wide_progress("0", 0)
    row_count, free_bytes = 100 * BLOCK_ROW_COUNT, 150 * job.layout.get_format("totals").byte_count
    failed = create_wide_progress("1", row_count, state="failed", minimum_holder_count=2)
    assert allocate_segments(create_context([job, failed], free_bytes), job, "b", row_count)
    sealable = create_wide_progress("1", row_count, state="failed", required_holders=("c",))
    with pytest.raises(RefusedError, match="MiB for earlier uploads"):
        allocate_segments(create_context([job, sealable], free_bytes), job, "b", row_count)


def test_disk_check_counts_an_upload_of_the_same_transaction():
    job = create_wide_progress("0", 0)
    context = create_context([job], 150 * job.layout.get_format("totals").byte_count)
    upload = BeginUpload("0", "rows", 100 * BLOCK_ROW_COUNT, "")
    segments = allocate_segments(context, job, "a", upload.row_count)
    staging = Staging(staging_id="0", holder="a", upload=upload, version=0, created_revision=1, segments=segments)
    with pytest.raises(RefusedError, match="MiB for earlier uploads"):
        allocate_segments(context, dataclasses.replace(job, stagings=(staging,)), "b", upload.row_count)


def test_disk_check_counts_the_validating_upload_of_a_cancelled_closed_job():
    row_count = 100 * BLOCK_ROW_COUNT
    upload, segments = BeginUpload("1", "rows", row_count, ""), ((0, BLOCK_ROW_COUNT),) * 100
    staging = Staging(
        staging_id="0", holder="a", upload=upload, version=0, created_revision=1, segments=segments, state="validating"
    )
    job, cancelled = create_wide_progress("0", 0), create_wide_progress("1", 0, state="cancelled", is_closed=True)
    jobs = [job, dataclasses.replace(cancelled, stagings=(staging,))]
    context = create_context(jobs, 150 * job.layout.get_format("totals").byte_count)
    assert allocate_segments(context, job, "b", 30 * BLOCK_ROW_COUNT)
    with pytest.raises(RefusedError, match="MiB for earlier uploads"):
        allocate_segments(context, job, "b", row_count)
