"""The files of a SQLite store: their identity, and the replacement of a database whose write lock is not released.

No process can break another's lock. A blocked process therefore fences the database, and the next one that opens it
replaces it by a copy. Every operation checks for the fence after its commit, and the copy is read after the fence
exists, so the copy has every commit that was reported as successful.
"""

import fcntl
import os
import sqlite3
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from pathlib import Path

from coded_kmeans.storage.files import create_missing_path, sync_directory

_FENCE_SUFFIX, _COPY_SUFFIX = ".fence", ".successor"


def _add_suffix(path: Path, suffix: str) -> Path:
    return path.with_name(path.name + suffix)


def read_file_ids(path: Path) -> list[tuple[int, int]] | None:
    """Return the device and inode numbers of the database and of its write-ahead log, or None if one is missing."""
    try:
        return [(each.st_dev, each.st_ino) for each in (path.stat(), _add_suffix(path, "-wal").stat())]
    except OSError:
        return None


@contextmanager
def lock_database(path: Path, needs_exclusive_lock: Callable[[], bool] = lambda: True) -> Iterator[bool]:
    """Only the creation, replacement or removal of a file excludes the processes that open or close the database."""
    create_missing_path(lock_path := _add_suffix(path, ".lock"))
    with lock_path.open("a+") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_SH)
        if is_exclusive := needs_exclusive_lock():
            fcntl.flock(lock_file, fcntl.LOCK_UN)
            fcntl.flock(lock_file, fcntl.LOCK_EX)
        yield is_exclusive


def remove_log(path: Path) -> None:
    for suffix in ("-wal", "-shm"):
        _add_suffix(path, suffix).unlink(missing_ok=True)


def fence_database(path: Path) -> None:
    create_missing_path(_add_suffix(path, _FENCE_SUFFIX))


def is_fenced(path: Path) -> bool:
    """The fence becomes the copy, and that the database. Call this before `read_file_ids`, to miss neither rename."""
    return any(os.path.exists(_add_suffix(path, suffix)) for suffix in (_FENCE_SUFFIX, _COPY_SUFFIX))


def replace_fenced_database(path: Path) -> None:
    """Requires an exclusive `lock_database`. A further call completes one that was interrupted."""
    fence_path, copy_path = _add_suffix(path, _FENCE_SUFFIX), _add_suffix(path, _COPY_SUFFIX)
    if fence_path.exists() and not copy_path.exists():
        try:
            with fence_path.open("wb") as file, closing(sqlite3.connect(path)) as source:
                source.execute("VACUUM INTO ?", (str(fence_path.absolute()),))
                os.fsync(file.fileno())
        except (OSError, sqlite3.Error):  # Without space for a copy, the database is usable once its lock is released.
            fence_path.unlink()
            raise
        fence_path.replace(copy_path)
    if copy_path.exists():
        sync_directory(path.parent)
        remove_log(path)
        sync_directory(path.parent)
        copy_path.replace(path)
        sync_directory(path.parent)
