import os
import resource
import shutil
import struct
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import numpy as np
import pytest
import xxhash

from coded_kmeans.errors import CodedKMeansError, InvalidInputError
from coded_kmeans.storage.objects import ObjectStore


@pytest.fixture
def directory(tmp_path):
    return tmp_path / "data"


@pytest.fixture
def store(directory):
    with closing(ObjectStore(directory, "worker-0")) as store:
        yield store


def list_files(directory):
    return sorted(path.relative_to(directory).as_posix() for path in directory.rglob("*"))


@pytest.mark.parametrize("byte_count", [0, 1, 8, 1001, 3 * 2**20])
@pytest.mark.parametrize("buffer_type", [bytes, bytearray, memoryview])
def test_objects_survive_reopening_and_are_aligned(store, directory, byte_count, buffer_type):
    data = os.urandom(byte_count)
    store.write("job/rows", buffer_type(data))
    store.close()
    with closing(ObjectStore(directory, "worker-0")) as reopened:
        assert reopened.read("job/rows") == data
        assert np.frombuffer(reopened.read("job/rows"), np.uint8).ctypes.data % 8 == 0


def test_list_and_delete(store, directory):
    names = ["a-b/x", "a/x", "a/y", "b/" + "z" * 128]
    for name in reversed(names):
        store.write(name, b"data")
    assert store.list_names() == names
    store.delete(iter(["a/x", "a-b/x", "missing/x"]))
    assert store.read("a/x") is None
    assert list_files(directory) == ["a", "a/y", "b", names[-1], "owner.marker"]
    assert store.get_free_bytes() > 0


def test_files_are_private(store, directory):
    store.write("job/rows", b"data")
    assert {path.stat().st_mode & 0o077 for path in [directory, *directory.rglob("*")]} == {0}


@pytest.mark.parametrize(
    "name", ["", "a", "a/", "/a", "a/b/c", "../a", "a/..", "A/b", "a/b\n", "a/é", "a/" + "b" * 129]
)
def test_invalid_names_are_refused(store, name):
    for operation in (store.read, lambda name: store.write(name, b""), lambda name: store.delete([name])):
        with pytest.raises(InvalidInputError, match="object name"):
            operation(name)


def test_write_keeps_an_intact_object_and_replaces_a_damaged_one(store, directory):
    store.write("job/rows", b"first")
    store.write("job/rows", b"second")
    assert store.read("job/rows") == b"first"
    os.truncate(directory / "job/rows", 42)
    store.write("job/rows", b"third")
    assert store.read("job/rows") == b"third"


def test_every_bit_flip_and_truncation_counts_as_missing(store, directory):
    store.write("job/rows", b"data")
    path = directory / "job/rows"
    content = path.read_bytes()
    flipped = [(int.from_bytes(content) ^ 1 << bit).to_bytes(len(content)) for bit in range(8 * len(content))]
    for damaged in [*flipped, *(content[:length] for length in range(len(content))), content + b"\0"]:
        path.write_bytes(damaged)
        assert store.read("job/rows") is None
        assert not path.exists()


def test_checksum_binds_name_and_owner(store, directory, tmp_path):
    with closing(ObjectStore(tmp_path / "other", "worker-1")) as other_store:
        other_store.write("job/foreign", b"data")
    store.write("job/rows", b"data")
    shutil.copy(directory / "job/rows", directory / "job/renamed")
    shutil.copy(tmp_path / "other/job/foreign", directory / "job/foreign")
    assert store.read("job/renamed") is None
    assert store.read("job/foreign") is None


def test_newer_format_raises_and_is_kept(store, directory):
    fields = struct.pack("<4sI8s", b"CKMO", 2, bytes(8))
    content = fields + xxhash.xxh3_64_digest(fields) + b"unknown layout"
    (directory / "job").mkdir()
    (directory / "job/rows").write_bytes(content)
    for operation in (store.read, lambda name: store.write(name, b"data")):
        with pytest.raises(CodedKMeansError, match="format version 2"):
            operation("job/rows")
    assert (directory / "job/rows").read_bytes() == content


def test_failed_write_leaves_no_file(store, directory):
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (2**20, limits[1]))
    try:
        with pytest.raises(OSError):
            store.write("job/rows", bytes(2**21))
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    assert list_files(directory) == ["owner.marker"]


def test_write_syncs_data_before_rename_and_directories_after(store, directory, monkeypatch):
    path = directory / "job/rows"
    calls = []
    monkeypatch.setattr(os, "fsync", lambda descriptor: calls.append((os.fstat(descriptor).st_ino, path.exists())))
    store.write("job/rows", b"data")
    assert calls == [(path.stat().st_ino, False), (path.parent.stat().st_ino, True), (directory.stat().st_ino, True)]


def test_open_removes_the_temporary_file_of_a_killed_writer(directory):
    script = """
import os, pathlib, sys
from coded_kmeans.storage.objects import ObjectStore
store = ObjectStore(pathlib.Path(sys.argv[1]), "worker-0")
store.write("job/saved", b"data")
os.fsync = lambda descriptor: os._exit(9)
store.write("job/interrupted", b"data")
"""
    assert subprocess.run([sys.executable, "-c", script, directory]).returncode == 9
    assert list(directory.glob("*.tmp"))
    with closing(ObjectStore(directory, "worker-0")) as store:
        assert store.read("job/saved") == b"data"
    assert list_files(directory) == ["job", "job/saved", "owner.marker"]


def test_directory_is_locked(store, directory):
    with pytest.raises(CodedKMeansError, match="in use"):
        ObjectStore(directory, "worker-0")


@pytest.mark.parametrize("change_marker", [Path.touch, Path.unlink, lambda path: path.write_bytes(b"damaged" * 9)])
def test_only_the_owner_opens_a_directory_whatever_the_marker(store, directory, change_marker):
    store.write("job/rows", b"data")
    store.close()
    change_marker(directory / "owner.marker")
    with pytest.raises(InvalidInputError, match="another owner"):
        ObjectStore(directory, "worker-1")
    with closing(ObjectStore(directory, "worker-0")) as reopened:
        assert reopened.read("job/rows") == b"data"
        reopened.delete(["job/rows"])
    with pytest.raises(InvalidInputError, match="another owner"):
        ObjectStore(directory, "worker-1")


@pytest.mark.parametrize("keep_directory", [False, True])
def test_store_recovers_from_a_wipe(store, directory, keep_directory):
    store.write("job/old", b"data")
    shutil.rmtree(directory)
    if keep_directory:
        directory.mkdir()
    assert (store.list_names(), store.read("job/old")) == ([], None)
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda index: store.write(f"job/{index}", b"data"), range(8)))
    assert list_files(directory) == ["job", *(f"job/{index}" for index in range(8)), "owner.marker"]
    with pytest.raises(CodedKMeansError, match="in use"):
        ObjectStore(directory, "worker-0")


def test_concurrent_writers_agree_on_one_content(store):
    def write_and_read(index):
        for _ in range(20):
            store.write(f"scratch/{index}", b"data")
            store.delete([f"scratch/{index}"])
        store.write("job/rows", bytes([index]) * 1000)
        return bytes(store.read("job/rows"))

    with ThreadPoolExecutor(8) as executor:
        assert len(set(executor.map(write_and_read, range(8)))) == 1
    assert store.list_names() == ["job/rows"]
