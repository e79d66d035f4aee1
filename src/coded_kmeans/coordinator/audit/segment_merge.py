"""Adds the entries of the workers' segments to the store."""

import asyncio
import functools

from coded_kmeans.api.audit_copies import decode_segment, format_segment_name, parse_segment_prefix, select_new_entries
from coded_kmeans.coordinator.audit.copies import WorkerCopies
from coded_kmeans.coordinator.audit.stored_entries import add_entries, find_first_retained_key, get_values, read_prefix
from coded_kmeans.coordinator.context import Context
from coded_kmeans.metadata.interface import Entry

MERGE_SECONDS = 0.5
"""A call of `merge_range` starts no further segment after this time."""


class SegmentMerger:
    """Valid until the store loses writes."""

    def __init__(self, context: Context, copies: WorkerCopies) -> None:
        self._context, self._copies, self._loop = context, copies, asyncio.get_running_loop()
        self.covered_revisions: dict[str, int] = {}
        """By the name of each segment whose entries the store has: a revision up to which it has all of the store's."""

    async def read_entries(self, prefix: str, limit: int | None = None) -> list[Entry]:
        """As `read_prefix`. The view has seen the entries' revisions, so it detects their loss."""
        view, store = self._context.view, self._context.catalog.store
        version, entries = view.audit_version, await read_prefix(store, prefix, limit)
        if all(each.revision <= version for each in entries):
            return entries
        await view.refresh()
        return await read_prefix(store, prefix, limit)

    def find_unmerged_name(self, start: str, end: str) -> str | None:
        workers = self._copies.get_readable_workers()
        for name in self._copies.list_segment_names():
            prefix = parse_segment_prefix(name)
            is_in_range = start[: len(prefix)] <= prefix < end
            if is_in_range and name not in self.covered_revisions and self._copies.get_locations(name) & workers:
                return name
        return None

    async def merge_range(self, start: str, end: str) -> str:
        """Merge segments in the order of their keys. Return the key in [`start`, `end`] below which none remains."""
        deadline = self._loop.time() + MERGE_SECONDS
        while name := self.find_unmerged_name(start, end):
            if self._loop.time() > deadline:
                return max(start, parse_segment_prefix(name))
            await self._merge_segment(name)
        return end

    async def _merge_segment(self, name: str) -> None:
        stored = await self.read_entries(prefix := parse_segment_prefix(name))
        values = segment = get_values(stored)
        if name != format_segment_name(prefix, values):
            if (fetched := await self._copies.fetch_object(name, functools.partial(decode_segment, name))) is None:
                return
            first_key = find_first_retained_key(self._context)
            segment = {key: data for key, data in fetched.items() if key >= first_key}
            if not await add_entries(self._context, segment, stored):
                return
        lacking = select_new_entries(values, segment)
        self.covered_revisions[name] = min(
            (each.revision - 1 for each in stored if each.key in lacking),
            default=max((each.revision for each in stored), default=0),
        )

    def remove_unreported_names(self) -> None:
        for name in self.covered_revisions.keys() - self._copies.list_segment_names():
            del self.covered_revisions[name]
