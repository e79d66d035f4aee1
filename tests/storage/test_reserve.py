"""Records on a disk that is really full."""

from contextlib import closing, nullcontext, suppress

import pytest

from coded_kmeans.api.records import format_commit_name, format_generation_name, format_tombstone_name
from coded_kmeans.storage.objects import ObjectStore
from coded_kmeans.storage.reserve import RESERVE_BYTES, RESERVE_FILE_NAME
from coded_kmeans.worker.shares import get_reserve_fraction
from tests.support.mounts import bind_directory, mount_tmpfs

JOB_ID = "0" * 16


def fill_disk(directory):
    with suppress(OSError), (directory / "filler").open("ab") as file:
        file.write(bytes(2 * RESERVE_BYTES))


@pytest.fixture
def store(tmp_path):
    with mount_tmpfs(tmp_path), closing(ObjectStore(tmp_path, "worker-0", get_reserve_fraction)) as store:
        store.write(f"{JOB_ID}/rows-0", bytes(2**20))
        fill_disk(tmp_path)
        yield store


def test_full_disk_stores_records_but_no_shares(store):
    for index in range(100):
        store.write(format_tombstone_name(f"{index:016x}"), b"record")
        with pytest.raises(OSError, match="No space"):
            store.write(f"{JOB_ID}/rows-1", b"share")
        fill_disk(store._directory)
    assert len(store.list_names()) == 101


def test_commits_leave_space_for_a_tombstone(store, tmp_path):
    with pytest.raises(OSError, match="No space"):
        for iteration in range(RESERVE_BYTES // 4096):
            store.write(format_commit_name(JOB_ID, iteration), b"record")
    store.write(format_tombstone_name(JOB_ID), b"record")
    assert store.read(format_commit_name(JOB_ID, 0)) == store.read(format_tombstone_name(JOB_ID)) == b"record"


def test_entries_of_download_requests_leave_space_for_a_commit_and_its_entry(store):
    with pytest.raises(OSError, match="No space"):
        for index in range(RESERVE_BYTES // 4096):
            store.write(f"audit/event-{0:019}-{index:016x}", b"entry")
    assert index > 50
    for name in (f"audit/change-{0:019}-{0:016x}", format_commit_name(JOB_ID, 1)):
        store.write(name, b"record")
        assert store.read(name) == b"record"


def test_freed_space_refills_the_reserve_before_it_takes_shares(store, tmp_path):
    store.write(format_tombstone_name(JOB_ID), b"record")
    store.delete([f"{JOB_ID}/rows-0"])
    store.write(f"{JOB_ID}/rows-1", b"share")
    assert (tmp_path / RESERVE_FILE_NAME).stat().st_size == RESERVE_BYTES


def test_disk_without_free_inodes_stores_records_and_keeps_some_for_a_tombstone(tmp_path):
    with (
        mount_tmpfs(tmp_path, inode_count=200),
        closing(ObjectStore(tmp_path, "worker-0", get_reserve_fraction)) as store,
    ):
        for _ in range(2):
            for kind in ("rows", "commit"):
                with pytest.raises(OSError, match="No space"):
                    for index in range(200):
                        store.write(f"{JOB_ID}/{kind}-{index}", b"data")
            store.write(format_tombstone_name(JOB_ID), b"data")
            assert store.read(format_commit_name(JOB_ID, 0)) == b"data"
            store.delete(store.list_names())


def test_replaced_records_leave_no_reserved_space_to_another_writer(store, tmp_path):
    for number in range(100):
        store.write(format_generation_name(number + 1), b"record")
        fill_disk(tmp_path)
        store.delete([format_generation_name(number)])
        fill_disk(tmp_path)
    assert (tmp_path / RESERVE_FILE_NAME).stat().st_size >= RESERVE_BYTES - 2**14


@pytest.mark.parametrize("is_bind_mount", [False, True])
def test_shares_leave_space_for_the_metadata_on_a_shared_file_system(tmp_path, is_bind_mount):
    with (
        mount_tmpfs(tmp_path, 32),
        bind_directory(tmp_path / "volume", tmp_path / "data") if is_bind_mount else nullcontext(),
        closing(ObjectStore(tmp_path / "data", "worker-0", get_reserve_fraction)) as store,
    ):
        share_count, share = store.get_free_bytes() // 2**20, bytes(2**20 - 2**12)
        for index in range(share_count):
            store.write(f"job/rows-{index}", share)
        with pytest.raises(OSError, match="No space left"):
            store.write("job/rows-last", 2 * share)
        with pytest.raises(OSError, match="No space left"):
            store.probe_write(2**21)
        assert len(store.list_names()) == share_count > 0
        (tmp_path / "metadata.sqlite").write_bytes(bytes(8 * 2**20))
        store.write(format_commit_name(JOB_ID, 1), bytes(2**21))
