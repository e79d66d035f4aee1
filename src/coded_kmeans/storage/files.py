"""Atomic and durable writes. Every file and directory that a later start needs is written through this module."""

import os
import secrets
from collections.abc import Iterator
from contextlib import contextmanager, suppress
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


def write_file(path: Path, content: bytes, template: Path | None = None) -> None:
    """Replace `path` atomically and durably. It gets the owner and mode of `template`, by default the replaced file."""
    _replace_file(path, content, 0o666, template or path, 0o666)


def write_private_file(path: Path, content: bytes, template: Path | None = None) -> None:
    """As `write_file`, with the mode 0600. Only a `template` can give its group access."""
    _replace_file(path, content, 0o600, template or path, 0o660 if template else 0o600)


def write_public_file(path: Path, content: bytes) -> None:
    """As `write_file`, with the owner of its directory, and the mode 0644 whatever the umask."""
    with open_atomic_file(path) as file:
        file.write(content)
        _copy_owner(path.parent, file.fileno())
        with suppress(OSError):  # The file system may have no modes.
            os.fchmod(file.fileno(), 0o644)
    sync_directory(path.parent)


def _replace_file(path: Path, content: bytes, mode: int, template: Path, permitted_bits: int) -> None:
    with open_atomic_file(path, mode) as file:
        file.write(content)
        with suppress(OSError):  # `template` may be missing, and only root can give a file to another user.
            status = template.stat()
            os.fchown(file.fileno(), status.st_uid, status.st_gid)
            os.fchmod(file.fileno(), status.st_mode & permitted_bits)
    sync_directory(path.parent)


def append_file(path: Path, content: bytes) -> None:
    with path.open("ab") as file:
        file.write(content)
        file.flush()
        os.fsync(file.fileno())
    sync_directory(path.parent)


def rename_path(source: Path, target: Path) -> None:
    """Replace `target` durably by `source`, which is in the same directory."""
    source.replace(target)
    sync_directory(target.parent)


def create_directory(path: Path, mode: int = 0o777, exist_ok: bool = True) -> None:
    """Create `path` and its missing parents durably. Only `path` gets `mode`."""
    missing_paths = [each for each in (path, *path.parents) if not each.exists()]
    path.mkdir(mode, parents=True, exist_ok=exist_ok)
    for each in missing_paths:
        sync_directory(each.parent)


def create_missing_path(path: Path, is_directory: bool = False) -> None:
    """Create an empty file or a private directory, with the owner of its parent."""
    with suppress(FileExistsError):
        if is_directory:
            create_directory(path, 0o700, exist_ok=False)
        else:
            path.touch(mode=0o644, exist_ok=False)
        _copy_owner(path.parent, path)


def _copy_owner(source: Path, target: Path | int) -> None:
    """A command that runs as root must leave nothing that the service's user cannot open."""
    if os.geteuid() == 0:
        with suppress(OSError):  # `source` may be missing, and the file system may have no owners.
            status = source.stat()
            os.chown(target, status.st_uid, status.st_gid, follow_symlinks=isinstance(target, int))


def sync_directory(directory: Path) -> None:
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
