"""The audit log as requests and the coordinator's background loop use it."""

import asyncio
from dataclasses import dataclass, field
from typing import get_args

from coded_kmeans.api.audit import AuditEntry, AuditPage, InternalAction, JobAction, ListAuditEntries
from coded_kmeans.api.audit_copies import EncodedEntries, decode_entry, format_pending_name, select_new_entries
from coded_kmeans.api.records import encode_record
from coded_kmeans.coordinator.audit.copies import WorkerCopies
from coded_kmeans.coordinator.audit.outbox import Outbox
from coded_kmeans.coordinator.audit.outcomes import describe_entry
from coded_kmeans.coordinator.audit.segment_merge import SegmentMerger
from coded_kmeans.coordinator.audit.segment_repair import SegmentRepairer
from coded_kmeans.coordinator.audit.stored_entries import (
    CLOCK_MARGIN_SECONDS,
    END_KEY,
    delete_expired_entries,
    get_values,
    read_range,
)
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.recovery.record_copies import RecordPublisher
from coded_kmeans.coordinator.state.audit import (
    format_time_key,
    get_creation_time,
    stamp_entries,
    write_download_request,
)
from coded_kmeans.errors import UnavailableError
from coded_kmeans.net.interface import Identity

MAINTENANCE_SECONDS = 1.0
EXPIRY_SECONDS = 10.0
PAGE_ENTRY_COUNT = 1000
"""The entries that one request scans."""
PAGE_BYTES = 2**20
"""A page ends with the entry that reaches this size."""


@dataclass
class _MergeState:
    """What is known about the store until it next loses writes."""

    reset_count: int
    merger: SegmentMerger
    repairer: SegmentRepairer
    known_pending_names: set[str] = field(default_factory=set)
    is_complete: bool = False
    """Whether the store has had all entries of 2 S + 1 members of a group."""


def _may_read(peer: Identity, entry: AuditEntry) -> bool:
    if entry.action in get_args(InternalAction):
        return False
    return peer.role == "admin" or entry.action in get_args(JobAction) or (entry.role, entry.identity) == peer


class AuditLog:
    def __init__(self, context: Context, publisher: RecordPublisher) -> None:
        self._context, self._copies = context, WorkerCopies(context)
        self._outbox = Outbox(context, self._copies, publisher)
        context.registry.list_attachments = self._outbox.list_attachments
        context.catalog.prepare_values = lambda values: stamp_entries(values, context.view.change_rank)
        self._state: _MergeState | None = None
        self._merge_lock, self._loop = asyncio.Lock(), asyncio.get_running_loop()
        self._pending_keys: set[str] = set()
        """Those of the last round of maintenance."""
        self._next_round_time = self._next_expiry_time = 0.0

    def _get_state(self) -> _MergeState:
        context = self._context
        if self._state is None or self._state.reset_count != context.view.reset_count:
            merger = SegmentMerger(context, self._copies)
            self._state = _MergeState(context.view.reset_count, merger, SegmentRepairer(context, self._copies, merger))
        return self._state

    async def record_download_request(self, holder: str, job_id: str, iteration: int) -> None:
        """Call this before the holder receives the location of a result. The shares bypass the coordinators."""
        entries = await write_download_request(self._context, holder, job_id, iteration)
        await self._outbox.copy_events(
            {format_pending_name(key, entry): encode_record(entry) for key, entry in entries.items()}
        )

    async def copy_job_events(self, job_id: str) -> None:
        """Wait for the copies of the view's entries that no record of the job implies, such as a rejection."""
        await self._outbox.copy_events(self._outbox.list_events(job_id))

    async def _merge_copies(self, state: _MergeState, start: str, end: str) -> str:
        """Return the key in [`start`, `end`] below which the store and the view have every confirmed entry."""
        async with self._merge_lock:
            workers = self._copies.get_readable_workers()
            await self._outbox.recover_entries(state.known_pending_names)  # First: a segment replaces pending entries.
            merged_end = await state.merger.merge_range(start, end)
            has_read_quorum = self._copies.has_read_quorum(workers)
            state.is_complete |= has_read_quorum and state.merger.find_unmerged_name("0", END_KEY) is None
            is_range_complete = state.is_complete or has_read_quorum
        await self._context.view.refresh()
        if state is not self._get_state():
            raise UnavailableError("the metadata store lost writes during the merge of the audit log")
        if not is_range_complete:
            raise UnavailableError(
                f"the audit log may be incomplete: {self._context.read_quorum} workers of one group must be "
                "responsive and able to read their copies"
            )
        return merged_end

    async def _merge_conflicts(self, state: _MergeState, keys: list[str]) -> bool:
        """Return whether the store has every entry on which the outcomes of the pending `keys` depend."""
        return await self._merge_copies(state, self._outbox.find_first_conflict_key(keys), END_KEY) == END_KEY

    async def maintain_log(self) -> None:
        """Call this after each change of the view, and at least every MAINTENANCE_SECONDS."""
        self._outbox.track_changes()
        if self._loop.time() >= self._next_round_time:
            self._next_round_time = self._loop.time() + MAINTENANCE_SECONDS
            await self._run_round()

    async def _run_round(self) -> None:
        context, state = self._context, self._get_state()
        if not context.view.is_reconciled or not (state.is_complete or self._copies.has_read_quorum()):
            return
        self._outbox.send_events(self._outbox.list_events())
        state.merger.remove_unreported_names()
        self._pending_keys.update(context.view.pending_audit_entries)
        await self._merge_copies(state, "0", END_KEY)
        if (keys := self._outbox.list_keys()) and await self._merge_conflicts(state, keys):
            self._pending_keys.update(context.view.pending_audit_entries)
            await self._outbox.settle_entries()
            await context.view.refresh()
        state.repairer.invalidate_keys(self._pending_keys - context.view.pending_audit_entries.keys())
        self._pending_keys = set(context.view.pending_audit_entries)
        if self._loop.time() >= self._next_expiry_time:
            self._next_expiry_time = self._loop.time() + EXPIRY_SECONDS
            state.repairer.invalidate_keys(await delete_expired_entries(context))
        await state.repairer.repair_segments()

    async def _read_complete_range(self, start: str, end: str) -> tuple[EncodedEntries, str]:
        """Return a key in [`start`, `end`], and all entries from `start` to before that key."""
        state = self._get_state()
        end = await self._merge_copies(state, start, end)
        if keys := [key for key in self._outbox.list_keys() if start <= key < end]:
            end = end if await self._merge_conflicts(state, keys) else min(keys)
        # The outbox precedes the settled entries, so an entry that moves meanwhile is in at least one of them.
        pending = await self._outbox.encode_outcomes([key for key in self._outbox.list_keys() if start <= key < end])
        entries = get_values(await read_range(self._context.catalog.store, start, end, PAGE_ENTRY_COUNT + 1))
        if len(entries) > PAGE_ENTRY_COUNT:
            end = entries.popitem()[0]
        return entries | {key: data for key, data in select_new_entries(pending, entries).items() if key < end}, end

    async def read_page(self, peer: Identity, request: ListAuditEntries) -> AuditPage:
        """A page ends before the first segment that is not merged yet, so it may be empty."""
        since = max(request.since, get_creation_time(self._context, request.job_id) - CLOCK_MARGIN_SECONDS)
        start = max(format_time_key(since), request.cursor)
        end = END_KEY if request.until is None else format_time_key(request.until)
        if start >= end:
            return AuditPage((), None)
        if not request.cursor:
            await self._copies.refresh_inventories()
            await self._outbox.copy_listed_events()
        values, next_key = await self._read_complete_range(start, end)
        entries: list[AuditEntry] = []
        byte_count = 0
        for index, (key, data) in enumerate(sorted(values.items())):
            if index == PAGE_ENTRY_COUNT or byte_count >= PAGE_BYTES:
                return AuditPage(tuple(entries), key)
            if (entry := decode_entry(data)) is None:
                self._state = None  # The next merge compares every segment with the store again.
                raise UnavailableError(f"audit entry {key} is damaged in the metadata store")
            if request.job_id in (None, entry.job_id) and _may_read(peer, entry):
                entries.append(describe_entry(entry))
                byte_count += len(data)
        return AuditPage(tuple(entries), None if next_key == end else next_key)
