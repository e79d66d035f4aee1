"""The workers that were found to compute wrong shares. The metadata holds them, so they outlast a coordinator."""

import asyncio
from collections import Counter
from collections.abc import Mapping
from typing import Literal

import msgspec

from coded_kmeans.coordinator.state.catalog import Catalog

SUSPECT_PREFIX = "suspect/"


class SuspectRecord(msgspec.Struct, frozen=True):
    state: Literal["suspect", "excluded"]
    """A suspect still takes part in attempts. An excluded worker does not, until an operator readmits it."""


def format_suspect_key(worker_index: int) -> str:
    return f"{SUSPECT_PREFIX}{worker_index}"


class SuspectTable:
    """A coordinator's copy of the records."""

    def __init__(self, catalog: Catalog) -> None:
        self._catalog = catalog
        self._lock = asyncio.Lock()
        self._revisions: dict[int, int] = {}
        self.suspect_workers: frozenset[int] = frozenset()
        self.excluded_workers: frozenset[int] = frozenset()
        self.inconsistency_counts: Counter[int] = Counter()
        """For each group index, the attempts that this process has abandoned because a check failed."""

    async def refresh(self) -> None:
        async with self._lock:
            entries = await self._catalog.read_range(SUSPECT_PREFIX, SuspectRecord)
            self._revisions = {int(index): revision for index, (_, revision) in entries.items()}
            self.excluded_workers = frozenset(
                int(index) for index, (record, _) in entries.items() if record.state == "excluded"
            )
            self.suspect_workers = frozenset(self._revisions) - self.excluded_workers

    async def write_record(self, worker_index: int, record: SuspectRecord | None, fence: Mapping[str, int]) -> bool:
        """Return whether the worker's record was replaced, or deleted for None. An exclusion is never changed."""
        await self.refresh()
        if worker_index in self.excluded_workers:
            return False
        key = format_suspect_key(worker_index)
        revision = await self._catalog.write({key: self._revisions.get(worker_index, 0), **fence}, {key: record})
        await self.refresh()
        return revision is not None
