"""Checks that a group has disk space for new shares, and holds those that a client claims to have stored."""

import asyncio
from collections.abc import Iterable, Sequence

from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.api.control import RESERVED_DISK_BYTES
from coded_kmeans.api.messages import Encoding
from coded_kmeans.api.objects import parse_staged_byte_count
from coded_kmeans.api.upload_requests import FULL_DISKS_CAUSE
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.state.job_records import JobRecords
from coded_kmeans.coordinator.state.participants import select_participants
from coded_kmeans.coordinator.state.start import HOME_GROUP_INDEX
from coded_kmeans.coordinator.state.uploads.staging import Staging, parse_staging_id
from coded_kmeans.errors import RefusedError
from coded_kmeans.mpc.runtime.messages import build_bitmap, decode_bitmap
from coded_kmeans.planning.sizing import count_batches, count_result_bytes
from coded_kmeans.planning.start_disk import count_start_bytes

INVENTORY_WAIT_SECONDS = 5.0
"""A worker's receipt may reach the client before its inventory change reaches the coordinator."""


def count_pending_result_bytes(records: JobRecords, group_index: int, added_row_count: int = 0) -> int:
    """Return each worker's space for the start and the remaining iterations, with `added_row_count` more rows."""
    job, layout = records.job, records.layout
    row_count = added_row_count + sum(count for (_, index), count in records.row_counts.items() if index == group_index)
    if not row_count:
        return 0
    # The last block of each upload may be incomplete.
    upload_count = len(records.manifests) + len(records.retained_stagings) + (added_row_count > 0)
    block_count = layout.count_blocks(row_count) + upload_count - 1
    segment_block_count = min(layout.count_blocks(job.segment_row_count), job.batch_block_limit)
    batch_count = count_batches(block_count, segment_block_count, job.batch_block_limit)
    iteration_count = job.parameters.iteration_count - job.committed_iteration
    byte_count = count_result_bytes(layout, block_count, batch_count, iteration_count)
    if group_index == HOME_GROUP_INDEX and not (job.initial_centers or job.committed_iteration):
        # The other groups get about as many of the added rows.
        job_row_count = records.row_counts.total() + added_row_count * records.cluster.group_count
        added_count = job.warm_start.added_cluster_count if job.warm_start else None
        byte_count += count_start_bytes(layout, job.batch_block_limit, max(job_row_count, 1), upload_count, added_count)
    return byte_count


def count_staged_rows(stagings: Iterable[Staging], group_index: int) -> int:
    return sum(row_count for each in stagings for index, row_count in each.segments if index == group_index)


def _count_unvalidated_rows(records: JobRecords, group_index: int) -> int:
    validated_segments = (
        staging.segments[index]
        for staging in records.complete_stagings
        for validation in staging.validations
        if validation.number in records.finished_validations
        for index in validation.segment_indexes
    )
    validated_count = sum(row_count for index, row_count in validated_segments if index == group_index)
    return count_staged_rows(records.retained_stagings, group_index) - validated_count


def _can_store_results(records: JobRecords) -> bool:
    """Return whether the job can still run, perhaps after a retry or a seal."""
    job = records.job
    if records.has_replaced_shape:
        return False
    if job.state == "failed" and job.sealed_at is None:
        return not select_participants(job, records.manifests).missing_count
    if job.state == "cancelled":
        return job.is_closed or job.sealed_at is not None
    return job.state != "succeeded"


def _count_admitted_bytes(jobs: Iterable[JobRecords], group_index: int) -> int:
    """Return what each worker has yet to store for the admitted uploads."""
    return sum(
        count_pending_result_bytes(each, group_index)
        + each.layout.count_segment_bytes(_count_unvalidated_rows(each, group_index))
        for each in jobs
        if _can_store_results(each)
    )


def _count_unsent_bytes(context: Context, jobs: Iterable[JobRecords], group_index: int, omitted_holder: str) -> int:
    """Return the size of the staged shares that other holders have yet to send. They coexist with validated ones."""
    sizes = {
        staging.staging_id: each.layout.count_segment_bytes(count_staged_rows([staging], group_index))
        for each in jobs
        for staging in each.active_stagings
        if each.job.accepts_uploads and staging.state == "storing" and staging.holder != omitted_holder
    }
    members = build_bitmap(context.get_members(group_index))
    for name in context.registry.staged_names if sizes else ():
        if (staging_id := parse_staging_id(name)) in sizes and context.registry.location_bitmaps[name] & members:
            sizes[staging_id] -= parse_staged_byte_count(name)
    return sum(max(each, 0) for each in sizes.values())


def check_free_disk(
    context: Context,
    group_index: int,
    added_bytes: int,
    held_bytes: int = 0,
    holder: str = "",
    jobs: Sequence[JobRecords] = (),
) -> None:
    """Refuse `added_bytes` if more than S workers are known to lack the space beside that of the admitted uploads.

    `held_bytes` is the size of all rows of `holder`. As much must remain free, and it covers the staged copy.
    `jobs` are by default those of the view.
    """
    jobs = jobs or list(context.view.jobs.values())
    admitted_bytes = _count_admitted_bytes(jobs, group_index) + _count_unsent_bytes(context, jobs, group_index, holder)
    byte_count = added_bytes + admitted_bytes + held_bytes + RESERVED_DISK_BYTES
    links = [context.registry.links.get(index) for index in context.get_members(group_index)]
    full_workers = [link.index for link in links if link and link.heartbeat.free_bytes < byte_count]
    if len(full_workers) > context.cluster.fault_threshold:
        raise RefusedError(
            f"each worker of group {group_index} needs {byte_count / 2**20:.0f} MiB {FULL_DISKS_CAUSE} "
            f"{full_workers} lack"
            + (
                f"; that includes {admitted_bytes / 2**20:.0f} MiB for earlier uploads to jobs that have not succeeded"
                if admitted_bytes >= 2**20
                else ""
            )
            + (
                f"; one holder's rows ({held_bytes / 2**20:.0f} MiB) may not exceed the free space"
                if held_bytes
                else ""
            )
        )


def has_receipt_quorum(cluster: ClusterConfig, encoding: Encoding) -> bool:
    return (decode_bitmap(encoding.receipts) & (1 << cluster.group_size) - 1).bit_count() >= cluster.group.quorum


def _is_stored(context: Context, group_index: int, name: str, encoding: Encoding, minimum_count: int) -> bool:
    """Return whether Q workers hold `name`. A receipt counts only while its worker's inventory is not known.

    Receipts are the client's claim, so inventories must confirm the copies from which repair restores the rest.
    """
    links, receipts, group = context.registry.links, decode_bitmap(encoding.receipts), context.cluster.group
    members = context.get_members(group_index)
    confirmed_count = sum(name in links[index].objects for index in members if index in links)
    claimed_count = sum(receipts >> position & 1 for position, index in enumerate(members) if index not in links)
    return (
        confirmed_count >= max(group.minimum_sender_count, minimum_count)
        and confirmed_count + claimed_count >= group.quorum
    )


async def find_missing_objects(
    context: Context, objects: Sequence[tuple[int, str, Encoding]], minimum_count: int = 0
) -> list[int]:
    """Return the indexes of the `objects` (group index, name, encoding) that fewer than Q workers hold.

    Inventories must confirm at least `minimum_count` copies of each.
    """
    loop = asyncio.get_running_loop()
    deadline, missing = loop.time() + INVENTORY_WAIT_SECONDS, list(range(len(objects)))
    while True:
        missing = [index for index in missing if not _is_stored(context, *objects[index], minimum_count)]
        if not missing or loop.time() > deadline:
            return missing
        await asyncio.sleep(0.02)
