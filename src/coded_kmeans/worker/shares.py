"""A worker's objects, seen from the event loop: asynchronous access and an inventory that reports its changes."""

import asyncio
import contextlib
import errno
import logging
import weakref
from collections.abc import AsyncIterator, Callable, Coroutine, Iterator, Sequence
from typing import Any, TypeVar

from coded_kmeans.api.control import InventoryChange
from coded_kmeans.api.objects import is_mask_name, is_staged_name, parse_object_name
from coded_kmeans.api.records import is_record_name
from coded_kmeans.net.interface import Buffer
from coded_kmeans.storage.objects import ObjectStore
from coded_kmeans.storage.reserve import is_disk_full

SCAN_SECONDS = 5.0
SCRUB_BYTES_PER_SCAN = 8 * 2**20
SCRUB_OBJECTS_PER_SCAN = 64
READ_THREAD_COUNT, OBJECTS_PER_READ = 4, 16
"""A batch has hundreds of objects. They share thread switches, and leave threads for the leaders of other batches."""

Result = TypeVar("Result")

logger = logging.getLogger(__name__)


def get_reserve_fraction(name: str) -> float:
    """Only records use the disk reserve. Half of it is kept for those that release objects or revoke keys."""
    if not is_record_name(name):
        return 0.0
    return 0.5 if parse_object_name(name)[1] in ("commit", "manifest") else 1.0


async def _run_shielded(coroutine: Coroutine[Any, Any, Result]) -> Result:
    task = asyncio.create_task(coroutine)
    task.add_done_callback(lambda _: task.cancelled() or task.exception())  # A cancelled caller retrieves no error.
    return await asyncio.shield(task)


def _iterate_with_progress(names: Sequence[str], on_progress: Callable[[], None]) -> Iterator[str]:
    """Call `on_progress`, in the consumer's thread, whenever the consumer has finished with a name."""
    for name in names:
        yield name
        on_progress()


class ShareStore:
    """A mask must serve one attempt (leak). So a process uses only masks that it wrote itself, each through one call
    of `take_masks`. No rolled-back disk, and no backup of any number of disks, can bring one back.
    """

    def __init__(
        self,
        objects: ObjectStore,
        on_change: Callable[[InventoryChange], None],
        get_mask_budget: Callable[[int], int] = lambda free_bytes: 0,
    ) -> None:
        self._objects, self._on_change, self._get_mask_budget = objects, on_change, get_mask_budget
        self.names = {name for name in objects.list_names() if not is_mask_name(name)}
        self._mask_sizes: dict[str, int] = {}
        """Includes the masks that are being written or taken."""
        self.staged_names = {name for name in self.names if is_staged_name(name)}
        """Includes the objects that are being written."""
        self.free_bytes = objects.get_free_bytes()
        """Includes the space of the masks, which yield it to any other object."""
        self.write_error: str | None = None
        """Of the latest write other than of a mask. `free_bytes` shows no quota and no read-only file system."""
        self._added = asyncio.Event()
        self._read_threads = asyncio.Semaphore(READ_THREAD_COUNT)
        self._queued_reads: list[Callable[[], None]] = []
        """The `on_progress` of each range that waits for a thread. It advances when a range ahead of it completes."""
        self._locks: weakref.WeakValueDictionary[str, asyncio.Lock] = weakref.WeakValueDictionary()

    @property
    def mask_bytes(self) -> int:
        return sum(self._mask_sizes.values())

    @property
    def free_mask_bytes(self) -> int:
        return max(self._get_mask_budget(self.free_bytes) - self.mask_bytes, 0)

    def _get_lock(self, name: str) -> asyncio.Lock:
        """Threads return in any order, so `names` follows the disk only if one operation per name runs at a time."""
        return self._locks.setdefault(name, asyncio.Lock())

    def _record_missing(self, names: list[str]) -> None:
        self.names.difference_update(names)
        self.staged_names.difference_update(names)
        for name in names:
            self._mask_sizes.pop(name, None)
        self._on_change(InventoryChange(removed=names))

    async def _write_or_evict(self, name: str, data: Buffer) -> None:
        """On a full disk, delete masks until `data` fits. All workers delete in one order, so few masks are lost."""
        eviction_count = 1
        while True:
            try:
                return await asyncio.to_thread(self._objects.write, name, data)
            except OSError as error:
                masks = sorted(self.names.intersection(self._mask_sizes))[-eviction_count:]
                if not is_disk_full(error) or is_mask_name(name) or not masks:
                    raise
            await self.delete(masks)
            eviction_count *= 2

    async def _write_and_record(self, name: str, data: Buffer) -> None:
        write_error = None
        try:
            async with self._get_lock(name):
                await self._write_or_evict(name, data)
            self.names.add(name)
        except OSError as error:
            write_error = error.strerror
            raise
        finally:
            if not is_mask_name(name) and (write_error or not is_record_name(name)):
                self.write_error = write_error
            if name not in self.names:
                self.staged_names.discard(name)
                self._mask_sizes.pop(name, None)
            elif is_staged_name(name):
                self.staged_names.add(name)
        self._on_change(InventoryChange(added=[name]))
        self._added.set()
        self._added = asyncio.Event()

    async def write(self, name: str, data: Buffer) -> None:
        """Store `data` durably. The inventory learns of it even if the caller is cancelled."""
        if is_staged_name(name):
            self.staged_names.add(name)
        if not is_mask_name(name):
            self.free_bytes = max(self.free_bytes - len(data), 0)  # An estimate until the next scan.
        elif len(data) <= self.free_mask_bytes:
            self._mask_sizes[name] = len(data)
        else:
            raise OSError(errno.EDQUOT, "the disk budget for masks is exhausted")
        await _run_shielded(self._write_and_record(name, data))

    @contextlib.asynccontextmanager
    async def _reserve_read_thread(self, on_progress: Callable[[], None]) -> AsyncIterator[None]:
        self._queued_reads.append(on_progress)
        try:
            await self._read_threads.acquire()
        finally:
            self._queued_reads.remove(on_progress)
        try:
            yield
        finally:
            self._read_threads.release()
        for record_progress in self._queued_reads:
            record_progress()

    async def _read_concurrently(
        self, names: Sequence[str], on_progress: Callable[[], None]
    ) -> list[memoryview | None]:
        async def read_range(start: int) -> list[memoryview | None]:
            range_names = _iterate_with_progress(names[start : start + OBJECTS_PER_READ], on_progress)
            async with self._reserve_read_thread(on_progress):
                return await asyncio.to_thread(list, map(self._objects.read, range_names))

        ranges = await asyncio.gather(*map(read_range, range(0, len(names), OBJECTS_PER_READ)))
        return [data for each in ranges for data in each]

    async def take_masks(
        self, names: Sequence[str], on_progress: Callable[[], None] = lambda: None
    ) -> dict[str, memoryview] | None:
        """Return the masks once they are durably deleted, or None if one is missing, damaged or listed twice."""
        if len({name for name in names if name in self.names and is_mask_name(name)}) < len(names):
            return None
        self.names.difference_update(names)  # Before any await, so that no other call finds them.

        async def take_and_record() -> dict[str, memoryview] | None:
            try:
                objects = zip(names, await self._read_concurrently(names, on_progress), strict=True)
                masks = {name: data for name, data in objects if data is not None}
                await asyncio.to_thread(self._objects.delete_durably, _iterate_with_progress(names, on_progress))
                return masks if len(masks) == len(names) else None
            finally:
                self._record_missing(list(names))

        return await _run_shielded(take_and_record()) if names else {}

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

    async def read_objects(
        self, names: Sequence[str], is_required: bool, on_progress: Callable[[], None] = lambda: None
    ) -> list[memoryview | None]:
        """As `wait_and_read` of each name if `is_required`, and otherwise as `read`."""
        read_again = self.wait_and_read if is_required else self.read
        objects = await self._read_concurrently(names, on_progress)
        return [
            await read_again(name) if data is None else data
            for name, data in zip(_iterate_with_progress(names, on_progress), objects, strict=True)
        ]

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
                names = await asyncio.to_thread(self._objects.list_names)
                if old_masks := [name for name in names if is_mask_name(name) and name not in self._mask_sizes]:
                    await asyncio.to_thread(self._objects.delete, old_masks)
                self.free_bytes = await asyncio.to_thread(self._objects.get_free_bytes) + self.mask_bytes
                for name in sorted(self.names.difference(names)):
                    await self.read(name)
                unverified = unverified or sorted(self.names.difference(self._mask_sizes))
                byte_count = 0
                for _ in range(min(len(unverified), SCRUB_OBJECTS_PER_SCAN)):
                    if byte_count < SCRUB_BYTES_PER_SCAN:
                        byte_count += len(await self.read(unverified.pop()) or b"")
            except OSError as error:
                logger.warning("cannot scan the data directory: %s", error)
