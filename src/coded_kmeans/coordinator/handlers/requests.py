"""A coordinator's answers to clients. Every read reflects all transactions that completed before it."""

from coded_kmeans.api.audit import ListAuditEntries
from coded_kmeans.api.cluster_requests import AddRevocations, GetClusterStatus, ReadmitWorker, ReplaceWorker
from coded_kmeans.api.messages import Done, GetRevision, Message
from coded_kmeans.api.reconfiguration_requests import GetConfiguration, GetReconfigurationStatus, StoreConfiguration
from coded_kmeans.api.records import CLUSTER_SCOPE
from coded_kmeans.api.requests import (
    ChangeJob,
    CoordinatorRequest,
    CreateJob,
    ExtendJob,
    FindJob,
    LocateResult,
    ResultLocation,
)
from coded_kmeans.api.upload_requests import (
    BeginUpload,
    CommitUpload,
    GetUploadSettings,
    ListUploads,
    UploadPlan,
    UploadReceipt,
    UploadRequest,
    ValidationPending,
    WithdrawUpload,
)
from coded_kmeans.coordinator.audit.log import AuditLog
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.handlers.cluster_status import get_brief_status, get_cluster_status
from coded_kmeans.coordinator.handlers.creation import create_job
from coded_kmeans.coordinator.handlers.job_queries import JobQueries
from coded_kmeans.coordinator.handlers.replacement import FENCE_REMEDY, readmit_worker, replace_worker
from coded_kmeans.coordinator.handlers.revocations import add_revocations
from coded_kmeans.coordinator.handlers.upload_status import get_upload_settings, list_own_uploads
from coded_kmeans.coordinator.handlers.uploads import UploadService
from coded_kmeans.coordinator.handlers.withdrawals import withdraw_upload
from coded_kmeans.coordinator.reconfiguration.status import get_reconfiguration_status
from coded_kmeans.coordinator.recovery.machine import Agreement
from coded_kmeans.coordinator.recovery.reconciliation import Recovery
from coded_kmeans.coordinator.state import lifecycle
from coded_kmeans.coordinator.state.request_fences import format_job_fence_key, get_revision
from coded_kmeans.coordinator.state.uploads.cutoff import ClosingPendingError
from coded_kmeans.errors import BusyError, CodedKMeansError, PermissionDeniedError, UnavailableError
from coded_kmeans.net.interface import Buffer, Connection, Identity
from coded_kmeans.service.current_configuration import CurrentConfiguration

_REQUESTS_WITHOUT_RECORDS = GetClusterStatus, GetConfiguration, StoreConfiguration


def _select_agreement(request: CoordinatorRequest) -> Agreement:
    """Requests that depend on no job work while most workers are down."""
    match request:
        case ChangeJob(action="delete") | AddRevocations() | GetRevision():
            return Agreement.ONE_WORKER
        case GetReconfigurationStatus():
            return Agreement.QUORUM
    return Agreement.READ_QUORUM


def _find_changed_job_id(request: CoordinatorRequest) -> str | None:
    """The refusal of a change follows from the job's latest state. That of a read follows from a durable one."""
    change = request.upload if isinstance(request, CommitUpload) else request
    return change.job_id if isinstance(change, BeginUpload | WithdrawUpload | ChangeJob | ExtendJob) else None


async def _may_follow_delayed_request(context: Context, peer: Identity, request: CoordinatorRequest) -> bool:
    """Return whether only the fence key of `request` would keep an earlier request from undoing it.

    The workers' records suffice for a deletion, a withdrawal, a replacement and the uploads of a closed job.
    """
    if isinstance(request, BeginUpload):
        if not (progress := context.view.jobs.get(request.job_id)) or not progress.job.accepts_uploads:
            return False
        return bool(
            progress.find_manifest(peer.name, request.name)
            or progress.find_staging(peer.name, request.name)
            or await context.catalog.store.get(format_job_fence_key(request.job_id, peer.name, request.name))
        )
    if isinstance(request, ChangeJob):
        return request.action != "delete"
    return isinstance(request, ExtendJob | ReadmitWorker) or (isinstance(request, CreateJob) and bool(request.name))


class RequestHandler:
    def __init__(
        self, context: Context, recovery: Recovery, audit_log: AuditLog, configuration: CurrentConfiguration
    ) -> None:
        self._audit_log, self._configuration = audit_log, configuration
        self._context, self._recovery, self._confirmation = context, recovery, recovery.confirmation
        self._jobs, self._uploads = JobQueries(context, recovery.confirmation), UploadService(context)

    async def handle_request(
        self, connection: Connection, peer: Identity, request: CoordinatorRequest, _: Buffer
    ) -> tuple[Message, Buffer]:
        view = self._context.view
        needs_records = peer.role in ("holder", "admin") and not isinstance(request, _REQUESTS_WITHOUT_RECORDS)
        if needs_records:
            await self._check_reports(request)
        # The connection may have been accepted before this coordinator had read or recovered the revocations.
        view.peer_certificates.check_connection(connection)
        if not needs_records:
            return await self._answer_request(peer, request), b""
        if isinstance(request, GetRevision):
            return get_revision(self._context), b""
        reset_count = view.reset_count
        may_follow_request = await _may_follow_delayed_request(self._context, peer, request)
        try:
            response = await self._answer_request(peer, request)
        except UnavailableError as error:
            is_upload_step = peer.role == "holder" and isinstance(request, UploadRequest | FindJob)
            if is_upload_step and isinstance(error, ClosingPendingError):  # The wait can exceed the client's timeout.
                raise BusyError(str(error)) from error
            raise
        except CodedKMeansError:
            if job_id := _find_changed_job_id(request):
                await self._recovery.check_reports()
                await self._confirmation.check_durable(job_id)
                await self._audit_log.copy_job_events(job_id)
            await self._check_same_store(request, reset_count)
            raise
        await self._wait_for_record_copies(request, response)
        if may_follow_request and not isinstance(response, ValidationPending):
            await self._recovery.fence_earlier_requests()
        await self._check_same_store(request, reset_count)
        match request, response:
            case LocateResult(job_id), ResultLocation(iteration):
                await self._audit_log.record_download_request(peer.name, job_id, iteration)
            case ChangeJob(job_id, "seal"), _:  # It may only have discarded uploads.
                await self._audit_log.copy_job_events(job_id)
        return response, b""

    async def _check_reports(self, request: CoordinatorRequest) -> None:
        remedy = FENCE_REMEDY if isinstance(request, ReplaceWorker) else ""
        await self._recovery.check_reports(_select_agreement(request), remedy)

    async def _check_same_store(self, request: CoordinatorRequest, reset_count: int) -> None:
        """A reconciliation that begins after this check finds the copies that preceded it."""
        await self._check_reports(request)
        if self._context.view.reset_count != reset_count:
            raise UnavailableError("the metadata store lost writes during the request")

    async def _wait_for_record_copies(self, request: CoordinatorRequest, response: Message) -> None:
        """Raise UnavailableError unless the change that `response` confirms would survive a loss of the metadata."""
        match request, response:
            case (BeginUpload() as upload) | CommitUpload(upload), UploadReceipt():
                await self._recovery.confirm_job_change(upload.job_id)
            # A recovery must never find the manifest of a replacement without the withdrawal that preceded it.
            case BeginUpload(job_id), UploadPlan():
                if (progress := self._context.view.jobs.get(job_id)) and progress.job.withdrawals:
                    await self._confirmation.confirm_change(job_id)
            case CommitUpload(upload), ValidationPending():
                await self._confirmation.copy_complete_uploads(upload.job_id)
            case _, ValidationPending():
                pass
            case ChangeJob(job_id, "delete"), _:
                await self._recovery.confirm_removal(job_id)
            case WithdrawUpload(job_id) | ChangeJob(job_id) | ExtendJob(job_id), _:
                await self._recovery.confirm_job_change(job_id)
            case ReplaceWorker(), _:
                await self._recovery.confirm_replacement()
            case AddRevocations(waits_for_copies=True), _:
                await self._recovery.confirm_removal(CLUSTER_SCOPE)
            case ReadmitWorker(), _:
                await self._confirmation.confirm_change(CLUSTER_SCOPE)

    async def _answer_request(self, peer: Identity, request: CoordinatorRequest) -> Message:
        context = self._context
        if response := await self._jobs.answer_query(peer, request):
            return response
        match peer.role, request:
            case "holder" | "admin", GetClusterStatus(is_brief=True):
                await context.view.refresh()
                return get_brief_status(context)
            case "holder" | "admin", GetClusterStatus():
                return await get_cluster_status(context, peer, self._recovery)
            case "holder" | "admin", (GetConfiguration() | StoreConfiguration()) as configuration_request:
                return await self._configuration.handle_request(configuration_request)
            case "admin", GetReconfigurationStatus():
                await context.suspects.refresh()
                return get_reconfiguration_status(context, self._recovery.publisher.table)
            case "holder" | "admin", ListAuditEntries() as query:
                return await self._audit_log.read_page(peer, query)
            case "holder" | "admin", GetUploadSettings(job_id):
                return get_upload_settings(await self._jobs.get_progress(job_id), peer)
            case "holder", BeginUpload() as upload:
                return await self._uploads.begin_upload(peer.name, upload)
            case "holder", CommitUpload() as commit:
                return await self._uploads.commit_upload(peer.name, commit)
            case "holder", ListUploads(job_id):
                return list_own_uploads(await self._jobs.get_progress(job_id), peer)
            case "holder", WithdrawUpload() as withdrawal:
                await withdraw_upload(context, peer.name, withdrawal)
                return Done()
            case "admin", CreateJob(job_id) as creation:
                if creation.name:
                    await self._confirmation.confirm_name_usage(creation.name, job_id)
                elif creation.initial_centers_from_job:
                    await self._confirmation.check_durable_deletions()
                await create_job(context, peer, creation, self._confirmation.confirm_name_usage)
                await self._recovery.confirm_job_change(job_id)  # It precedes the status, which shares its refresh.
                return self._jobs.describe_job(peer, await self._jobs.get_viewed_progress(job_id))
            case "admin", ChangeJob(job_id, "delete", revision=revision):
                await lifecycle.delete_job(context, job_id, actor=peer, request_revision=revision)
                return Done()
            case "admin", ChangeJob(job_id, "seal" | "cancel" | "retry" as action, excused_holders, revision):
                if action == "seal":
                    await lifecycle.record_pending_seal(context, peer, job_id, excused_holders, revision)
                    if await self._uploads.is_seal_pending(job_id, excused_holders):
                        return ValidationPending(())
                await lifecycle.change_job(context, peer, job_id, action, excused_holders, revision)
                return Done()
            case "admin", ExtendJob(job_id, cutoff, revision):
                await lifecycle.extend_job(context, peer, job_id, cutoff, revision)
                return Done()
            case "admin", ReplaceWorker(worker_index, revision):
                await replace_worker(context, peer, worker_index, revision)
                return await get_cluster_status(context, peer, self._recovery)
            case "admin", ReadmitWorker(worker_index, revision):
                await readmit_worker(context, peer, worker_index, revision)
                return await get_cluster_status(context, peer, self._recovery)
            case "admin", AddRevocations() as revocations:
                await add_revocations(context, peer, revocations)
                return Done()
        raise PermissionDeniedError(
            f"{peer.role} {peer.name!r} may not send {type(request).__name__} requests; "
            f"use the profile of {'a holder' if peer.role == 'admin' else 'the administrator'}"
        )
