"""A worker's inventory equals its readable objects under read errors, failed deletions, and volumes that change."""

import asyncio
import errno
import os
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from coded_kmeans.errors import CodedKMeansError
from coded_kmeans.service.process import THREAD_COUNT
from coded_kmeans.storage import objects
from coded_kmeans.storage.mounts import check_mount_point
from coded_kmeans.storage.objects import ObjectStore
from coded_kmeans.worker import disk_threads, shares
from coded_kmeans.worker.shares import ShareStore
from tests.support.mounts import mount_tmpfs

NAMES = [f"job/rows-{index}" for index in range(3)]


@pytest.fixture
def disk(tmp_path, monkeypatch):
    monkeypatch.setattr(shares, "SCAN_SECONDS", 0.01)
    with closing(ObjectStore(tmp_path / "data", "worker-0")) as disk:
        for name in NAMES:
            disk.write(name, b"data")
        yield disk


def fail_calls(monkeypatch, function_name, name, error_number):
    """Make `os.<function_name>` fail for the file of object `name`."""
    function = getattr(os, function_name)

    def call_or_fail(path, *arguments, **options):
        if str(path).endswith(name):
            raise OSError(error_number, os.strerror(error_number), path)
        return function(path, *arguments, **options)

    monkeypatch.setattr(os, function_name, call_or_fail)


async def scan_until(store, condition):
    scan = asyncio.create_task(store.scan_forever())
    async with asyncio.timeout(20):
        while not condition():
            await asyncio.sleep(0.01)
    scan.cancel()


@pytest.mark.parametrize("error_number", [errno.EIO, errno.EUCLEAN, errno.EACCES])
def test_unreadable_object_leaves_the_inventory_until_it_is_readable(disk, monkeypatch, error_number):
    async def fail_and_recover():
        store = ShareStore(disk, lambda change: None)
        with monkeypatch.context() as patch:
            fail_calls(patch, "open", NAMES[0], error_number)
            await scan_until(store, lambda: store.names == set(NAMES[1:]))
        await scan_until(store, lambda: store.names == set(NAMES))
        assert await store.read(NAMES[0]) == b"data"

    asyncio.run(fail_and_recover())


def test_write_replaces_an_unreadable_file(disk, tmp_path):
    (path := tmp_path / "data" / NAMES[0]).unlink()
    path.symlink_to(path.name)
    disk.write(NAMES[0], b"repaired")
    assert disk.read(NAMES[0]) == b"repaired"


def test_lack_of_descriptors_is_no_missing_object(disk, monkeypatch):
    fail_calls(monkeypatch, "open", NAMES[0], errno.EMFILE)
    with pytest.raises(OSError, match="Too many open files"):
        disk.read(NAMES[0])


def test_object_whose_directory_entry_is_not_durable_is_not_listed(disk, monkeypatch):
    fail_calls(monkeypatch, "open", "/job", errno.EIO)
    with pytest.raises(OSError, match="Input/output"):
        disk.write("job/rows-new", b"data")
    assert disk.list_names() == NAMES


def test_undeletable_file_blocks_no_other_deletion(disk, monkeypatch):
    async def delete_all():
        store = ShareStore(disk, lambda change: None)
        with pytest.raises(OSError, match="not permitted"):
            await store.delete(NAMES)
        assert sorted(store.names) == disk.list_names() == NAMES[:1]

    fail_calls(monkeypatch, "unlink", NAMES[0], errno.EPERM)
    asyncio.run(delete_all())


def test_objects_of_a_returned_volume_are_reported_but_not_its_masks(disk, tmp_path):
    async def return_volume():
        changes = []
        store = ShareStore(disk, changes.append)
        assert not store.names
        (tmp_path / "data").rename(tmp_path / "mount-point")
        (tmp_path / "volume").rename(tmp_path / "data")
        await scan_until(store, lambda: store.names and disk.list_names() == NAMES)
        assert [name for change in changes for name in change.added] == NAMES

    disk.write("job/mask-0", b"data")
    (tmp_path / "data").rename(tmp_path / "volume")
    asyncio.run(return_volume())
    with pytest.raises(CodedKMeansError, match="in use"):
        ObjectStore(tmp_path / "data", "worker-0")


def test_volume_of_another_worker_is_neither_reported_nor_changed(disk, tmp_path):
    disk.close()
    with closing(ObjectStore(tmp_path / "other", "worker-1")) as other:
        (tmp_path / "other").rename(tmp_path / "mount-point")
        (tmp_path / "data").rename(tmp_path / "other")
        assert (other.list_names(), other.read(NAMES[0])) == ([], None)
        for operation in (lambda: other.write(NAMES[0], b"other"), lambda: other.delete(NAMES)):
            with pytest.raises(OSError, match="belongs to another"):
                operation()
    with closing(ObjectStore(tmp_path / "other", "worker-0")) as reopened:
        assert [reopened.read(name) for name in NAMES] == [b"data"] * len(NAMES)


def test_nothing_is_written_below_the_mount_point_of_an_absent_volume(tmp_path):
    directory, state_path = tmp_path / "volume" / "data", tmp_path / "mount-point"
    with mount_tmpfs(directory.parent):
        check_mount_point(directory, state_path)
        disk = ObjectStore(directory, "worker-0")
    with closing(disk):
        with pytest.raises(OSError, match="not mounted"):
            disk.write(NAMES[0], b"data")
        with pytest.raises(CodedKMeansError, match="not mounted"):
            check_mount_point(directory, state_path)
        assert not directory.exists()
        with mount_tmpfs(directory.parent):  # A new, empty disk.
            check_mount_point(directory, state_path)
            disk.write(NAMES[0], b"data")


def test_hung_disk_occupies_no_kernel_thread_and_is_reported_until_it_responds(disk, monkeypatch):
    async def hang_and_recover():
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(THREAD_COUNT))
        store = ShareStore(disk, lambda change: None)
        writes = asyncio.gather(*(store.write(f"job/labels-{index}", b"data") for index in range(THREAD_COUNT)))
        try:
            await asyncio.sleep(0.1)
            await asyncio.wait_for(asyncio.to_thread(int), 10)
            with monkeypatch.context() as patch:
                patch.setattr(disk_threads, "HUNG_SECONDS", 0.1)
                await scan_until(store, lambda: store.write_error)
                with pytest.raises(OSError, match="does not respond"):
                    await store.write("job/labels-last", b"data")
        finally:
            is_released.set()
        await writes
        assert store.write_error is None

    is_released = threading.Event()
    monkeypatch.setattr(objects, "sync_directory", lambda _: is_released.wait())
    asyncio.run(hang_and_recover())


def test_write_error_ends_without_a_further_write(tmp_path, monkeypatch):
    async def fail_and_recover(disk):
        store = ShareStore(disk, lambda change: None)
        subprocess.run(["mount", "-o", "remount,ro", tmp_path], check=True)
        with pytest.raises(OSError, match="Read-only"):
            await store.write(NAMES[0], b"data")
        assert store.write_error == "Read-only file system"
        subprocess.run(["mount", "-o", "remount,rw", tmp_path], check=True)
        await scan_until(store, lambda: store.write_error is None)

    monkeypatch.setattr(shares, "SCAN_SECONDS", 0.01)
    with mount_tmpfs(tmp_path), closing(ObjectStore(tmp_path, "worker-0")) as disk:
        asyncio.run(fail_and_recover(disk))


def test_volume_that_is_mounted_under_a_running_worker_is_required_at_its_next_start(tmp_path):
    def check_volume():
        check_mount_point(tmp_path / "data", tmp_path / "mount-point")

    with (
        closing(ObjectStore(tmp_path / "data", "worker-0", None, check_volume)) as disk,
        mount_tmpfs(tmp_path / "data"),
    ):
        disk.write(NAMES[0], b"data")
    with pytest.raises(CodedKMeansError, match="not mounted"):
        ObjectStore(tmp_path / "data", "worker-0", None, check_volume)


def test_directory_error_is_reported_for_as_long_as_the_inventory_lacks_the_objects(disk, tmp_path):
    async def exchange_volumes():
        errors = []
        store = ShareStore(disk, lambda change: errors.append(store.directory_error))
        (tmp_path / "data").rename(tmp_path / "volume")
        (tmp_path / "other").rename(tmp_path / "data")
        await scan_until(store, lambda: not store.names)
        assert "belongs to another" in store.write_error
        (tmp_path / "data").rename(tmp_path / "other")
        (tmp_path / "volume").rename(tmp_path / "data")
        await scan_until(store, lambda: not store.write_error)
        assert store.names == set(NAMES)
        assert len(errors) == len(NAMES) + 1
        assert all(errors)

    ObjectStore(tmp_path / "other", "worker-1").close()
    asyncio.run(exchange_volumes())


@pytest.mark.parametrize(("name", "is_expected"), [("job", True), ("data", True), ("lost+found", False)])
def test_unlistable_directory_counts_as_unreadable_objects(disk, tmp_path, monkeypatch, name, is_expected):
    async def start_worker():
        with monkeypatch.context() as faults:
            fail_calls(faults, "scandir", name, errno.EIO)
            store = ShareStore(disk, lambda _: None)
            assert store.has_unreadable_objects == is_expected
        await scan_until(store, lambda: store.names)
        assert not store.has_unreadable_objects

    (tmp_path / "data/lost+found").mkdir()
    asyncio.run(start_worker())


def test_deleted_file_is_no_unreadable_object(disk):
    async def read_deleted_object():
        store = ShareStore(disk, lambda _: None)
        disk.delete(NAMES[:1])
        assert await store.read(NAMES[0]) is None
        assert (store.names, store.has_unreadable_objects) == (set(NAMES[1:]), False)

    asyncio.run(read_deleted_object())
