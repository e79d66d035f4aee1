"""A worker's objects, seen from the event loop: asynchronous access and an inventory that reports its changes."""

import asyncio
import contextlib
import errno
import logging
import weakref
from collections.abc import AsyncIterator, Callable, Coroutine, Iterable, Iterator, Sequence
from typing import Any, TypeVar

from coded_kmeans.api.audit_copies import is_audit_name, is_change_name, is_segment_name
from coded_kmeans.api.control import HUNG_MESSAGE, InventoryChange
from coded_kmeans.api.objects import is_mask_name, is_staged_name, is_validated_share_name, parse_object_name
from coded_kmeans.api.records import is_record_name
from coded_kmeans.coding.linear_checksum import contradicts_trailer
from coded_kmeans.errors import CodedKMeansError
from coded_kmeans.net.interface import Buffer
from coded_kmeans.storage.objects import RESOURCE_ERRNOS, ObjectStore
from coded_kmeans.storage.reserve import is_disk_full
from coded_kmeans.worker.disk_threads import DiskThreads

SCAN_SECONDS = 5.0
SCRUB_BYTES_PER_SCAN = 8 * 2**20
SCRUB_OBJECTS_PER_SCAN = 64
READ_THREAD_COUNT, OBJECTS_PER_READ = 4, 16
"""A batch has hundreds of objects. They share thread switches, and leave threads for other operations."""
MAXIMUM_PROBE_BYTES = 4 * 2**20

Result = TypeVar("Result")

logger = logging.getLogger(__name__)


def get_reserve_fraction(name: str) -> float:
    """Only records and pending audit entries use the reserve. Half is kept for releasing objects or revoking keys."""
    if is_audit_name(name) and not is_segment_name(name):
        return 1.0 if is_change_name(name) else 0.125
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
        has_linear_checksums: bool = False,
    ) -> None:
        self.has_linear_checksums = has_linear_checksums
        self._objects, self._on_change, self._get_mask_budget = objects, on_change, get_mask_budget
        self.names = {name for name in objects.list_names() if not is_mask_name(name)}
        self._mask_sizes: dict[str, int] = {}
        """Includes the masks that are being written or taken."""
        self._preparation_ids: set[str] = set()
        """The attempts that may still write masks, in hexadecimal. The names of their masks contain these ids."""
        self.staged_names = {name for name in self.names if is_staged_name(name)}
        """Includes the objects that are being written."""
        self._store_times: dict[str, float] = {}
        """As `InventoryChange.store_times`: the time of each staged object's first report."""
        self.free_bytes = objects.get_free_bytes()
        """Includes the space of the masks, which yield it to any other object."""
        self._failed_write: tuple[str, int] | None = None
        """The error and the size of a failed write other than of a mask, until a share or a probe is written."""
        self.directory_error: str | None = None
        """Set before the objects of an absent volume leave `names`, and cleared after they have returned."""
        self._unreadable_names: set[str] = set()
        """Files that exist, but return to `names` only after a successful read or write."""
        self._has_unlisted_files = objects.is_listing_incomplete
        """Cleared only after the files of a complete listing have returned to `names`."""
        self._unverified_names: list[str] = []
        self._retried_names: list[str] = []
        """What remains of the current round of the scrub, and of the retries of unreadable files."""
        self._threads = DiskThreads()
        self._added = asyncio.Event()
        self._read_threads = asyncio.Semaphore(READ_THREAD_COUNT)
        self._queued_reads: list[Callable[[], None]] = []
        """The `on_progress` of each range that waits for a thread. It advances when a range ahead of it completes."""
        self._locks: weakref.WeakValueDictionary[str, asyncio.Lock] = weakref.WeakValueDictionary()

    @property
    def write_error(self) -> str | None:
        """Why this worker cannot store shares. `free_bytes` shows no quota, no read-only and no hung file system."""
        if self._threads.poll_is_hung():
            return HUNG_MESSAGE
        return self.directory_error or (self._failed_write[0] if self._failed_write else None)

    @property
    def has_unreadable_objects(self) -> bool:
        return bool(self.directory_error or self._unreadable_names) or self._objects.is_listing_incomplete

    def list_unreadable_records(self) -> list[str]:
        return list(filter(is_record_name, self._unreadable_names))

    @property
    def has_unreadable_records(self) -> bool:
        return bool(self.directory_error or self._has_unlisted_files or self.list_unreadable_records())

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
            self._store_times.pop(name, None)
        self._on_change(InventoryChange(removed=names))

    def create_inventory_change(self, added_names: list[str]) -> InventoryChange:
        now = asyncio.get_running_loop().time()
        times = {name: self._store_times.setdefault(name, now) for name in filter(is_staged_name, added_names)}
        return InventoryChange(added=added_names, store_times=times)

    def _record_added(self, names: list[str]) -> None:
        self.names.update(names)
        self.staged_names.update(filter(is_staged_name, names))
        self._unreadable_names.difference_update(names)
        self._on_change(self.create_inventory_change(names))
        self._wake_readers()

    def _wake_readers(self) -> None:
        self._added.set()
        self._added = asyncio.Event()

    def record_preparation_start(self, attempt_id: bytes) -> None:
        """Have `take_masks` wait for the masks of `attempt_id`, until `record_preparation_end`."""
        self._preparation_ids.add(attempt_id.hex())

    def record_preparation_end(self, attempt_id: bytes) -> None:
        if attempt_id.hex() in self._preparation_ids:
            self._preparation_ids.remove(attempt_id.hex())
            self._wake_readers()

    async def _write_or_evict(self, name: str, data: Buffer) -> None:
        """On a full disk, delete masks until `data` fits. All workers delete in one order, so few masks are lost."""
        eviction_count = 1
        while True:
            try:
                return await self._threads.run_operation(lambda: self._objects.write(name, data), is_write=True)
            except OSError as error:
                masks = sorted(self.names.intersection(self._mask_sizes))[-eviction_count:]
                if not is_disk_full(error) or is_mask_name(name) or not masks:
                    raise
            await self.delete(masks)
            eviction_count *= 2

    async def _write_and_record(self, name: str, data: Buffer) -> None:
        try:
            async with self._get_lock(name):
                await self._write_or_evict(name, data)
            if not (is_mask_name(name) or is_record_name(name) or is_audit_name(name)):
                self._failed_write = None
            self._record_added([name])
        except OSError as error:
            if not is_mask_name(name):
                self._failed_write = str(error.strerror), len(data)
            raise
        finally:
            if name not in self.names:
                self.staged_names.discard(name)
                self._mask_sizes.pop(name, None)

    async def write(self, name: str, data: Buffer) -> None:
        """Store `data` durably. The inventory learns of it even if the caller is cancelled."""
        if (
            self._get_lock(name).locked() and self._threads.poll_is_hung()
        ):  # Repeated writes must not accumulate in memory.
            raise OSError(errno.ETIMEDOUT, HUNG_MESSAGE)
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

    def _is_wrong_share(self, name: str, data: memoryview) -> bool:
        return self.has_linear_checksums and is_validated_share_name(name) and contradicts_trailer(name, data)

    def _read_verified(self, name: str) -> memoryview | None:
        data = self._objects.read(name)
        return None if data is None or self._is_wrong_share(name, data) else data

    def _poll_directory(self) -> str | None:
        """Return the directory's current error. Call it in a disk thread."""
        if error := self._objects.find_directory_error():
            self.directory_error = error
        return error

    def _read_or_discard(self, name: str) -> memoryview | None:
        """A share that contradicts its linear checksum in two reads is a damaged file. Hold the lock of `name`."""
        for _ in range(2):
            if (data := self._objects.read(name)) is None:
                self._poll_directory()
            if data is None or not self._is_wrong_share(name, data):
                return data
        with contextlib.suppress(OSError):  # The disk may be read-only.
            self._objects.delete([name])
        return None

    async def _read_concurrently(
        self, names: Sequence[str], on_progress: Callable[[], None]
    ) -> list[memoryview | None]:
        async def read_range(start: int) -> list[memoryview | None]:
            range_names = _iterate_with_progress(names[start : start + OBJECTS_PER_READ], on_progress)
            async with self._reserve_read_thread(on_progress):
                return await self._threads.run_operation(lambda: list(map(self._read_verified, range_names)))

        ranges = await asyncio.gather(*map(read_range, range(0, len(names), OBJECTS_PER_READ)))
        return [data for each in ranges for data in each]

    async def take_masks(
        self, names: Sequence[str], on_progress: Callable[[], None] = lambda: None
    ) -> dict[str, memoryview] | None:
        """Return the masks once they are durably deleted, or None if one is missing, damaged or listed twice.

        A worker that was paused may still run their preparation. It waits for its end, which follows their read-back.
        """
        while any(each in name for name in names for each in self._preparation_ids):
            await self._added.wait()
        if len({name for name in names if name in self.names and is_mask_name(name)}) < len(names):
            return None
        self.names.difference_update(names)  # Before any await, so that no other call finds them.

        async def take_and_record() -> dict[str, memoryview] | None:
            try:
                objects = zip(names, await self._read_concurrently(names, on_progress), strict=True)
                masks = {name: data for name, data in objects if data is not None}
                deleted_names = _iterate_with_progress(names, on_progress)
                await self._threads.run_operation(lambda: self._objects.delete_durably(deleted_names))
                return masks if len(masks) == len(names) else None
            finally:
                self._record_missing(list(names))

        return await _run_shielded(take_and_record()) if names else {}

    async def read(self, name: str) -> memoryview | None:
        """Return None if the object is missing, unreadable or damaged."""

        def read_and_classify() -> tuple[memoryview | None, bool]:
            data = self._read_or_discard(name)
            return data, data is None and self._objects.is_missing(name)

        async with self._get_lock(name):
            data, is_missing = await self._threads.run_operation(read_and_classify)
        if data is None and name in self.names:
            logger.warning("object %s is missing, unreadable or damaged", name)
            if not (is_missing or is_mask_name(name)):
                self._unreadable_names.add(name)
            self._record_missing([name])
        elif data is not None and name in self._unreadable_names:
            self._record_added([name])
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

    @contextlib.asynccontextmanager
    async def _lock_names(self, names: Iterable[str]) -> AsyncIterator[None]:
        async with contextlib.AsyncExitStack() as locks:
            for name in sorted(set(names)):
                await locks.enter_async_context(self._get_lock(name))
            yield

    async def _list_files(self) -> set[str]:
        def list_and_poll() -> list[str]:
            if not (names := self._objects.list_names()):
                self._poll_directory()
            return names

        names = set(await self._threads.run_operation(list_and_poll))
        self._has_unlisted_files |= self._objects.is_listing_incomplete
        return names

    async def delete(self, names: list[str]) -> None:
        """If this raises OSError, the objects that could not be deleted stay in the inventory."""
        async with self._lock_names(names):
            try:
                await self._threads.run_operation(lambda: self._objects.delete(names))
            except OSError:
                self._record_missing(sorted(set(names) - await self._list_files()))
                raise
        self._record_missing(names)

    async def _compare_inventory(self) -> None:
        """Report the files that were removed, and those that have returned, for example with their volume."""
        has_returned = self.directory_error and not await self._threads.run_operation(self._poll_directory)
        files = await self._list_files()
        is_incomplete = self._objects.is_listing_incomplete
        for name in sorted(self.names - files):
            await self.read(name)
        self._unreadable_names &= files
        unknown_names = sorted(files.difference(self.names, self._unreadable_names, self._mask_sizes))
        returned_names = {name for name in unknown_names if not (is_mask_name(name) or self._get_lock(name).locked())}
        if returned_names:
            async with self._lock_names(returned_names):  # A deletion may have followed the first listing.
                if added := sorted(returned_names & await self._list_files()):
                    self._record_added(added)
        self._has_unlisted_files = is_incomplete or self._objects.is_listing_incomplete
        if has_returned:
            self.directory_error = await self._threads.run_operation(self._objects.find_directory_error)
        if old_masks := list(filter(is_mask_name, unknown_names)):
            await self._threads.run_operation(lambda: self._objects.delete(old_masks))

    def _probe_write(self, failed_write: tuple[str, int] | None) -> tuple[str, int] | None:
        """Return the successor of `_failed_write`. Call it in a disk thread."""
        byte_count = min(failed_write[1], MAXIMUM_PROBE_BYTES) if failed_write else 0
        try:
            self._objects.probe_write(byte_count)
        except OSError as error:
            # Masks yield their space, and a lack of descriptors or memory is no fault of the disk.
            is_inconclusive = error.errno in RESOURCE_ERRNOS or (is_disk_full(error) and self._mask_sizes)
            return failed_write if is_inconclusive else (str(error.strerror), byte_count)
        return None

    async def _probe_disk(self) -> None:
        """Measure the free space, and set or clear the write error. No repair is sent to a worker that reports one."""
        failed_write = self._failed_write
        free_bytes, outcome = await self._threads.run_operation(
            lambda: (self._objects.get_free_bytes(), self._probe_write(failed_write)), is_write=True
        )
        self.free_bytes = free_bytes + self.mask_bytes
        if self._failed_write is failed_write:
            self._failed_write = outcome

    async def _scrub_objects(self) -> None:
        if not self._unverified_names:
            self._unverified_names = sorted(self.names.difference(self._mask_sizes))
        byte_count = 0
        for _ in range(min(len(self._unverified_names), SCRUB_OBJECTS_PER_SCAN)):
            if byte_count < SCRUB_BYTES_PER_SCAN:
                byte_count += len(await self.read(self._unverified_names.pop()) or b"")

    async def _retry_unreadable_objects(self) -> None:
        """Only failed reads count towards the limit of a scan, so a disk that has recovered returns at once."""
        self._retried_names = self._retried_names or sorted(self._unreadable_names)
        failure_count = 0
        while self._retried_names and failure_count < SCRUB_OBJECTS_PER_SCAN:
            failure_count += await self.read(self._retried_names.pop()) is None

    async def scan_forever(self) -> None:
        """Keep the inventory equal to the readable objects, so that repair replaces the others."""
        steps = self._compare_inventory, self._probe_disk, self._retry_unreadable_objects, self._scrub_objects
        while True:
            await asyncio.sleep(SCAN_SECONDS)
            for step in steps:
                try:
                    await step()
                except (OSError, CodedKMeansError) as error:
                    logger.warning("cannot scan the data directory: %s", error)
