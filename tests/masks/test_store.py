"""A worker's store of masks, on a real directory."""

import asyncio
import errno
import os
import threading

import pytest

from coded_kmeans.storage import objects
from coded_kmeans.storage.objects import ObjectStore
from coded_kmeans.worker import shares
from coded_kmeans.worker.shares import ShareStore

NAMES = [f"job/mask-a-{index}" for index in range(4)]
DATA = bytes(range(100))


@pytest.fixture
def disk(tmp_path):
    disk = ObjectStore(tmp_path, "worker")
    yield disk
    disk.close()


async def create_store(disk, names=NAMES):
    store = ShareStore(disk, lambda change: None, lambda free_bytes: len(NAMES) * len(DATA))
    for name in names:
        await store.write(name, DATA)
    return store


def test_one_of_concurrent_calls_takes_a_mask(disk):
    async def take_concurrently():
        store = await create_store(disk)
        return await asyncio.gather(*(store.take_masks(NAMES[index : index + 2]) for index in range(3)))

    assert asyncio.run(take_concurrently()) == [dict.fromkeys(NAMES[:2], DATA), None, dict.fromkeys(NAMES[2:], DATA)]
    assert disk.list_names() == []


@pytest.mark.parametrize("is_written", [False, True])
def test_calls_wait_for_a_running_preparation_and_at_most_one_takes_its_mask(disk, is_written):
    attempt_id = bytes(range(16))
    name = f"job/mask-a-{attempt_id.hex()}-0"

    async def take_during_preparation():
        store = await create_store(disk, [])
        store.record_preparation_start(attempt_id)
        calls = asyncio.gather(store.take_masks([name]), store.take_masks([name]))
        assert await store.take_masks(NAMES[:1]) is None
        if is_written:
            await store.write(name, DATA)
        await asyncio.sleep(0.01)
        assert name in store.names or not is_written, "the preparation has yet to read the mask back"
        assert not calls.done()
        store.record_preparation_end(attempt_id)
        return await calls

    assert asyncio.run(take_during_preparation()) == [{name: DATA} if is_written else None, None]
    assert disk.list_names() == []


def test_deletion_is_synced_before_a_mask_is_returned(disk, monkeypatch, tmp_path):
    async def take_mask():
        store = await create_store(disk)
        monkeypatch.setattr(objects, "sync_directory", lambda path: synced.append((path, sorted(os.listdir(path)))))
        await store.take_masks(NAMES[:3])

    synced = []
    asyncio.run(take_mask())
    assert synced == [(tmp_path / "job", ["mask-a-3"])]


@pytest.mark.parametrize("names", [[NAMES[0], NAMES[0]], [NAMES[0], "job/mask-b-0"], ["job/rows-a"]])
def test_repeated_missing_and_other_objects_are_refused(disk, names):
    async def take_masks():
        return await (await create_store(disk, [*NAMES, "job/rows-a"])).take_masks(names)

    assert asyncio.run(take_masks()) is None and len(disk.list_names()) == len(NAMES) + 1


def test_mask_is_spent_even_if_its_deletion_fails(disk, monkeypatch):
    def fail_deletion(names):
        raise OSError(errno.EROFS, os.strerror(errno.EROFS))

    async def take_twice():
        store = await create_store(disk)
        with monkeypatch.context() as patch, pytest.raises(OSError, match="Read-only"):
            patch.setattr(disk, "delete_durably", fail_deletion)
            await store.take_masks(NAMES[:1])
        return await store.take_masks(NAMES[:1])

    assert asyncio.run(take_twice()) is None


@pytest.mark.parametrize("restarts", [False, True])
def test_restored_file_is_never_used_and_is_removed(disk, monkeypatch, restarts):
    async def restore_and_take():
        store = await create_store(disk, NAMES[:1])
        await store.take_masks(NAMES[:1])
        disk.write(NAMES[0], DATA)
        store = await create_store(disk, []) if restarts else store
        assert await store.take_masks(NAMES[:1]) is None
        scan = asyncio.create_task(store.scan_forever())
        async with asyncio.timeout(60):
            while disk.list_names():
                await asyncio.sleep(0.01)
        scan.cancel()

    monkeypatch.setattr(shares, "SCAN_SECONDS", 0.01)
    asyncio.run(restore_and_take())


def test_masks_keep_to_the_budget_and_yield_to_other_objects(disk, monkeypatch):
    write = disk.write

    def write_on_full_disk(name, data):
        if len(disk.list_names()) >= len(NAMES):
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        write(name, data)

    async def fill_disk():
        store = await create_store(disk)
        with pytest.raises(OSError, match="budget"):
            await store.write("job/mask-b-0", b"0")
        monkeypatch.setattr(disk, "write", write_on_full_disk)
        await store.write("job/rows-0", DATA)
        assert sorted(store.names) == disk.list_names() == [*NAMES[:-1], "job/rows-0"]
        for index in range(1, len(NAMES)):
            await store.write(f"job/rows-{index}", DATA)
        with pytest.raises(OSError, match="No space"):
            await store.write("job/rows-last", DATA)
        assert store.mask_bytes == 0

    asyncio.run(fill_disk())


def test_concurrent_reads_keep_their_order_and_wait_for_a_missing_object(disk):
    contents = {f"job/rows-{index}": bytes([index]) for index in range(5 * shares.OBJECTS_PER_READ + 1)}
    names = list(contents)

    async def read_before_and_after_repair():
        store = await create_store(disk, [])
        for name, data in contents.items():
            await store.write(name, data)
        disk.delete(names[:1])
        assert await store.read_objects(names, is_required=False) == [None, *list(contents.values())[1:]]
        assert store.names == set(names[1:])
        reading = asyncio.create_task(store.read_objects(names, is_required=True))
        assert not (await asyncio.wait([reading], timeout=0.05))[0]
        await store.write(names[0], contents[names[0]])
        return await reading

    assert asyncio.run(read_before_and_after_repair()) == list(contents.values())


def test_each_read_and_each_deletion_of_a_mask_is_progress(disk):
    stored_counts = []

    async def take_masks():
        await (await create_store(disk)).take_masks(NAMES, lambda: stored_counts.append(len(disk.list_names())))

    asyncio.run(take_masks())
    assert stored_counts == [4, 4, 4, 4, 3, 2, 1, 0]


def test_queued_read_makes_progress_only_when_a_read_ahead_of_it_completes(disk, monkeypatch):
    permitted_reads = threading.Semaphore(0)

    async def read_behind_another_call():
        store, has_progress = await create_store(disk), asyncio.Event()
        monkeypatch.setattr(disk, "read", lambda name: permitted_reads.acquire(timeout=60) and DATA)
        reads = asyncio.gather(store.read_objects(NAMES, True), store.read_objects(NAMES[:1], True, has_progress.set))
        await asyncio.sleep(0.05)
        assert not has_progress.is_set()
        permitted_reads.release()
        await asyncio.wait_for(has_progress.wait(), 30)
        permitted_reads.release(len(NAMES))
        assert await reads == [[DATA] * len(NAMES), [DATA]]

    monkeypatch.setattr(shares, "OBJECTS_PER_READ", 1)
    monkeypatch.setattr(shares, "READ_THREAD_COUNT", 1)
    asyncio.run(read_behind_another_call())
