"""Planning uploads and submitting them for validation. The key is job, holder and name, so no retry counts twice.

Each request decides on one revision of the job, and its transaction is conditional on that revision.
"""

import asyncio
import functools
import itertools
import secrets
from collections.abc import Sequence

from msgspec.structs import replace

from coded_kmeans.api.messages import Encoding
from coded_kmeans.api.records import JobRecord, Manifest, compute_upload_id
from coded_kmeans.api.upload_requests import (
    BeginUpload,
    CommitUpload,
    MissingSegments,
    PlannedSegment,
    UploadPlan,
    UploadReceipt,
    ValidationPending,
)
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.handlers.admission import (
    allocate_segments,
    check_admission,
    check_exclusivity,
    check_minimums,
)
from coded_kmeans.coordinator.handlers.upload_queue import StagingChange, UploadQueue
from coded_kmeans.coordinator.maintenance.losses import find_lost_objects
from coded_kmeans.coordinator.maintenance.validation import list_blocked_validations, plan_validations
from coded_kmeans.coordinator.state.catalog import ADMISSION_KEY
from coded_kmeans.coordinator.state.lifecycle import (
    check_before_cutoff,
    get_viewed_progress,
    read_progress,
)
from coded_kmeans.coordinator.state.participants import select_participants
from coded_kmeans.coordinator.state.progress import JobProgress
from coded_kmeans.coordinator.state.request_fences import RequestFence, read_job_fence
from coded_kmeans.coordinator.state.uploads.missing_shares import list_awaited_workers
from coded_kmeans.coordinator.state.uploads.staging import STAGING_ID_LENGTH, Staging, Validation, discard_staging
from coded_kmeans.coordinator.state.uploads.storage_checks import find_missing_objects, has_receipt_quorum
from coded_kmeans.errors import CodedKMeansError, InvalidInputError, RefusedError, UnavailableError
from coded_kmeans.mpc.runtime.messages import build_bitmap, encode_bitmap

VERDICT_WAIT_SECONDS = 0.5
"""Below the time after which a client also asks another coordinator."""
RETAINED_TOMBSTONE_COUNT = 16
"""Discarded stagings per holder and job."""


class UploadService:
    def __init__(self, context: Context) -> None:
        self._context, self._queue = context, UploadQueue(context)

    async def begin_upload(self, holder: str, upload: BeginUpload) -> UploadReceipt | UploadPlan:
        context, is_resumed = self._context, True
        while True:
            fence = await read_job_fence(context, upload.job_id, upload.revision, holder, upload.name)
            progress = await read_progress(context, upload.job_id)
            manifest, staging = _find_upload(progress, holder, upload)
            if progress.job.accepts_uploads:  # A repetition must not appear to apply new minimums.
                check_minimums(progress, holder, upload)
                if staging and staging.state == "storing":
                    check_exclusivity(progress, holder, upload)
            if staging:
                if not is_resumed or await fence.block_earlier_requests():
                    return self._create_plan(progress, staging, is_resumed)
                continue
            if manifest and not await self._is_lost(progress, manifest):
                if not progress.job.accepts_uploads or await fence.block_earlier_requests():
                    return _create_receipt(manifest)
                continue
            is_resumed = False
            create_staging = functools.partial(self._create_staging, holder, upload, manifest, fence)
            await self._queue.write_change(upload.job_id, (holder, upload), create_staging)

    async def _is_lost(self, progress: JobProgress, manifest: Manifest) -> bool:
        """Return whether the upload must be stored again. Raise CodedKMeansError if it is too late for that."""
        objects = {each.object_name: progress.describe_segment(each) for each in manifest.segments}
        if (job := progress.job).accepts_uploads:
            if await find_lost_objects(self._context, objects):
                return True
        elif any(name in self._context.lost_objects and name in progress.live_objects for name in objects):
            raise CodedKMeansError(
                f"the shares of upload {manifest.name!r} are lost, and job {job.job_id} is {job.describe_closure()}, "
                "so they cannot be stored again"
            )
        self._check_known_copies(progress, manifest)
        return False

    def _check_known_copies(self, progress: JobProgress, manifest: Manifest) -> None:
        """Any receipt may be the holder's first, so the inventories must allow a repair after S further losses."""
        context = self._context
        required_count = progress.layout.group.minimum_sender_count + context.cluster.fault_threshold
        members = [build_bitmap(context.list_usable_workers(index)) for index in range(context.cluster.group_count)]
        for segment in (each for each in manifest.segments if each.object_name in progress.live_objects):
            holders = context.registry.location_bitmaps.get(segment.object_name, 0) & members[segment.group_index]
            if holders.bit_count() < required_count:
                raise UnavailableError(
                    f"upload {manifest.name!r} awaits a repair, or may be lost: {holders.bit_count()} connected "
                    f"workers of group {segment.group_index} hold one of its segments, and {required_count} are needed"
                )

    async def _create_staging(
        self, holder: str, upload: BeginUpload, lost: Manifest | None, fence: RequestFence, progress: JobProgress
    ) -> StagingChange:
        """Begin `upload`, unless it has a staging by now, or another manifest than `lost`."""
        context, job = self._context, progress.job
        if _find_upload(progress, holder, upload) != (lost, None):
            return StagingChange()
        _check_open(job, upload)
        check_before_cutoff(context, job)
        check_admission(progress, holder, upload)
        check_exclusivity(progress, holder, upload)
        used_ids = job.withdrawn_ids
        if lost:
            used_ids.add(lost.upload_id)
        staging = Staging(
            staging_id=secrets.token_hex(STAGING_ID_LENGTH // 2),
            holder=holder,
            upload=upload,
            version=_find_version(used_ids, holder, upload),
            created_revision=progress.revision,
            segments=allocate_segments(context, progress, holder, upload.row_count, upload.name),
        )
        tombstones = [each for each in progress.stagings if (each.holder, each.state) == (holder, "discarded")]
        records: dict[str, object | None] = {each.format_key(): None for each in tombstones[:-RETAINED_TOMBSTONE_COUNT]}
        replaced = progress.find_staging(holder, upload.name)
        records |= {staging.format_key(): staging, **(discard_staging(replaced) if replaced else {})}
        return StagingChange(records | fence.create_records() | {ADMISSION_KEY: True}, fence.conditions)

    def _create_plan(self, progress: JobProgress, staging: Staging, is_resumed: bool) -> UploadPlan:
        """Include the encodings that are being validated, or else those that a quorum holds."""
        context, groups = self._context, self._context.view.placement.groups
        locations, quorum = context.registry.location_bitmaps, context.cluster.group.quorum
        marker, segments = f"-{staging.staging_id}", []
        names = {
            name.rpartition("-")[0]: name
            for name in (context.registry.staged_names if is_resumed else ())
            if marker in name and locations[name].bit_count() >= quorum
        }
        for index, (group_index, row_count) in enumerate(staging.segments):
            prefix, stored = staging.format_staged_name(progress.layout, index, encoding_id=""), None
            name = prefix + staging.encoding_ids[index] if staging.encoding_ids else names.get(prefix[:-1], "")
            bitmap = locations.get(name, 0)
            receipts = build_bitmap(position for position, each in enumerate(groups[group_index]) if bitmap >> each & 1)
            if staging.encoding_ids or receipts.bit_count() >= quorum:
                stored = Encoding(name.removeprefix(prefix), encode_bitmap(receipts))
            segments.append(PlannedSegment(staging.format_segment_key(index), group_index, row_count, stored))
        return UploadPlan(groups, tuple(segments))

    async def commit_upload(
        self, holder: str, request: CommitUpload
    ) -> UploadReceipt | MissingSegments | ValidationPending:
        context, upload, encodings = self._context, request.upload, request.encodings
        loop = asyncio.get_running_loop()
        deadline = loop.time() + VERDICT_WAIT_SECONDS
        progress = await read_progress(context, upload.job_id)
        while True:
            seen_count = context.view.changed.count
            _check_verdict(progress, holder, request)
            if staging := _find_timely_staging(progress, holder, upload):
                submit_staging = functools.partial(self._submit_timely_staging, staging)
                await self._queue.write_change(upload.job_id, (holder, request), submit_staging)
                progress = await read_progress(context, upload.job_id)
                continue
            manifest, staging = _find_upload(progress, holder, upload)
            if not staging:
                if manifest and not await self._is_lost(progress, manifest):
                    return _create_receipt(manifest)
                _check_open(progress.job, upload)
                if progress.find_staging(holder, upload.name):
                    raise RefusedError(f"another upload named {upload.name!r} has replaced this one")
                return MissingSegments(tuple(range(len(encodings))))  # It has expired, or was lost with the metadata.
            if len(encodings) != len(staging.segments):
                raise InvalidInputError(f"expected {len(staging.segments)} encodings, got {len(encodings)}")
            if indexes := self._list_new_segments(progress, staging, encodings):
                if missing := await self._find_missing_segments(progress, staging, encodings, indexes):
                    return MissingSegments(missing)
                submit_segments = functools.partial(self._submit_segments, staging, encodings, indexes)
                await self._queue.write_change(upload.job_id, (holder, request), submit_segments)
                progress = await read_progress(context, upload.job_id)
            elif loop.time() < deadline:
                await context.view.changed.wait(deadline - loop.time(), seen_count)
                # The view is still later than the request, and its own loop keeps it current.
                progress = await get_viewed_progress(context, upload.job_id)
            else:
                return self._describe_validation(progress, staging)

    def _list_new_segments(self, progress: JobProgress, staging: Staging, encodings: Sequence[Encoding]) -> list[int]:
        """Return the segments to submit: at first all, and later those of blocked tasks that were stored again."""
        if staging.state == "storing":
            return list(range(len(encodings)))
        return [
            index
            for validation in self._list_replaceable_validations(progress, staging)
            if all(encodings[each].encoding_id != staging.encoding_ids[each] for each in validation.segment_indexes)
            for index in validation.segment_indexes
        ]

    def _list_replaceable_validations(self, progress: JobProgress, staging: Staging) -> list[Validation]:
        """A new encoding may have other rows, so a closed job takes none. Only a repair can then unblock its tasks."""
        return list_blocked_validations(self._context, progress, staging) if progress.job.accepts_uploads else []

    async def _find_missing_segments(
        self, progress: JobProgress, staging: Staging, encodings: Sequence[Encoding], indexes: list[int]
    ) -> tuple[int, ...]:
        context, objects = self._context, []
        if staging.state == "storing" and not all(has_receipt_quorum(context.cluster, each) for each in encodings):
            raise InvalidInputError(f"every segment needs {context.cluster.group.quorum} receipts")
        for index in indexes:
            name = staging.format_staged_name(progress.layout, index, encodings[index].encoding_id)
            objects.append((staging.segments[index][0], name, encodings[index]))
        # Receipts are the holder's claim. Any Q workers must include D + 1 confirmed ones, so that the shares that
        # arrived before the cutoff determine the rows.
        minimum_count = progress.layout.group.degree + 1 + context.cluster.fault_threshold
        return tuple(indexes[each] for each in await find_missing_objects(context, objects, minimum_count))

    async def _submit_segments(
        self, staging: Staging, encodings: Sequence[Encoding], indexes: list[int], progress: JobProgress
    ) -> StagingChange:
        """Validate the segments `indexes`, unless `staging` has changed."""
        if staging not in progress.active_stagings or not progress.job.accepts_uploads:
            return StagingChange()
        if await self._find_missing_segments(progress, staging, encodings, indexes):  # It may have waited for its turn.
            return StagingChange()
        check_before_cutoff(self._context, progress.job)
        encoding_ids = dict(enumerate(staging.encoding_ids)) | {each: encodings[each].encoding_id for each in indexes}
        staging = replace(staging, encoding_ids=tuple(encoding_ids.values()))
        return await self._start_validation(progress, staging, indexes)

    async def _submit_timely_staging(self, staging: Staging, progress: JobProgress) -> StagingChange:
        """As `_submit_segments`, for the encodings that the cutoff has recorded. Those of the request do not count."""
        if staging not in progress.retained_stagings:
            return StagingChange()
        return await self._start_validation(progress, staging, range(len(staging.segments)))

    async def _start_validation(self, progress: JobProgress, staging: Staging, indexes: Sequence[int]) -> StagingChange:
        if staging.state == "storing":
            try:
                check_admission(progress, staging.holder, staging.upload)
            except InvalidInputError as error:
                return StagingChange(discard_staging(staging), error=error)
        submitted, added = set(indexes), await plan_validations(self._context, progress, staging, indexes)
        kept = [each for each in staging.validations if each.segment_indexes[0] not in submitted]
        return StagingChange({staging.format_key(): replace(staging, state="validating", validations=(*kept, *added))})

    async def is_seal_pending(self, job_id: str, excused_holders: Sequence[str]) -> bool:
        """Return whether, after a short wait, only the verdicts on complete uploads keep the job from being sealed.

        The job stays open meanwhile, so that an invalid upload refuses the seal and does not fail the job.
        """
        context, loop = self._context, asyncio.get_running_loop()
        deadline = loop.time() + VERDICT_WAIT_SECONDS
        while stagings := _list_stagings_required_for_seal(
            progress := await read_progress(context, job_id), excused_holders
        ):
            if loop.time() >= deadline:
                for staging in stagings:
                    if self._describe_validation(progress, staging).blocked_indexes:
                        raise UnavailableError(
                            f"job {job_id} cannot start: too few workers hold an unvalidated upload of {staging.holder}"
                        )
                return True
            await context.view.changed.wait(deadline - loop.time())
        return False

    def _describe_validation(self, progress: JobProgress, staging: Staging) -> ValidationPending:
        context = self._context
        for group_index in sorted({group_index for group_index, _ in staging.segments}):
            if not context.has_quorum(group_index):
                raise UnavailableError(
                    f"the validation of upload {staging.upload.name!r} needs {context.cluster.group.quorum} workers of "
                    f"group {group_index}, and {context.count_responsive(group_index)} are responsive"
                )
        if not progress.job.accepts_uploads and (workers := list_awaited_workers(context, progress, staging)):
            raise UnavailableError(f"the validation of upload {staging.upload.name!r} waits for workers {workers}")
        blocked = self._list_replaceable_validations(progress, staging)
        return ValidationPending(tuple(index for each in blocked for index in each.segment_indexes))


def _list_stagings_required_for_seal(progress: JobProgress, excused_holders: Sequence[str]) -> list[Staging]:
    """Return the validating uploads that would allow a seal which is not allowed yet."""
    job = replace(progress.job, excused_holders=(*progress.job.excused_holders, *excused_holders))
    stagings = progress.awaited_stagings
    current, expected = (select_participants(job, [*progress.manifests, *added]) for added in ([], stagings))
    if job.state != "open" or current.allows_seal_request or not expected.allows_seal_request:
        return []
    return [each for each in stagings if each.holder in current.missing_holders] or [
        each for each in stagings if each.holder not in current.holders
    ]


def _create_receipt(manifest: Manifest) -> UploadReceipt:
    return UploadReceipt(manifest.holder, manifest.name, manifest.row_count)


def _check_open(job: JobRecord, upload: BeginUpload) -> None:
    if not job.accepts_uploads:
        raise RefusedError(f"job {job.job_id} is {job.describe_closure()}, so upload {upload.name!r} is not part of it")


def _check_verdict(progress: JobProgress, holder: str, request: CommitUpload) -> None:
    encoding_ids = {encoding.encoding_id for encoding in request.encodings}
    for staging in progress.stagings:
        if staging.rejection and staging.holder == holder and not encoding_ids.isdisjoint(staging.encoding_ids):
            raise InvalidInputError(
                f"upload {staging.upload.name!r} failed its validation and is not part of job {progress.job.job_id}: "
                f"{staging.rejection}"
            )


def _find_timely_staging(progress: JobProgress, holder: str, upload: BeginUpload) -> Staging | None:
    """Return the staging of `upload` if it was complete at the cutoff, and awaits its commit."""
    identity = holder, upload.name, upload.fingerprint, upload.row_count, upload.minimums
    for each in progress.retained_stagings if progress.job.is_closed else ():
        stored_identity = each.holder, each.upload.name, each.upload.fingerprint, each.upload.row_count, each.minimums
        if each.state == "storing" and stored_identity == identity:
            return each
    return None


def _find_version(used_ids: set[str], holder: str, upload: BeginUpload) -> int:
    return next(each for each in itertools.count() if compute_upload_id(holder, upload.name, each) not in used_ids)


def _find_upload(progress: JobProgress, holder: str, upload: BeginUpload) -> tuple[Manifest | None, Staging | None]:
    """Return the manifest and the active staging of `upload`. Both exist while lost rows are stored again."""
    job, identity = progress.job, (upload.fingerprint, upload.row_count)
    known_ids = {
        each.upload_id
        for index, each in enumerate(job.withdrawals)
        if index < upload.withdrawal_count or each.is_superseded
    }
    version = _find_version(known_ids, holder, upload)
    manifest, staging = progress.find_manifest(holder, upload.name), progress.find_staging(holder, upload.name)
    if compute_upload_id(holder, upload.name, version) in job.withdrawn_ids or (
        manifest and manifest.version != version
    ):
        raise RefusedError(f"upload {upload.name!r} was withdrawn from job {job.job_id} after this request began")
    complete_upload = manifest or (staging.upload if staging and staging.state == "validating" else None)
    if complete_upload and (complete_upload.fingerprint, complete_upload.row_count) != identity:
        raise InvalidInputError(
            f"job {job.job_id} already has an upload named {upload.name!r} with other rows; "
            "withdraw it or use another name"
        )
    if job.state == "cancelled" and any(
        (each.holder, each.upload.fingerprint) == (holder, upload.fingerprint) for each in progress.retained_stagings
    ):
        raise CodedKMeansError(
            f"job {job.job_id} is cancelled; upload {upload.name!r} is complete, and `job retry` includes it if valid"
        )
    if staging and (staging.upload.fingerprint, staging.upload.row_count) != identity:
        staging = None
    if staging and staging.state == "storing" and staging.minimums != upload.minimums:
        staging = None
    return manifest, staging
