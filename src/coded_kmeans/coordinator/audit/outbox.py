"""The pending entries: from their action's transaction until their outcome is known.

A worker stores a record only after the pending entries that were attached to it. So an entry has at least as many
copies as its change, without a message or a count of its own.
"""

import asyncio
import functools
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple

from msgspec.structs import replace

from coded_kmeans.api.audit_copies import (
    EncodedEntries,
    Outcome,
    StoredEntry,
    decode_entry,
    format_pending_name,
    parse_pending_key,
    select_new_entries,
)
from coded_kmeans.api.control import StoreAuditEntries
from coded_kmeans.api.objects import parse_object_name
from coded_kmeans.api.record_versions import RecordVersion, get_record_scope
from coded_kmeans.api.records import CLUSTER_SCOPE, encode_record
from coded_kmeans.coordinator.audit.copies import WorkerCopies
from coded_kmeans.coordinator.audit.outcomes import is_in_effect, is_superseded
from coded_kmeans.coordinator.audit.stored_entries import (
    CLOCK_MARGIN_SECONDS,
    END_KEY,
    find_first_retained_key,
    read_range,
)
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.recovery.record_copies import RecordPublisher
from coded_kmeans.coordinator.recovery.record_table import ExpectedRecords
from coded_kmeans.coordinator.state.audit import format_time_key
from coded_kmeans.coordinator.state.catalog import AUDIT_PREFIX, PENDING_AUDIT_PREFIX, TRANSACTION_SIZE
from coded_kmeans.coordinator.state.cluster.registry import WorkerLink
from coded_kmeans.coordinator.waiting import wait_until
from coded_kmeans.errors import UnavailableError
from coded_kmeans.mpc.runtime.messages import build_bitmap, iterate_bitmap

COPY_TIMEOUT_SECONDS = 2.0
"""For the copies beyond 2 S + 1."""
MAXIMUM_COPY_SECONDS = 10.0
COPY_POLL_SECONDS = 0.05
UNDO_DELAY_SECONDS = 5.0
"""A change must be absent for this long, because a worker reports an entry before the record that follows it."""
CONFLICT_SCAN_ENTRY_COUNT = 1000
CHUNK_ENTRY_COUNT = TRANSACTION_SIZE // 2
_INDEPENDENT_KINDS = ("manifest", "staging", "revocation", "readmission")
"""Such a record implies no other change of its scope."""


class _PendingEntry(NamedTuple):
    entry: StoredEntry
    value: bytes
    revision: int
    object_name: str


@functools.lru_cache(1)
def _build_replica_bitmap(groups: tuple[tuple[int, ...], ...], spare_workers: tuple[int, ...]) -> int:
    """Each record that is sent to a worker needs it, which would be quadratic in the worker count."""
    return build_bitmap(sum(groups, spare_workers))


class Outbox:
    def __init__(self, context: Context, copies: WorkerCopies, publisher: RecordPublisher) -> None:
        self._context, self._copies, self._publisher = context, copies, publisher
        self._loop = asyncio.get_running_loop()
        self._source: object = None
        self._entries: dict[str, _PendingEntry] = {}
        self._attachments: dict[str, list[_PendingEntry]] = {}
        """By the name of an independent record, or by scope for the other records."""
        self._absence_times: dict[str, float] = {}
        """By key, when the change was first found not to be in effect."""
        self._first_records: dict[str, ExpectedRecords] = {}
        """By key, the records of the first view with the change. Those of a later view may never get copies."""
        self._effects: dict[tuple[int, str], bool] = {}
        """By the view's `reset_count` and key, whether the change was in effect when its job was last seen."""
        self._record_index: tuple[object, ExpectedRecords, dict[str, RecordVersion]] = None, {}, {}
        """The records of the latest scope, those that are not independent, and all versions by name."""
        self._durable_events: set[str] = set()
        """The object names of the pending events that have been seen on 2 S + 1 members of each group."""

    def _get_entries(self) -> dict[str, _PendingEntry]:
        view = self._context.view
        if self._source is not view.pending_audit_entries:
            self._source, self._entries, self._attachments = view.pending_audit_entries, {}, defaultdict(list)
            earlier_effects, self._effects = self._effects, {}
            for key, stored in view.pending_audit_entries.items():
                if entry := decode_entry(stored.value):
                    name = format_pending_name(key, entry)
                    self._entries[key] = pending = _PendingEntry(entry, stored.value, stored.revision, name)
                    is_unknown = entry.is_change and entry.action != "delete" and entry.job_id in view.tombstones
                    effect = earlier_effects.get((view.reset_count, key)) if is_unknown else is_in_effect(view, entry)
                    if effect is not None:
                        self._effects[view.reset_count, key] = effect
                    # The copies of a deleted job's entry are taken as proof of its change.
                    if effect or stored.revision > view.audit_version:
                        self._add_attachment(pending)
        return self._entries

    def _is_dropped(self, key: str) -> bool:
        """A deleted job may have had any change, unless it was seen without that one."""
        self._get_entries()
        return self._effects.get((self._context.view.reset_count, key)) is False

    def _add_attachment(self, pending: _PendingEntry) -> None:
        entry = pending.entry
        is_independent = parse_object_name(entry.subject)[1] in _INDEPENDENT_KINDS
        if is_independent:
            self._attachments[entry.subject].append(pending)
        # A seal replaces the manifests. The events of a job must not use the workers' disk reserve for records.
        if entry.is_change if entry.job_id else not is_independent:
            self._attachments[entry.job_id or CLUSTER_SCOPE].append(pending)

    def _get_replicas(self) -> int:
        """Return the bitmap of the members and the spares. A replaced worker receives entries only with a placement."""
        placement = self._context.view.placement
        return _build_replica_bitmap(placement.groups, placement.spare_workers)

    def list_attachments(self, link: WorkerLink, record_name: str) -> EncodedEntries:
        """Return by object name the entries that the worker must store before the view's record `record_name`."""
        self._get_entries()
        kind = parse_object_name(record_name)[1]
        entries = self._attachments.get(record_name if kind in _INDEPENDENT_KINDS else get_record_scope(record_name))
        if not entries or not (kind == "placement" or self._get_replicas() >> link.index & 1):
            return {}
        return {each.object_name: each.value for each in entries if each.object_name not in link.objects}

    def list_events(self, job_id: str | None = None) -> EncodedEntries:
        """Return by object name the entries of `job_id`, or all, that no record is attached to."""
        entries = (each for each in self._get_entries().values() if job_id in (None, each.entry.job_id))
        return {each.object_name: each.value for each in entries if not each.entry.is_change}

    def send_events(self, events: Mapping[str, bytes]) -> None:
        registry = self._context.registry
        for index in registry.get_responsive_workers(list(iterate_bitmap(self._get_replicas())) if events else []):
            link = registry.links[index]
            if lacking := {name: data for name, data in events.items() if name not in link.objects}:
                link.send(StoreAuditEntries(lacking))

    def _has_attainable_copies(self, workers: int, required_count: int) -> bool:
        """Return whether the bitmap has `required_count` members of each group, or all of its writable ones."""
        context = self._context
        counts = context.count_members(workers), context.count_members(workers | self._copies.get_writable_workers())
        return all(count >= min(limit, required_count) for count, limit in zip(*counts, strict=True))

    def _is_event_durable(self, name: str) -> bool:
        if min(self._context.count_members(self._copies.get_locations(name))) >= self._context.read_quorum:
            self._durable_events.add(name)
        return name in self._durable_events

    async def _wait_for_copies(self, events: Mapping[str, bytes], required_count: int, timeout_seconds: float) -> bool:
        deadline, locations = self._loop.time() + timeout_seconds, dict.fromkeys(events, 0)
        self.send_events(events)
        while self._loop.time() < deadline:
            locations = {name: workers | self._copies.get_locations(name) for name, workers in locations.items()}
            if all(self._has_attainable_copies(workers, required_count) for workers in locations.values()):
                return True
            await self._context.registry.changed.wait(COPY_POLL_SECONDS)
            await asyncio.sleep(COPY_POLL_SECONDS / 10)  # Batches the inventory changes of a large group.
        return False

    async def copy_listed_events(self) -> None:
        """Spare a listing the outcome `unconfirmed` for the events that have just been written."""
        if events := {name: data for name, data in self.list_events().items() if not self._is_event_durable(name)}:
            await self._wait_for_copies(events, self._context.read_quorum, COPY_TIMEOUT_SECONDS)

    async def copy_events(self, events: Mapping[str, bytes]) -> None:
        """Raise UnavailableError unless 2 S + 1 members of each group, or all of its writable ones, store `events`."""
        context, registry = self._context, self._context.registry
        responsive_count = max(context.count_members(registry.get_responsive_bitmap(list(registry.links))))
        if events and responsive_count <= context.cluster.fault_threshold:  # Another coordinator may copy them.
            await context.view.refresh()
            is_copied = await wait_until(lambda: events.keys().isdisjoint(self.list_events()), MAXIMUM_COPY_SECONDS)
        else:
            is_copied = await self._wait_for_copies(events, context.cluster.group.quorum, COPY_TIMEOUT_SECONDS)
            is_copied = is_copied or await self._wait_for_copies(events, context.read_quorum, MAXIMUM_COPY_SECONDS)
        if not is_copied:
            raise UnavailableError("too few workers have stored the audit entry of the request")

    async def recover_entries(self, known_names: set[str]) -> None:
        """Write the workers' pending entries that the store lacks. `known_names` caches those that it has."""
        while not await self._write_missing_entries(known_names):
            pass

    async def _write_missing_entries(self, known_names: set[str]) -> bool:
        """Return False if another coordinator has written one of them meanwhile."""
        context, names = self._context, self._copies.list_pending_names()
        known_names.intersection_update(names)
        await context.view.refresh()  # After the inventories: an entry's transaction precedes its copies.
        first_key, stored = find_first_retained_key(context), context.view.pending_audit_entries
        entries = self._get_entries()
        keys = {name: parse_pending_key(name) for name in names if name not in known_names}
        missing = [(name, key) for name, key in keys.items() if key >= first_key and key not in entries]
        for start in range(0, len(missing), CHUNK_ENTRY_COUNT):  # Each transaction makes every view read the outbox.
            chunk, conditions, records = missing[start : start + CHUNK_ENTRY_COUNT], {}, {}
            settled = await asyncio.gather(*(context.catalog.store.get(AUDIT_PREFIX + key) for _, key in chunk))
            for (name, key), settled_entry in zip(chunk, settled, strict=True):
                if settled_entry:
                    known_names.add(name)
                elif entry := await self._copies.fetch_object(name, decode_entry):
                    conditions[AUDIT_PREFIX + key] = 0
                    conditions[PENDING_AUDIT_PREFIX + key] = stored[key].revision if key in stored else 0
                    records[PENDING_AUDIT_PREFIX + key] = entry
            if records and not await context.catalog.write(conditions, records):
                return False
        return True

    def list_keys(self) -> list[str]:
        """Return the keys of the entries whose transactions the view reflects completely."""
        version = self._context.view.audit_version
        return [key for key, each in self._get_entries().items() if each.revision <= version]

    def _select_records(self, entry: StoredEntry) -> ExpectedRecords:
        """Return the view's records that imply the entry's change. A tombstone implies only the deletion."""
        if entry.job_id in self._context.view.tombstones and entry.action != "delete":
            return {}
        records = self._publisher.table.get_records(entry.job_id or CLUSTER_SCOPE)
        if self._record_index[0] is not records:  # A scope can have thousands of independent records and entries.
            shared = {
                each: records[each] for each in records if parse_object_name(each.name)[1] not in _INDEPENDENT_KINDS
            }
            self._record_index = records, shared, {version.name: version for version in records}
        _, shared, versions = self._record_index
        return {**shared, **({version: records[version]} if (version := versions.get(entry.subject)) else {})}

    def track_changes(self) -> None:
        """Call this after each change of the view."""
        pending, view = self._get_entries(), self._context.view
        self._first_records = {key: each for key, each in self._first_records.items() if key in pending}
        for key in set(self.list_keys()).difference(self._first_records):
            if (entry := pending[key].entry).is_change and is_in_effect(view, entry):
                self._first_records[key] = self._select_records(entry)

    def _count_record_copies(self, key: str, entry: StoredEntry) -> int:
        """Return the number of workers of each group, up to Q, that have held the records of the entry's change."""
        scope, candidates = entry.job_id or CLUSTER_SCOPE, (self._select_records(entry), self._first_records.get(key))
        return max((self._publisher.count_copies(scope, each) for each in candidates if each), default=0)

    def _find_outcome(self, key: str, pending: _PendingEntry) -> Outcome:
        """Ignores conflicts."""
        context, entry = self._context, pending.entry
        if self._is_dropped(key):
            return "undone"
        if not entry.is_change:
            return "confirmed" if self._is_event_durable(pending.object_name) else "unconfirmed"
        counts = context.count_members(self._copies.get_locations(pending.object_name))
        if min(counts) >= context.read_quorum:
            return "confirmed"
        if not self._select_records(entry) and max(counts) > context.cluster.fault_threshold:
            return "confirmed"  # A recovery drops only a change that at most S members of each group hold.
        return "confirmed" if self._count_record_copies(key, entry) >= context.read_quorum else "unconfirmed"

    def find_first_conflict_key(self, keys: Iterable[str]) -> str:
        """Return a lower bound on `keys`, and on the keys of the entries that can supersede those pending ones."""
        pending, change_rank = self._get_entries(), self._context.view.change_rank

        def find_bound(key: str) -> str:
            entry = pending[key].entry
            if not entry.is_change or (entry.is_fenced and entry.change_rank == change_rank):
                return key
            return format_time_key(max(entry.time - CLOCK_MARGIN_SECONDS, 0))

        return min(map(find_bound, keys))

    async def _list_conflicting_keys(self, entries: Mapping[str, StoredEntry], keys: Iterable[str]) -> set[str]:
        """Return those of `keys` that one of `entries`, or of the store's confirmed entries, supersedes."""
        if not (keys := [key for key in keys if entries[key].is_change]):
            return set()
        subjects, job_keys = defaultdict(list), defaultdict(list)
        for key in keys:
            subjects[entries[key].subject or None].append(key)
            job_keys[entries[key].job_id if entries[key].state_versions else None].append(key)
        conflicting_keys: set[str] = set()

        def compare_entry(other_key: str, other: StoredEntry, is_settled: bool) -> None:
            for key in subjects.get(other.subject, []) + job_keys.get(other.job_id or "", []):
                if is_superseded(key, entries[key], other_key, other, is_settled):
                    conflicting_keys.add(key)

        for key, entry in entries.items():
            compare_entry(key, entry, is_settled=False)
        start = self.find_first_conflict_key(keys)
        while start:
            page = await read_range(self._context.catalog.store, start, END_KEY, CONFLICT_SCAN_ENTRY_COUNT + 1)
            for stored in page:
                if (other := decode_entry(stored.value)) and other.outcome == "confirmed":
                    compare_entry(stored.key, other, is_settled=True)
            start = page[-1].key if len(page) > CONFLICT_SCAN_ENTRY_COUNT else ""
        return conflicting_keys

    async def encode_outcomes(self, keys: Collection[str]) -> EncodedEntries:
        """Return the entries of `keys` with their current outcomes. The store must have every entry that conflicts."""
        pending = self._get_entries()
        entries = {key: replace(pending[key].entry, outcome=self._find_outcome(key, pending[key])) for key in keys}
        effective = {key: pending[key].entry for key in self.list_keys() if not self._is_dropped(key)}
        for key in await self._list_conflicting_keys(effective, entries.keys() & effective.keys()):
            entries[key] = replace(entries[key], outcome="undone")
        return {key: encode_record(entry) for key, entry in entries.items()}

    def _is_settled(self, key: str, pending: _PendingEntry) -> bool:
        context, entry, now = self._context, pending.entry, self._loop.time()
        quorum, scope = context.cluster.group.quorum, entry.job_id or CLUSTER_SCOPE
        if not entry.is_change:
            workers = self._copies.get_locations(pending.object_name)
            return self._is_event_durable(pending.object_name) and self._has_attainable_copies(workers, quorum)
        if not self._publisher.table.is_consistent(scope):
            return False
        if self._is_dropped(key):
            return now >= self._absence_times.setdefault(key, now) + UNDO_DELAY_SECONDS
        if self._count_record_copies(key, entry) >= quorum:
            return True
        # Of a deleted job, the copies of the entry are the only evidence. They arrive with the tombstone at the latest.
        return (
            not self._select_records(entry)
            and min(context.count_members(self._copies.get_readable_workers())) >= quorum
            and self._publisher.count_copies(scope, self._publisher.table.get_records(scope)) >= quorum
        )

    async def settle_entries(self) -> None:
        """Move the entries whose outcome is final out of the outbox. The store must have all the workers' entries."""
        context, pending, reset_count = self._context, self._get_entries(), self._context.view.reset_count
        self._absence_times = {key: time for key, time in self._absence_times.items() if key in pending}
        self._durable_events &= {each.object_name for each in pending.values()}
        keys = [key for key in self.list_keys() if self._is_settled(key, pending[key])]
        values = await self.encode_outcomes(keys)
        for chunk in (keys[start : start + CHUNK_ENTRY_COUNT] for start in range(0, len(keys), CHUNK_ENTRY_COUNT)):
            stored = await asyncio.gather(*(context.catalog.store.get(AUDIT_PREFIX + key) for key in chunk))
            conditions, writes = {}, dict[str, bytes | None]()
            for key, existing in zip(chunk, stored, strict=True):
                conditions[PENDING_AUDIT_PREFIX + key] = pending[key].revision
                conditions[AUDIT_PREFIX + key] = existing.revision if existing else 0
                if select_new_entries({key: values[key]}, {key: existing.value} if existing else {}):
                    writes[AUDIT_PREFIX + key] = values[key]
                writes[PENDING_AUDIT_PREFIX + key] = None
            if context.view.reset_count != reset_count or not await context.catalog.write_in_chunks(conditions, writes):
                return
