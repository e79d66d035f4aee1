"""A holder's whole night: wait for the job, upload, wait for its end, download and verify (journal/participate.md).

It keeps no local state. After a restart, the holder's stored uploads show which job its rows belong to.
"""

import asyncio
import contextlib
import errno
import logging
import math
import os
import time
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from datetime import UTC, date, datetime
from itertools import chain, takewhile
from pathlib import Path
from typing import TYPE_CHECKING, NoReturn

import msgspec

from coded_kmeans.api.job_references import NIGHT_SECONDS, compute_job_date, describe_job, parse_job_reference
from coded_kmeans.api.requests import JobStatus, JobSummary
from coded_kmeans.api.upload_requests import (
    FULL_DISKS_CAUSE,
    LOST_SHARES_REASON,
    ListUploads,
    StoredUpload,
    UploadList,
    UploadReceipt,
)
from coded_kmeans.client.callbacks import run_callback
from coded_kmeans.client.cluster_statistics import check_rate_names
from coded_kmeans.client.connections.peers import generate_backoff_delays
from coded_kmeans.client.connections.session import ProgressCallback
from coded_kmeans.client.output_directory import check_output_directory
from coded_kmeans.client.result import DOWNLOAD_NAMES, Result, check_result_directory
from coded_kmeans.client.scoring import read_blocks
from coded_kmeans.client.sources.frames import convert_frame
from coded_kmeans.client.sources.manifests import IncompleteExportError
from coded_kmeans.client.sources.row_source import RowSource, read_file_mode
from coded_kmeans.client.sources.scanned_rows import ScannedRows, format_source_names
from coded_kmeans.client.sources.source_files import CountedData, list_paths, open_job_sources
from coded_kmeans.client.transfer.upload import ScannedUpload, Uploader, select_upload_name
from coded_kmeans.client.verification import check_id_column
from coded_kmeans.client.waiting import POLL_BACKOFF_FACTOR, describe_state, has_succeeded
from coded_kmeans.errors import (
    CodedKMeansError,
    EmptySourceError,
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
ENDED_STATES = "succeeded", "failed", "cancelled"
PATH_ERRORS = FileNotFoundError, IsADirectoryError, NotADirectoryError, PermissionError
"""They indicate a wrong path, unless that path has been read before."""

logger = logging.getLogger(__name__)


@dataclass(kw_only=True, repr=False)
class Participation:
    """`AsyncClient.participate` describes the fields."""

    client: "AsyncClient"
    uploader: Uploader
    reference: str
    data: CountedData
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
    _receipt: UploadReceipt | None = None
    _disk_refusal: RefusedError | None = None
    """The latest refusal for full disks. An export may be replaced during the wait that follows it."""
    _activity: str = "checking the paths"
    """Completes the message of a timeout."""
    _scans: dict[JobParameters, ScannedRows] = field(default_factory=dict)

    async def run(self, timeout_seconds: float | None) -> Result:
        check_id_column(self.id_column, self.output_directory)
        select_upload_name(self.data, self.name)
        if hasattr(frame := self.data.data, "__arrow_c_stream__") and not isinstance(frame, RowSource):
            table = await asyncio.to_thread(convert_frame, frame)  # A stream can be read only once.
            self.data = replace(self.data, data=table)
        delays = generate_backoff_delays(MAXIMUM_RETRY_INTERVAL_SECONDS)
        try:
            async with asyncio.timeout(timeout_seconds) as timeout:
                if list_paths(self.data):
                    await asyncio.to_thread(self._check_paths)
                while True:
                    try:
                        return await self._run_remaining_steps()
                    except UnavailableError as error:
                        logger.warning("%s; trying again", error)
                    await asyncio.sleep(next(delays))
        except InvalidInputError as error:
            if self._is_input_at_fault(error):
                raise
            raise CodedKMeansError(f"failed while {self._activity}: {error}; a repetition is safe") from error
        except TimeoutError:
            if not timeout.expired():
                raise
            raise UnavailableError(
                f"timed out after {timeout_seconds:g} seconds while {self._activity}; a repetition resumes"
            ) from None

    def _check_paths(self) -> None:
        check_result_directory(self.output_directory, paths := list_paths(self.data))
        if missing_paths := [str(path) for path in paths if not read_file_mode(path)]:
            raise InvalidInputError(f"{', '.join(missing_paths)}: no such file or directory")
        if unreadable_paths := [str(path) for path in paths if not os.access(path, os.R_OK, effective_ids=True)]:
            raise InvalidInputError(f"{', '.join(unreadable_paths)}: the path is not readable")
        self.data.check_required_count()

    def _is_input_at_fault(self, error: InvalidInputError) -> bool:
        """Return False if a repetition may succeed: the job was deleted, the storage failed, or valid files vanished.

        The required record count keeps a repetition from uploading the remaining parts.
        Also return False after a receipt, because InvalidInputError means that nothing was saved.
        """
        if self._receipt is not None:
            return False
        if isinstance(error, NotFoundError):
            return self._job_id is None
        cause = _find_system_error(error)
        if isinstance(error, EmptySourceError | IncompleteExportError) or isinstance(cause, PATH_ERRORS):
            return not self._scans
        return cause is None

    async def _run_remaining_steps(self) -> Result:
        if self._job_id is None:
            self._activity = f"waiting for an open job {self.reference!r}"
            job = await self._wait_for_job_creation()
            self._job_id = job.job_id
            await run_callback(self.on_job, job)
        if self._receipt is None or self._upload is None:
            self._activity = f"uploading to job {self._job_id}"
            self._upload = self._upload or await self._prepare_upload(self._job_id)
            self._receipt = await self._store_upload(self._upload)
            await run_callback(self.on_receipt, self._receipt)
        self._activity = f"waiting for the end of job {self._job_id}, which has the upload"
        await self._wait_for_success(self._upload)
        self._activity = f"downloading the result of job {self._job_id}, which has upload {self._receipt.name!r}"
        result = await self.client.download(self._job_id)
        name = await self.client.verify_result(
            result, self.data, output_directory=self.output_directory, id_column=self.id_column
        )
        if name != self._receipt.name and not (self.allow_duplicate and self._receipt.name in result.labels_by_upload):
            # The holder has corrected the rows meanwhile, and saved them under `name`.
            receipt = UploadReceipt(self._receipt.holder, name, len(result.labels_by_upload[name]))
            await run_callback(self.on_receipt, receipt)
        return result

    async def _wait_for_job_creation(self) -> JobSummary:
        if (reference := parse_job_reference(self.reference)) is None:
            return await self.client.find_job(self.reference)
        previous_job_id, comparison_time, replacement_check_time, loop = None, 0.0, 0.0, asyncio.get_running_loop()
        delays = generate_backoff_delays(MAXIMUM_POLL_INTERVAL_SECONDS, POLL_BACKOFF_FACTOR)
        comparison_delays = generate_backoff_delays(MAXIMUM_RETRY_INTERVAL_SECONDS)
        while True:
            today = datetime.fromtimestamp(time.time(), UTC).date()
            is_past_date = reference.job_date is not None and reference.job_date < today
            with contextlib.suppress(*([] if is_past_date else [NotFoundError])):
                job = await self.client.find_job(self.reference, action="participate")
                if job.state == "cancelled" and loop.time() >= replacement_check_time:
                    if replaced_job := await self._find_replaced_job(job, reference.job_date):
                        return replaced_job
                    replacement_check_time = loop.time() + next(comparison_delays)
                if is_past_date or job.state == "open":
                    return job
                if job.state != "cancelled" and job.job_id != previous_job_id and loop.time() >= comparison_time:
                    try:
                        if reference.job_date or not await self._has_previous_export(job.job_id):
                            return job
                        logger.warning("%s has other rows of this holder; waiting for the next job", describe_job(job))
                        previous_job_id = job.job_id
                    except InvalidInputError as error:  # They are unreadable, or for other features or bounds.
                        logger.warning(
                            "cannot tell whether %s has these or other rows: %s; trying again", describe_job(job), error
                        )
                        comparison_time = loop.time() + MAXIMUM_POLL_INTERVAL_SECONDS + next(comparison_delays)
                    self._scans.clear()  # The files may change during the wait.
            await asyncio.sleep(next(delays))

    async def _find_replaced_job(self, replacement: JobSummary, job_date: date | None) -> JobSummary | None:
        """Return a started job with these rows that had not ended when the cancelled `replacement` was created."""
        for job in _list_preceding_jobs(await self.client.list_jobs(), replacement.job_id):
            if (
                job.state in ("running", "succeeded")
                and replacement.created_at < (job.ended_at or math.inf)
                and _is_same_night(job, replacement.created_at)
                and await self._has_saved_rows([job], replacement.name)
            ):
                summary = await self.client.find_job(job.job_id)
                if job_date in (None, compute_job_date(summary)):
                    return summary
        self._scans.clear()  # The files may change during the wait.
        return None

    async def _has_previous_export(self, job_id: str) -> bool:
        """Return whether the closed job has other rows in place of these, which are then meant for the next job.

        An explicit name identifies one of several uploads per job. Default names may differ from job to job.
        """
        uploads, name = await self._list_uploads(job_id), select_upload_name(self.data, self.name)
        has_predecessor = any(
            name in (None, each.name) or not (self.name or each.has_explicit_name) for each in uploads
        )
        if not has_predecessor:
            return False
        # Rows in another order cannot get this job's labels, and only `allow_unchanged` admits them to the next one.
        is_equal = self.uploader.has_same_ordered_rows if self.allow_unchanged else self.uploader.has_same_rows
        rows = await self._scan_job_rows(job_id)
        return not any(is_equal(job_id, each, rows) for each in uploads)

    async def _list_uploads(self, job_id: str) -> list[StoredUpload]:
        """Include the unfinished uploads that can still be saved."""
        listing = await self._get_upload_list(job_id)
        return [*listing.uploads, *listing.pending]

    async def _get_upload_list(self, job_id: str) -> UploadList:
        return await self.uploader.session.coordinator_pool.call(ListUploads(job_id), UploadList)

    async def _scan_job_rows(self, job_id: str) -> ScannedRows:
        """Read the rows under the quantization of job `job_id`. Raise InvalidInputError if it would refuse them."""
        parameters = (await self.client.get_status(job_id)).parameters
        if parameters not in self._scans:
            sources = await asyncio.to_thread(open_job_sources, self.data, parameters)
            self._scans[parameters] = await ScannedRows.scan_sources(sources, parameters, allow_duplicate=True)
        return self._scans[parameters]

    async def _find_equal_upload(self, job_id: str, uploads: list[StoredUpload]) -> StoredUpload | None:
        rows = await self._scan_job_rows(job_id)
        return next((each for each in uploads if self.uploader.has_same_rows(job_id, each, rows)), None)

    async def _describe_repeated_upload(self, job_id: str) -> str | None:
        """Name a saved upload to the job that has these rows, or that may have them in another order."""
        uploads, rows = await self.client.list_uploads(job_id), await self._scan_job_rows(job_id)
        if upload := await self._find_equal_upload(job_id, uploads):
            return f"the rows equal those of upload {upload.name!r} to"
        for upload in uploads:
            if self.uploader.has_same_features_only(job_id, upload, rows):
                return f"the features equal those of upload {upload.name!r}, whose outcomes cannot be compared, to"
        return None

    async def _prepare_upload(self, job_id: str) -> ScannedUpload:
        """Make every check that could otherwise fail only after the job."""
        upload = await self.uploader.scan_rows(job_id, self.data, self.name, self.allow_duplicate)
        self._scans[upload.rows.parameters] = upload.rows
        if self.id_column is not None:
            check_rate_names(self.id_column, upload.rows.parameters)
            blocks = chain.from_iterable(read_blocks(upload.rows.sources, upload.rows.parameters, self.id_column))
            while await asyncio.to_thread(lambda: next(blocks, None)):
                pass
        status, uploads = await self.client.get_status(job_id), await self._list_uploads(job_id)
        equal_upload = await self._find_equal_upload(job_id, uploads)
        may_rename = self.name is None or not (self.allow_duplicate or any(each.name == self.name for each in uploads))
        if equal_upload and may_rename and equal_upload.name != upload.request.name:
            upload = await self.uploader.scan_rows(job_id, self.data, equal_upload.name, self.allow_duplicate)
        is_saved = equal_upload and any(each.name == equal_upload.name for each in status.uploads)
        if not is_saved and not self.allow_unchanged:  # In any state, because a restore can undo an unconfirmed seal.
            try:
                await self._check_rows_are_new(status, upload.rows, is_resumed=equal_upload is not None)
            except InvalidInputError as error:
                status = await self.client.get_status(job_id)  # The check may have waited for another job.
                if status.state == "open":
                    raise
                if equal_upload is None:
                    _raise_closed_job_error(status, error)
        if self.output_directory is not None:
            await asyncio.to_thread(check_output_directory, self.output_directory, [*DOWNLOAD_NAMES, "result.json"])
        return replace(upload, request=msgspec.structs.replace(upload.request, is_exclusive=self.name is None))

    async def _has_removed_rows(self, job_id: str, is_excluded: bool) -> bool:
        """Return whether the seal has removed these rows if `is_excluded`, and otherwise whether the holder has."""
        listing = await self._get_upload_list(job_id)
        if not (digests := listing.excluded_digests if is_excluded else listing.withdrawn_digests):
            return False
        rows, name = await self._scan_job_rows(job_id), select_upload_name(self.data, self.name)
        return not self.uploader.compute_digests(job_id, name, rows).isdisjoint(digests)

    async def _has_incomparable_rows(self, job_id: str, row_count: int, needs_withdrawal: bool) -> bool:
        """Return whether an upload of the holder to the job was made with a lost key, and had `row_count` rows.

        With `needs_withdrawal`, this holder must also have withdrawn an upload from the job.
        """
        listing, key_id = await self._get_upload_list(job_id), self.uploader.compute_key_id(job_id)
        if needs_withdrawal and not listing.withdrawn_digests:
            return False
        return any(other_id != key_id and count == row_count for other_id, count in listing.keyed_row_counts)

    async def _has_saved_rows(self, jobs: list[JobStatus], job_name: str | None) -> bool:
        """Return whether one of `jobs` has the name `job_name` and a saved upload of these rows."""
        for job in jobs:
            with contextlib.suppress(InvalidInputError):  # The job was deleted, or has other features or bounds.
                uploads = await self.client.list_uploads(job.job_id) if job.name == job_name else []
                if uploads and await self._find_equal_upload(job.job_id, uploads):
                    return True
        return False

    async def _list_previous_jobs(self, earlier_jobs: list[JobStatus]) -> list[JobStatus]:
        """Return the newest job with an upload of this holder, and the newest with an upload of these rows' name.

        Default names may differ from job to job, so without `name` the newest job with any of them is added.
        """
        jobs = [job for job in earlier_jobs if any(each.name for each in job.uploads)]
        name = select_upload_name(self.data, self.name)
        previous_jobs = jobs[:1] + [job for job in jobs if any(each.name == name for each in job.uploads)][:1]
        for job in jobs if self.name is None else ():
            with contextlib.suppress(NotFoundError):
                if not all(each.has_explicit_name for each in await self.client.list_uploads(job.job_id)):
                    return [*previous_jobs, job]
        return previous_jobs

    async def _check_rows_are_new(self, status: JobStatus, rows: ScannedRows, is_resumed: bool) -> None:
        """An automatic restart must neither repeat the previous job's rows nor undo a withdrawal."""
        jobs = await self.client.list_jobs()
        earlier_jobs = _list_earlier_jobs(jobs, status)
        previous_jobs = await self._list_previous_jobs(earlier_jobs)
        previous_index = min(map(jobs.index, previous_jobs[1:]), default=-1)  # Not any name's upload.
        for index, job in enumerate(jobs):
            cause, has_waited = None, False
            try:
                if job in previous_jobs and (repetition := await self._describe_repeated_upload(job.job_id)):
                    cause = repetition
                elif (
                    job.is_caller_excluded
                    and job in earlier_jobs
                    and await self._has_removed_rows(job.job_id, is_excluded=True)
                ):
                    cause = "the rows equal those of an upload that was excluded from"
                if cause:
                    has_waited = await self._wait_for_replacement(job, status)
                elif (
                    job.name == status.name
                    and job.withdrawal_count
                    and not is_resumed
                    and await self._has_removed_rows(job.job_id, is_excluded=False)
                    and not await self._has_saved_rows(jobs[index:], status.name)
                ):
                    cause = "this holder has withdrawn these rows from"
                elif (
                    job.name == status.name
                    and (job in previous_jobs or (job.withdrawal_count and index > previous_index))
                    and not is_resumed
                    and await self._has_incomparable_rows(job.job_id, rows.row_count, job not in previous_jobs)
                ):
                    cause = "the rows cannot be compared with an upload of as many rows under another key to"
            except InvalidInputError as error:
                # Otherwise that job has just been deleted, or has other features or bounds.
                if not isinstance(error, NotFoundError) and not self._is_input_at_fault(error):
                    raise
            if has_waited:
                await self._check_rows_are_new(await self.client.get_status(status.job_id), rows, is_resumed)
                return
            if cause:
                raise InvalidInputError(
                    f"{format_source_names(rows.sources)}: {cause} {describe_job(job)}; export the current rows, "
                    "or pass --allow-unchanged (allow_unchanged=True)"
                )

    async def _wait_for_replacement(self, job: JobStatus, current: JobStatus) -> bool:
        """Wait while `current` may still replace `job`, and both exist. Return whether there was a wait."""
        if not _may_be_replaced(job, current):
            return False
        logger.warning("%s has these rows; waiting for its end, since a newer job may replace it", describe_job(job))
        activity, self._activity = self._activity, f"waiting for the end of job {job.job_id}, which has these rows"
        delays = generate_backoff_delays(MAXIMUM_POLL_INTERVAL_SECONDS, POLL_BACKOFF_FACTOR)
        with contextlib.suppress(NotFoundError):
            while _may_be_replaced(job, current):
                await asyncio.sleep(next(delays))
                job, current = [await self.client.get_status(each.job_id) for each in (job, current)]
        self._activity = activity
        return True

    async def _store_upload(self, upload: ScannedUpload) -> UploadReceipt:
        """A closed job still answers for an upload that it has, or that it is validating."""
        try:
            async with self.uploader.session.watch_revocations():
                receipt = await self.uploader.store_rows(upload, self.on_progress)
        except (InvalidInputError, RefusedError) as error:
            if isinstance(error, PermissionDeniedError):
                raise
            status = await self.client.get_status(upload.request.job_id)
            if isinstance(error, RefusedError) and FULL_DISKS_CAUSE in str(error):
                self._disk_refusal = error
            if status.state == "open" and self._disk_refusal:
                try:
                    await asyncio.to_thread(upload.rows.check_files)
                except InvalidInputError:
                    raise self._disk_refusal from None  # Only a new command reads the new export.
                if error is self._disk_refusal:
                    raise UnavailableError(str(error)) from error
            uploads = await self.client.list_uploads(status.job_id)
            if status.state == "open" or await self._find_equal_upload(status.job_id, uploads):
                raise
            _raise_closed_job_error(status, error)
        self._disk_refusal = None
        return receipt

    async def _repeat_saved_upload(self, upload: ScannedUpload) -> None:
        """Store the rows again if the job still has this upload, and the lost shares are its own.

        The holder may have withdrawn and repeated it. The withdrawals are counted before the listing, so that a later
        one invalidates the request.
        """
        status = await self.client.get_status(upload.request.job_id)
        request = msgspec.structs.replace(upload.request, withdrawal_count=status.withdrawal_count)
        listing = await self._get_upload_list(status.job_id)
        if any(each.fingerprint == request.fingerprint for each in listing.uploads):
            await self._store_upload(replace(upload, request=request))

    async def _wait_for_success(self, upload: ScannedUpload) -> None:
        previous_status = None
        delays = generate_backoff_delays(MAXIMUM_POLL_INTERVAL_SECONDS, POLL_BACKOFF_FACTOR)
        while True:
            if (status := await self.client.get_status(upload.request.job_id)) != previous_status:
                await run_callback(self.on_status, status)
                if status.sealed_at is not None:
                    _check_not_excluded(status)
                if has_succeeded(status):
                    return
                if status.state == "open" and LOST_SHARES_REASON in (status.reason or ""):
                    await self._repeat_saved_upload(upload)
            previous_status = status
            await asyncio.sleep(next(delays))


def _find_system_error(error: BaseException | None) -> OSError | None:
    """Return the failure of a system call that led to `error`. Decompressors raise OSError without `errno`."""
    while error is not None:
        if isinstance(error, OSError) and error.errno not in (None, errno.EINVAL, errno.ELOOP, errno.ESPIPE):
            return error
        error = error.__cause__ or error.__context__
    return None


def _check_not_excluded(status: JobStatus) -> None:
    if status.is_caller_excluded:
        raise RefusedError(
            f"this holder's rows are not part of {describe_job(status)}, which is below the minimums in its profile"
        )


def _raise_closed_job_error(status: JobStatus, error: CodedKMeansError) -> NoReturn:
    """Report that the job is not open and lacks the rows."""
    _check_not_excluded(status)
    # The cutoff is missed only once the job has started. One that fails instead may get a replacement.
    if status.state in ("failed", "cancelled"):
        raise RefusedError(
            f"job {status.job_id} lacks these rows, and ended in state {describe_state(status)}"
        ) from error
    if status.sealed_at is None:
        raise UnavailableError(f"{describe_job(status)} is closed and has not started yet") from error
    raise MissedCutoffError(f"missed the cutoff: {describe_job(status)} closed without these rows") from error


def _is_same_night(job: JobStatus, creation_time: float) -> bool:
    """Return whether `job` starts within NIGHT_SECONDS of another job's `creation_time`."""
    start_time = job.sealed_at or job.cutoff
    return start_time is not None and abs(creation_time - start_time) < NIGHT_SECONDS


def _may_be_replaced(job: JobStatus, current: JobStatus) -> bool:
    """An operator may create the replacement `current` before `job` ends. Once it is sealed, it accepts no rows."""
    are_unfinished = job.state not in ENDED_STATES and current.state not in ENDED_STATES
    return are_unfinished and current.sealed_at is None and _is_same_night(job, current.created_at)


def _is_replaced(job: JobStatus, current: JobStatus) -> bool:
    """Return whether `job` failed or was cancelled less than NIGHT_SECONDS before `current` was created.

    If it ended after that creation, its start counts instead, because it may be an overdue job of the previous night.
    """
    reference_time = job.ended_at or 0
    if reference_time > current.created_at:
        reference_time = job.sealed_at or job.cutoff or reference_time
    return job.state in ("failed", "cancelled") and current.created_at < reference_time + NIGHT_SECONDS


def _list_preceding_jobs(jobs: list[JobStatus], job_id: str) -> list[JobStatus]:
    """Return the jobs before `job_id` in the listing `jobs`, newest first. A wrong clock does not affect its order."""
    return list(takewhile(lambda job: job.job_id != job_id, jobs))[::-1]


def _list_earlier_jobs(jobs: list[JobStatus], current: JobStatus) -> list[JobStatus]:
    """Return the earlier jobs of the same name that `current` does not replace, in the reverse order of `jobs`."""
    return [
        job
        for job in _list_preceding_jobs(jobs, current.job_id)
        if job.name == current.name and not _is_replaced(job, current)
    ]
