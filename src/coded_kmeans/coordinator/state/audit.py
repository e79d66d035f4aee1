"""The creation of audit entries. An entry is one more record in the transaction of its action.

It starts under PENDING_AUDIT_PREFIX, where `coordinator/audit/` takes it over. Keys are ordered by time and lie outside
the job's prefix, so entries outlast the job. See journal/audit-log.md.
"""

import secrets
from collections.abc import Mapping
from typing import TypeAlias

import msgspec

from coded_kmeans.api.audit import AuditAction, AuditDetail
from coded_kmeans.api.audit_copies import TIME_DIGIT_COUNT, StoredEntry, decode_entry
from coded_kmeans.api.records import JobRecord, encode_record
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.state.catalog import PENDING_AUDIT_PREFIX, TOMBSTONE_PREFIX, format_throttle_prefix
from coded_kmeans.errors import NotFoundError, UnavailableError
from coded_kmeans.net.interface import Identity

UNTHROTTLED_ENTRY_COUNT = 1000
THROTTLE_SECONDS = 3600.0
"""Per job, holder and repeatable action, the minimum interval of the entries after UNTHROTTLED_ENTRY_COUNT."""
FINAL_STATE_VERSION = 2**62
"""That of a job that has succeeded, in its entry. No other change follows a success."""

Records: TypeAlias = dict[str, object | None]


class _Throttle(msgspec.Struct, frozen=True):
    entry_count: int = 0
    last_time: float = 0.0


def format_time_key(timestamp: float) -> str:
    """Return the part of an entry's key that precedes the random suffix."""
    return f"{round(timestamp * 10**6):0{TIME_DIGIT_COUNT}}"


def create_entry_at(
    timestamp: float,
    actor: Identity,
    action: AuditAction,
    job_id: str | None = None,
    subject: str = "",
    state_versions: tuple[int, int] | None = None,
    /,
    **details: AuditDetail,
) -> Records:
    """Return the entry by its key. `details` must contain no secret; those that are None or empty are omitted.

    An action that changes a record of the workers needs a `subject` or `state_versions`, as in `StoredEntry`. The
    subject of an upload, a revocation or a readmission is its record's name. A creation or a deletion is its own.
    """
    entry = StoredEntry(
        time=timestamp,
        role=actor.role,
        identity=actor.name,
        action=action,
        job_id=job_id,
        details={name: value for name, value in details.items() if value not in (None, ())},
        subject=action if action in ("create", "delete") else subject,
        state_versions=state_versions,
    )
    return {f"{PENDING_AUDIT_PREFIX}{format_time_key(timestamp)}-{secrets.token_hex(8)}": entry}


def get_creation_time(context: Context, job_id: str | None) -> float:
    """Return 0 unless `job_id` is an existing job."""
    progress = context.view.jobs.get(job_id) if job_id else None
    return progress.job.created_at if progress else 0.0


def get_entry_time(context: Context, job_id: str | None = None) -> float:
    """A revocation or a replacement must be possible while most workers, and therefore their clocks, are unknown."""
    try:
        return context.get_time()
    except UnavailableError:
        return max(context.clock.get_local_time(), get_creation_time(context, job_id))


def create_entry(
    context: Context,
    actor: Identity | None,
    action: AuditAction,
    job_id: str | None = None,
    subject: str = "",
    state_versions: tuple[int, int] | None = None,
    /,
    **details: AuditDetail,
) -> Records:
    """As `create_entry_at`, for the current time. An `actor` of None means this coordinator."""
    actor = actor or Identity("coordinator", str(context.index))
    return create_entry_at(get_entry_time(context, job_id), actor, action, job_id, subject, state_versions, **details)


def create_job_entry(
    context: Context,
    actor: Identity | None,
    action: AuditAction,
    previous: JobRecord,
    job: JobRecord,
    /,
    **details: AuditDetail,
) -> Records:
    """As `create_entry`, for a transaction that replaces the record `previous` by `job`."""
    version = FINAL_STATE_VERSION if job.state == "succeeded" else job.state_version
    state_versions = (previous.state_version, version) if version > previous.state_version else None
    subject = "closure" if previous.accepts_uploads and not job.accepts_uploads else ""
    return create_entry(context, actor, action, job.job_id, subject, state_versions, **details)


def create_version_entry(context: Context, previous: JobRecord, job: JobRecord) -> Records:
    """Return the unlisted entry for an increase of `state_version` that no other entry claims, if there is one."""
    if job.state_version == previous.state_version:
        return {}
    return create_entry(context, None, "increase_version", job.job_id, "", (previous.state_version, job.state_version))


def stamp_entries(values: Mapping[str, bytes | None], change_rank: int) -> dict[str, bytes | None]:
    """Return the writes `values`, with `change_rank` in each new entry of a change."""
    stamped = dict(values)
    for key, value in values.items():
        entry = decode_entry(value) if value and key.startswith(PENDING_AUDIT_PREFIX) else None
        if entry and entry.is_change and entry.change_rank is None:
            stamped[key] = encode_record(msgspec.structs.replace(entry, change_rank=change_rank))
    return stamped


async def create_throttled_entry(
    context: Context, holder: str, action: AuditAction, job_id: str, **details: AuditDetail
) -> tuple[Records, dict[str, int]]:
    """Return the records, if any, and the conditions for an action that `holder` can repeat without a limit."""
    key, now = f"{format_throttle_prefix(job_id)}{action}/{holder}", get_entry_time(context, job_id)
    stored, revision = await context.catalog.read(key, _Throttle)
    throttle = stored or _Throttle()
    if throttle.entry_count >= UNTHROTTLED_ENTRY_COUNT and now < throttle.last_time + THROTTLE_SECONDS:
        return {}, {}
    if throttle.entry_count + 1 >= UNTHROTTLED_ENTRY_COUNT:
        details["throttle_seconds"] = THROTTLE_SECONDS
    entry = create_entry_at(now, Identity("holder", holder), action, job_id, **details)
    return {key: _Throttle(throttle.entry_count + 1, now), **entry}, {key: revision}


async def write_download_request(context: Context, holder: str, job_id: str, iteration: int) -> dict[str, StoredEntry]:
    """Return the entry by its key without PENDING_AUDIT_PREFIX, or none if the holder is throttled."""
    while True:
        records, conditions = await create_throttled_entry(
            context, holder, "request_download", job_id, iteration=iteration
        )
        if not records or await context.catalog.write({**conditions, TOMBSTONE_PREFIX + job_id: 0}, records):
            entries = ((key.removeprefix(PENDING_AUDIT_PREFIX), each) for key, each in records.items())
            return {key: each for key, each in entries if isinstance(each, StoredEntry)}
        if await context.catalog.store.get(TOMBSTONE_PREFIX + job_id):
            raise NotFoundError(f"job {job_id} does not exist")
