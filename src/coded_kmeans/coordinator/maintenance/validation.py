"""Divides an upload's validation into tasks, and acknowledges the upload when they have finished."""

import asyncio
import secrets
from collections import defaultdict
from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from coded_kmeans.api.records import JobRecord, Manifest, Withdrawal, format_manifest_name
from coded_kmeans.api.requests import Segment
from coded_kmeans.api.tasks import ValidateTask
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.state.audit import Records, create_entry, create_version_entry
from coded_kmeans.coordinator.state.catalog import (
    PLACEMENT_KEY,
    REVOCATION_PREFIX,
    TRANSACTION_SIZE,
    TaskKey,
    format_manifest_key,
)
from coded_kmeans.coordinator.state.lifecycle import end_stagings
from coded_kmeans.coordinator.state.progress import JobProgress
from coded_kmeans.coordinator.state.results import get_member_bitmap, get_writable_bitmap
from coded_kmeans.coordinator.state.uploads.staging import Staging, Validation, discard_staging
from coded_kmeans.net.interface import Identity
from coded_kmeans.net.peer_certificates import compute_identity_revocation_id
from coded_kmeans.planning.sizing import choose_validation_block_limit

ACKNOWLEDGED_UPLOAD_COUNT, ACKNOWLEDGED_SEGMENT_COUNT = TRANSACTION_SIZE // 4, 2048
"""A transaction takes no further upload once it has reached either. Each upload needs up to four keys."""


def _create_validation(segment_indexes: Sequence[int], slot_fraction: float) -> Validation:
    return Validation(int.from_bytes(secrets.token_bytes(7)), tuple(segment_indexes), slot_fraction)


async def plan_validations(
    context: Context, progress: JobProgress, staging: Staging, indexes: Sequence[int]
) -> list[Validation]:
    """Return tasks for the segments `indexes`.

    A task needs Q workers that hold all its inputs. It combines only segments that are on the same workers, so that
    it needs no repair.
    """
    layout = progress.layout  # The first call for a layout builds circuits.
    block_limit = await asyncio.to_thread(choose_validation_block_limit, layout, progress.job.batch_block_limit)
    indexes_by_location: defaultdict[tuple[int, int], list[int]] = defaultdict(list)
    for index in indexes:
        name = staging.format_staged_name(layout, index, staging.encoding_ids[index])
        indexes_by_location[staging.segments[index][0], context.registry.location_bitmaps.get(name, 0)].append(index)
    size = max(block_limit // layout.count_blocks(staging.segments[0][1]), 1)

    def create_validation(segment_indexes: list[int]) -> Validation:
        block_count = sum(layout.count_blocks(staging.segments[index][1]) for index in segment_indexes)
        return _create_validation(segment_indexes, min(block_count / block_limit, 1.0))

    return [
        create_validation(located[start : start + size])
        for located in indexes_by_location.values()
        for start in range(0, len(located), size)
    ]


async def divide_validations(context: Context, key: TaskKey, fraction: float, fence: Mapping[str, int]) -> None:
    """Cut the unfinished validations of the upload and group of `key` to `fraction` of that validation's segments.

    Each part occupies a whole slot: merged or concurrent parts would take as long as the undivided validation.
    """
    progress = context.view.jobs.get(key.job_id)
    if not progress or not (staging := progress.find_validated_staging(key)):
        return
    group_index, task = progress.validation_tasks[key.number]
    size, validations = max(int(fraction * len(task.inputs)), 1), []
    for each in staging.validations:
        indexes = each.segment_indexes
        is_pending = each.number not in progress.finished_validations and staging.segments[indexes[0]][0] == group_index
        if is_pending and (len(indexes) > size or each.slot_fraction < 1):
            validations += [_create_validation(indexes[start:][:size], 1.0) for start in range(0, len(indexes), size)]
        else:
            validations.append(each)
    if tuple(validations) != staging.validations:
        records = {staging.format_key(): replace(staging, validations=tuple(validations))}
        await context.catalog.write_job(progress.job, progress.revision, records, fence)
        await context.view.refresh()


def get_input_locations(context: Context, group_index: int, task: ValidateTask) -> int:
    """Return the bitmap of the usable workers that hold every input of `task`, and can store its outputs."""
    workers = get_writable_bitmap(context, group_index)
    for name in task.inputs:
        workers &= context.registry.location_bitmaps.get(name, 0)
    return workers


def has_input_quorum(context: Context, group_index: int, task: ValidateTask) -> bool:
    return get_input_locations(context, group_index, task).bit_count() >= context.cluster.group.quorum


def list_blocked_validations(context: Context, progress: JobProgress, staging: Staging) -> list[Validation]:
    """Return the validations that cannot lead to an acknowledgement now, although their group has a quorum."""
    blocked = []
    for validation in staging.validations:
        group_index, task = progress.validation_tasks[validation.number]
        if validation.number in progress.finished_validations:
            is_blocked = not context.lost_objects.isdisjoint(task.outputs)
        else:
            is_blocked = not has_input_quorum(context, group_index, task)
        if is_blocked and get_writable_bitmap(context, group_index).bit_count() >= context.cluster.group.quorum:
            blocked.append(validation)
    return blocked


def _is_on_quorum(context: Context, segment: Segment) -> bool:
    members = get_member_bitmap(context, segment.group_index)
    locations = context.registry.location_bitmaps.get(segment.object_name, 0)
    return (locations & members).bit_count() >= context.cluster.group.quorum


def _add_manifest(
    context: Context, progress: JobProgress, job: JobRecord, staging: Staging
) -> tuple[JobRecord, Records]:
    """Return `job` with the upload of `staging`, and the other writes of that acknowledgement."""
    upload, previous_job = staging.upload, job
    manifest = Manifest(
        holder=staging.holder,
        name=upload.name,
        sequence=job.upload_count,
        fingerprint=upload.fingerprint,
        segments=staging.list_validated_segments(progress.layout),
        version=staging.version,
        column_digest=upload.column_digest,
        content_digest=upload.content_digest,
        minimums=upload.minimums,
        has_explicit_name=upload.has_explicit_name,
        key_id=upload.key_id,
    )
    job = replace(job, row_count=job.row_count + upload.row_count, upload_count=job.upload_count + 1)
    if lost := progress.find_manifest(staging.holder, upload.name):
        manifest = replace(manifest, original_sequence=lost.get_receipt_order())
        job = replace(job, row_count=job.row_count - lost.row_count)
        job = job.add_withdrawal(Withdrawal.create(lost, is_superseded=True))
    records = {staging.format_key(): None, format_manifest_key(job.job_id, staging.holder, upload.name): manifest}
    subject = format_manifest_name(job.job_id, manifest)
    holder = Identity("holder", staging.holder)
    entry = create_entry(context, holder, "upload", job.job_id, subject, name=upload.name, row_count=upload.row_count)
    return job, {**records, **entry, **create_version_entry(context, previous_job, job)}


def _compute_revocation_id(staging: Staging) -> str:
    return compute_identity_revocation_id(Identity("holder", staging.holder))


async def acknowledge_uploads(context: Context, progress: JobProgress) -> None:
    """In one transaction, replace the stagings whose validated segments Q workers each hold by their manifests.

    The upload of a removed holder is discarded. A cancelled job gets its manifests too: without them, a recovery would
    need the staged shares, which no repair restores.
    """
    stagings, finished = progress.complete_stagings, progress.finished_validations
    if removed := next(
        (each for each in stagings if _compute_revocation_id(each) in context.view.revocation_ids), None
    ):
        await end_stagings(context, progress, progress.job, [removed], discard_staging(removed))
        return
    if not (stagings := [each for each in stagings if finished.issuperset(one.number for one in each.validations)]):
        return
    placement, placement_revision = await context.catalog.read_placement(context.cluster)
    job, records, acknowledged, segment_count = progress.job, Records(), list[Staging](), 0
    for staging in stagings if placement == context.view.placement else ():
        if len(acknowledged) == ACKNOWLEDGED_UPLOAD_COUNT or segment_count >= ACKNOWLEDGED_SEGMENT_COUNT:
            break
        if all(_is_on_quorum(context, each) for each in staging.list_validated_segments(progress.layout)):
            job, added_records = _add_manifest(context, progress, job, staging)
            records, segment_count = records | added_records, segment_count + len(staging.segments)
            acknowledged.append(staging)
    if acknowledged:
        fence = {REVOCATION_PREFIX + _compute_revocation_id(each): 0 for each in acknowledged}
        await end_stagings(context, progress, job, acknowledged, records, fence | {PLACEMENT_KEY: placement_revision})
