"""A worker's objects, seen from the event loop: asynchronous access and an inventory that reports its changes."""

import asyncio
import contextlib
import logging
import weakref
from collections.abc import Callable

from coded_kmeans.api.control import InventoryChange
from coded_kmeans.net.interface import Buffer
from coded_kmeans.storage.objects import ObjectStore

SCAN_SECONDS = 5.0
SCRUB_BYTES_PER_SCAN = 8 * 2**20
SCRUB_OBJECTS_PER_SCAN = 64

logger = logging.getLogger(__name__)


class ShareStore:
    def __init__(self, objects: ObjectStore, on_change: Callable[[InventoryChange], None]) -> None:
        self._objects, self._on_change = objects, on_change
        self.names = set(objects.list_names())
        self.staged_names = {name for name in self.names if "/upload-" in name}
        """Includes the objects that are being written."""
        self.free_bytes = objects.get_free_bytes()
        self._added = asyncio.Event()
        self._locks: weakref.WeakValueDictionary[str, asyncio.Lock] = weakref.WeakValueDictionary()

    def _get_lock(self, name: str) -> asyncio.Lock:
        """Threads return in any order, so `names` follows the disk only if one operation per name runs at a time."""
        return self._locks.setdefault(name, asyncio.Lock())

    def _record_missing(self, names: list[str]) -> None:
        self.names.difference_update(names)
        self.staged_names.difference_update(names)
        self._on_change(InventoryChange(removed=names))

    async def _write_and_record(self, name: str, data: Buffer) -> None:
        try:
            async with self._get_lock(name):
                await asyncio.to_thread(self._objects.write, name, data)
            self.names.add(name)
        finally:
            if name not in self.names:
                self.staged_names.discard(name)
            elif "/upload-" in name:
                self.staged_names.add(name)
        self._on_change(InventoryChange(added=[name]))
        self._added.set()
        self._added = asyncio.Event()

    async def write(self, name: str, data: Buffer) -> None:
        """Store `data` durably. The inventory learns of it even if the caller is cancelled."""
        if "/upload-" in name:
            self.staged_names.add(name)
        self.free_bytes = max(self.free_bytes - len(data), 0)  # An estimate until the next scan.
        task = asyncio.create_task(self._write_and_record(name, data))
        task.add_done_callback(lambda _: task.cancelled() or task.exception())  # A cancelled caller retrieves no error.
        await asyncio.shield(task)

    async def read(self, name: str) -> memoryview | None:
        """Return None if the object is missing or damaged."""
        async with self._get_lock(name):
            data = await asyncio.to_thread(self._objects.read, name)
        if data is None and name in self.names:
            logger.warning("object %s is missing or damaged", name)
            self._record_missing([name])
        return data

    async def wait_and_read(self, name: str) -> memoryview:
        """Return the object as soon as this worker has it, for example after a repair."""
        while (data := await self.read(name)) is None:
            while name not in self.names:
                await self._added.wait()
        return data

    async def delete(self, names: list[str]) -> None:
        async with contextlib.AsyncExitStack() as locks:
            for name in sorted(set(names)):
                await locks.enter_async_context(self._get_lock(name))
            await asyncio.to_thread(self._objects.delete, names)
        self._record_missing(names)

    async def scan_forever(self) -> None:
        """Detect removed files at once and damaged ones by a rate-limited scrub, so that repair replaces them."""
        unverified: list[str] = []
        while True:
            await asyncio.sleep(SCAN_SECONDS)
            try:
                self.free_bytes = await asyncio.to_thread(self._objects.get_free_bytes)
                for name in sorted(self.names.difference(await asyncio.to_thread(self._objects.list_names))):
                    await self.read(name)
                unverified = unverified or sorted(self.names)
                byte_count = 0
                for _ in range(min(len(unverified), SCRUB_OBJECTS_PER_SCAN)):
                    if byte_count < SCRUB_BYTES_PER_SCAN:
                        byte_count += len(await self.read(unverified.pop()) or b"")
            except OSError as error:
                logger.warning("cannot scan the data directory: %s", error)
