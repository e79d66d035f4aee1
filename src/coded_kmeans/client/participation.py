"""A holder's whole night: wait for the job, upload, wait for its end, download and verify (journal/participate.md).

It keeps no local state. After a restart, the holder's stored uploads show which job its rows belong to.
"""

import asyncio
import contextlib
import logging
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from datetime import UTC, datetime
from pathlib import Path
from typing import TYPE_CHECKING

from coded_kmeans.api.job_references import NIGHT_SECONDS, describe_job, parse_job_reference
from coded_kmeans.api.requests import JobStatus, JobSummary
from coded_kmeans.api.upload_requests import StoredUpload, UploadReceipt
from coded_kmeans.client.connections.peers import generate_backoff_delays
from coded_kmeans.client.connections.session import ProgressCallback
from coded_kmeans.client.result import Result, report_write_errors
from coded_kmeans.client.scoring import read_blocks
from coded_kmeans.client.sources.scanned_rows import ScannedRows, format_source_names
from coded_kmeans.client.sources.source_files import UploadData, list_paths, open_job_sources
from coded_kmeans.client.transfer.upload import ScannedUpload, Uploader
from coded_kmeans.client.verification import check_id_column
from coded_kmeans.client.waiting import POLL_BACKOFF_FACTOR, has_succeeded
from coded_kmeans.errors import (
    InvalidInputError,
    MissedCutoffError,
    NotFoundError,
    PermissionDeniedError,
    RefusedError,
    UnavailableError,
)
from coded_kmeans.lloyd.parameters import JobParameters

if TYPE_CHECKING:
    from coded_kmeans.client.async_client import AsyncClient

MAXIMUM_POLL_INTERVAL_SECONDS = 2.0
MAXIMUM_RETRY_INTERVAL_SECONDS = 30.0

logger = logging.getLogger(__name__)


@dataclass(kw_only=True, repr=False)
class Participation:
    """`AsyncClient.participate` describes the fields."""

    client: "AsyncClient"
    uploader: Uploader
    reference: str
    data: UploadData
    output_directory: Path | None
    id_column: str | None
    name: str | None
    allow_duplicate: bool
    allow_unchanged: bool
    on_job: Callable[[JobSummary], None]
    on_progress: ProgressCallback
    on_receipt: Callable[[UploadReceipt], None]
    on_status: Callable[[JobStatus], None]
    _job_id: str | None = None
    """Once selected, it stays through every outage."""
    _upload: ScannedUpload | None = None
    _is_saved: bool = False
    _activity: str = ""
    """Completes the message of a timeout."""
    _scans: dict[JobParameters, ScannedRows] = field(default_factory=dict)

    async def run(self, timeout_seconds: float | None) -> Result:
        check_id_column(self.id_column, self.output_directory)
        if missing_paths := [str(path) for path in list_paths(self.data) if not path.exists()]:
            raise InvalidInputError(f"{', '.join(missing_paths)}: no such file or directory")
        delays = generate_backoff_delays(MAXIMUM_RETRY_INTERVAL_SECONDS)
        try:
            async with asyncio.timeout(timeout_seconds) as timeout:
                while True:
                    try:
                        return await self._run_remaining_steps()
                    except UnavailableError as error:
                        logger.warning("%s; trying again", error)
                    await asyncio.sleep(next(delays))
        except TimeoutError:
            if not timeout.expired():
                raise
            raise UnavailableError(
                f"timed out after {timeout_seconds:g} seconds while {self._activity}; a repetition resumes"
            ) from None

    async def _run_remaining_steps(self) -> Result:
        if self._job_id is None:
            self._activity = f"waiting for an open job {self.reference!r}"
            job = await self._wait_for_job_creation()
            self._job_id = job.job_id
            self.on_job(job)
        if not self._is_saved or self._upload is None:
            self._activity = f"uploading to job {self._job_id}"
            self._upload = self._upload or await self._prepare_upload(self._job_id)
            self.on_receipt(await self._store_upload(self._upload))
            self._is_saved = True
        self._activity = f"waiting for the end of job {self._job_id}, which has the upload"
        await self._wait_for_success(self._upload)
        self._activity = f"downloading the result of job {self._job_id}"
        result = await self.client.download(self._job_id)
        await self.client.verify_result(
            result, self.data, output_directory=self.output_directory, id_column=self.id_column
        )
        return result

    async def _wait_for_job_creation(self) -> JobSummary:
        if (reference := parse_job_reference(self.reference)) is None:
            return await self.client.find_job(self.reference)
        previous_job_id = None
        delays = generate_backoff_delays(MAXIMUM_POLL_INTERVAL_SECONDS, POLL_BACKOFF_FACTOR)
        while True:
            today = datetime.fromtimestamp(time.time(), UTC).date()
            is_past_date = reference.job_date is not None and reference.job_date < today
            with contextlib.suppress(*([] if is_past_date else [NotFoundError])):
                job = await self.client.find_job(self.reference, action="participate")
                if is_past_date or job.state == "open":
                    return job
                if job.state != "cancelled" and job.job_id != previous_job_id:
                    if reference.job_date or not await self._has_only_other_rows(job.job_id):
                        return job
                    logger.warning("%s has other rows of this holder; waiting for the next job", describe_job(job))
                    previous_job_id = job.job_id
                    self._scans.clear()  # The files may change during the wait.
            await asyncio.sleep(next(delays))

    async def _has_only_other_rows(self, job_id: str) -> bool:
        uploads = await self.client.list_uploads(job_id)
        return bool(uploads) and await self._find_equal_upload(job_id, uploads) is None

    async def _find_equal_upload(self, job_id: str, uploads: list[StoredUpload]) -> StoredUpload | None:
        """Compare the rows in any order, under the quantization of job `job_id`."""
        parameters = (await self.client.get_status(job_id)).parameters
        if parameters not in self._scans:
            try:
                sources = await asyncio.to_thread(open_job_sources, self.data, parameters)
                self._scans[parameters] = await ScannedRows.scan_sources(sources, parameters, allow_duplicate=True)
            except InvalidInputError:  # The rows may be for a job with other features or bounds.
                return None
        digest = self._scans[parameters].compute_content_fingerprint(self.uploader.fingerprint_key, job_id)
        return next((upload for upload in uploads if upload.content_digest == digest), None)

    async def _prepare_upload(self, job_id: str) -> ScannedUpload:
        """Make every check that could otherwise fail only after the job."""
        upload = await self.uploader.scan_rows(job_id, self.data, self.name, self.allow_duplicate)
        self._scans[upload.rows.parameters] = upload.rows
        if self.id_column is not None:
            blocks = read_blocks(upload.rows.sources[0], upload.rows.parameters, self.id_column)
            await asyncio.to_thread(lambda: next(blocks, None))
        status, uploads = await self.client.get_status(job_id), await self.client.list_uploads(job_id)
        if equal_upload := await self._find_equal_upload(job_id, uploads):
            if self.name is None and equal_upload.name != upload.request.name:
                upload = await self.uploader.scan_rows(job_id, self.data, equal_upload.name, self.allow_duplicate)
        elif status.state == "open":
            if uploads and self.name is None:
                raise InvalidInputError(
                    f"job {job_id} already has this holder's upload {uploads[0].name!r} with other rows; "
                    "withdraw it, or pass --name (name=) to add these rows to it"
                )
            if not self.allow_unchanged:
                await self._check_rows_are_new(status, upload.rows)
        if self.output_directory is not None:
            with report_write_errors(self.output_directory):
                self.output_directory.mkdir(parents=True, exist_ok=True)
        return upload

    async def _check_rows_are_new(self, status: JobStatus, rows: ScannedRows) -> None:
        previous_job = find_previous_job(await self.client.list_jobs(), status)
        if previous_job is None:
            return
        equal_upload = None
        with contextlib.suppress(NotFoundError):  # The previous job has just been deleted.
            uploads = await self.client.list_uploads(previous_job.job_id)
            equal_upload = await self._find_equal_upload(previous_job.job_id, uploads)
        if equal_upload:
            raise InvalidInputError(
                f"{format_source_names(rows.sources)}: the rows equal those of upload {equal_upload.name!r} to "
                f"{describe_job(previous_job)}; export the current rows, "
                "or pass --allow-unchanged (allow_unchanged=True)"
            )

    async def _store_upload(self, upload: ScannedUpload) -> UploadReceipt:
        """A closed job still answers for an upload that it has, or that it is validating."""
        try:
            async with self.uploader.session.watch_revocations():
                return await self.uploader.store_rows(upload, self.on_progress)
        except (InvalidInputError, RefusedError) as error:
            if isinstance(error, PermissionDeniedError):
                raise
            status = await self.client.get_status(upload.request.job_id)
            uploads = await self.client.list_uploads(status.job_id)
            if status.state in ("open", "cancelled") or await self._find_equal_upload(status.job_id, uploads):
                raise
            _check_not_excluded(status)
            raise MissedCutoffError(f"missed the cutoff: {describe_job(status)} closed without these rows") from error

    async def _wait_for_success(self, upload: ScannedUpload) -> None:
        previous_status = None
        delays = generate_backoff_delays(MAXIMUM_POLL_INTERVAL_SECONDS, POLL_BACKOFF_FACTOR)
        while True:
            if (status := await self.client.get_status(upload.request.job_id)) != previous_status:
                self.on_status(status)
                if status.sealed_at is not None:
                    _check_not_excluded(status)
                if has_succeeded(status):
                    return
                # The `reason` of an open job names lost shares. The repetition stores the rows only if they are lost.
                if status.state == "open" and status.reason:
                    await self._store_upload(upload)
            previous_status = status
            await asyncio.sleep(next(delays))


def _check_not_excluded(status: JobStatus) -> None:
    if status.is_caller_excluded:
        raise RefusedError(
            f"this holder's rows are not part of {describe_job(status)}, which is below the minimums in its profile"
        )


def find_previous_job(jobs: list[JobStatus], current: JobStatus) -> JobStatus | None:
    """Return the newest earlier job of the same name with an upload of the caller. `jobs` is ordered oldest first.

    A job that failed or was cancelled less than NIGHT_SECONDS before `current` was created is replaced by it.
    """
    for job in reversed(jobs):
        is_replaced = job.state in ("failed", "cancelled") and current.created_at < (job.ended_at or 0) + NIGHT_SECONDS
        has_own_upload = any(upload.name for upload in job.uploads)
        if job.name == current.name and job.created_at < current.created_at and has_own_upload and not is_replaced:
            return job
    return None
