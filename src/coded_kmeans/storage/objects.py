"""Immutable, checksummed objects in one worker's data directory.

An object file is a header (magic, format version, owner digest, checksum of those three), a checksum of header,
object name and data, and then the data. The header has its own checksum so that damage is never mistaken for a
newer format or another owner. The marker file is a header alone.
"""

import errno
import fcntl
import functools
import os
import re
import secrets
import shutil
import struct
import threading
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path

import xxhash

from coded_kmeans.errors import CodedKMeansError, InvalidInputError
from coded_kmeans.storage.files import create_synced_file, sync_directory
from coded_kmeans.storage.reserve import DiskReserve

FORMAT_VERSION = 1

_MAGIC = b"CKMO"
_HEADER_FIELDS = struct.Struct("<4sI8s")
_HEADER_BYTES = _HEADER_FIELDS.size + 8
_DATA_OFFSET = _HEADER_BYTES + 16
_NAME_PATTERN = re.compile(r"[a-z0-9-]{1,80}/[a-z0-9-]{1,128}")
_MARKER_NAME = "owner.marker"
_TEMPORARY_SUFFIX = ".tmp"
_WRITE_ATTEMPT_COUNT = 3


class ObjectStore:
    """Objects named `<job>/<name>`. Methods block and are thread-safe. One store at a time may open a directory."""

    def __init__(self, directory: Path, owner: str, get_reserve_fraction: Callable[[str], float] | None = None) -> None:
        """`get_reserve_fraction` returns the part of the disk reserve that an object may use. None keeps no reserve."""
        self._directory = directory.absolute()
        self._reserve, self._get_reserve_fraction = DiskReserve(self._directory), get_reserve_fraction
        self._owner = owner
        self._owner_digest = xxhash.xxh3_64_digest(owner.encode())
        fields = _HEADER_FIELDS.pack(_MAGIC, FORMAT_VERSION, self._owner_digest)
        self._header = fields + xxhash.xxh3_64_digest(fields)
        self._name_locks = [threading.Lock() for _ in range(256)]
        self._directory_lock = threading.Lock()
        self._descriptor: int | None = None
        try:
            self._lock_directory()
            for path in directory.glob(f"*{_TEMPORARY_SUFFIX}"):
                path.unlink()
            self._check_owner()
        except BaseException:
            self.close()
            raise

    def write(self, name: str, data: bytes | bytearray | memoryview) -> None:
        """Store `data` durably. If an intact object `name` exists, it keeps its content."""
        path = self._get_path(name)
        with self._get_name_lock(name):
            for attempt in range(1, _WRITE_ATTEMPT_COUNT + 1):
                try:
                    self._restore_directory()
                    if self._read_or_remove(name, path) is None:
                        self._write_object(name, path, data)
                    # Also for an existing object: its writer may have crashed before these calls.
                    sync_directory(path.parent)
                    sync_directory(self._directory)
                    return
                except FileNotFoundError:  # The directory was removed during the write.
                    if attempt == _WRITE_ATTEMPT_COUNT:
                        raise

    def read(self, name: str) -> memoryview | None:
        """Return the read-only, 8-byte aligned data, or None if it is missing or damaged. Remove a damaged file."""
        path = self._get_path(name)
        with self._get_name_lock(name):
            return self._read_or_remove(name, path)

    def list_names(self) -> list[str]:
        """Return the sorted object names, without verifying checksums."""
        names = (
            f"{os.path.basename(job_directory)}/{file_name}"
            for job_directory, _, file_names in os.walk(self._directory)
            if os.path.dirname(job_directory) == str(self._directory)
            for file_name in file_names
        )
        return sorted(filter(_NAME_PATTERN.fullmatch, names))

    def delete(self, names: Iterable[str]) -> None:
        """Remove the objects that exist. A power loss may undo the removal."""
        paths = [self._get_path(name) for name in names]
        for path in paths:
            path.unlink(missing_ok=True)
        for job_directory in {path.parent for path in paths}:
            with self._directory_lock, suppress(OSError):  # It is not empty, or does not exist.
                job_directory.rmdir()

    def delete_durably(self, names: Iterable[str]) -> None:
        """Remove the objects that exist, so that no power loss brings them back. `names` is consumed lazily."""
        job_directories = set()
        for path in map(self._get_path, names):
            path.unlink(missing_ok=True)
            job_directories.add(path.parent)
        for job_directory in job_directories:
            try:
                sync_directory(job_directory)
            except FileNotFoundError:  # `delete` has removed the empty directory meanwhile.
                sync_directory(self._directory)

    def get_free_bytes(self) -> int:
        """Refill the reserve, and return the space beside it."""
        self._restore_directory()
        if self._get_reserve_fraction:
            with suppress(OSError):
                self._reserve.allocate_space()
        return shutil.disk_usage(self._directory).free

    def close(self) -> None:
        """Release the directory lock."""
        if self._descriptor is not None:
            os.close(self._descriptor)
            self._descriptor = None

    def _get_path(self, name: str) -> Path:
        if not _NAME_PATTERN.fullmatch(name):
            raise InvalidInputError(f"object name {name!r} does not match {_NAME_PATTERN.pattern}")
        return self._directory / name

    def _get_name_lock(self, name: str) -> threading.Lock:
        return self._name_locks[hash(name) % len(self._name_locks)]

    def _compute_checksum(self, name: str, data: bytes | bytearray | memoryview) -> bytes:
        checksum = xxhash.xxh3_128(self._header + name.encode() + b"\0")
        checksum.update(data)
        return checksum.digest()

    def _read_or_remove(self, name: str, path: Path) -> memoryview | None:
        content = _read_file(path)
        if _parse_owner_digest(path, content) == self._owner_digest:
            data = memoryview(content)[_DATA_OFFSET:]
            if content[_HEADER_BYTES:_DATA_OFFSET] == self._compute_checksum(name, data):
                return data
        path.unlink(missing_ok=True)
        return None

    def _write_object(self, name: str, path: Path, data: bytes | bytearray | memoryview) -> None:
        write = functools.partial(self._write_file, path, self._header, self._compute_checksum(name, data), data)
        if self._get_reserve_fraction:
            self._reserve.run_write(write, len(data), self._get_reserve_fraction(name))
        else:
            write()

    def _write_file(self, path: Path, *parts: bytes | bytearray | memoryview) -> None:
        temporary_path = self._directory / (secrets.token_hex(16) + _TEMPORARY_SUFFIX)
        try:
            with create_synced_file(temporary_path, 0o600) as file:
                file.writelines(parts)
            with self._directory_lock:
                path.parent.mkdir(mode=0o700, exist_ok=True)
                temporary_path.replace(path)
        finally:
            temporary_path.unlink(missing_ok=True)

    def _lock_directory(self) -> None:
        with self._directory_lock:
            self._directory.mkdir(parents=True, exist_ok=True)
            self.close()
            self._descriptor = os.open(self._directory, os.O_RDONLY | os.O_DIRECTORY)
            try:
                fcntl.flock(self._descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                raise CodedKMeansError(f"data directory {self._directory} is in use by another process") from None
            os.fchmod(self._descriptor, 0o700)
            sync_directory(self._directory.parent)

    def _check_owner(self) -> None:
        """Refuse another owner's directory. Without an intact marker, the object headers identify the owner."""
        marker_path = self._directory / _MARKER_NAME
        marker_digests = _read_owner_digests([marker_path])
        digests = marker_digests or _read_owner_digests(self._directory / name for name in self.list_names())
        if digests and self._owner_digest not in digests:
            raise InvalidInputError(f"data directory {self._directory} belongs to another owner than {self._owner!r}")
        if not marker_digests:
            with suppress(OSError):  # On a full disk the objects must remain readable.
                self._write_file(marker_path, self._header)

    def _restore_directory(self) -> None:
        """Recreate the directory, its lock and its marker if they were removed."""
        if not (self._directory / _MARKER_NAME).exists():
            self._lock_directory()
            self._check_owner()


def _read_file(path: Path, byte_count: int | None = None) -> bytes:
    """Return no bytes for a file that is missing or on an unreadable sector.

    Each system call releases the GIL, and a file object would make more than twice as many.
    """
    try:
        descriptor, content = os.open(path, os.O_RDONLY), b""
        try:
            size = byte_count or os.fstat(descriptor).st_size
            while len(content) < size and (part := os.read(descriptor, size - len(content))):
                content += part
            return content
        finally:
            os.close(descriptor)
    except OSError as error:
        if error.errno not in (errno.ENOENT, errno.EIO):
            raise
        return b""


def _parse_owner_digest(path: Path, content: bytes) -> bytes | None:
    """Return the owner digest from the header at the start of `content`, or None if the header is damaged."""
    fields = content[: _HEADER_FIELDS.size]
    if content[_HEADER_FIELDS.size : _HEADER_BYTES] != xxhash.xxh3_64_digest(fields):
        return None
    _, version, owner_digest = _HEADER_FIELDS.unpack(fields)
    if version > FORMAT_VERSION:
        raise CodedKMeansError(f"{path} has format version {version}; this release reads version {FORMAT_VERSION}")
    return bytes(owner_digest)


def _read_owner_digests(paths: Iterable[Path]) -> set[bytes]:
    return {digest for path in paths if (digest := _parse_owner_digest(path, _read_file(path, _HEADER_BYTES)))}
