"""Atomic replacement of files, and durability of directory entries."""

import os
import secrets
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import BinaryIO


@contextmanager
def open_atomic_file(path: Path, mode: int = 0o666) -> Iterator[BinaryIO]:
    """Open a temporary file with the permissions `mode`, less the umask. It replaces `path` if the block succeeds."""
    temporary_path = path.with_name(f".{secrets.token_hex(8)}.tmp")
    try:
        with create_synced_file(temporary_path, mode) as file:
            yield file
        temporary_path.replace(path)
    finally:
        temporary_path.unlink(missing_ok=True)


@contextmanager
def create_synced_file(path: Path, mode: int = 0o666) -> Iterator[BinaryIO]:
    """Create `path`, which must not exist. Its content is durable if the block succeeds."""
    with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode), "wb") as file:
        yield file
        file.flush()
        os.fsync(file.fileno())


def write_private_file(path: Path, content: bytes) -> None:
    """Replace `path` atomically and durably, with mode 0600."""
    with open_atomic_file(path, 0o600) as file:
        file.write(content)
    sync_directory(path.parent)


def sync_directory(directory: Path) -> None:
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
