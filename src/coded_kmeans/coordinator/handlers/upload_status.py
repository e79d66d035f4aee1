"""What responses say about a job's uploads and lost shares. A holder sees only its own names."""

from coded_kmeans.api.records import Manifest, Withdrawal
from coded_kmeans.api.upload_requests import (
    LOST_SHARES_REASON,
    BeginUpload,
    StoredUpload,
    UnfinishedUpload,
    UploadList,
    UploadSettings,
)
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.state.progress import JobProgress
from coded_kmeans.coordinator.state.uploads.missing_shares import (
    is_upload_blocked,
    is_validation_failing,
    is_validation_unwritable,
    list_awaited_workers,
)
from coded_kmeans.net.interface import Identity

LISTED_LOSS_COUNT = 20


def list_unfinished_uploads(progress: JobProgress, peer: Identity) -> tuple[UnfinishedUpload, ...]:
    """Return those of `peer`, or all for an administrator."""
    return tuple(
        UnfinishedUpload(each.upload_id, each.holder, each.upload.name, each.upload.row_count, each.state)
        for each in progress.retained_stagings
        if each.state != "discarded" and (peer.role == "admin" or each.holder == peer.name)
    )


def list_own_uploads(progress: JobProgress, peer: Identity) -> UploadList:
    stagings = progress.retained_stagings
    manifests = [each for each in progress.manifests if each.holder == peer.name]
    manifests.sort(key=Manifest.get_receipt_order)
    withdrawals = [each for each in progress.job.withdrawals if each.holder == peer.name and not each.is_superseded]
    recorded: list[Manifest | Withdrawal] = [*manifests, *withdrawals]
    return UploadList(
        tuple(_describe_upload(each.upload_id, each) for each in manifests),
        list_unfinished_uploads(progress, peer),
        tuple(_describe_upload(each.upload_id, each.upload) for each in stagings if each.holder == peer.name),
        tuple(each.content_digest or each.fingerprint for each in withdrawals if not each.is_excluded),
        tuple(each.content_digest or each.fingerprint for each in withdrawals if each.is_excluded),
        tuple(sorted({(each.key_id, each.row_count) for each in recorded if each.key_id})),
    )


def get_upload_settings(progress: JobProgress, peer: Identity) -> UploadSettings:
    job = progress.job
    uploads_without_digest = tuple(
        _describe_upload(each.upload_id, each)
        for each in progress.manifests
        if each.content_digest is None and peer == Identity("holder", each.holder)
    )
    return UploadSettings(
        job.parameters, job.surplus_count, len(job.withdrawals), uploads_without_digest, job.configuration_number
    )


def _describe_upload(upload_id: str, upload: Manifest | BeginUpload) -> StoredUpload:
    return StoredUpload(
        upload_id, upload.name, upload.row_count, upload.fingerprint, upload.content_digest, upload.has_explicit_name
    )


def _format_upload_name(holder: str, name: str, peer: Identity) -> str:
    is_visible = peer.role == "admin" or holder == peer.name
    return f"upload {name!r} of holder {holder}" if is_visible else f"an upload of holder {holder}"


def _describe_blocked_uploads(context: Context, progress: JobProgress, peer: Identity) -> str:
    """Return clauses to append to a reason.

    `progress` may be an earlier state, whose staged objects were deleted after the upload's acknowledgement.
    """
    progress = context.view.jobs.get(progress.job.job_id, progress)
    blocked = [each for each in progress.validating_stagings if is_upload_blocked(context, progress, each)]
    clauses = ""
    for staging in blocked[:LISTED_LOSS_COUNT]:
        workers = list_awaited_workers(context, progress, staging)
        condition = f"waits for workers {workers}, until they return or are replaced" if workers else "has lost shares"
        if not workers and is_validation_unwritable(context, staging):
            condition = "waits for writable disks"
        elif not workers and is_validation_failing(context, staging):
            condition = "keeps failing its validation, perhaps through a faulty worker"
        clauses += f"; {_format_upload_name(staging.holder, staging.upload.name, peer)} {condition}"
    return clauses and f"{clauses}; `job seal --without HOLDER` discards such an upload"


def _describe_losses(context: Context, progress: JobProgress, peer: Identity) -> str | None:
    job = progress.job
    lost_names = context.lost_objects and context.lost_objects & progress.live_objects.keys()
    if not lost_names:
        return None
    are_centers_lost = not progress.commits and not lost_names.isdisjoint(progress.start.list_irreplaceable_inputs())
    items = ["the initial centers"] if are_centers_lost else []
    items += [
        _format_upload_name(manifest.holder, manifest.name, peer)
        for manifest in progress.manifests
        if any(segment.object_name in lost_names for segment in manifest.segments)
    ]
    items += [
        f"results of iteration {commit.iteration}"
        for commit in progress.retained_commits
        if not lost_names.isdisjoint(commit.centers + commit.releases + commit.labels)
    ]
    if not items:
        return None
    if len(items) > LISTED_LOSS_COUNT:
        items[LISTED_LOSS_COUNT:] = [f"{len(items) - LISTED_LOSS_COUNT} more"]
    can_upload = job.accepts_uploads and not are_centers_lost
    remedy = "their holders must upload the same rows again" if can_upload else "run a new job"
    return f"{LOST_SHARES_REASON}: {', '.join(items)}; {remedy}"


def describe_job_condition(context: Context, progress: JobProgress, peer: Identity) -> str | None:
    """Return what the job has lost, or else what delays its start."""
    if losses := _describe_losses(context, progress, peer):
        return losses
    if progress.job.is_closed and (count := len(progress.awaited_stagings)):
        reason = f"the job takes no more uploads, and starts when the validation of {count} uploads has ended"
        if holders := sorted({each.holder for each in progress.awaited_stagings if each.state == "storing"}):
            names = ", ".join(holders[:LISTED_LOSS_COUNT])
            reason += f"; complete uploads of these holders await their commits, and otherwise expire: {names}"
        return reason + _describe_blocked_uploads(context, progress, peer)
    return None
