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
import tempfile
import threading
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path

import xxhash

from coded_kmeans.errors import CodedKMeansError, InvalidInputError
from coded_kmeans.storage.files import create_directory, create_synced_file, sync_directory
from coded_kmeans.storage.mounts import find_mount_point, is_file_system_root, is_volume_absent, list_sharing_workers
from coded_kmeans.storage.reserve import DiskReserve

FORMAT_VERSION = 1
HOST_MARGIN_BYTES = 512 * 2**20
"""etcd keeps five log segments of 64 MB and preallocates a sixth. The rest is for its database and for the logs."""
"""Shares leave this much free, or a quarter of a smaller file system, which may also hold the metadata store."""

_MAGIC = b"CKMO"
_HEADER_FIELDS = struct.Struct("<4sI8s")
_HEADER_BYTES = _HEADER_FIELDS.size + 8
_DATA_OFFSET = _HEADER_BYTES + 16
_NAME_PATTERN = re.compile(r"[a-z0-9-]{1,80}/[a-z0-9-]{1,128}")
_MARKER_NAME = "owner.marker"
_TEMPORARY_SUFFIX = ".tmp"
_WRITE_ATTEMPT_COUNT = 3
RESOURCE_ERRNOS = (errno.EMFILE, errno.ENFILE, errno.ENOMEM)
"""They say nothing about the file."""


def compute_host_margin(file_system_bytes: int) -> int:
    return min(HOST_MARGIN_BYTES, file_system_bytes // 4)


class ObjectStore:
    """Objects named `<job>/<name>`. Methods block and are thread-safe. One store at a time may open a directory."""

    def __init__(
        self,
        directory: Path,
        owner: str,
        get_reserve_fraction: Callable[[str], float] | None = None,
        check_volume: Callable[[], None] = lambda: None,
    ) -> None:
        """`get_reserve_fraction` returns the part of the disk reserve that an object may use. None keeps no reserve.

        `check_volume` is called before the directory is opened, and again whenever it has been replaced.
        """
        self._check_volume = check_volume
        self._directory = directory.absolute()
        self._reserve, self._get_reserve_fraction = DiskReserve(self._directory), get_reserve_fraction
        self._owner = owner
        self._owner_digest = xxhash.xxh3_64_digest(owner.encode())
        fields = _HEADER_FIELDS.pack(_MAGIC, FORMAT_VERSION, self._owner_digest)
        self._header = fields + xxhash.xxh3_64_digest(fields)
        self._name_locks = [threading.Lock() for _ in range(256)]
        self._directory_lock = threading.Lock()
        self._opening_lock = threading.Lock()
        self._descriptor: int | None = None
        self._opened_status: os.stat_result | None = None
        """Of the directory whose lock is held and whose owner has been checked."""
        self.is_listing_incomplete = False
        """Whether the latest listing could not read a job's directory."""
        self._has_margin = self._is_erased = False
        self.sharing_workers: set[int] = set()
        """The workers whose data directories were on this file system when the directory was opened."""
        self._mount_point = find_mount_point(directory)
        try:
            self._open_directory()
        except BaseException:
            self.close()
            raise

    def write(self, name: str, data: bytes | bytearray | memoryview) -> None:
        """Store `data` durably. If an intact object `name` exists, it keeps its content."""
        path = self._get_path(name)
        with self._get_name_lock(name):
            if self._is_erased:
                raise OSError(errno.EROFS, "Data directory is erased")
            for attempt in range(1, _WRITE_ATTEMPT_COUNT + 1):
                try:
                    self._restore_directory()
                    if self._read_or_remove(name, path) is None:
                        self._write_object(name, path, data)
                    else:  # Its writer may have crashed before this call.
                        self._sync_entry(path)
                    return
                except FileNotFoundError:  # The directory was removed during the write.
                    if attempt == _WRITE_ATTEMPT_COUNT:
                        raise

    def probe_write(self, byte_count: int) -> None:
        """Raise OSError unless an object of `byte_count` bytes can be stored beside the reserve."""
        self._restore_directory()
        if self._get_reserve_fraction:
            self._reserve.allocate_space()
        self._check_margin(_DATA_OFFSET + byte_count)
        with tempfile.TemporaryFile(dir=self._directory) as file:  # It has no name, so it disturbs no backup.
            file.write(bytes(_DATA_OFFSET + byte_count))
            file.flush()
            os.fsync(file.fileno())

    def read(self, name: str) -> memoryview | None:
        """Return the read-only, 8-byte aligned data, or None if it is missing, unreadable or damaged.

        Only a damaged file is removed: a read error may be transient.
        """
        path = self._get_path(name)
        with self._get_name_lock(name):
            return self._read_or_remove(name, path)

    def is_missing(self, name: str) -> bool:
        """Return whether the object is known to have no file. An error proves nothing."""
        try:
            self._get_path(name).stat()
        except OSError as error:
            return error.errno == errno.ENOENT
        return False

    def find_directory_error(self) -> str | None:
        """Return why the directory cannot be opened, as on an absent or foreign volume. Its objects may still exist."""
        try:
            self._restore_directory()
        except OSError as error:
            if error.errno in RESOURCE_ERRNOS:
                raise
            return str(error.strerror)
        return None

    def list_names(self) -> list[str]:
        """Return the sorted object names, without verifying checksums. An absent or foreign volume has none."""
        return [] if self.find_directory_error() else self._list_files()

    def _list_files(self) -> list[str]:
        errors: list[OSError] = []
        names = [
            f"{os.path.basename(job_directory)}/{file_name}"
            for job_directory, _, file_names in os.walk(self._directory, onerror=errors.append)
            if os.path.dirname(job_directory) == str(self._directory)
            for file_name in file_names
        ]
        failed_paths = (Path(error.filename) for error in errors if error.errno != errno.ENOENT)
        self.is_listing_incomplete = any(
            path == self._directory or _NAME_PATTERN.fullmatch(f"{path.name}/name") for path in failed_paths
        )
        return sorted(filter(_NAME_PATTERN.fullmatch, names))

    def delete(self, names: Iterable[str]) -> None:
        """Remove the objects that exist, and then raise the first error. A power loss may undo the removal."""
        paths, errors = [self._get_path(name) for name in names], []
        self._restore_directory()
        for path in paths:
            try:
                path.unlink(missing_ok=True)
            except OSError as error:
                errors.append(error)
        for job_directory in {path.parent for path in paths}:
            with self._directory_lock, suppress(OSError):  # It is not empty, or does not exist.
                job_directory.rmdir()
        if self._get_reserve_fraction:
            self._reserve.reclaim_space()
        if errors:
            raise errors[0]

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

    def erase_objects(self) -> None:
        """Remove every object durably, and refuse all later writes. Raise OSError if one may remain."""
        self._is_erased = True
        for lock in self._name_locks:
            with lock:  # It waits for a running write.
                pass
        self._restore_directory()
        self.delete_durably(self._list_files())
        if self.is_listing_incomplete:
            raise OSError(errno.EIO, "Data directory cannot be listed")

    def get_free_bytes(self) -> int:
        """Refill the reserve, and return the space for shares."""
        self._restore_directory()
        if self._get_reserve_fraction:
            self._reserve.reclaim_space()
        return max(self._measure_usable_bytes(), 0)

    def _measure_usable_bytes(self) -> int:
        usage = shutil.disk_usage(self._directory)
        return usage.free - (compute_host_margin(usage.total) if self._has_margin else 0)

    def _check_margin(self, byte_count: int) -> None:
        if self._has_margin and self._measure_usable_bytes() < byte_count:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    def close(self) -> None:
        """Release the directory lock."""
        self._opened_status = None
        if self._descriptor is not None:
            os.close(self._descriptor)
            self._descriptor = None

    def _get_path(self, name: str) -> Path:
        if not _NAME_PATTERN.fullmatch(name):
            raise InvalidInputError(f"object name {name!r} does not match {_NAME_PATTERN.pattern}")
        return self._directory / name

    def _get_name_lock(self, name: str) -> threading.Lock:
        return self._name_locks[hash(name) % len(self._name_locks)]

    def _read_or_remove(self, name: str, path: Path) -> memoryview | None:
        if (content := _read_file(path)) is None:
            return None
        if (owner_digest := _parse_owner_digest(path, content)) == self._owner_digest:
            data = memoryview(content)[_DATA_OFFSET:]
            if content[_HEADER_BYTES:_DATA_OFFSET] == _compute_checksum(self._header, name, data):
                return data
        elif owner_digest:  # Another worker's volume may have been mounted here.
            return None
        with suppress(OSError):  # The disk may be read-only.
            path.unlink()
        return None

    def _sync_entry(self, path: Path) -> None:
        sync_directory(path.parent)
        sync_directory(self._directory)

    def _write_object(self, name: str, path: Path, data: bytes | bytearray | memoryview) -> None:
        write = functools.partial(
            self._write_file, path, self._header, _compute_checksum(self._header, name, data), data
        )
        if self._get_reserve_fraction:
            fraction = self._get_reserve_fraction(name)
            self._reserve.run_write(functools.partial(write, keeps_margin=not fraction), len(data), fraction)
        else:
            write()
        try:
            self._sync_entry(path)
        except OSError:
            path.unlink(missing_ok=True)  # `list_names` must not report an object that is not durable.
            raise

    def _write_file(self, path: Path, *parts: bytes | bytearray | memoryview, keeps_margin: bool = False) -> None:
        temporary_path = self._directory / (secrets.token_hex(16) + _TEMPORARY_SUFFIX)
        try:
            if keeps_margin:
                self._check_margin(sum(map(len, parts)))
            with create_synced_file(temporary_path, 0o600) as file:
                file.writelines(parts)
            if keeps_margin:  # Concurrent writes may have passed the first check together.
                self._check_margin(0)
            with self._directory_lock:
                path.parent.mkdir(mode=0o700, exist_ok=True)
                temporary_path.replace(path)
        finally:
            temporary_path.unlink(missing_ok=True)

    def _lock_directory(self) -> os.stat_result:
        with self._directory_lock:
            create_directory(self._directory)
            self.close()
            self._descriptor = os.open(self._directory, os.O_RDONLY | os.O_DIRECTORY)
            try:
                fcntl.flock(self._descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                raise CodedKMeansError(f"data directory {self._directory} is in use by another process") from None
            os.fchmod(self._descriptor, 0o700)
            sync_directory(self._directory.parent)
            return os.fstat(self._descriptor)

    def _check_owner(self) -> None:
        """Refuse another owner's directory. Without an intact marker, the object headers identify the owner."""
        marker_path = self._directory / _MARKER_NAME
        marker_digests = _read_owner_digests([marker_path])
        digests = marker_digests or _read_owner_digests(self._directory / name for name in self._list_files())
        if digests and self._owner_digest not in digests:
            raise InvalidInputError(f"data directory {self._directory} belongs to another owner than {self._owner!r}")
        if not marker_digests:
            with suppress(OSError):  # On a full disk the objects must remain readable.
                self._write_file(marker_path, self._header)

    def _restore_directory(self) -> None:
        """Open the directory again if it was removed, emptied or replaced, for example by a mount."""
        if self._is_opened() and (self._directory / _MARKER_NAME).exists():
            return
        with self._opening_lock:
            if is_volume_absent(self._directory, self._mount_point):
                raise OSError(errno.ENODEV, "Data volume is not mounted")
            try:
                if self._is_opened():
                    self._check_owner()
                else:
                    self._open_directory()
            except CodedKMeansError as error:
                self.close()
                raise OSError(errno.EACCES, "Data directory belongs to another process or release") from error

    def _is_opened(self) -> bool:
        status = self._opened_status
        return status is not None and self._directory.exists() and os.path.samestat(status, self._directory.stat())

    def _open_directory(self) -> None:
        self._check_volume()
        status = self._lock_directory()
        for path in self._directory.glob(f"*{_TEMPORARY_SUFFIX}"):
            path.unlink(missing_ok=True)
        self._check_owner()
        self._has_margin = self._get_reserve_fraction is not None and not is_file_system_root(self._directory)
        self.sharing_workers = list_sharing_workers(self._directory)
        self._opened_status, self._mount_point = status, find_mount_point(self._directory)


def _compute_checksum(header: bytes, name: str, data: bytes | bytearray | memoryview) -> bytes:
    checksum = xxhash.xxh3_128(header + name.encode() + b"\0")
    checksum.update(data)
    return checksum.digest()


def peek_object(directory: Path, name: str) -> bytes | None:
    """Return the data of an intact object of any owner, or None. A running store may have `directory` open."""
    content = _read_file(directory / name) or b""
    header, checksum, data = content[:_HEADER_BYTES], content[_HEADER_BYTES:_DATA_OFFSET], content[_DATA_OFFSET:]
    return data if checksum == _compute_checksum(header, name, data) else None


def _read_file(path: Path, byte_count: int | None = None) -> bytes | None:
    """Return None for a file that is missing or unreadable.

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
        if error.errno in RESOURCE_ERRNOS:
            raise
        return None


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
    return set(filter(None, (_parse_owner_digest(path, _read_file(path, _HEADER_BYTES) or b"") for path in paths)))
