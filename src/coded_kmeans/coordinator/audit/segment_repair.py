"""Sends workers the settled entries that their segments lack.

The store's entries determine the segments: one per prefix of BUCKET_DIGIT_COUNT digits, divided by the next character
while it is too large. So concurrent coordinators expect the same names, and need no lease.
"""

import asyncio
import functools
from collections.abc import Iterable

from coded_kmeans.api.audit_copies import (
    TIME_DIGIT_COUNT,
    encode_segment,
    format_segment_name,
    parse_pending_key,
    parse_segment_prefix,
    select_overlapping_segments,
)
from coded_kmeans.api.control import MergeAuditSegment
from coded_kmeans.coordinator.audit.copies import WorkerCopies
from coded_kmeans.coordinator.audit.segment_merge import SegmentMerger
from coded_kmeans.coordinator.audit.stored_entries import END_KEY, find_first_retained_key, get_values, read_range
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.state.audit import format_time_key, get_entry_time
from coded_kmeans.coordinator.state.catalog import AUDIT_IMPORT_PREFIX
from coded_kmeans.coordinator.state.cluster.leases import format_group_resource
from coded_kmeans.metadata.interface import Entry
from coded_kmeans.mpc.runtime.messages import build_bitmap, iterate_bitmap

BUCKET_DIGIT_COUNT = 7
"""The keys with such a prefix span 11.6 days, so ten years have 316 prefixes."""
SEGMENT_ENTRY_COUNT = 4096
SEGMENT_BYTES = 2**20
ROUND_PREFIX_COUNT = 16
ROUND_BYTES = 16 * 2**20
"""The limits of one call of `repair_segments`."""
MAXIMUM_BACKLOG_BYTES = 2**20
RESEND_SECONDS = 5.0
BOUNDARY_SCAN_SECONDS = 60.0
"""The interval of comparing the oldest and the newest segment, which another coordinator may have changed."""
FULL_SCAN_SECONDS = 86400.0


def _list_child_prefixes(prefix: str) -> list[str]:
    characters = "-" if len(prefix) == TIME_DIGIT_COUNT else "0123456789" + "abcdef" * (len(prefix) > TIME_DIGIT_COUNT)
    return [prefix + character for character in characters]


def _is_too_large(entries: list[Entry]) -> bool:
    byte_count = sum(len(each.key) + len(each.value) for each in entries)
    return len(entries) > SEGMENT_ENTRY_COUNT or (len(entries) > 1 and byte_count > SEGMENT_BYTES)


class SegmentRepairer:
    """Valid until the store loses writes. Sets of workers are bitmaps of their indexes."""

    def __init__(self, context: Context, copies: WorkerCopies, merger: SegmentMerger) -> None:
        self._context, self._copies, self._merger = context, copies, merger
        self._loop = asyncio.get_running_loop()
        self._expected_names: dict[str, str] = {}
        """By prefix, as of the last read of the store."""
        self._divided_prefixes: set[str] = set()
        self._changed_prefixes: set[str] = set()
        self._resend_times: dict[str, float] = {}
        self._scan_key = END_KEY
        self._next_full_scan_time = self._next_boundary_scan_time = 0.0
        self._imports: list[Entry] = []
        self._remaining_bytes = 0
        self._equal_state: object = None
        """The inputs of the last comparison with the inventories, if it found no difference."""

    def _find_prefix(self, key: str) -> str:
        length = BUCKET_DIGIT_COUNT
        while length < len(key) and key[:length] in self._divided_prefixes:
            length += 1
        return key[:length]

    def invalidate_keys(self, keys: Iterable[str]) -> None:
        """Have the segments of `keys` read from the store again."""
        self._changed_prefixes.update(map(self._find_prefix, keys))

    def _get_receivers(self) -> int:
        """Return the writable members of the groups that no other coordinator leases. Spares go with group 0."""
        view, workers = self._context.view, 0
        for group_index, members in enumerate(view.placement.groups):
            lease = view.leases.get(format_group_resource(group_index))
            if lease is None or lease.coordinator_index == self._context.index:
                workers |= build_bitmap(members if group_index else members + view.placement.spare_workers)
        return workers & self._copies.get_writable_workers()

    async def _scan_store(self) -> None:
        """Find the entries that no worker holds, such as those of an earlier release or of a snapshot."""
        context, now = self._context, self._loop.time()
        previous_imports = self._imports
        if now >= self._next_boundary_scan_time:
            self._imports = await context.catalog.store.get_range(AUDIT_IMPORT_PREFIX)
            self._next_boundary_scan_time = now + BOUNDARY_SCAN_SECONDS
            self.invalidate_keys([format_time_key(get_entry_time(context)), *sorted(self._expected_names)[:1]])
        if now >= self._next_full_scan_time or self._imports != previous_imports:
            self._scan_key, self._next_full_scan_time = "0", now + FULL_SCAN_SECONDS
            self._changed_prefixes.update(self._expected_names)
        while self._scan_key != END_KEY and len(self._changed_prefixes) < ROUND_PREFIX_COUNT:
            if entries := await read_range(context.catalog.store, self._scan_key, END_KEY, limit=1):
                self._changed_prefixes.add(bucket := entries[0].key[:BUCKET_DIGIT_COUNT])
                self._scan_key = f"{int(bucket) + 1:0{BUCKET_DIGIT_COUNT}}"
            else:
                self._scan_key = END_KEY

    def _list_differing_prefixes(self, receivers: int) -> set[str]:
        copies, outbox = self._copies, self._context.view.pending_audit_entries
        state = copies.get_inventory_version(), receivers, dict(self._expected_names), set(outbox)
        if state == self._equal_state:
            return set()
        prefixes = {prefix for prefix, name in self._expected_names.items() if receivers & ~copies.get_locations(name)}
        for name in copies.list_segment_names():
            prefix = parse_segment_prefix(name)
            if copies.get_locations(name) & receivers and self._expected_names.get(prefix) != name:
                prefixes.add(self._find_prefix(prefix))
        for name in copies.list_pending_names():
            if copies.get_locations(name) & receivers and (key := parse_pending_key(name)) not in outbox:
                prefixes.add(self._find_prefix(key))
        self._equal_state = None if prefixes else state
        return prefixes

    async def repair_segments(self) -> None:
        if not (receivers := self._get_receivers()):
            return
        await self._scan_store()
        now, self._remaining_bytes = self._loop.time(), ROUND_BYTES
        self._resend_times = {prefix: time for prefix, time in self._resend_times.items() if time > now}
        prefixes = self._changed_prefixes | (self._list_differing_prefixes(receivers) - self._resend_times.keys())
        for prefix in sorted(prefixes, reverse=True)[:ROUND_PREFIX_COUNT]:
            if self._remaining_bytes > 0:
                await self._repair_prefix(prefix)

    async def _repair_prefix(self, prefix: str) -> None:
        if self._find_prefix(prefix) != prefix:  # A shorter prefix is no longer divided.
            self._changed_prefixes.discard(prefix)
            return
        entries = await self._merger.read_entries(prefix, SEGMENT_ENTRY_COUNT + 1)
        self._changed_prefixes.discard(prefix)
        self._expected_names.pop(prefix, None)
        self._resend_times[prefix] = self._loop.time() + RESEND_SECONDS
        if _is_too_large(entries):
            self._divided_prefixes.add(prefix)
            self._changed_prefixes.update(_list_child_prefixes(prefix))
            return
        if prefix in self._divided_prefixes:
            self._divided_prefixes = {each for each in self._divided_prefixes if not each.startswith(prefix)}
            self._expected_names = {
                key: name for key, name in self._expected_names.items() if not key.startswith(prefix)
            }
        if entries:
            self._expected_names[prefix] = format_segment_name(prefix, get_values(entries))
        self._send_differences(prefix, entries)

    def _send_differences(self, prefix: str, entries: list[Entry]) -> None:
        """Send each receiver those of the store's `entries` that it may lack, or holds only as pending."""
        copies, covered_revisions, values = self._copies, self._merger.covered_revisions, get_values(entries)
        first_key = min([find_first_retained_key(self._context), *values])
        names = select_overlapping_segments(copies.list_segment_names(), prefix)
        expected_names = [self._expected_names[prefix]] if entries else []
        pending_locations = {
            key: copies.get_locations(name)
            for name in copies.list_pending_names()
            if (key := parse_pending_key(name)).startswith(prefix) and (key in values or key < first_key)
        }

        @functools.cache
        def encode_difference(revision: int) -> bytes:
            keys = (each.key for each in entries if each.revision > revision or each.key in pending_locations)
            return encode_segment({key: values[key] for key in keys})

        for index in iterate_bitmap(self._get_receivers()):
            link = self._context.registry.links[index]
            held_names = [name for name in names if name in link.objects]
            if held_names == expected_names and not any(each >> index & 1 for each in pending_locations.values()):
                continue
            if self._remaining_bytes <= 0:
                self._changed_prefixes.add(prefix)
                return
            is_merged = all(name in covered_revisions or name in expected_names for name in held_names)
            if is_merged and link.connection.queued_bytes < MAXIMUM_BACKLOG_BYTES:
                enclosing_names = [name for name in held_names if prefix.startswith(parse_segment_prefix(name))]
                payload = encode_difference(
                    max((covered_revisions.get(name, 0) for name in enclosing_names), default=0)
                )
                link.send(MergeAuditSegment(prefix, first_key), payload)
                self._remaining_bytes -= len(payload)
        # A segment that remains after this message has an entry that the store has lost since its merge.
        for name in set(names).difference(expected_names):
            if parse_segment_prefix(name) == prefix:
                covered_revisions.pop(name, None)
