"""Detects the interruptions of a process's access to its store. The store may have been replaced during one."""

import asyncio
from collections.abc import Awaitable, Mapping, Sequence
from typing import TypeVar

from coded_kmeans.errors import UnavailableError
from coded_kmeans.metadata.interface import Entry, KeyRange, MetadataStore

INTERRUPTION_SECONDS = 5.0

Result = TypeVar("Result")


class MonitoredStore:
    """Implements MetadataStore. An interruption is an error, or INTERRUPTION_SECONDS without a response."""

    def __init__(self, store: MetadataStore) -> None:
        self._store, self._loop = store, asyncio.get_running_loop()
        self._answered_at, self._interruption_count = self._loop.time(), 0

    def count_interruptions(self) -> int:
        if (now := self._loop.time()) > self._answered_at + INTERRUPTION_SECONDS:
            self._answered_at, self._interruption_count = now, self._interruption_count + 1
        return self._interruption_count

    async def _monitor_request(self, request: Awaitable[Result]) -> Result:
        try:
            result = await request
        except UnavailableError:
            self._interruption_count += 1
            raise
        self.count_interruptions()
        self._answered_at = self._loop.time()
        return result

    async def get(self, key: str) -> Entry | None:
        return await self._monitor_request(self._store.get(key))

    async def get_range(self, prefix: str, start: str = "", limit: int | None = None, end: str = "") -> list[Entry]:
        return await self._monitor_request(self._store.get_range(prefix, start, limit, end))

    async def get_ranges(self, ranges: Sequence[KeyRange]) -> list[list[Entry]]:
        return await self._monitor_request(self._store.get_ranges(ranges))

    async def transact(
        self, conditions: Mapping[str, int], writes: Mapping[str, bytes | None], lease: int | None = None
    ) -> int | None:
        return await self._monitor_request(self._store.transact(conditions, writes, lease))

    async def grant_lease(self, ttl_seconds: int) -> int:
        return await self._monitor_request(self._store.grant_lease(ttl_seconds))

    async def renew_lease(self, lease: int) -> bool:
        return await self._monitor_request(self._store.renew_lease(lease))

    async def revoke_lease(self, lease: int) -> None:
        await self._monitor_request(self._store.revoke_lease(lease))

    async def close(self) -> None:
        await self._store.close()
