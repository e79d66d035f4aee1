"""The audit log. An entry is one more record in the transaction of its action, so neither exists without the other.

Keys are ordered by time and lie outside the job's prefix, so entries outlast the job. See journal/audit-log.md.
"""

import secrets
from typing import TypeAlias, get_args

import msgspec

from coded_kmeans.api.audit import AuditAction, AuditDetail, AuditEntry, AuditPage, JobAction, ListAuditEntries
from coded_kmeans.api.records import decode_record
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.state.catalog import (
    AUDIT_PREFIX,
    TOMBSTONE_PREFIX,
    TRANSACTION_SIZE,
    format_throttle_prefix,
)
from coded_kmeans.errors import NotFoundError, UnavailableError
from coded_kmeans.metadata.interface import Entry, MetadataStore
from coded_kmeans.net.interface import Identity

RETENTION_SECONDS = 3653 * 86400
PAGE_ENTRY_COUNT = 1000
"""The entries that one request scans."""
PAGE_BYTES = 2**20
"""A page ends with the entry that reaches this size."""
WINDOW_DAYS = (1 / 8, 1, 8, 64, 512)
"""A page is read in these growing time windows, because etcd visits every key of a range, whatever the limit."""
JOB_CLOCK_MARGIN_SECONDS = 30 * 86400
"""The search for a job's entries starts this long before its creation, in case the cluster's time was set back."""
UNTHROTTLED_ENTRY_COUNT = 1000
THROTTLE_SECONDS = 3600.0
"""Per job, holder and repeatable action, the minimum interval of the entries after UNTHROTTLED_ENTRY_COUNT."""

Records: TypeAlias = dict[str, object | None]


class _Throttle(msgspec.Struct, frozen=True):
    entry_count: int = 0
    last_time: float = 0.0


def _format_time_prefix(timestamp: float) -> str:
    return f"{AUDIT_PREFIX}{round(timestamp * 10**6):019}"


def create_entry_at(
    timestamp: float, actor: Identity, action: AuditAction, job_id: str | None = None, **details: AuditDetail
) -> Records:
    """Return the entry by its key. `details` must contain no secret; those that are None or empty are omitted."""
    details = {name: value for name, value in details.items() if value not in (None, ())}
    entry = AuditEntry(
        time=timestamp, role=actor.role, identity=actor.name, action=action, job_id=job_id, details=details
    )
    return {f"{_format_time_prefix(timestamp)}-{secrets.token_hex(8)}": entry}


def _get_creation_time(context: Context, job_id: str | None) -> float:
    """Return 0 unless `job_id` is an existing job."""
    progress = context.view.jobs.get(job_id) if job_id else None
    return progress.job.created_at if progress else 0.0


def get_entry_time(context: Context, job_id: str | None = None) -> float:
    """A revocation or a replacement must be possible while most workers, and therefore their clocks, are unknown."""
    try:
        return context.get_time()
    except UnavailableError:
        return max(context.clock.get_local_time(), _get_creation_time(context, job_id))


def create_entry(
    context: Context, actor: Identity | None, action: AuditAction, job_id: str | None = None, **details: AuditDetail
) -> Records:
    """As `create_entry_at`, for the current time. An `actor` of None means this coordinator."""
    actor = actor or Identity("coordinator", str(context.index))
    return create_entry_at(get_entry_time(context, job_id), actor, action, job_id, **details)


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


async def record_download_request(context: Context, holder: str, job_id: str, iteration: int) -> None:
    """Call this before the holder receives the location of a result. The shares bypass the coordinators."""
    while True:
        records, conditions = await create_throttled_entry(
            context, holder, "request_download", job_id, iteration=iteration
        )
        if not records or await context.catalog.write({**conditions, TOMBSTONE_PREFIX + job_id: 0}, records):
            return
        if await context.catalog.store.get(TOMBSTONE_PREFIX + job_id):
            raise NotFoundError(f"job {job_id} does not exist")


def _may_read(peer: Identity, entry: AuditEntry) -> bool:
    return peer.role == "admin" or entry.action in get_args(JobAction) or (entry.role, entry.identity) == peer


async def _read_entries(store: MetadataStore, start: str, limit: int) -> list[Entry]:
    """Return the first `limit` entries whose key is at least `start`."""
    microseconds = start.removeprefix(AUDIT_PREFIX).partition("-")[0]
    start_time = int(microseconds) / 10**6 if microseconds.isdecimal() else 0.0
    entries: list[Entry] = []
    for end in (*(_format_time_prefix(start_time + day_count * 86400) for day_count in WINDOW_DAYS), ""):
        entries += await store.get_range(AUDIT_PREFIX, start, limit - len(entries), end)
        if len(entries) == limit:
            break
        start = max(start, end)
    return entries


async def read_page(context: Context, peer: Identity, request: ListAuditEntries) -> AuditPage:
    since = max(request.since, _get_creation_time(context, request.job_id) - JOB_CLOCK_MARGIN_SECONDS)
    start = max(_format_time_prefix(since), AUDIT_PREFIX + request.cursor)
    entries: list[AuditEntry] = []
    byte_count, next_cursor = 0, None
    for index, stored in enumerate(await _read_entries(context.catalog.store, start, PAGE_ENTRY_COUNT + 1)):
        if request.until is not None and stored.key >= _format_time_prefix(request.until):
            break
        if index == PAGE_ENTRY_COUNT or byte_count >= PAGE_BYTES:
            next_cursor = stored.key.removeprefix(AUDIT_PREFIX)
            break
        entry = decode_record(stored.value, AuditEntry)
        if request.job_id in (None, entry.job_id) and _may_read(peer, entry):
            entries.append(entry)
            byte_count += len(stored.value)
    return AuditPage(tuple(entries), next_cursor)


async def delete_expired_entries(context: Context) -> None:
    """Delete up to TRANSACTION_SIZE of the entries that are older than RETENTION_SECONDS."""
    end = _format_time_prefix(max(get_entry_time(context) - RETENTION_SECONDS, 0.0))
    expired_keys = [
        stored.key
        for stored in await context.catalog.store.get_range(AUDIT_PREFIX, limit=TRANSACTION_SIZE, end=end)
        if context.clock.has_time_passed(decode_record(stored.value, AuditEntry).time + RETENTION_SECONDS)
    ]
    await context.catalog.write_in_chunks({}, dict.fromkeys(expired_keys))
