"""Reads record copies from the workers during a reconciliation."""

import asyncio
import contextlib
from collections.abc import Mapping, Sequence

import msgspec

from coded_kmeans.api.record_versions import RecordVersion, compute_copy_digest
from coded_kmeans.coordinator.state.cluster.registry import WorkerRegistry
from coded_kmeans.errors import CodedKMeansError, UnavailableError
from coded_kmeans.mpc.runtime.messages import iterate_bitmap

READ_TIMEOUT_SECONDS = 5.0
MAXIMUM_TIMEOUT_SECONDS = 160.0
HEDGE_DELAY_SECONDS = 0.25
CONCURRENT_READ_COUNT = 16


class RecordReader:
    def __init__(self, registry: WorkerRegistry) -> None:
        self._registry = registry
        self._slow_workers: set[int] = set()
        self._timeouts: dict[RecordVersion, float] = {}
        """Doubled after each failure, because a large seal may need longer on a slow link."""
        self.failed_workers = 0
        """The bitmap of the replicas of the records that no worker has returned."""

    async def _read_from_worker(self, worker_index: int, version: RecordVersion) -> bytes:
        link = self._registry.links.get(worker_index)
        if link and (data := await link.read_record(version.name, self._timeouts.get(version, READ_TIMEOUT_SECONDS))):
            with contextlib.suppress(msgspec.DecodeError, CodedKMeansError):
                if compute_copy_digest(version.name, data) == version.digest:
                    return data
        return b""

    async def fetch_record(self, version: RecordVersion, replicas: int) -> bytes:
        """Ask further `replicas` at growing intervals. A worker that has been that slow is asked last."""
        indexes = sorted(iterate_bitmap(replicas), key=self._slow_workers.__contains__)
        reads: dict[asyncio.Task[bytes], int] = {}
        try:
            while indexes or reads:
                if indexes:
                    index = indexes.pop(0)
                    reads[asyncio.create_task(self._read_from_worker(index, version))] = index
                await asyncio.wait(reads, timeout=HEDGE_DELAY_SECONDS * len(reads), return_when=asyncio.FIRST_COMPLETED)
                for read in [read for read in reads if read.done()]:
                    if data := read.result():
                        return data
                    del reads[read]
                self._slow_workers.update(reads.values())
        finally:
            for read in reads:
                read.cancel()
        self.failed_workers |= replicas
        self._timeouts[version] = min(2 * self._timeouts.get(version, READ_TIMEOUT_SECONDS), MAXIMUM_TIMEOUT_SECONDS)
        raise UnavailableError(f"none of workers {list(iterate_bitmap(replicas))} returned record {version.name}")

    async def fetch_records(
        self, versions: Sequence[RecordVersion], bitmaps: Mapping[RecordVersion, int]
    ) -> list[bytes]:
        records: list[bytes] = []
        for start in range(0, len(versions), CONCURRENT_READ_COUNT):
            reads = (self.fetch_record(each, bitmaps[each]) for each in versions[start : start + CONCURRENT_READ_COUNT])
            for result in await asyncio.gather(*reads, return_exceptions=True):
                if isinstance(result, BaseException):
                    raise result
                records.append(result)
        return records
