"""The creation of a job. At most one job with a name accepts uploads."""

import asyncio
import contextlib
import math
from collections.abc import Awaitable, Callable
from typing import TypeAlias

from msgspec.structs import replace

from coded_kmeans.api.messages import Revision
from coded_kmeans.api.objects import format_uploaded_name
from coded_kmeans.api.records import JobRecord
from coded_kmeans.api.requests import INITIAL_CENTERS_KEY, CreateJob
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.masks.next_jobs import measure_earlier_preparation
from coded_kmeans.coordinator.reconfiguration.publication import check_no_target
from coded_kmeans.coordinator.state.audit import Records, create_entry
from coded_kmeans.coordinator.state.catalog import (
    CREATION_KEY,
    JOB_PREFIX,
    REPORTED_PREFIX,
    TOMBSTONE_PREFIX,
)
from coded_kmeans.coordinator.state.lifecycle import check_new_cutoff, read_current_job
from coded_kmeans.coordinator.state.request_fences import format_name_fence_key, read_request_fence
from coded_kmeans.coordinator.state.uploads.storage_checks import (
    check_free_disk,
    find_missing_objects,
    has_receipt_quorum,
)
from coded_kmeans.coordinator.state.warm_start import plan_warm_start
from coded_kmeans.errors import (
    InvalidInputError,
    NotFoundError,
    RefusedError,
    ShapeReplacedError,
    StaleRequestError,
    UnavailableError,
)
from coded_kmeans.lloyd.layout import ShareLayout
from coded_kmeans.lloyd.limits import check_job_limits
from coded_kmeans.lloyd.parameters import SEEDING_VERSION
from coded_kmeans.net.interface import Identity
from coded_kmeans.net.peer_certificates import compute_identity_revocation_id
from coded_kmeans.planning.mask_choice import Resources, prefers_leader_masks
from coded_kmeans.planning.masks import choose_masked_block_limit, plan_masks
from coded_kmeans.planning.sizing import choose_batch_block_limit, choose_segment_block_count, count_disk_bytes
from coded_kmeans.planning.start_memory import check_start_memory
from coded_kmeans.planning.uplinks import find_worker_rate, limit_lane_count

NameConfirmation: TypeAlias = Callable[[str, str], Awaitable[None]]
"""As `Confirmation.confirm_name_usage`."""
MINIMUM_MASKED_SCORE_COUNT = 100_000
"""Rows times clusters. Masks would save a smaller pass only a few MB per worker, so they are not its default."""


async def create_job(
    context: Context, creator: Identity, request: CreateJob, confirm_name: NameConfirmation | None = None
) -> None:
    """A refusal writes a tombstone. It releases the initial centers, and keeps a delayed request from succeeding."""
    catalog, key, tombstone_key = context.catalog, JOB_PREFIX + request.job_id, TOMBSTONE_PREFIX + request.job_id
    if request.job_id in context.view.stored_jobs:
        return
    try:
        await insert_job(
            context, creator, await _build_record(context, creator, request), request.revision, confirm_name
        )
    except StaleRequestError:
        raise
    except (InvalidInputError, RefusedError):
        await catalog.write({key: 0, tombstone_key: 0}, {tombstone_key: context.get_time()})
        if not await catalog.store.get(key):  # Otherwise a duplicate of this request has succeeded.
            raise


def _check_required_holders(context: Context, required_holders: tuple[str, ...]) -> None:
    revocation_ids = set(context.view.revocation_ids)
    if removed := [
        name for name in required_holders if compute_identity_revocation_id(Identity("holder", name)) in revocation_ids
    ]:
        raise InvalidInputError(f"required_holders: these holders were removed and cannot upload: {', '.join(removed)}")


def _choose_expected_row_count(context: Context, request: CreateJob) -> int | None:
    """Return the requested `expected_row_count`, or else the `row_count` of the newest sealed job of that name."""
    if request.parameters.expected_row_count is not None or not request.name:
        return request.parameters.expected_row_count
    jobs = [progress.job for progress in context.view.stored_jobs.values()]
    sealed_jobs = [job for job in jobs if job.name == request.name and job.sealed_at is not None]
    row_count = max(sealed_jobs, key=lambda job: job.order_key).row_count if sealed_jobs else 0
    return row_count if row_count * request.parameters.cluster_count >= MINIMUM_MASKED_SCORE_COUNT else None


def _choose_order_time(context: Context) -> float:
    """Names follow the order of these times, so a new job's exceeds any that a fast clock has stamped."""
    latest_time = max((progress.job.order_key[0] for progress in context.view.stored_jobs.values()), default=0.0)
    return latest_time + 0.001


async def _build_record(context: Context, creator: Identity, request: CreateJob) -> JobRecord:
    cluster, job_id, parameters = context.get_budgeted_cluster(), request.job_id, request.parameters
    check_no_target(context)
    if request.initial_centers and request.shape_number != cluster.shape_number:
        raise ShapeReplacedError(f"the initial centers are of shape {request.shape_number}, not {cluster.shape_number}")
    _check_required_holders(context, request.required_holders)
    check_job_limits(parameters, cluster.group, row_count=1)
    parameters = replace(parameters, expected_row_count=_choose_expected_row_count(context, request))
    layout = ShareLayout(cluster.group, parameters)
    if request.cutoff is not None:
        check_new_cutoff(context, request.cutoff)
    encodings = request.initial_centers
    if encodings and request.initial_centers_from_job is not None:
        raise InvalidInputError("initial_centers_from_job excludes stored initial_centers")
    if parameters.seeding_version != SEEDING_VERSION:
        raise InvalidInputError(f"seeding_version must be {SEEDING_VERSION}, got {parameters.seeding_version}")
    warm_start = await plan_warm_start(context, request)
    if len(encodings) not in (0, cluster.group_count) or not all(
        has_receipt_quorum(cluster, each) for each in encodings
    ):
        raise InvalidInputError(
            f"the initial centers need a quorum of receipts in each of {cluster.group_count} groups"
        )
    for group_index in range(cluster.group_count):
        check_free_disk(context, group_index, count_disk_bytes(layout, block_count=0, batch_count=1))
    byte_count = layout.get_format("centers").byte_count
    names = tuple(
        format_uploaded_name(job_id, "centers", creator, INITIAL_CENTERS_KEY, byte_count, each.encoding_id)
        for each in encodings
    )
    if missing := await find_missing_objects(
        context, [(index, names[index], each) for index, each in enumerate(encodings)]
    ):
        await _check_name(context, job_id, request.name)  # An earlier refusal of this request releases the centers.
        registry = context.registry
        lacking_bitmaps = (
            registry.get_responsive_bitmap(context.get_members(index)) & ~registry.location_bitmaps.get(names[index], 0)
            for index in missing
        )
        if all(bitmap.bit_count() <= cluster.fault_threshold for bitmap in lacking_bitmaps):
            raise UnavailableError(f"too few workers of groups {missing} are responsive to confirm the initial centers")
        raise RefusedError(f"groups {missing} do not hold initial center shares of {byte_count} bytes on a quorum")
    bytes_per_second = find_worker_rate(cluster, list(map(context.get_members, range(cluster.group_count))))
    preparation_seconds = math.inf if request.cutoff is None else max(request.cutoff - context.get_time(), 0)
    preparation_seconds += measure_earlier_preparation(context, request.name)
    resources = Resources(bytes_per_second, context.count_lanes(), preparation_seconds)
    lane_count = limit_lane_count(resources.lane_count, bytes_per_second)
    batch_block_limit = await asyncio.to_thread(choose_batch_block_limit, cluster, parameters, lane_count)
    if not encodings:
        await asyncio.to_thread(check_start_memory, cluster, parameters, batch_block_limit, warm_start is not None)
    segment_block_count = await asyncio.to_thread(choose_segment_block_count, layout, batch_block_limit)
    sizes = batch_block_limit, segment_block_count, lane_count
    uses_leader_masks = await asyncio.to_thread(
        prefers_leader_masks, cluster, ShareLayout(cluster.group, parameters), *sizes, resources
    )
    if uses_leader_masks and (plan := plan_masks(cluster, layout, *sizes, uses_leader_masks)):
        segment_block_count = plan.segment_block_count
    masked_block_limit = await asyncio.to_thread(
        choose_masked_block_limit, cluster, layout, batch_block_limit, lane_count
    )
    return JobRecord(
        job_id=job_id,
        parameters=parameters,
        initial_centers=names,
        warm_start=warm_start,
        column_digest=request.column_digest,
        segment_row_count=segment_block_count * cluster.group.block_row_count,
        batch_block_limit=batch_block_limit,
        lane_count=lane_count,
        masked_block_limit=masked_block_limit,
        uses_leader_masks=uses_leader_masks,
        cutoff=request.cutoff,
        created_at=context.get_time(),
        order_time=_choose_order_time(context),
        name=request.name,
        required_holders=request.required_holders,
        minimum_holder_count=request.minimum_holder_count,
        window_seconds=request.window_seconds,
        surplus_count=layout.group.surplus_count,
        has_linear_checksums=layout.group.has_linear_checksums,
        configuration_number=cluster.configuration_number,
    )


async def _find_open_job_id(context: Context, name: str) -> str | None:
    """Return the id of a job that has `name` and accepts uploads."""
    for job in await context.catalog.read_records(JOB_PREFIX, JobRecord):
        with contextlib.suppress(NotFoundError):
            if job.name == name and job.accepts_uploads:
                job, _ = await read_current_job(context, job.job_id)
                if job.accepts_uploads:
                    return job.job_id
    return None


async def _check_name(
    context: Context, job_id: str, name: str | None, confirm_name: NameConfirmation | None = None
) -> None:
    """Refuse to create `job_id` if another open job has `name`."""
    other_id = await _find_open_job_id(context, name) if name else None
    if name and confirm_name:
        await context.view.refresh()
        await confirm_name(name, job_id)
    if other_id not in (None, job_id):
        raise RefusedError(f"job {other_id} is open and has the name {name!r}; seal or cancel it, or use another name")


async def insert_job(
    context: Context,
    creator: Identity,
    job: JobRecord,
    request_revision: Revision | None = None,
    confirm_name: NameConfirmation | None = None,
) -> None:
    """Write a new job, unless its id exists or has existed, or its name is in use."""
    catalog, key, tombstone_key = context.catalog, JOB_PREFIX + job.job_id, TOMBSTONE_PREFIX + job.job_id
    details = {"name": job.name, "cutoff": job.cutoff, "required_holders": job.required_holders}
    details |= {"source_job_id": job.warm_start.source_job_id} if job.warm_start else {}
    details |= {"minimum_holder_count": job.minimum_holder_count} if job.minimum_holder_count > 1 else {}
    while True:
        conditions, fence_records = {key: 0, tombstone_key: 0}, Records()
        if job.name:
            fence, (_, revision) = await asyncio.gather(
                read_request_fence(context, format_name_fence_key(job.name), request_revision),
                catalog.read(CREATION_KEY, float),
            )
            await _check_name(context, job.job_id, job.name, confirm_name)
            if fence.is_stale and await catalog.store.get(key):
                return
            conditions, fence_records = conditions | {CREATION_KEY: revision} | fence.conditions, fence.create_records()
        entry = create_entry(context, creator, "create", job.job_id, **details) | fence_records
        is_written = await catalog.write(
            conditions, {key: job, CREATION_KEY: job.created_at, REPORTED_PREFIX + job.job_id: False, **entry}
        )
        if is_written or await catalog.store.get(key):
            return
        if await catalog.store.get(tombstone_key):  # A duplicate of this request may have been refused meanwhile.
            await _check_name(context, job.job_id, job.name)
            return
