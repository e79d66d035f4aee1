"""Answers to the requests that read jobs."""

import msgspec

from coded_kmeans.api.job_references import parse_job_reference
from coded_kmeans.api.messages import Message
from coded_kmeans.api.records import JobRecord
from coded_kmeans.api.requests import (
    CoordinatorRequest,
    FindJob,
    GetJobStatus,
    JobCursor,
    JobList,
    JobStatus,
    JobSummary,
    ListJobs,
    ListTasks,
    LocateResult,
    ResultLocation,
    TaskList,
    TaskTiming,
)
from coded_kmeans.api.upload_requests import UploadReceipt
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.handlers.upload_status import describe_job_condition, list_unfinished_uploads
from coded_kmeans.coordinator.masks.inventory import describe_masks
from coded_kmeans.coordinator.recovery.confirmation import Confirmation, EarlierUploads
from coded_kmeans.coordinator.state import lifecycle
from coded_kmeans.coordinator.state.catalog import TaskResult, format_data_prefix
from coded_kmeans.coordinator.state.job_names import check_final_reference, select_current_job, select_job
from coded_kmeans.coordinator.state.participants import list_excluded_holders, select_participants
from coded_kmeans.coordinator.state.progress import JobProgress
from coded_kmeans.coordinator.status.pauses import find_pause_reason, get_public_state
from coded_kmeans.errors import NotFoundError, PermissionDeniedError, RefusedError, UnavailableError
from coded_kmeans.net.interface import Identity

PAGE_BYTES = 2**20
"""A page of the job list ends with the status that reaches this size."""
MAXIMUM_NAMED_UPLOAD_COUNT = 50
"""The limit for the uploads that the reason of a failure names."""
MAXIMUM_UNFINISHED_UPLOAD_COUNT = 1024


class JobQueries:
    def __init__(self, context: Context, confirmation: Confirmation) -> None:
        self._context, self._confirmation = context, confirmation

    async def answer_query(self, peer: Identity, request: CoordinatorRequest) -> Message | None:
        """Return None unless `request` is a JobQuery that `peer` may send. Refresh the view before the call."""
        match peer.role, request:
            case "holder" | "admin", GetJobStatus(job_id):
                return self.describe_job(peer, await self.get_viewed_progress(job_id))
            case "holder" | "admin", FindJob() as query:
                return await self._find_job(query)
            case "holder" | "admin", ListJobs(after):
                return await self._list_jobs(peer, after)
            case "holder", LocateResult(job_id, iteration):
                return self._locate_result(peer.name, await self.get_viewed_progress(job_id), iteration)
            case "admin", ListTasks(job_id):
                return await self._list_tasks(job_id)
        return None

    async def get_viewed_progress(self, job_id: str) -> JobProgress:
        """As `get_progress`. The latest refresh must follow the request's start and its own transactions."""
        progress = self._context.view.jobs.get(job_id)
        if progress and not lifecycle.is_past_cutoff(self._context, progress.job):
            return await self._confirmation.get_durable_progress(progress, "if_closed")
        return await self.get_progress(job_id, "if_closed")

    async def get_progress(self, job_id: str, earlier_uploads: EarlierUploads = "never") -> JobProgress:
        """Return the job's latest state that would survive a loss of the metadata."""
        context = self._context
        try:
            progress = await lifecycle.read_progress(context, job_id)
        except NotFoundError:
            await self._confirmation.check_durable_deletions(job_id)
            raise
        except UnavailableError:  # The seal at the cutoff needs more workers than a read.
            await context.view.refresh()
            unsealed = context.view.jobs.get(job_id)
            if not unsealed or not find_pause_reason(self._context, unsealed.job):
                raise
            progress = unsealed
        return await self._confirmation.get_durable_progress(progress, earlier_uploads)

    async def _list_undeleted_jobs(self) -> list[JobProgress]:
        """Return the view's jobs, once no loss of the metadata can restore one that they lack."""
        jobs = list(self._context.view.jobs.values())
        await self._confirmation.check_durable_deletions()
        return jobs

    async def _find_job(self, query: FindJob) -> JobSummary:
        job_id = query.reference
        if reference := parse_job_reference(query.reference):
            jobs = [each.job for each in await self._list_undeleted_jobs()]
            if query.action is None:  # A download or a change must not go to an earlier job instead.
                jobs = [job for job in jobs if not await self._confirmation.is_creation_pending(job)]
            if query.action in ("read", "participate"):
                job_id = select_current_job(jobs, reference, query.action, self._context.get_time).job_id
            else:
                job_id = (job := select_job(jobs, reference, query.action)).job_id
                if query.action == "delete":
                    check_final_reference(reference, job, self._context.clock.has_time_passed)
        return self._summarize_job((await self.get_viewed_progress(job_id)).job)

    def _summarize_job(self, job: JobRecord) -> JobSummary:
        return JobSummary(
            job_id=job.job_id,
            name=job.name,
            state="paused" if find_pause_reason(self._context, job) else get_public_state(job),
            cutoff=job.cutoff,
            original_cutoff=job.original_cutoff,
            created_at=job.created_at,
            sealed_at=job.sealed_at,
            ended_at=job.ended_at,
        )

    async def _list_jobs(self, peer: Identity, after: JobCursor | None) -> JobList:
        jobs = [each for each in await self._list_undeleted_jobs() if after is None or _get_cursor(each) > after]
        page: list[JobStatus] = []
        byte_count = 0
        for progress in sorted(jobs, key=_get_cursor):
            if await self._confirmation.is_creation_pending(progress.job):
                continue
            durable = await self._confirmation.get_durable_progress(progress, "always")
            page.append(self.describe_job(peer, durable))
            byte_count += len(msgspec.msgpack.encode(page[-1]))
            if byte_count >= PAGE_BYTES:
                return JobList(tuple(page), _get_cursor(progress))
        return JobList(tuple(page))

    def describe_job(self, peer: Identity, progress: JobProgress) -> JobStatus:
        job = progress.job
        state = get_public_state(job)
        pause_reason = find_pause_reason(self._context, job)
        receipts = tuple(
            UploadReceipt(
                each.holder, each.name if peer.role == "admin" or each.holder == peer.name else "", each.row_count
            )
            for each in progress.manifests
        )
        reasons = (
            pause_reason or _describe_failure(progress, receipts),
            describe_job_condition(self._context, progress, peer),
        )
        excluded_holders = list_excluded_holders(job, progress.manifests)
        return JobStatus(
            job_id=job.job_id,
            state="paused" if pause_reason else state,
            committed_iteration=job.committed_iteration,
            reason="; ".join(filter(None, reasons)) or None,
            parameters=job.parameters,
            row_count=job.row_count,
            uploads=receipts,
            completed_row_passes=progress.completed_row_passes,
            cutoff=job.cutoff,
            original_cutoff=job.original_cutoff,
            created_at=job.created_at,
            sealed_at=job.sealed_at,
            ended_at=job.ended_at,
            name=job.name,
            missing_holders=select_participants(job, progress.manifests).missing_holders,
            minimum_holder_count=job.minimum_holder_count,
            excluded_holders=excluded_holders,
            is_caller_excluded=peer.role == "holder" and peer.name in excluded_holders,
            excused_holders=tuple(sorted(set(job.excused_holders) - {each.holder for each in progress.manifests})),
            withdrawal_count=len(job.withdrawals),
            window_seconds=job.window_seconds,
            column_digest=progress.column_digest,
            surplus_count=job.surplus_count,
            unfinished_uploads=list_unfinished_uploads(progress, peer)[:MAXIMUM_UNFINISHED_UPLOAD_COUNT],
            masks=describe_masks(self._context, progress),
            start=job.start,
            source_job_id=job.warm_start.source_job_id if job.warm_start else None,
            is_copying_centers=job.is_copying_centers,
            chosen_center_count=progress.start.get_seeding_progress(),
            start_progress=progress.start.describe_progress(),
            estimated_finish=self._context.finish_times.get(job.job_id) if state == "running" else None,
        )

    def _locate_result(self, holder: str, progress: JobProgress, iteration: int | None) -> ResultLocation:
        job = progress.job
        if iteration is None:
            iteration = max(job.committed_iteration, 1)
        if not 1 <= iteration <= job.parameters.iteration_count:
            raise NotFoundError(
                f"job {job.job_id} has iterations 1 to {job.parameters.iteration_count}, not {iteration}"
            )
        if iteration > job.committed_iteration:
            raise RefusedError(f"job {job.job_id} has not committed iteration {iteration}; its state is {job.state}")
        progress.check_retained(iteration)
        uploads = progress.locate_labels(holder, iteration)
        if not uploads:
            is_excluded = holder in list_excluded_holders(job, progress.manifests)
            cause = ", which was below the minimums in its profile" if is_excluded else ""
            raise PermissionDeniedError(f"holder {holder!r} has no upload in job {job.job_id}{cause}")
        view = self._context.view
        return ResultLocation(
            iteration,
            job.parameters,
            view.placement.groups,
            uploads,
            view.unverified_workers,
            progress.column_digest,
            progress.retained_layout.group.surplus_count,
            progress.commits[iteration - 1].release_kind,
            job=self._summarize_job(job),
            shape_number=self._context.cluster.shape_number,
            transfer_id=progress.transfer.transfer_id if progress.transfer else None,
            size_step_bits=progress.size_step_bits,
        )

    async def _list_tasks(self, job_id: str) -> TaskList:
        await self._context.catalog.read_job(job_id)
        results = await self._context.catalog.read_records(format_data_prefix(job_id, "result/"), TaskResult)
        timings = [
            TaskTiming(
                each.key.pass_index,
                each.key.kind,
                each.group_index,
                each.row_count,
                each.started_at,
                each.finished_at,
                each.used_masks,
                each.repeated_run_count,
            )
            for each in results
        ]
        return TaskList(tuple(timings))


def _get_cursor(progress: JobProgress) -> JobCursor:
    return progress.job.order_key


def _describe_failure(progress: JobProgress, receipts: tuple[UploadReceipt, ...]) -> str | None:
    """`receipts` has one for each manifest, with only the names that the caller may see."""
    job, sequences = progress.job, (each.sequence for each in progress.manifests)
    if not (suspect_sequences := set(job.suspect_sequences)):
        return job.reason
    suspects = [receipt for sequence, receipt in zip(sequences, receipts, strict=True) if sequence in suspect_sequences]
    uploads = ", ".join(
        f"{receipt.name!r} of holder {receipt.holder}" if receipt.name else f"an upload of holder {receipt.holder}"
        for receipt in suspects[:MAXIMUM_NAMED_UPLOAD_COUNT]
    )
    if len(suspects) > MAXIMUM_NAMED_UPLOAD_COUNT:
        uploads += f" and {len(suspects) - MAXIMUM_NAMED_UPLOAD_COUNT} more"
    return (
        f"{job.reason}; the task's inputs depend on these uploads: {uploads}. "
        "If a retry fails too, one of them probably has invalid shares: upload the rows to a new job"
    )
