"""The state transitions of a job. Each is one transaction, conditional on the revision of the job's record.

The transaction includes the audit entry. An `actor` of None means that no request has caused the transition.
"""

import logging
from collections.abc import Iterable, Mapping, Sequence
from datetime import UTC, datetime
from typing import Literal

from msgspec.structs import replace

from coded_kmeans.api.messages import Revision
from coded_kmeans.api.records import (
    WITHDRAWAL_CAPACITY,
    JobRecord,
    Manifest,
    SegmentRange,
    Withdrawal,
    describe_excess_batches,
)
from coded_kmeans.api.requests import MAXIMUM_CUTOFF_DAYS
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.reconfiguration.publication import check_restart
from coded_kmeans.coordinator.state.audit import (
    Records,
    create_entry,
    create_job_entry,
    create_throttled_entry,
    create_version_entry,
    get_entry_time,
)
from coded_kmeans.coordinator.state.catalog import (
    JOB_PREFIX,
    REPORTED_PREFIX,
    TOMBSTONE_PREFIX,
    TRANSACTION_SIZE,
    encode_records,
    format_commit_key,
    format_data_prefix,
    format_manifest_key,
    format_pass_prefix,
    format_throttle_prefix,
)
from coded_kmeans.coordinator.state.participants import Participants, list_excluded_holders, select_participants
from coded_kmeans.coordinator.state.progress import JobProgress, ReadyTask
from coded_kmeans.coordinator.state.request_fences import format_fence_prefix, read_job_fence
from coded_kmeans.coordinator.state.results import can_commit
from coded_kmeans.coordinator.state.speculation import list_speculative_batches
from coded_kmeans.coordinator.state.uploads.cutoff import list_timely_stagings
from coded_kmeans.coordinator.state.uploads.missing_shares import is_upload_blocked
from coded_kmeans.coordinator.state.uploads.staging import Staging, discard_staging
from coded_kmeans.errors import InvalidInputError, NotFoundError, RefusedError, UnavailableError
from coded_kmeans.net.interface import Identity
from coded_kmeans.planning.batches import plan_batches

logger = logging.getLogger(__name__)


def check_new_cutoff(context: Context, cutoff: float) -> None:
    remaining_days = (cutoff - context.get_time()) / 86400
    if remaining_days <= 0:
        raise InvalidInputError("the cutoff has already passed")
    if not round(remaining_days, 2) <= MAXIMUM_CUTOFF_DAYS:  # The rounding tolerates the client's clock skew.
        raise InvalidInputError(
            f"cutoff must be at most {MAXIMUM_CUTOFF_DAYS} days from now, got {remaining_days:.2f} days; check its year"
        )


def _create_failure_entry(context: Context, previous: JobRecord, job: JobRecord) -> Records:
    return create_job_entry(context, None, "fail", previous, job, reason=job.reason) if job.state == "failed" else {}


def _change_state(
    job: JobRecord,
    state: Literal["open", "running", "failed", "cancelled"],
    ended_at: float | None,
    reason: str | None = None,
) -> JobRecord:
    version = job.state_version + 1
    return replace(job, state=state, reason=reason, ended_at=ended_at, state_version=version, suspect_sequences=())


async def _read_stagings(context: Context, job: JobRecord) -> list[Staging]:
    return await context.catalog.read_records(format_data_prefix(job.job_id, "staging/"), Staging)


async def _seal_record(context: Context, job: JobRecord) -> JobRecord:
    """Seal the job, or close it while uploads remain to be validated or excluded.

    The other records are read after `job`, so they match it if its revision still holds.
    """
    closed_job = replace(job, is_closed=True, state_version=job.state_version + 1)
    if any(staging.is_complete for staging in await _read_stagings(context, job)):
        return closed_job
    now = context.get_time()
    manifests = await context.catalog.read_manifests(job.job_id)
    participants = select_participants(job, manifests)
    if reason := _find_seal_failure(participants, manifests):
        return _change_state(job, "failed", reason=reason, ended_at=now)
    if participants.excluded_holders:
        return closed_job
    batch_sizes = plan_batches(context.cluster, job, manifests)
    if reason := describe_excess_batches(sum(map(len, batch_sizes))):  # An earlier release may have admitted these.
        return _change_state(job, "failed", reason=reason, ended_at=now)
    ranges = await _list_finished_ranges(context, job, manifests)
    return replace(job, state="running", batch_sizes=batch_sizes, speculative_ranges=ranges, sealed_at=now)


async def _list_finished_ranges(
    context: Context, job: JobRecord, manifests: Sequence[Manifest]
) -> tuple[SegmentRange, ...]:
    """Return those of the speculative batches that have a result. One that changes meanwhile costs only time."""
    if not (batches := list_speculative_batches(context.cluster, job, manifests)):
        return ()
    keys = {each.key for each in await context.catalog.read_results(format_pass_prefix(job.job_id, 0))}
    return tuple(segment_range for key, (segment_range, _) in batches.items() if key in keys)


def _find_seal_failure(participants: Participants, manifests: Sequence[Manifest]) -> str | None:
    job, excluded_holders = participants.job, set(participants.excluded_holders)
    if participants.missing_count and job.row_count:
        return f"at the cutoff, {participants.describe_missing_count()}"
    if missing := participants.missing_holders:
        remedy = "; the other uploads are kept, and `job seal --without` starts the job" if job.row_count else ""
        if excluded_holders.isdisjoint(missing):
            return f"required holders had no upload at the cutoff: {', '.join(missing)}{remedy}"
        return f"required holders cannot take part: {', '.join(missing)}; {participants.describe_exclusion()}{remedy}"
    if not job.row_count:
        return "no rows were uploaded before the cutoff"
    excluded_count = sum(manifest.holder in excluded_holders for manifest in manifests)
    if excluded_count > max(WITHDRAWAL_CAPACITY - len(job.withdrawals), 0):
        return f"{participants.describe_exclusion()}; their uploads exceed the job's {WITHDRAWAL_CAPACITY} withdrawals"
    return None


async def seal_closed_job(context: Context, progress: JobProgress) -> None:
    """Take the next step of a closed job whose validations have ended: an exclusion, the seal or the failure."""
    job = await _seal_record(context, progress.job)
    if job.state == "open" and (excluded_holders := select_participants(job, progress.manifests).excluded_holders):
        await _exclude_uploads(context, progress, excluded_holders[0])
    else:
        entry = _create_failure_entry(context, progress.job, job) or create_version_entry(context, progress.job, job)
        await context.catalog.write_job(job, progress.revision, entry)


async def _exclude_uploads(context: Context, progress: JobProgress, holder: str) -> None:
    """Withdraw as many of the uploads of `holder` as fit in one transaction."""
    job, records = progress.job, Records()
    for manifest in [each for each in progress.manifests if each.holder == holder][: TRANSACTION_SIZE - 1]:
        job = replace(job, row_count=job.row_count - manifest.row_count)
        job = job.add_withdrawal(Withdrawal.create(manifest, is_excluded=True))
        records[format_manifest_key(job.job_id, holder, manifest.name)] = None
    records |= create_job_entry(context, None, "exclude", progress.job, job, holder=holder)
    await context.catalog.write_job(job, progress.revision, records)


def is_past_cutoff(context: Context, job: JobRecord) -> bool:
    return job.accepts_uploads and job.cutoff is not None and context.clock.has_time_passed(job.cutoff)


def check_before_cutoff(context: Context, job: JobRecord) -> None:
    """Call this before changing the uploads of an open job."""
    if job.cutoff is not None and context.get_time() >= job.cutoff:
        raise UnavailableError("the cutoff may have passed, and too few workers' clocks are known to confirm it")


async def read_current_job(context: Context, job_id: str) -> tuple[JobRecord, int]:
    """Return the job and its revision, after sealing it if its cutoff has passed."""
    while True:
        job, revision = await context.catalog.read_job(job_id)
        if not is_past_cutoff(context, job):
            return job, revision
        stagings = list_timely_stagings(context, job, await _read_stagings(context, job))
        values = encode_records({each.format_key(): each for each in stagings})
        if not await context.catalog.write_in_chunks({JOB_PREFIX + job_id: revision}, values):
            continue
        changed = await _seal_record(context, job)
        entry = _create_failure_entry(context, job, changed)
        entry = entry or create_job_entry(context, None, "seal", job, changed, cutoff=job.cutoff)
        await context.catalog.write_job(changed, revision, entry)


async def read_progress(context: Context, job_id: str) -> JobProgress:
    """As `read_current_job`, with all of the job's records."""
    await context.view.refresh()
    return await get_viewed_progress(context, job_id)


async def get_viewed_progress(context: Context, job_id: str) -> JobProgress:
    """As `read_progress`, but only as recent as the view."""
    if (progress := context.view.jobs.get(job_id)) and not is_past_cutoff(context, progress.job):
        return progress
    await read_current_job(context, job_id)
    await context.view.refresh()
    if progress := context.view.jobs.get(job_id):
        return progress
    raise UnavailableError(f"job {job_id} changed while it was being read")


async def end_stagings(
    context: Context,
    progress: JobProgress,
    job: JobRecord,
    stagings: Iterable[Staging],
    records: Mapping[str, object | None],
    fence: Mapping[str, int] | None = None,
) -> bool:
    """Write `job` and `records` if `progress` is current, and delete the results of the validations of `stagings`."""
    keys = [staging.get_task_key(each).format_key() for staging in stagings for each in staging.validations]
    count = TRANSACTION_SIZE - len(records)
    if not await context.catalog.write_job(job, progress.revision, {**records, **dict.fromkeys(keys[:count])}, fence):
        return False
    await context.catalog.write_in_chunks({}, dict.fromkeys(keys[count:]))
    return True


async def reject_upload(context: Context, ready: ReadyTask, reason: str, fence: Mapping[str, int]) -> None:
    """Discard the upload whose validation `ready` has failed. Its holder receives `reason`."""
    while True:
        await context.view.refresh()
        progress = context.view.jobs.get(ready.key.job_id)
        if not progress or not (staging := progress.find_validated_staging(ready.key)):
            return
        entry, _ = await create_throttled_entry(  # The job's revision covers the throttle.
            context, staging.holder, "reject_upload", ready.key.job_id, name=staging.upload.name, reason=reason
        )
        records = {**discard_staging(staging, reason), **entry}
        if await end_stagings(context, progress, progress.job, [staging], records, fence):
            logger.warning("job %s: refused an upload of holder %s: %s", ready.key.job_id, staging.holder, reason)
            return
        if (await context.catalog.read(JOB_PREFIX + ready.key.job_id, JobRecord))[1] == progress.revision:
            return  # Another coordinator has the group's lease.


def _add_excused_holders(
    job: JobRecord, excused_holders: Sequence[str], manifests: Sequence[Manifest], validating_holders: Iterable[str]
) -> JobRecord:
    known_holders = {*job.required_holders, *job.excused_holders, *list_excluded_holders(job, manifests)}
    known_holders.update(validating_holders)
    if unknown := sorted(set(excused_holders) - known_holders):
        raise InvalidInputError(f"job {job.job_id} does not require these holders: {', '.join(unknown)}")
    if added := tuple(sorted(set(excused_holders) - set(job.excused_holders))):
        return replace(job, excused_holders=job.excused_holders + added, state_version=job.state_version + 1)
    return job


async def record_pending_seal(
    context: Context, actor: Identity, job_id: str, excused_holders: Sequence[str], request_revision: Revision | None
) -> None:
    """Store `excused_holders` in a closed job that can then start if its uploads in validation are valid.

    The seal request waits for those verdicts. Without this record, the job would fail when they arrive.
    """
    while excused_holders:
        fence = await read_job_fence(context, job_id, request_revision)
        progress = await read_progress(context, job_id)
        job, stagings = progress.job, progress.awaited_stagings
        if job.state != "open" or not job.is_closed or not stagings:
            return
        changed = _add_excused_holders(job, excused_holders, progress.manifests, [each.holder for each in stagings])
        if changed is job or not select_participants(changed, [*progress.manifests, *stagings]).is_sufficient:
            return
        entry = _create_change_entry(context, actor, "seal", job, changed)
        if await context.catalog.write_job(
            changed, progress.revision, entry | fence.create_records(), fence.conditions
        ):
            return


def _create_change_entry(
    context: Context, actor: Identity, action: Literal["seal", "cancel", "retry"], job: JobRecord, changed: JobRecord
) -> Records:
    excused_holders = changed.excused_holders[len(job.excused_holders) :]
    return create_job_entry(context, actor, action, job, changed, without=excused_holders)


async def _apply_seal(context: Context, job: JobRecord, excused_holders: Sequence[str]) -> JobRecord:
    """Seal a job that is open, or that failed at its cutoff. The latter keeps its uploads and never accepts another.

    Only acknowledged uploads count, so no later verdict can fail a job whose seal has succeeded.
    """
    manifests = await context.catalog.read_manifests(job.job_id)
    progress = context.view.jobs.get(job.job_id)
    validating_holders = {staging.holder for staging in progress.awaited_stagings} if progress else set()
    changed = _add_excused_holders(job, excused_holders, manifests, validating_holders)
    is_closed = job.state == "open" and job.is_closed
    outcome = "cannot start" if is_closed else f"stays {job.state}"
    participants = select_participants(changed, manifests)
    missing = tuple(holder for holder in participants.missing_holders if holder not in participants.excluded_holders)
    if not job.row_count and not (missing and validating_holders):
        raise RefusedError(f"job {job.job_id} has no uploads, so it {outcome}")
    if participants.missing_count and job.row_count:
        raise RefusedError(f"job {job.job_id} {outcome}: {participants.describe_missing_count()}")
    if missing:
        missing = tuple(holder for holder in missing if holder not in validating_holders) or missing
        raise RefusedError(
            f"job {job.job_id} {outcome} unless it is sealed with --without (without=) for each of these "
            f"required holders, which have no upload: {', '.join(missing)}"
        )
    if not participants.allows_seal_request:
        raise RefusedError(
            f"job {job.job_id} {outcome}: {participants.describe_exclusion()}; "
            "--without (without=) for each of them removes their uploads and starts the job"
        )
    if progress and context.lost_objects and not context.lost_objects.isdisjoint(progress.list_irreplaceable_inputs()):
        raise RefusedError(f"job {job.job_id} {outcome}: some of its inputs are lost, and its status names them")
    if is_closed:
        return changed
    if job.state == "failed":
        changed = replace(_change_state(changed, "open", ended_at=None), is_closed=True)
    return await _seal_record(context, changed)


async def _apply_action(context: Context, job: JobRecord, action: str, excused_holders: Sequence[str]) -> JobRecord:
    is_sealed = job.sealed_at is not None
    match action, job.state:
        case "seal", _ if is_sealed:
            return job
        case "seal", "open" | "failed":
            return await _apply_seal(context, job, excused_holders)
        case "cancel", "open" | "running":
            return _change_state(job, "cancelled", ended_at=context.get_time())
        case "cancel", "failed" if not is_sealed:  # No seal request starts it, unless a retry has reopened it.
            return replace(_change_state(job, "cancelled", ended_at=job.ended_at), is_closed=True)
        case "retry", "failed" | "cancelled" if is_sealed:
            return _change_state(job, "running", ended_at=None)
        case "retry", "cancelled" if job.is_closed:
            return _change_state(job, "open", ended_at=None)
        case "retry", "open" if job.is_closed:
            return job
        case ("cancel", "cancelled" | "failed") | ("retry", "running" | "succeeded"):
            return job
    detail = "" if is_sealed or job.state == "open" else " and was never sealed"
    reason = f" ({job.reason})" if job.reason else ""
    raise RefusedError(f"cannot {action} job {job.job_id}: its state is {job.state}{detail}{reason}")


async def _delete_uncommitted_results(context: Context, job: JobRecord, revision: int) -> None:
    """A check that failed the job may have detected an error in a copy or in the stored result of an earlier task."""
    prefixes = [format_pass_prefix(job.job_id, job.committed_iteration + offset) for offset in (0, 1)]
    for prefix in [*prefixes, format_data_prefix(job.job_id, "copy/")]:
        entries = await context.catalog.store.get_range(prefix)
        await context.catalog.write_in_chunks({JOB_PREFIX + job.job_id: revision}, {each.key: None for each in entries})


async def change_job(
    context: Context,
    actor: Identity,
    job_id: str,
    action: Literal["seal", "cancel", "retry"],
    excused_holders: Sequence[str],
    request_revision: Revision | None = None,
) -> None:
    """Seal, cancel or retry a job. Repeating an action that has taken effect does nothing."""
    while True:
        fence = await read_job_fence(context, job_id, request_revision)
        progress = await read_progress(context, job_id)
        job, revision = progress.job, progress.revision
        if job.state in ("failed", "cancelled") and (action == "retry" or (action == "seal" and not job.sealed_at)):
            check_restart(context, job)
        changed = await _apply_action(context, job, action, excused_holders)
        blocked = [
            each
            for each in progress.validating_stagings
            if each.holder in excused_holders and is_upload_blocked(context, progress, each)
        ][: TRANSACTION_SIZE // 2]
        if changed is job and not blocked:
            if await fence.block_earlier_requests():
                return
            continue
        records = fence.create_records() | _create_change_entry(context, actor, action, job, changed)
        for staging in blocked:
            records |= discard_staging(staging)
        if job.suspect_sequences and changed.state == "running":
            await _delete_uncommitted_results(context, job, revision)
        if await end_stagings(context, progress, changed, blocked, records, fence.conditions):
            return


async def extend_job(
    context: Context, actor: Identity, job_id: str, cutoff: float, request_revision: Revision | None = None
) -> None:
    """A cutoff only increases. Repeating a request does nothing."""
    while True:
        fence = await read_job_fence(context, job_id, request_revision)
        job, revision = await read_current_job(context, job_id)
        if job.cutoff == cutoff:
            if await fence.block_earlier_requests():
                return
            continue
        if job.cutoff is None:
            raise RefusedError(f"job {job_id} has no cutoff")
        if not job.accepts_uploads:
            raise RefusedError(f"job {job_id} is {job.describe_closure()}, so its cutoff cannot be extended")
        check_before_cutoff(context, job)
        check_new_cutoff(context, cutoff)
        if cutoff < job.cutoff:
            current = datetime.fromtimestamp(job.cutoff, UTC).isoformat(timespec="seconds")
            raise InvalidInputError(f"the new cutoff must be later than that of job {job_id}, which is {current}")
        original_cutoff = job.original_cutoff or job.cutoff
        extended = replace(job, cutoff=cutoff, original_cutoff=original_cutoff, state_version=job.state_version + 1)
        entry = create_job_entry(context, actor, "extend", job, extended, previous_cutoff=job.cutoff, cutoff=cutoff)
        if await context.catalog.write_job(extended, revision, entry | fence.create_records(), fence.conditions):
            return


async def fail_job(context: Context, ready: ReadyTask, reason: str, fence: Mapping[str, int]) -> None:
    """Fail the job of `ready`, whose input shares are inconsistent, and record the uploads that they depend on."""
    await context.view.refresh()
    if (progress := context.view.jobs.get(ready.key.job_id)) and progress.job.state == "running":
        failed = _change_state(progress.job, "failed", reason=reason, ended_at=context.get_time())
        failed = replace(failed, suspect_sequences=progress.list_input_sequences(ready.task))
        entry = _create_failure_entry(context, progress.job, failed)
        await context.catalog.write_job(failed, progress.revision, entry, fence)


async def fail_job_for_loss(
    context: Context, progress: JobProgress, reason: str = "inputs of the job are lost"
) -> None:
    """The status lists what is lost, because the names of uploads depend on who asks."""
    failed = _change_state(progress.job, "failed", context.get_time(), reason)
    await context.catalog.write_job(failed, progress.revision, _create_failure_entry(context, progress.job, failed))


async def commit_iteration(context: Context, progress: JobProgress, fence: Mapping[str, int]) -> None:
    """Publish the next iteration if the current inventories show each of its objects on a quorum."""
    if not (commit := progress.next_commit) or not can_commit(context, progress, commit):
        return
    job = replace(progress.job, committed_iteration=commit.iteration)
    records: Records = {format_commit_key(job.job_id, commit.iteration): commit}
    if commit.iteration == job.parameters.iteration_count:
        job = replace(job, state="succeeded", ended_at=context.get_time())
        records[format_commit_key(job.job_id, commit.iteration)] = replace(commit, ended_at=job.ended_at)
        records |= create_job_entry(context, None, "succeed", progress.job, job, row_count=job.row_count)
    if await context.catalog.write_job(job, progress.revision, records, fence):
        logger.info("job %s: committed iteration %d", job.job_id, commit.iteration)


async def delete_job(
    context: Context,
    job_id: str,
    revision: int | None = None,
    actor: Identity | None = None,
    request_revision: Revision | None = None,
) -> None:
    """Replace the job by a tombstone, which releases its objects on the workers. `revision` makes it conditional.

    A job that was never created can be deleted too, if a worker holds shares under `job_id`.
    """
    catalog, key, tombstone_key = context.catalog, JOB_PREFIX + job_id, TOMBSTONE_PREFIX + job_id
    while True:
        fence = await read_job_fence(context, job_id, request_revision)
        # The tombstone is read second, so that a concurrent deletion cannot be missed.
        is_stored, (_, tombstone_revision) = await catalog.store.get(key), await catalog.read(tombstone_key, float)
        if tombstone_revision:
            break
        if not is_stored and job_id not in context.registry.job_objects:
            raise NotFoundError(f"job {job_id} does not exist")
        conditions = {tombstone_key: 0} if revision is None else {key: revision}
        records = {key: None, tombstone_key: get_entry_time(context), **create_entry(context, actor, "delete", job_id)}
        if await catalog.write(conditions | fence.conditions, records | fence.create_records()):
            break
        if revision is not None:
            return
    await delete_job_data(context, job_id)


async def delete_job_data(context: Context, job_id: str) -> None:
    """Delete the remaining records of a job that has a tombstone."""
    prefixes = format_data_prefix(job_id), format_throttle_prefix(job_id), format_fence_prefix(job_id)
    keys = [entry.key for prefix in prefixes for entry in await context.catalog.store.get_range(prefix)]
    await context.catalog.write_in_chunks({}, dict.fromkeys([*keys, REPORTED_PREFIX + job_id]))
