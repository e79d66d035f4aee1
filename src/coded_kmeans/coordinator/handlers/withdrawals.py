"""Withdrawal of an upload from an open job.

One transaction, conditional on the job's revision like the seal, deletes the manifest and appends a Withdrawal to the
job's record. Each upload under a name has its own id, so a delayed request never affects a later upload.
"""

from msgspec.structs import replace

from coded_kmeans.api.records import Withdrawal
from coded_kmeans.api.upload_requests import WithdrawUpload
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.state.catalog import format_upload_key
from coded_kmeans.coordinator.state.lifecycle import read_current_job
from coded_kmeans.errors import NotFoundError, RefusedError


async def withdraw_upload(context: Context, holder: str, request: WithdrawUpload) -> None:
    """Repeating a withdrawal that has taken effect does nothing, even after the seal."""
    catalog, upload_id = context.catalog, request.upload_id
    while True:
        job, revision = await read_current_job(context, request.job_id)
        if any((each.holder, each.upload_id) == (holder, upload_id) for each in job.withdrawals):
            return
        manifests = await catalog.read_manifests(job.job_id)
        manifest = next((each for each in manifests if (each.holder, each.upload_id) == (holder, upload_id)), None)
        if manifest is None:
            if (await catalog.read_job(job.job_id))[1] != revision:
                continue  # A duplicate of this request may have deleted the manifest.
            raise NotFoundError(f"holder {holder!r} has no upload with id {upload_id} in job {job.job_id}")
        if job.state != "open":
            cause = job.state if job.sealed_at is None else "sealed"
            raise RefusedError(f"job {job.job_id} is {cause}, so upload {manifest.name!r} cannot be withdrawn")
        changed = replace(
            job,
            row_count=job.row_count - manifest.row_count,
            withdrawals=(*job.withdrawals, Withdrawal(upload_id, holder, manifest.fingerprint, manifest.row_count)),
            state_version=job.state_version + 1,
        )
        deletions = {
            format_upload_key(job.job_id, "manifest/", holder, manifest.name): None,
            format_upload_key(job.job_id, "allocation/", holder, manifest.name): None,
        }
        if await catalog.write_job(changed, revision, deletions):
            return
