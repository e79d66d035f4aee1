"""Preallocated space and inodes, which are given to chosen writes when the disk is full."""

import errno
import os
import threading
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

RESERVE_BYTES = 8 * 2**20
RESERVE_FILE_NAME = "records.reserve"
_BLOCK_BYTES = 2**12
_OVERHEAD_BYTES = 2 * _BLOCK_BYTES
"""For a file's last block and a new directory."""
_BYTES_PER_INODE = 2**17
"""An empty file reserves one inode for each such part of the reserved space."""


def is_disk_full(error: OSError) -> bool:
    return error.errno in (errno.ENOSPC, errno.EDQUOT)


class DiskReserve:
    def __init__(self, directory: Path) -> None:
        self._path, self._lock = directory / RESERVE_FILE_NAME, threading.Lock()

    def _get_size(self) -> int:
        return self._path.stat().st_size if self._path.exists() else 0

    def _get_inode_path(self, offset: int) -> Path:
        return self._path.with_name(f"{RESERVE_FILE_NAME}.{offset // _BYTES_PER_INODE}")

    def allocate_space(self) -> None:
        """Extend the file to RESERVE_BYTES, or raise OSError."""
        if self._get_size() < RESERVE_BYTES:
            with self._lock, open(os.open(self._path, os.O_RDWR | os.O_CREAT, 0o600), "r+b") as file:
                for offset in range(0, RESERVE_BYTES, _BYTES_PER_INODE)[self._get_size() // _BYTES_PER_INODE :]:
                    self._get_inode_path(offset).touch(0o600)
                    try:
                        os.posix_fallocate(file.fileno(), offset, _BYTES_PER_INODE)
                    except OSError:
                        for start in range(offset, offset + _BYTES_PER_INODE, _BLOCK_BYTES):
                            os.posix_fallocate(file.fileno(), start, _BLOCK_BYTES)

    def reclaim_space(self) -> None:
        """Take back what is free now, before another program on a full disk does."""
        with suppress(OSError):
            self.allocate_space()

    def run_write(self, write: Callable[[], None], byte_count: int, usable_fraction: float) -> None:
        """Call `write`, which needs `byte_count` bytes. At least 1 - `usable_fraction` of the reserve remains."""
        if not usable_fraction:
            self.allocate_space()
        try:
            write()
            return
        except OSError as error:
            if not (is_disk_full(error) and usable_fraction):
                raise
        with self._lock:  # `allocate_space` must not take the released space back.
            while True:  # Another writer may take it.
                try:
                    write()
                    break
                except OSError as error:
                    size = self._get_size() - byte_count - _OVERHEAD_BYTES
                    if not is_disk_full(error) or size < (1 - usable_fraction) * RESERVE_BYTES:
                        raise
                os.truncate(self._path, size)
                for offset in range(size, RESERVE_BYTES, _BYTES_PER_INODE):
                    self._get_inode_path(offset).unlink(missing_ok=True)
        self.reclaim_space()
