"""Planning and acknowledging uploads. An upload is keyed by job, holder and name, so a retry never counts twice."""

import asyncio
import itertools

import msgspec

from coded_kmeans.api.messages import Encoding
from coded_kmeans.api.records import JobRecord, Manifest, check_column_digest, compute_upload_id, find_column_digest
from coded_kmeans.api.requests import Segment
from coded_kmeans.api.upload_requests import (
    BeginUpload,
    CommitUpload,
    MissingSegments,
    PlannedSegment,
    UploadPlan,
    UploadReceipt,
)
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.state.catalog import JOB_PREFIX, format_data_prefix, format_upload_key
from coded_kmeans.coordinator.state.lifecycle import read_current_job
from coded_kmeans.coordinator.state.segments import iterate_segment_names
from coded_kmeans.coordinator.state.storage_checks import check_free_disk, find_missing_objects, has_receipt_quorum
from coded_kmeans.errors import InvalidInputError, RefusedError
from coded_kmeans.lloyd.limits import check_job_limits
from coded_kmeans.mpc.runtime.messages import build_mask, encode_mask
from coded_kmeans.net.interface import Identity

MAXIMUM_UPLOAD_COUNT = 4096
MAXIMUM_UPLOAD_SEGMENTS = 4096
"""Keeps a manifest within one metadata value."""


class Allocation(msgspec.Struct, frozen=True):
    """The group and the row count of each segment of an upload that has begun."""

    fingerprint: str
    segments: tuple[tuple[int, int], ...]


def _create_receipt(manifest: Manifest) -> UploadReceipt:
    return UploadReceipt(manifest.holder, manifest.name, manifest.row_count)


class UploadService:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._lock = asyncio.Lock()  # Only reduces conflicts: the transactions are conditional.

    async def _read_state(self, holder: Identity, upload: BeginUpload) -> UploadReceipt | tuple[JobRecord, int]:
        """Return the stored receipt, or else the open job and its revision."""
        context = self._context
        job, revision = await read_current_job(context, upload.job_id)
        # Read after the job: if the job is closed, the absence of a manifest is final.
        key = format_upload_key(job.job_id, "manifest/", holder.name, upload.name)
        manifest, _ = await context.catalog.read(key, Manifest)
        version = _get_version(job, holder, upload)
        is_withdrawn = compute_upload_id(holder.name, upload.name, version) in job.withdrawn_ids
        if is_withdrawn or (manifest and manifest.version != version):
            raise RefusedError(f"upload {upload.name!r} was withdrawn from job {job.job_id} after this request began")
        if manifest:
            if (manifest.fingerprint, manifest.row_count) != (upload.fingerprint, upload.row_count):
                raise InvalidInputError(
                    f"job {job.job_id} already has an upload named {upload.name!r} with other rows; "
                    "withdraw it or use another name"
                )
            return _create_receipt(manifest)
        if job.state != "open":
            cause = f"is {job.state}" if job.sealed_at is None else "is sealed"
            raise RefusedError(f"job {job.job_id} {cause}, so upload {upload.name!r} is not part of it")
        check_job_limits(job.parameters, context.cluster.group, job.row_count + upload.row_count)
        if job.upload_count >= MAXIMUM_UPLOAD_COUNT:
            raise InvalidInputError(f"job {job.job_id} has reached the limit of {MAXIMUM_UPLOAD_COUNT} uploads")
        if upload.row_count > (row_limit := MAXIMUM_UPLOAD_SEGMENTS * job.segment_row_count):
            raise InvalidInputError(f"one upload to this job is limited to {row_limit} rows; split it into several")
        if upload.column_digest:  # Every commit changes the job's revision, so concurrent uploads cannot both pass.
            expected_digest = find_column_digest(await context.catalog.read_manifests(job.job_id))
            check_column_digest(f"upload {upload.name!r}", upload.column_digest, expected_digest)
        return job, revision

    async def _allocate_segments(self, job: JobRecord, upload: BeginUpload) -> Allocation:
        """Give each segment to the group with the fewest rows."""
        context = self._context
        loads, layout = [0] * context.cluster.group_count, job.get_layout(context.cluster)
        for other in await context.catalog.read_records(format_data_prefix(job.job_id, "allocation/"), Allocation):
            for group_index, row_count in other.segments:
                loads[group_index] += row_count
        previous_loads, segments = list(loads), []
        for start in range(0, upload.row_count, job.segment_row_count):
            segments.append((loads.index(min(loads)), min(job.segment_row_count, upload.row_count - start)))
            loads[segments[-1][0]] += segments[-1][1]
        for group_index, (load, previous_load) in enumerate(zip(loads, previous_loads, strict=True)):
            if block_count := layout.count_blocks(load - previous_load):
                check_free_disk(context, group_index, layout, block_count)
        return Allocation(upload.fingerprint, tuple(segments))

    def _find_stored_encodings(self, job_id: str) -> dict[tuple[str, int], Encoding]:
        """Return the encodings that a quorum holds, by their name without the encoding id and by group."""
        context, encodings = self._context, {}
        for name, locations in context.registry.location_masks.items():
            if name.startswith(f"{job_id}/rows-") and locations.bit_count() >= context.cluster.group.quorum:
                prefix, _, encoding_id = name.rpartition("-")
                for group_index, members in enumerate(context.view.placement.groups):
                    if locations & build_mask(members):
                        receipts = build_mask(
                            position for position, each in enumerate(members) if locations >> each & 1
                        )
                        if receipts.bit_count() >= context.cluster.group.quorum:
                            encodings[f"{prefix}-", group_index] = Encoding(encoding_id, encode_mask(receipts))
        return encodings

    async def begin_upload(self, holder: Identity, upload: BeginUpload) -> UploadReceipt | UploadPlan:
        context, key = self._context, format_upload_key(upload.job_id, "allocation/", holder.name, upload.name)
        async with self._lock:
            while True:
                if isinstance(state := await self._read_state(holder, upload), UploadReceipt):
                    return state
                job, job_revision = state
                allocation, revision = await context.catalog.read(key, Allocation)
                if allocation and _is_allocation_of(allocation, upload):
                    stored = self._find_stored_encodings(job.job_id)
                    break
                allocation, stored = await self._allocate_segments(job, upload), {}
                conditions = {key: revision, JOB_PREFIX + job.job_id: job_revision}
                if await context.catalog.write(conditions, {key: allocation}):
                    break
        await context.view.refresh()
        segments = []
        names = self._list_segment_names(job, holder, upload)
        for (segment_key, prefix), (group_index, row_count) in zip(names, allocation.segments, strict=True):
            segments.append(PlannedSegment(segment_key, group_index, row_count, stored.get((prefix, group_index))))
        return UploadPlan(context.view.placement.groups, tuple(segments))

    def _list_segment_names(self, job: JobRecord, holder: Identity, upload: BeginUpload) -> list[tuple[str, str]]:
        upload_id = compute_upload_id(holder.name, upload.name, _get_version(job, holder, upload))
        cluster = self._context.cluster
        return list(iterate_segment_names(job, cluster, holder.name, upload_id, upload.fingerprint, upload.row_count))

    async def commit_upload(self, holder: Identity, request: CommitUpload) -> UploadReceipt | MissingSegments:
        context, upload, encodings = self._context, request.upload, request.encodings
        if isinstance(state := await self._read_state(holder, upload), UploadReceipt):
            return state
        job, _ = state
        allocation_key = format_upload_key(upload.job_id, "allocation/", holder.name, upload.name)
        allocation, allocation_revision = await context.catalog.read(allocation_key, Allocation)
        if not allocation or not _is_allocation_of(allocation, upload) or len(allocation.segments) != len(encodings):
            if isinstance(state := await self._read_state(holder, upload), UploadReceipt):
                return state
            raise RefusedError(f"upload {upload.name!r} has not begun, or another one of that name has replaced it")
        if not all(has_receipt_quorum(context.cluster, encoding) for encoding in encodings):
            raise InvalidInputError(f"every segment needs {context.cluster.group.quorum} receipts")
        segments, objects = [], []
        names = self._list_segment_names(job, holder, upload)
        for (_, prefix), encoding, (group_index, row_count) in zip(names, encodings, allocation.segments, strict=True):
            name = prefix + encoding.encoding_id
            segments.append(Segment(name, group_index, row_count))
            objects.append((group_index, name, encoding))
        if missing := await find_missing_objects(context, objects):
            return MissingSegments(tuple(missing))

        async with self._lock:
            if isinstance(state := await self._read_state(holder, upload), UploadReceipt):
                return state
            job, revision = state
            manifest = Manifest(
                holder=holder.name,
                name=upload.name,
                sequence=job.upload_count,
                fingerprint=upload.fingerprint,
                segments=tuple(segments),
                receipts=tuple(encoding.receipts for encoding in encodings),
                version=_get_version(job, holder, upload),
                column_digest=upload.column_digest,
            )
            job = msgspec.structs.replace(
                job, row_count=job.row_count + upload.row_count, upload_count=job.upload_count + 1
            )
            records = {format_upload_key(job.job_id, "manifest/", holder.name, upload.name): manifest}
            # The condition on the allocation makes the refusal above final for a delayed duplicate of this request.
            if await context.catalog.write_job(job, revision, records, {allocation_key: allocation_revision}):
                return _create_receipt(manifest)
        return await self.commit_upload(holder, request)


def _is_allocation_of(allocation: Allocation, upload: BeginUpload) -> bool:
    row_count = sum(row_count for _, row_count in allocation.segments)
    return (allocation.fingerprint, row_count) == (upload.fingerprint, upload.row_count)


def _get_version(job: JobRecord, holder: Identity, upload: BeginUpload) -> int:
    """Return how often the upload's name had been withdrawn when the client began the upload."""
    withdrawn_ids = {withdrawal.upload_id for withdrawal in job.withdrawals[: upload.withdrawal_count]}
    return next(
        version
        for version in itertools.count()
        if compute_upload_id(holder.name, upload.name, version) not in withdrawn_ids
    )
