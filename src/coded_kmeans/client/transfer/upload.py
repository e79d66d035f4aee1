"""The upload of one holder's rows: scan, plan, store the segments, and await their validation."""

import asyncio
import functools
import hashlib
import os
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from typing import Any

import msgspec

from coded_kmeans.api.holder_minimums import HolderMinimums
from coded_kmeans.api.messages import Encoding
from coded_kmeans.api.outcome_consent import OutcomeConsent
from coded_kmeans.api.upload_requests import (
    MAXIMUM_NAME_LENGTH,
    BeginUpload,
    CommitUpload,
    GetUploadSettings,
    MissingSegments,
    Name,
    PlannedSegment,
    StoredUpload,
    UploadPlan,
    UploadReceipt,
    UploadSettings,
    ValidationPending,
    get_feature_digest,
)
from coded_kmeans.client.callbacks import run_callback
from coded_kmeans.client.connections.session import ProgressCallback, Session
from coded_kmeans.client.connections.task_scope import TaskScope
from coded_kmeans.client.sources.row_source import RowSource
from coded_kmeans.client.sources.scanned_rows import ScannedRows, compute_fingerprint, compute_mac
from coded_kmeans.client.sources.source_files import (
    UploadData,
    check_column_names,
    get_default_name,
    open_job_sources,
)
from coded_kmeans.client.transfer.share_writer import ShareWriter, StoredEncoding
from coded_kmeans.errors import CodedKMeansError, InvalidInputError, PermissionDeniedError, UnavailableError
from coded_kmeans.fields.field import Array
from coded_kmeans.lloyd.commitment import compute_commitments
from coded_kmeans.lloyd.layout import ShareLayout, encode_rows
from coded_kmeans.lloyd.parameters import JobParameters

PIPELINE_BYTES = 1280 * 2**20
"""The memory for segments that do not have their quorum yet."""
MAXIMUM_PIPELINE_DEPTH = 8
MAXIMUM_COMMIT_ATTEMPTS = 4
SHORTENED_NAME_LENGTH = 100
BLOCKED_SECONDS = 5.0
"""How long a validation may lack the workers that hold a segment before the segment is stored again."""

_BEGIN_RESPONSE_TYPE: Any = UploadReceipt | UploadPlan
_COMMIT_RESPONSE_TYPE: Any = UploadReceipt | MissingSegments | ValidationPending


@dataclass(frozen=True)
class ScannedUpload:
    """Valid rows and the request for them. Nothing about them has been sent."""

    request: BeginUpload
    rows: ScannedRows
    layout: ShareLayout
    shape_number: int
    duplicate_name: str | None = None
    """Of an upload with these rows but no `content_digest`, which the coordinator therefore cannot compare."""


@dataclass(frozen=True)
class Uploader:
    session: Session
    fingerprint_key: bytes = field(repr=False)
    minimums: HolderMinimums
    outcome_consent: OutcomeConsent

    def check_job(self, job_id: str, parameters: JobParameters) -> None:
        """Raise RefusedError unless the holder's own limits allow an upload to the job."""
        self.minimums.check_job(job_id, parameters)
        self.outcome_consent.check_job(job_id, parameters)

    async def open_sources(
        self, job_id: str, data: UploadData, parameters: JobParameters, column_digest: str | None = None
    ) -> list[RowSource]:
        """Return the sources of an upload, after `check_job`. Without `feature_names`, tables name the features."""
        self.check_job(job_id, parameters)
        sources = await asyncio.to_thread(open_job_sources, data, parameters, column_digest)
        for source in () if parameters.feature_names else sources:
            self.outcome_consent.check_features(job_id, getattr(source, "column_names", ()))
        return sources

    async def scan_rows(self, job_id: str, data: UploadData, name: str | None, allow_duplicate: bool) -> ScannedUpload:
        has_explicit_name, name = name is not None, select_upload_name(data, name)
        settings = await self.session.coordinator_pool.call(GetUploadSettings(job_id), UploadSettings)
        sources = await self.open_sources(job_id, data, settings.parameters)
        rows = await ScannedRows.scan_sources(sources, settings.parameters, allow_duplicate=allow_duplicate)
        if name is None:
            name = self._compute_array_name(job_id, rows)
        request = BeginUpload(
            job_id,
            name,
            rows.row_count,
            compute_fingerprint(self.fingerprint_key, job_id, name, rows.digests[-1]),
            settings.withdrawal_count,
            check_column_names(sources, settings.parameters.feature_names),
            rows.compute_content_fingerprint(self.fingerprint_key, job_id),
            allow_duplicate,
            self.minimums,
            has_explicit_name,
            key_id=self.compute_key_id(job_id),
        )
        others, duplicate_name = settings.uploads_without_digest, None
        if not allow_duplicate and all(each.name != name for each in others):
            duplicate_name = next((each.name for each in others if self.has_same_rows(job_id, each, rows)), None)
        await self.session.follow_configuration(settings.configuration_number)
        cluster = self.session.cluster.select_shape(settings.configuration_number)
        layout = ShareLayout(cluster.get_group(settings.surplus_count), settings.parameters)
        return ScannedUpload(request, rows, layout, cluster.shape_number, duplicate_name)

    def compute_key_id(self, job_id: str) -> str:
        return compute_mac(self.fingerprint_key, "key", job_id)

    def _compute_array_name(self, job_id: str, rows: ScannedRows) -> str:
        return f"array-{compute_mac(self.fingerprint_key, 'name', job_id, rows.digests[-1])}"

    def compute_digests(self, job_id: str, name: str | None, rows: ScannedRows) -> set[str | None]:
        """Return every digest by which a release records a removed upload. `name` is from `select_upload_name`."""
        key, name = self.fingerprint_key, name or self._compute_array_name(job_id, rows)
        digest = rows.compute_content_fingerprint(key, job_id)
        return {digest, get_feature_digest(digest), compute_fingerprint(key, job_id, name, rows.digests[-1])}

    def has_same_rows(self, job_id: str, upload: StoredUpload, rows: ScannedRows) -> bool:
        """Compare features and outcomes. The row order matters only if `upload` has no `content_digest` of both."""
        content_digest = rows.compute_content_fingerprint(self.fingerprint_key, job_id)
        return upload.content_digest == content_digest or self.has_same_ordered_rows(job_id, upload, rows)

    def has_same_features_only(self, job_id: str, upload: StoredUpload, rows: ScannedRows) -> bool:
        """Return whether the features are equal, and `upload` has no digest of its outcomes, as in release 0.5.0."""
        content_digest = rows.compute_content_fingerprint(self.fingerprint_key, job_id)
        return upload.content_digest == get_feature_digest(content_digest) != content_digest

    def has_same_ordered_rows(self, job_id: str, upload: StoredUpload, rows: ScannedRows) -> bool:
        return upload.fingerprint == compute_fingerprint(self.fingerprint_key, job_id, upload.name, rows.digests[-1])

    async def store_rows(self, upload: ScannedUpload, on_progress: ProgressCallback) -> UploadReceipt:
        """Call this within `Session.watch_revocations`. It may be repeated."""
        if upload.duplicate_name is not None:
            raise InvalidInputError(upload.request.describe_duplicate(upload.duplicate_name))
        rows = upload.rows
        receipt = await _Upload(self.session, upload, on_progress).run()
        on_progress(rows.row_count, rows.row_count)
        return msgspec.structs.replace(
            receipt, clipped_value_count=rows.clipped_value_count, null_value_count=rows.null_value_count
        )


class _Upload:
    def __init__(self, session: Session, upload: ScannedUpload, on_progress: ProgressCallback) -> None:
        self._session, self._request, self._rows, self._on_progress = session, upload.request, upload.rows, on_progress
        self._layout, self._shape_number, self._stored_row_count = upload.layout, upload.shape_number, 0
        self._is_submitted = False

    async def run(self) -> UploadReceipt:
        try:
            return await self._store_and_commit()
        except PermissionDeniedError as error:
            if not self._is_submitted:
                raise
            raise UnavailableError(f"the outcome of upload {self._request.name!r} is unknown: {error}") from error

    async def _store_and_commit(self) -> UploadReceipt:
        pool = self._session.coordinator_pool
        encodings: dict[str, Encoding | None] = {}  # By segment key. None means that it must be stored.
        for _ in range(MAXIMUM_COMMIT_ATTEMPTS):
            # A repetition returns the current groups, in which a worker may have been replaced.
            plan: UploadReceipt | UploadPlan = await pool.call_in_order(
                self._request, _BEGIN_RESPONSE_TYPE, fail_fast=False
            )
            if isinstance(plan, UploadReceipt):
                return plan
            encodings = {segment.key: encodings.get(segment.key, segment.stored) for segment in plan.segments}
            async with TaskScope() as write_scope:  # A worker that resumes during the validation still gets its shares.
                writer = ShareWriter(self._session, write_scope, self._request.job_id, "upload", self._shape_number)
                try:
                    encodings |= await self._store_segments(writer, plan, encodings)
                except (UnavailableError, PermissionDeniedError):
                    if self._session.reported_groups in ((), plan.groups):
                        raise
                    encodings = {}  # Workers were replaced. The next plan has the segments that are still stored.
                    continue
                with self._report_changed_input(plan):  # The last segments may have waited for workers.
                    await asyncio.to_thread(self._rows.check_files)
                self._is_submitted = True
                outcome = await self._wait_for_verdict(
                    CommitUpload(self._request, tuple(filter(None, encodings.values())))
                )
            if isinstance(outcome, UploadReceipt):
                return outcome
            encodings |= {plan.segments[index].key: None for index in outcome.indexes}
        raise UnavailableError(
            f"upload {self._request.name!r} is not committed: after {MAXIMUM_COMMIT_ATTEMPTS} attempts, fewer than "
            f"{self._session.group.quorum} workers hold some of its segments"
        )

    async def _wait_for_verdict(self, commit: CommitUpload) -> UploadReceipt | MissingSegments:
        """Wait for as long as a coordinator answers that the validation is pending."""
        loop, pool = asyncio.get_running_loop(), self._session.coordinator_pool
        blocked_since: dict[int, float] = {}
        while True:
            outcome: UploadReceipt | MissingSegments | ValidationPending = await pool.call(
                commit, _COMMIT_RESPONSE_TYPE, fail_fast=False
            )
            if not isinstance(outcome, ValidationPending):
                return outcome
            now = loop.time()
            blocked_since = {index: blocked_since.get(index, now) for index in outcome.blocked_indexes}
            if now > min(blocked_since.values(), default=now) + BLOCKED_SECONDS:
                return MissingSegments(outcome.blocked_indexes)

    async def _store_segments(
        self, writer: ShareWriter, plan: UploadPlan, encodings: dict[str, Encoding | None]
    ) -> dict[str, Encoding]:
        """Store the segments whose entry in `encodings` is None, and return their new encodings."""
        self._stored_row_count = sum(segment.row_count for segment in plan.segments if encodings[segment.key])
        await run_callback(self._on_progress, self._stored_row_count, self._rows.row_count)
        segment_rows = self._rows.read_segments(plan.segments[0].row_count)
        pipeline_depth = self._compute_pipeline_depth(plan.segments[0].row_count)
        stored_encodings: dict[str, StoredEncoding] = {}
        outcome_count = self._layout.parameters.outcome_count

        async def store_segment(segment: PlannedSegment, quantized_rows: Array) -> None:
            encode = functools.partial(encode_rows, quantized_rows, self._layout.group, outcome_count)
            commit = functools.partial(compute_commitments, group=self._layout.group)
            worker_indexes = plan.groups[segment.group_index]
            stored_encodings[segment.key] = await writer.store_encoding(segment.key, worker_indexes, encode, commit)
            self._stored_row_count += segment.row_count
            await run_callback(self._on_progress, self._stored_row_count, self._rows.row_count)

        async with TaskScope() as pipeline:
            planned_segments = iter(plan.segments)
            while (quantized_rows := await self._read_segment(segment_rows, plan)) is not None:
                segment = next(planned_segments)
                if encodings[segment.key] is None:
                    await pipeline.wait_for_tasks(remaining_count=pipeline_depth - 1)
                    pipeline.start_task(store_segment(segment, quantized_rows))
            await pipeline.wait_for_tasks()
            await writer.wait_for_background_writes()
        return {key: encoding.create_message() for key, encoding in stored_encodings.items()}

    async def _read_segment(self, segment_rows: Iterator[Array], plan: UploadPlan) -> Array | None:
        with self._report_changed_input(plan):
            return await asyncio.to_thread(lambda: next(segment_rows, None))

    @contextmanager
    def _report_changed_input(self, plan: UploadPlan) -> Iterator[None]:
        """InvalidInputError means that nothing was saved, which is unknown once any run has stored every segment."""
        try:
            yield
        except InvalidInputError as error:
            if not self._is_submitted and not all(segment.stored for segment in plan.segments):
                raise
            raise CodedKMeansError(
                f"{error}; upload {self._request.name!r} was already complete with the rows that were read before, "
                "and may be saved unless it is withdrawn"
            ) from error

    def _compute_pipeline_depth(self, segment_row_count: int) -> int:
        group, share_bytes = self._layout.group, self._layout.count_segment_bytes(segment_row_count)
        # Shares exist twice, in the encoder's output and in the send queues. So do rows, inside the encoder.
        segment_bytes = 2 * (group.size + group.slot_count) * share_bytes
        return max(1, min(PIPELINE_BYTES // segment_bytes, MAXIMUM_PIPELINE_DEPTH))


def select_upload_name(data: UploadData, name: str | None) -> str | None:
    """Return the valid `name`, or else the default. That is None for data in memory, whose name depends on its rows."""
    if name is None:
        if (name := get_default_name(data)) is None:
            return None
        if len(name) > MAXIMUM_NAME_LENGTH:
            suffix = f"...{hashlib.sha256(os.fsencode(name)).hexdigest()[:32]}"
            name = name[: SHORTENED_NAME_LENGTH - len(suffix)] + suffix
    try:
        msgspec.convert(name, Name).encode()
    except (msgspec.ValidationError, UnicodeEncodeError) as error:
        raise InvalidInputError(f"invalid upload name {name!r}: {error}; pass another name") from None
    return name
