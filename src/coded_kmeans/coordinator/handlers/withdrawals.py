"""Withdrawal of an acknowledged or unfinished upload from an open job.

One transaction, conditional on the job's revision like the seal, deletes the upload and appends a Withdrawal to the
job's record. Each upload under a name has its own id, so a delayed request never affects a later upload.
"""

from msgspec.structs import replace

from coded_kmeans.api.records import WITHDRAWAL_CAPACITY, Withdrawal, format_manifest_name
from coded_kmeans.api.upload_requests import WithdrawUpload
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.state.audit import create_entry
from coded_kmeans.coordinator.state.catalog import format_manifest_key
from coded_kmeans.coordinator.state.lifecycle import check_before_cutoff, end_stagings, read_progress
from coded_kmeans.coordinator.state.progress import JobProgress
from coded_kmeans.coordinator.state.request_fences import read_job_fence
from coded_kmeans.coordinator.state.uploads.staging import discard_staging
from coded_kmeans.errors import InvalidInputError, NotFoundError, RefusedError
from coded_kmeans.net.interface import Identity


def _find_name(progress: JobProgress, holder: str, upload_id: str) -> str:
    names = {each.upload_id: each.upload.name for each in progress.retained_stagings if each.holder == holder}
    names |= {each.upload_id: each.name for each in progress.manifests if each.holder == holder}
    if upload_id not in names:
        raise NotFoundError(f"holder {holder!r} has no upload with id {upload_id} in job {progress.job.job_id}")
    return names[upload_id]


async def withdraw_upload(context: Context, holder: str, request: WithdrawUpload) -> None:
    """Repeating a withdrawal that has taken effect does nothing, even after the seal."""
    while True:
        progress = await read_progress(context, request.job_id)
        job = progress.job
        own = [each for each in job.withdrawals if each.holder == holder]
        if any(each.upload_id == request.upload_id and not each.is_superseded for each in own):
            return
        name = _find_name(progress, holder, request.upload_id)
        if not job.accepts_uploads:
            raise RefusedError(f"job {job.job_id} is {job.describe_closure()}, so upload {name!r} cannot be withdrawn")
        check_before_cutoff(context, job)
        # A holder may use as many entries as remain for the others.
        if len(own) >= max(WITHDRAWAL_CAPACITY - len(job.withdrawals), 1):
            raise InvalidInputError(f"holder {holder!r} has reached its limit of {len(own)} withdrawals from this job")
        fence = await read_job_fence(context, job.job_id, request.revision, holder, name)
        records, subject = fence.create_records(), ""
        if manifest := progress.find_manifest(holder, name):
            job = replace(job, row_count=job.row_count - manifest.row_count).add_withdrawal(Withdrawal.create(manifest))
            records[format_manifest_key(job.job_id, holder, name)] = None
        if staging := progress.find_staging(holder, name):
            upload = staging.upload
            withdrawal = Withdrawal(staging.upload_id, holder, upload.fingerprint, upload.row_count)
            job = job.add_withdrawal(replace(withdrawal, content_digest=upload.content_digest, key_id=upload.key_id))
            records |= discard_staging(staging)
            subject = format_manifest_name(job.job_id, withdrawal)  # It excludes an acknowledgement of that upload.
        actor, state_versions = Identity("holder", holder), (progress.job.state_version, job.state_version)
        records |= create_entry(context, actor, "withdraw", job.job_id, subject, state_versions, name=name)
        if await end_stagings(context, progress, job, [staging] if staging else [], records, fence.conditions):
            return
