"""A coordinator's answers to clients. Every read reflects all transactions that completed before it."""

from msgspec.structs import replace

from coded_kmeans.api.messages import Done, Message
from coded_kmeans.api.records import JobRecord, find_column_digest, list_missing_holders
from coded_kmeans.api.requests import (
    AddRevocations,
    ChangeJob,
    ClusterStatus,
    CoordinatorRequest,
    CreateJob,
    GetClusterStatus,
    GetJobStatus,
    JobList,
    JobStatus,
    ListJobs,
    ListTasks,
    LocateResult,
    ReplaceWorker,
    ResultLocation,
    TaskList,
    TaskTiming,
)
from coded_kmeans.api.upload_requests import (
    BeginUpload,
    CommitUpload,
    ListUploads,
    StoredUpload,
    UploadList,
    UploadPlan,
    UploadReceipt,
    WithdrawUpload,
)
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.handlers.replacement import replace_worker
from coded_kmeans.coordinator.handlers.uploads import UploadService
from coded_kmeans.coordinator.handlers.withdrawals import withdraw_upload
from coded_kmeans.coordinator.recovery.reconciliation import Recovery
from coded_kmeans.coordinator.recovery.record_copies import RecordPublisher
from coded_kmeans.coordinator.state import lifecycle
from coded_kmeans.coordinator.state.catalog import (
    REVOCATION_PREFIX,
    TaskResult,
    encode_records,
    format_data_prefix,
)
from coded_kmeans.coordinator.state.progress import JobProgress
from coded_kmeans.errors import NotFoundError, PermissionDeniedError, RefusedError, UnavailableError
from coded_kmeans.mpc.runtime.messages import decode_mask
from coded_kmeans.net.interface import Buffer, Connection, Identity


class RequestHandler:
    def __init__(self, context: Context, recovery: Recovery, publisher: RecordPublisher) -> None:
        self._context, self._recovery, self._publisher = context, recovery, publisher
        self._uploads = UploadService(context)

    async def handle_request(
        self, connection: Connection, peer: Identity, request: CoordinatorRequest, _: Buffer
    ) -> tuple[Message, Buffer]:
        if peer.role in ("holder", "admin") and not isinstance(request, GetClusterStatus):
            await self._recovery.check_available()
        # The connection may have been accepted before this coordinator had read or recovered the revocations.
        self._context.view.peer_certificates.check_connection(connection)
        response = await self._answer_request(peer, request)
        await self._wait_for_record_copies(request, response)
        return response, b""

    async def _wait_for_record_copies(self, request: CoordinatorRequest, response: Message) -> None:
        """Delay `response` until what it reports would survive a loss of the metadata."""
        match request, response:
            case (BeginUpload() as upload) | CommitUpload(upload), UploadReceipt():
                if not await self._publisher.wait_for_copies(upload.job_id):
                    raise UnavailableError(f"too few workers have stored the manifest of upload {upload.name!r}")
            # A recovery must never find the manifest of a replacement without the withdrawal that preceded it.
            case (WithdrawUpload(job_id), _) | (BeginUpload(job_id), UploadPlan()):
                progress = self._context.view.jobs.get(job_id)
                has_withdrawals = isinstance(request, WithdrawUpload) or not progress or progress.job.withdrawals
                if has_withdrawals and not await self._publisher.wait_for_copies(job_id):
                    raise UnavailableError(f"too few workers have stored the withdrawals of job {job_id}")
            case GetJobStatus(job_id) | ListUploads(job_id) | LocateResult(job_id) | CreateJob(job_id) | ChangeJob(
                job_id
            ), _:
                await self._publisher.wait_for_copies(job_id)
            case AddRevocations(), _:
                if not await self._publisher.wait_for_copies(job_id=""):
                    raise UnavailableError("too few workers have stored the revocations")
            case ReplaceWorker(), _:
                await self._publisher.wait_for_copies(job_id="")

    async def _answer_request(self, peer: Identity, request: CoordinatorRequest) -> Message:
        context = self._context
        match peer.role, request:
            case "admin", GetClusterStatus():
                expiry_times = context.view.peer_certificates.get_expiry_times()
                return replace(await self._get_cluster_status(), certificate_expiry_times=expiry_times)
            case "holder", GetClusterStatus():
                return await self._get_cluster_status()
            case "holder" | "admin", GetJobStatus(job_id):
                return self._describe_job(peer, await self._get_progress(job_id))
            case "holder" | "admin", ListJobs():
                jobs = sorted(context.view.jobs.values(), key=lambda progress: progress.job.created_at)
                return JobList(tuple(self._describe_job(peer, progress) for progress in jobs))
            case "holder", LocateResult(job_id, iteration):
                return self._locate_result(peer.name, await self._get_progress(job_id), iteration)
            case "holder", BeginUpload() as upload:
                return await self._uploads.begin_upload(peer, upload)
            case "holder", CommitUpload() as commit:
                return await self._uploads.commit_upload(peer, commit)
            case "holder", ListUploads(job_id):
                own = [each for each in (await self._get_progress(job_id)).manifests if each.holder == peer.name]
                return UploadList(
                    tuple(StoredUpload(each.upload_id, each.name, each.row_count, each.fingerprint) for each in own)
                )
            case "holder", WithdrawUpload() as withdrawal:
                await withdraw_upload(context, peer.name, withdrawal)
                return Done()
            case "admin", CreateJob(job_id) as creation:
                await lifecycle.create_job(context, peer, creation)
                return self._describe_job(peer, await self._get_progress(job_id))
            case "admin", ChangeJob(job_id, "delete"):
                await lifecycle.delete_job(context, job_id)
                return Done()
            case "admin", ChangeJob(job_id, action):
                await lifecycle.change_job(context, job_id, action)
                return Done()
            case "admin", ListTasks(job_id):
                return await self._list_tasks(job_id)
            case "admin", ReplaceWorker(worker_index):
                await replace_worker(context, worker_index)
                return await self._get_cluster_status()
            case "admin", AddRevocations(revocation_ids):
                records = {REVOCATION_PREFIX + revocation_id: True for revocation_id in revocation_ids}
                await context.catalog.write_in_chunks({}, encode_records(records))
                return Done()
        raise PermissionDeniedError(
            f"{peer.role} {peer.name!r} may not send {type(request).__name__} requests; "
            f"use the profile of {'a holder' if peer.role == 'admin' else 'the administrator'}"
        )

    async def _get_progress(self, job_id: str) -> JobProgress:
        await lifecycle.read_current_job(self._context, job_id)
        await self._context.view.refresh()
        if progress := self._context.view.jobs.get(job_id):
            return progress
        raise UnavailableError(f"job {job_id} changed while it was being read")

    def _find_pause_reason(self, job_id: str) -> str | None:
        context = self._context
        others = [record for index, record in context.view.coordinators.items() if index != context.index]
        for group_index in range(context.cluster.group_count):
            if not context.has_quorum(group_index) and not any(group_index in each.reachable_groups for each in others):
                return (
                    f"group {group_index} has {context.count_responsive(group_index)} responsive workers "
                    f"and needs {context.cluster.group.quorum}"
                )
        stalls = [record.stalls[job_id] for record in context.view.coordinators.values() if job_id in record.stalls]
        return stalls[0] if stalls else None

    def _describe_job(self, peer: Identity, progress: JobProgress) -> JobStatus:
        job = progress.job
        pause_reason = self._find_pause_reason(job.job_id) if job.state == "running" else None
        receipts = {
            each.sequence: UploadReceipt(
                each.holder, each.name if peer.role == "admin" or each.holder == peer.name else "", each.row_count
            )
            for each in progress.manifests
        }
        return JobStatus(
            job_id=job.job_id,
            state="paused" if pause_reason else job.state,
            committed_iteration=job.committed_iteration,
            reason=pause_reason or _describe_failure(job, receipts),
            parameters=job.parameters,
            row_count=job.row_count,
            uploads=tuple(receipts.values()),
            completed_row_passes=progress.completed_row_passes,
            cutoff=job.cutoff,
            created_at=job.created_at,
            sealed_at=job.sealed_at,
            ended_at=job.ended_at,
            name=job.name,
            missing_holders=list_missing_holders(job, progress.manifests),
            withdrawal_count=len(job.withdrawals),
            window_seconds=job.window_seconds,
            column_digest=find_column_digest(progress.manifests),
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
        uploads = {manifest.name: manifest.segments for manifest in progress.manifests if manifest.holder == holder}
        if not uploads:
            raise PermissionDeniedError(f"holder {holder!r} has no upload in job {job.job_id}")
        view = self._context.view
        unverified_workers = view.generation.unverified_workers
        column_digest = find_column_digest(progress.manifests)
        return ResultLocation(
            iteration, job.parameters, view.placement.groups, uploads, unverified_workers, column_digest
        )

    async def _list_tasks(self, job_id: str) -> TaskList:
        await self._context.catalog.read_job(job_id)
        results = await self._context.catalog.read_records(format_data_prefix(job_id, "result/"), TaskResult)
        timings = [
            TaskTiming(
                each.key.pass_index, each.key.kind, each.group_index, each.row_count, each.started_at, each.finished_at
            )
            for each in results
        ]
        return TaskList(tuple(timings))

    async def _get_cluster_status(self) -> ClusterStatus:
        context = self._context
        await context.view.refresh()
        placement, registry = context.view.placement, context.registry
        all_responsive = registry.get_responsive_workers(range(len(context.cluster.worker_addresses)))
        ready = list(set(all_responsive).difference(*placement.groups))  # Spares and replaced workers have no peers.
        for members in placement.groups:
            responsive = registry.get_responsive_mask(members)
            for index in registry.get_responsive_workers(members):
                if not responsive & ~decode_mask(registry.links[index].heartbeat.connected_peers) & ~(1 << index):
                    ready.append(index)
        if self._recovery.is_in_progress:  # A client that waits for readiness sends its first request next.
            ready.clear()
        margins = tuple(map(context.get_quorum_margin, range(context.cluster.group_count)))
        return ClusterStatus(
            placement.groups, placement.spare_workers, tuple(all_responsive), tuple(sorted(ready)), margins
        )


def _describe_failure(job: JobRecord, receipts: dict[int, UploadReceipt]) -> str | None:
    """`receipts` has the uploads by `sequence`, with only the names that the caller may see."""
    if not (suspect_sequences := set(job.suspect_sequences)):
        return job.reason
    uploads = ", ".join(
        f"{receipt.name!r} of holder {receipt.holder}" if receipt.name else f"an upload of holder {receipt.holder}"
        for sequence, receipt in receipts.items()
        if sequence in suspect_sequences
    )
    return (
        f"{job.reason}; the task's inputs depend on these uploads: {uploads}. "
        "If a retry fails too, one of them probably has invalid shares: upload the rows to a new job"
    )
