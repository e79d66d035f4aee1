"""Keeps a starting coordinator from writing records that would end a serving coordinator of an earlier release."""

from collections.abc import Mapping

from coded_kmeans.api.records import RECORD_FORMAT_VERSION, decode_record
from coded_kmeans.coordinator.state.catalog import COORDINATOR_PREFIX, CoordinatorRecord
from coded_kmeans.errors import UnavailableError
from coded_kmeans.metadata.interface import Entry, MetadataStore


class ReleaseGuard:
    """Implements MetadataStore. The keys are unavailable until no coordinator of an earlier release has a quorum."""

    def __init__(self, store: MetadataStore) -> None:
        self._store, self._is_checked = store, False

    async def _check_releases(self) -> None:
        if self._is_checked:
            return
        for entry in await self._store.get_range(COORDINATOR_PREFIX):
            is_earlier = entry.value < bytes([RECORD_FORMAT_VERSION])
            if is_earlier and decode_record(entry.value, CoordinatorRecord).reachable_groups:
                index = entry.key.removeprefix(COORDINATOR_PREFIX)
                raise UnavailableError(f"coordinator {index} runs an earlier release on this metadata store; stop it")
        self._is_checked = True

    async def get(self, key: str) -> Entry | None:
        await self._check_releases()
        return await self._store.get(key)

    async def get_range(self, prefix: str, start: str = "", limit: int | None = None, end: str = "") -> list[Entry]:
        await self._check_releases()
        return await self._store.get_range(prefix, start, limit, end)

    async def transact(
        self, conditions: Mapping[str, int], writes: Mapping[str, bytes | None], lease: int | None = None
    ) -> int | None:
        await self._check_releases()
        return await self._store.transact(conditions, writes, lease)

    async def grant_lease(self, ttl_seconds: int) -> int:
        return await self._store.grant_lease(ttl_seconds)

    async def renew_lease(self, lease: int) -> bool:
        return await self._store.renew_lease(lease)

    async def revoke_lease(self, lease: int) -> None:
        await self._store.revoke_lease(lease)

    async def close(self) -> None:
        await self._store.close()
