"""The asynchronous client. Its operations use only a `Network`, the event loop's clock and `asyncio.to_thread`."""

import asyncio
import contextlib
import functools
import itertools
import logging
import os
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import replace
from datetime import datetime
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal, Self, TypeAlias

import msgspec
import numpy as np

from coded_kmeans.api import requests
from coded_kmeans.api.audit import AuditEntry, AuditPage, ListAuditEntries
from coded_kmeans.api.cluster_requests import ClusterStatus, ReadmitWorker, ReplaceWorker
from coded_kmeans.api.config import ClusterConfig, Profile, load_config
from coded_kmeans.api.holder_minimums import NO_MINIMUMS, HolderMinimums
from coded_kmeans.api.job_references import IDENTIFIER_RULE, JobAction, describe_job, parse_job_reference
from coded_kmeans.api.messages import Done, Encoding, GetRevision, Revision
from coded_kmeans.api.outcome_consent import NO_CONSENT, OutcomeConsent
from coded_kmeans.api.requests import JobStatus, JobSummary, TaskTiming
from coded_kmeans.api.upload_requests import (
    ListUploads,
    StoredUpload,
    UnfinishedUpload,
    UploadList,
    UploadReceipt,
    ValidationPending,
    WithdrawUpload,
)
from coded_kmeans.api.worker_requests import GetMetrics, WorkerMetrics
from coded_kmeans.client.callbacks import run_callback
from coded_kmeans.client.connections.configurations import ProfileConfigurations
from coded_kmeans.client.connections.operations import run_as_operation
from coded_kmeans.client.connections.peers import generate_backoff_delays
from coded_kmeans.client.connections.revocation_copies import store_revocations
from coded_kmeans.client.connections.revocations import get_revocation_path
from coded_kmeans.client.connections.session import ProgressCallback, Session
from coded_kmeans.client.connections.task_scope import TaskScope
from coded_kmeans.client.fingerprint_key import load_fingerprint_key
from coded_kmeans.client.job_file import JobSpec, load_job
from coded_kmeans.client.report.changes import PreviousJob, check_comparable
from coded_kmeans.client.report.summary import Report, create_report
from coded_kmeans.client.required_holders import check_required_holders
from coded_kmeans.client.result import Result, check_result_directory
from coded_kmeans.client.sources.row_check import RowCheck, check_sources
from coded_kmeans.client.sources.source_files import UploadData, attach_record_count, open_job_sources
from coded_kmeans.client.transfer.download import download_result
from coded_kmeans.client.transfer.history import download_history
from coded_kmeans.client.transfer.share_writer import ShareWriter, StoredEncoding
from coded_kmeans.client.transfer.upload import Uploader, select_upload_name
from coded_kmeans.client.waiting import POLL_BACKOFF_FACTOR, describe_state, has_succeeded
from coded_kmeans.errors import (
    CodedKMeansError,
    InvalidInputError,
    NotFoundError,
    PermissionDeniedError,
    RefusedError,
    ShapeReplacedError,
    UnavailableError,
)
from coded_kmeans.lloyd.layout import encode_centers
from coded_kmeans.lloyd.limits import check_job_limits
from coded_kmeans.lloyd.quantization import quantize_rows
from coded_kmeans.net.interface import Network

if TYPE_CHECKING:
    from coded_kmeans.client.verification import Verification

DEFAULT_TIMEOUT_SECONDS = 60.0
MAXIMUM_POLL_INTERVAL_SECONDS = 0.2
METRICS_TIMEOUT_SECONDS = 10.0

JobCallback: TypeAlias = Callable[[JobSummary], None]
StatusCallback: TypeAlias = Callable[[JobStatus], None]

logger = logging.getLogger(__name__)


class AsyncClient:
    """`timeout_seconds` limits each coordinator request, and the time for which a transfer may make no progress.

    `fingerprint_key` is a secret of the holder. It must be the same for an upload and its retry.
    `revocation_file` keeps the revocations that the client learns for later processes.
    With `configurations`, the client follows the signed changes of `cluster`.
    The holder's rows take part in no job that is below `minimums`, or that exceeds its `outcome_consent`.
    A `job_id` argument may also be NAME@YYYY-MM-DD, a bare name or `latest`; see `find_job`.
    """

    def __init__(
        self,
        cluster: ClusterConfig,
        network: Network,
        fingerprint_key: bytes,
        timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
        *,
        revocation_file: Path | None = None,
        minimums: HolderMinimums = NO_MINIMUMS,
        configurations: ProfileConfigurations | None = None,
        outcome_consent: OutcomeConsent = NO_CONSENT,
    ) -> None:
        self._session = Session(cluster, network, timeout_seconds, revocation_file, configurations)
        self._coordinators, self._peer_certificates = self._session.coordinator_pool, network.peer_certificates
        self._uploader = Uploader(self._session, fingerprint_key, minimums, outcome_consent)
        self._profile: Path | None = None

    @classmethod
    def load_profile(cls, profile: str | os.PathLike[str], timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS) -> Self:
        """Return a client that connects over TLS with the credentials of the `profile` file, and uses HTTPS_PROXY."""
        credentials = load_config(Path(profile), Profile)
        configurations = ProfileConfigurations(credentials)
        cluster, network = configurations.open_network()
        key_path = credentials.private_key
        client = cls(
            cluster,
            network,
            load_fingerprint_key(key_path),
            timeout_seconds,
            revocation_file=get_revocation_path(key_path),
            minimums=credentials.minimums,
            configurations=configurations,
            outcome_consent=credentials.outcome_consent,
        )
        client._profile = Path(profile).absolute()
        return client

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._session.close()

    @run_as_operation
    async def create_job(
        self, job: JobSpec | str | os.PathLike[str], *, on_status: StatusCallback | None = None
    ) -> str:
        """Create a job from a JobSpec or a job.toml and return its id. For administrators.

        With `initial_centers_from_job` it waits until the centers are copied, so the source job may then be deleted.
        `on_status` receives the new job's first status.
        """
        if not isinstance(job, JobSpec):
            job = await asyncio.to_thread(load_job, job)
        check_job_limits(job.parameters, self._session.group, row_count=1)
        if job.required_holders and self._profile:
            await check_required_holders(job.required_holders, self._profile, self.list_jobs)
        try:
            status = await self._submit_job(job)
        except ShapeReplacedError:  # A reconfiguration has ended since the initial centers were encoded.
            status = await self._submit_job(job)
        if on_status is not None:
            await run_callback(on_status, status)
        if job.initial_centers_from_job is not None:
            await self._wait_for_copy(status, job.initial_centers_from_job)
        return status.job_id

    async def _submit_job(self, job: JobSpec) -> JobStatus:
        job_id = os.urandom(8).hex()
        encodings, shape_number, revision = await self._store_initial_centers(job_id, job)
        cutoff = job.cutoff.timestamp() if job.cutoff else None
        request = requests.CreateJob(
            job_id,
            job.parameters,
            cutoff,
            encodings,
            job.name,
            job.required_holders,
            3600 * job.window_hours,
            job.initial_centers_from_job,
            job.requires_source_job,
            job.minimum_holder_count,
            job.column_digest,
        )
        request = msgspec.structs.replace(request, shape_number=shape_number, revision=revision)
        return await self._coordinators.call_in_order(request, JobStatus, fail_fast=False)

    async def _store_initial_centers(
        self, job_id: str, job: JobSpec
    ) -> tuple[tuple[Encoding, ...], int, Revision | None]:
        """Return each group's encoding, their shape's number, and a revision of the store that was read meanwhile."""
        if job.initial_centers is None:
            return (), 0, None
        centers = quantize_rows(job.initial_centers, job.parameters, "initial_centers")
        stored: dict[int, StoredEncoding] = {}
        revisions: list[Revision] = []

        async def read_revision() -> None:
            with contextlib.suppress(CodedKMeansError):
                revisions.append(await self._coordinators.call(GetRevision(), Revision, fail_fast=False))

        async def store_encoding(index: int, members: Sequence[int]) -> None:
            stored[index] = await writer.store_encoding(
                requests.INITIAL_CENTERS_KEY, members, encode, is_confirmed=True
            )

        async with self._session.watch_revocations(), TaskScope() as scope:
            self._session.open_connections(scope, itertools.chain(*self._session.reported_groups))
            encode = functools.partial(encode_centers, centers, self._session.group)
            writer = ShareWriter(self._session, scope, job_id, "centers", number := self._session.cluster.shape_number)
            scope.start_task(read_revision())
            groups = (await self._session.confirm_cluster(is_brief=True)).groups
            for index, members in enumerate(groups):
                scope.start_task(store_encoding(index, members))
            await scope.wait_until(lambda: len(stored) == len(groups))
            await writer.wait_for_background_writes()
        return (
            tuple(stored[index].create_message() for index in range(len(groups))),
            number,
            next(iter(revisions), None),
        )

    async def _wait_for_copy(self, status: JobStatus, source_name: str) -> None:
        """The job exists already, so a copy that outlasts the timeout is no error: it ends when the workers return."""
        if status.source_job_id is None:
            logger.warning("no job %r has succeeded, so job %s starts from k-means++", source_name, status.job_id)
        delays = generate_backoff_delays(MAXIMUM_POLL_INTERVAL_SECONDS)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(self._session.timeout_seconds):
                while status.is_copying_centers:
                    await asyncio.sleep(next(delays))
                    status = await self._poll_status(status.job_id) or status
        if status.is_copying_centers:
            logger.warning("job %s has not copied its centers yet: keep job %s", status.job_id, status.source_job_id)
        elif status.state == "failed":
            raise CodedKMeansError(f"job {status.job_id} ended in state {describe_state(status)}")

    async def find_job(self, job_id: str, *, action: JobAction | None = None) -> JobSummary:
        """Return the id, name, state and times of the job that `job_id` refers to.

        A bare name means the newest job that has it, and NAME@YYYY-MM-DD the newest whose cutoff, or else creation, is
        on that UTC date. With `action`, a name is refused if that action could also be meant for another job.
        """
        parse_job_reference(job_id)
        job = await self._coordinators.call(requests.FindJob(job_id, action), JobSummary)
        logger.info("using %s", describe_job(job))
        return job

    @run_as_operation
    async def upload(
        self,
        job_id: str,
        data: UploadData,
        *,
        record_count: int | None = None,
        name: str | None = None,
        allow_duplicate: bool = False,
        on_progress: ProgressCallback | None = None,
        on_job: JobCallback | None = None,
    ) -> UploadReceipt:
        """Add the rows of files, directories, an array or a data frame to a job. They are saved once this returns.

        Repeating an upload with the same `name` and rows resumes it or returns its receipt. `name` defaults to the
        file names, or for data in memory to a keyed hash. `on_progress` receives completed and total rows.
        Rows that equal an earlier upload's or another file's are refused without `allow_duplicate`.
        `on_job` receives the job before the rows are read. `record_count` is the count of the source query. Like an
        export manifest, it must match the rows before anything is sent.
        """
        data = attach_record_count(data, record_count)
        on_progress = on_progress or _ignore_event
        async with self._session.watch_revocations():
            job_id, refusal = await self._resolve_upload_job(job_id, on_job)
            try:
                upload = await self._uploader.scan_rows(job_id, data, name, allow_duplicate)
                receipt = await self._uploader.store_rows(upload, on_progress)
            except (InvalidInputError, RefusedError) as error:
                if refusal is None or isinstance(error, PermissionDeniedError):
                    raise
                raise RefusedError(refusal) from error
        if refusal:
            logger.warning("%s, which already has this upload; nothing was added", refusal)
        return receipt

    @run_as_operation
    async def participate(
        self,
        job_id: str,
        data: UploadData,
        *,
        output_directory: str | os.PathLike[str] | None = None,
        id_column: str | None = None,
        record_count: int | None = None,
        name: str | None = None,
        allow_duplicate: bool = False,
        allow_unchanged: bool = False,
        timeout_seconds: float | None = None,
        on_job: JobCallback | None = None,
        on_progress: ProgressCallback | None = None,
        on_receipt: Callable[[UploadReceipt], None] | None = None,
        on_status: StatusCallback | None = None,
    ) -> Result:
        """Wait until the job exists, then `upload`, `wait_for_job`, `download` and `verify_result`.

        It continues after every outage until `timeout_seconds`, and a repetition resumes. Rows that equal this holder's
        in the previous job of the same name are refused without `allow_unchanged`.
        Raises MissedCutoffError if the job has closed without the rows.
        CSV, a directory and several files need an export manifest or `record_count`.
        """
        from coded_kmeans.client.participation import Participation  # Importing pyarrow is slow.

        if timeout_seconds is not None and not timeout_seconds >= 0:
            raise InvalidInputError(f"timeout_seconds must be at least 0, got {timeout_seconds}")
        return await Participation(
            client=self,
            uploader=self._uploader,
            reference=job_id,
            data=replace(attach_record_count(data, record_count), is_count_required=True),
            output_directory=None if output_directory is None else Path(output_directory),
            id_column=id_column,
            name=name,
            allow_duplicate=allow_duplicate,
            allow_unchanged=allow_unchanged,
            on_job=on_job or _ignore_event,
            on_progress=on_progress or _ignore_event,
            on_receipt=on_receipt or _ignore_event,
            on_status=on_status or _ignore_event,
        ).run(timeout_seconds)

    @run_as_operation
    async def check_upload(
        self,
        job_id: str,
        data: UploadData,
        *,
        record_count: int | None = None,
        name: str | None = None,
        allow_duplicate: bool = False,
        on_job: JobCallback | None = None,
    ) -> RowCheck:
        """Validate `data` as `upload` does and count the used quantization levels. Nothing about `data` is sent."""
        data = attach_record_count(data, record_count)
        select_upload_name(data, name)
        job_id, refusal = await self._resolve_upload_job(job_id, on_job)
        if refusal:
            raise RefusedError(refusal)
        status = await self.get_status(job_id)
        sources = await self._uploader.open_sources(job_id, data, status.parameters, status.column_digest)
        return await asyncio.to_thread(check_sources, sources, status.parameters, allow_duplicate=allow_duplicate)

    @run_as_operation
    async def list_uploads(self, job_id: str) -> list[StoredUpload]:
        """Return this holder's uploads, in the order of their acknowledgement."""
        request = ListUploads(await self._resolve_job(job_id))
        return list((await self._coordinators.call(request, UploadList)).uploads)

    @run_as_operation
    async def list_unfinished_uploads(self, job_id: str) -> list[UnfinishedUpload]:
        """Return this holder's uploads that have begun and are neither acknowledged nor expired."""
        request = ListUploads(await self._resolve_job(job_id))
        return list((await self._coordinators.call(request, UploadList)).unfinished)

    @run_as_operation
    async def withdraw_upload(self, job_id: str, name: str) -> None:
        """Remove this holder's upload, even an unfinished one, from an open job. `name` can then be used again."""
        job_id = await self._resolve_job(job_id, "withdraw")
        previous_id = None
        while True:
            listing = await self._coordinators.call(ListUploads(job_id), UploadList)
            upload_ids = {upload.name: upload.upload_id for upload in listing.unfinished}
            upload_ids |= {upload.name: upload.upload_id for upload in listing.uploads}
            if (upload_id := upload_ids.get(name)) is None:
                raise NotFoundError(f"job {job_id} has no upload named {name!r}; this holder's are {list(upload_ids)}")
            try:
                await self._coordinators.call_in_order(WithdrawUpload(job_id, upload_id), Done, fail_fast=False)
                return
            except NotFoundError:  # A lost upload gets a new id when it has been stored again.
                if upload_id == previous_id:
                    raise
                previous_id = upload_id

    async def verify_result(
        self,
        result: Result,
        data: UploadData,
        *,
        output_directory: str | os.PathLike[str] | None = None,
        id_column: str | None = None,
        record_count: int | None = None,
    ) -> str:
        """Check that `data` is one of this holder's uploads, recompute its labels, and return the upload's name.

        With `output_directory`, then save `result` with labels.parquet, which includes `id_column` of `data`.
        """
        data = attach_record_count(data, record_count)
        await asyncio.to_thread(check_result_directory, output_directory, data)
        verification = await self._prepare_verification(result, data, id_column)
        return await verification.run_in_thread(lambda: verification.run(output_directory))

    @run_as_operation
    async def create_report(
        self,
        job_id: str,
        data: UploadData | None = None,
        *,
        record_count: int | None = None,
        iteration: int | None = None,
        previous: Result | str | os.PathLike[str] | None = None,
        on_progress: ProgressCallback | None = None,
    ) -> Report:
        """Return this holder's cluster sizes and the convergence up to `iteration`, by default the latest one.

        `data` is one of this holder's uploads. It is verified as by `verify_result`, and adds its inertia.
        `previous` is this holder's download of another job, or its directory. It adds the changes since that job.
        """
        if data is None and record_count is not None:
            raise InvalidInputError("record_count needs data")
        data = None if data is None else attach_record_count(data, record_count)
        job_id = await self._resolve_job(job_id, "read")
        iteration = None if iteration is None else _convert_index("iteration", iteration)
        upload_name = totals = previous_job = None
        if previous is not None:
            previous = previous if isinstance(previous, Result) else await asyncio.to_thread(Result.load, previous)
            previous_job = await self._describe_previous_job(job_id, previous)
        if data is not None:
            result = await self.download(job_id, iteration=iteration)
            verification, iteration = await self._prepare_verification(result, data, None), result.iteration
            upload_name, totals = await verification.run_in_thread(verification.compute_totals)
        history = await download_history(self._session, job_id, iteration, on_progress or _ignore_event)
        return create_report(history, upload_name, totals, previous_job)

    @run_as_operation
    async def download(
        self, job_id: str, *, iteration: int | None = None, on_progress: ProgressCallback | None = None
    ) -> Result:
        """Return the centers and this holder's labels of `iteration`, by default the latest committed one.

        The final iteration of a job with outcomes also has `cluster_statistics`.
        """
        job_id = await self._resolve_job(job_id, "read")
        iteration = None if iteration is None else _convert_index("iteration", iteration)
        return await download_result(self._session, job_id, iteration, on_progress or _ignore_event)

    @run_as_operation
    async def get_status(self, job_id: str) -> JobStatus:
        job_id = await self._resolve_job(job_id)
        return await self._coordinators.call(requests.GetJobStatus(job_id), JobStatus)

    async def list_jobs(self) -> list[JobStatus]:
        """Return all jobs, oldest first."""
        pages = [await self._coordinators.call(requests.ListJobs(), requests.JobList)]
        while (cursor := pages[-1].next_cursor) is not None:
            pages.append(await self._coordinators.call(requests.ListJobs(cursor), requests.JobList, fail_fast=False))
        return [job for page in pages for job in page.jobs]

    @run_as_operation
    async def list_audit_entries(
        self, *, job_id: str | None = None, since: datetime | None = None, until: datetime | None = None
    ) -> list[AuditEntry]:
        """Return the audit log from `since` to before `until`, oldest first. A deleted job is selected by its id.

        A holder receives its own actions and the state changes of jobs, and an administrator every entry.
        """
        start_time = 0.0 if since is None else max(_convert_time("since", since), 0.0)
        end_time = None if until is None else max(_convert_time("until", until), 0.0)
        job_id = None if job_id is None else await self._resolve_job(job_id)
        entries: list[AuditEntry] = []
        cursor: str | None = ""
        while cursor is not None:
            request = ListAuditEntries(job_id, start_time, end_time, cursor)
            page = await self._coordinators.call(request, AuditPage, fail_fast=not cursor)
            entries += page.entries
            cursor = page.next_cursor
        return entries

    @run_as_operation
    async def extend_job(self, job_id: str, cutoff: datetime) -> None:
        """Postpone a cutoff that has not passed. For administrators."""
        timestamp = _convert_time("cutoff", cutoff)
        request = requests.ExtendJob(await self._resolve_job(job_id, "extend"), timestamp)
        await self._coordinators.call_in_order(request, Done)

    async def seal_job(self, job_id: str, *, without: Sequence[str] = ()) -> None:
        """Close the job to uploads and start it. For administrators.

        `without` names required holders that need no upload, even if the job has failed at its cutoff for their lack.
        It must also name each holder whose own minimums the job does not meet. Their uploads are removed.
        """
        if not _has_type(without, requests.HolderNames):
            raise InvalidInputError(f"without must be a list of holder names of {IDENTIFIER_RULE}")
        await self._change_job(job_id, "seal", tuple(without))

    async def cancel_job(self, job_id: str) -> None:
        """Stop the job. For administrators."""
        await self._change_job(job_id, "cancel")

    async def retry_job(self, job_id: str) -> None:
        """Resume a failed or cancelled job from its last committed iteration. For administrators."""
        await self._change_job(job_id, "retry")

    async def delete_job(self, job_id: str) -> None:
        """Delete the job with its rows and results. For administrators. A name needs a date that has ended."""
        await self._change_job(job_id, "delete")

    @run_as_operation
    async def wait_for_job(
        self, job_id: str, *, timeout_seconds: float | None = None, on_status: StatusCallback | None = None
    ) -> JobStatus:
        """Return the status once the job has succeeded. `on_status` receives every status that differs from the last.

        Raises CodedKMeansError if the job fails or is cancelled, and UnavailableError after `timeout_seconds`.
        """
        status: JobStatus | None = None
        delays = generate_backoff_delays(MAXIMUM_POLL_INTERVAL_SECONDS, POLL_BACKOFF_FACTOR)
        try:
            async with asyncio.timeout(timeout_seconds) as timeout:
                while parse_job_reference(job_id):
                    with self._tolerate_outage():
                        job_id = await self._resolve_job(job_id, "read")
                while True:
                    previous_status, status = status, await self._poll_status(job_id) or status
                    if status is not None and status != previous_status:
                        if on_status is not None:
                            on_status(status)
                        if has_succeeded(status):
                            return status
                    await asyncio.sleep(next(delays))
        except TimeoutError:
            if not timeout.expired():
                raise
            detail = f"its last state was {describe_state(status)}" if status else "no coordinator responded"
            raise UnavailableError(f"job {job_id} did not end within {timeout_seconds:g} seconds; {detail}") from None

    @run_as_operation
    async def list_tasks(self, job_id: str) -> list[TaskTiming]:
        """Return the timings of the job's finished tasks. For administrators."""
        job_id = await self._resolve_job(job_id)
        return list((await self._coordinators.call(requests.ListTasks(job_id), requests.TaskList)).tasks)

    @run_as_operation
    async def get_cluster_status(self) -> ClusterStatus:
        status = await self._session.get_cluster_status()
        status.certificate_expiry_times.update(self._peer_certificates.get_expiry_times())  # The coordinator's own.
        return status

    async def replace_worker(self, worker_index: int) -> ClusterStatus:
        """Permanently give the worker's position to a spare. For administrators."""
        request = ReplaceWorker(_convert_index("worker_index", worker_index))
        return await self._coordinators.call_in_order(request, ClusterStatus)

    async def readmit_worker(self, worker_index: int) -> ClusterStatus:
        """Let a worker that was excluded for wrong shares take part again. For administrators."""
        request = ReadmitWorker(_convert_index("worker_index", worker_index))
        return await self._coordinators.call_in_order(request, ClusterStatus)

    @run_as_operation
    async def add_revocations(
        self, revocation_ids: Sequence[str], *, subjects: Mapping[str, str] | None = None
    ) -> None:
        """Permanently revoke keys or identities, by the ids of `net.peer_certificates`. For administrators.

        `subjects` describes ids for the audit log.
        """
        await store_revocations(self._session, self._peer_certificates, revocation_ids, subjects or {})

    async def get_worker_metrics(self) -> dict[int, WorkerMetrics]:
        """Return the metrics of the responsive workers by worker index. For administrators."""
        metrics: dict[int, WorkerMetrics] = {}

        async def read_metrics(worker_index: int) -> None:
            with contextlib.suppress(UnavailableError):
                rpc_client = await self._session.get_worker(worker_index).connect()
                metrics[worker_index], _ = await rpc_client.call(GetMetrics(), WorkerMetrics)

        async with TaskScope() as scope:
            for worker_index in (await self.get_cluster_status()).responsive_workers:
                scope.start_task(read_metrics(worker_index))
            timeout_seconds = min(METRICS_TIMEOUT_SECONDS, self._session.timeout_seconds)
            await scope.wait_while_progressing(lambda: scope.task_count == 0, lambda: len(metrics), timeout_seconds)
        return dict(sorted(metrics.items()))

    async def _describe_previous_job(self, job_id: str, previous: Result) -> PreviousJob:
        status, previous_row_count = await self.get_status(job_id), None
        check_comparable(status.parameters, previous, status.column_digest)
        with contextlib.suppress(NotFoundError):
            previous_row_count = (await self.get_status(previous.job_id)).row_count
        keeps_indexes = previous.job_id in (status.source_job_id, job_id)
        return PreviousJob(previous, keeps_indexes, (status.row_count, previous_row_count))

    async def _prepare_verification(self, result: Result, data: UploadData, id_column: str | None) -> "Verification":
        from coded_kmeans.client.verification import Verification  # Importing pyarrow is slow.

        uploads = await self.list_uploads(result.job_id)
        sources = await asyncio.to_thread(open_job_sources, data, result.parameters)
        return Verification(result, sources, uploads, self._uploader.fingerprint_key, id_column)

    async def _resolve_job(self, reference: str, action: JobAction | None = None) -> str:
        """Return the job id. An id needs no request, and its job need not exist."""
        return (await self.find_job(reference, action=action)).job_id if parse_job_reference(reference) else reference

    async def _resolve_upload_job(self, reference: str, on_job: JobCallback | None) -> tuple[str, str | None]:
        """Return the job id and, if `reference` is a bare name without an open job, the refusal of new rows."""
        name_reference = parse_job_reference(reference)
        if name_reference is None and on_job is None:
            return reference, None
        job = await self.find_job(reference, action="upload")
        if on_job is not None:
            await run_callback(on_job, job)
        if name_reference is None or name_reference.job_date or job.state == "open":
            return job.job_id, None
        return job.job_id, f"{reference!r} names no open job: the newest is {describe_job(job)}"

    @run_as_operation
    async def _change_job(
        self, job_id: str, action: Literal["seal", "cancel", "retry", "delete"], excused_holders: tuple[str, ...] = ()
    ) -> None:
        job_id = await self._resolve_job(job_id, action)
        response_type: Any = Done | ValidationPending
        request = requests.ChangeJob(job_id, action, excused_holders)
        while await self._coordinators.call_in_order(request, response_type) != Done():
            pass  # The seal depends on a validation. The coordinator delays each such response.

    async def _poll_status(self, job_id: str) -> JobStatus | None:
        """Return None during an outage."""
        with self._tolerate_outage():
            return await self.get_status(job_id)
        return None

    @contextlib.contextmanager
    def _tolerate_outage(self) -> Iterator[None]:
        """Suppress UnavailableError, unless the cluster has never responded to this client."""
        try:
            yield
        except UnavailableError:
            if not self._coordinators.has_responded:
                raise


def _has_type(value: object, value_type: Any) -> bool:
    try:
        msgspec.convert(value, value_type)
    except (msgspec.ValidationError, UnicodeEncodeError):
        return False
    return True


def _convert_index(name: str, value: object) -> int:
    if isinstance(value, bool) or not isinstance(value, int | np.integer) or not 0 <= value < 2**31:
        raise InvalidInputError(f"{name} must be an integer between 0 and {2**31 - 1}, got {value!r}")
    return int(value)


def _convert_time(name: str, value: object) -> float:
    if not isinstance(value, datetime) or value.utcoffset() is None:
        raise InvalidInputError(
            f"{name} must be a date and time with a UTC offset, such as 2027-03-01T01:00:00Z, got {value}"
        )
    return value.timestamp()


def _ignore_event(*_: object) -> None:
    pass
