"""Keeps a process from writing below the mount point of an absent volume, which would later hide the files."""

import logging
import os
import re
from contextlib import suppress
from pathlib import Path

from coded_kmeans.errors import CodedKMeansError
from coded_kmeans.storage.files import write_private_file

logger = logging.getLogger(__name__)


def _parse_mount_path(field: bytes) -> Path:
    return Path(os.fsdecode(re.sub(rb"\\([0-7]{3})", lambda match: bytes([int(match[1], 8)]), field)))


def _read_mounts() -> dict[bytes, tuple[bytes, Path, Path]]:
    """Return by mount id the parent's id, the mounted directory within its file system, and the mount point."""
    try:
        rows = [line.split(b" ") for line in Path("/proc/self/mountinfo").read_bytes().split(b"\n") if line]
    except OSError:  # The system is not Linux.
        return {}
    return {row[0]: (row[1], _parse_mount_path(row[3]), _parse_mount_path(row[4])) for row in rows}


def is_file_system_root(directory: Path) -> bool:
    """Return whether a whole file system is mounted at `directory`, and not only one of its directories."""
    sources = {mount_point: source for _, source, mount_point in _read_mounts().values()}
    return sources.get(directory.resolve()) == Path("/")


def _list_bind_mount_points() -> set[Path]:
    """`Path.is_mount` misses a bind mount within one file system.

    A directory that is bound onto itself, as in a systemd sandbox, hides no file, so the result omits it.
    """
    mounts, mount_points = _read_mounts(), set()
    for parent_id, source, mount_point in mounts.values():
        if parent_id in mounts:
            _, parent_source, parent_mount_point = mounts[parent_id]
            if source != parent_source.joinpath(*mount_point.parts[len(parent_mount_point.parts) :]):
                mount_points.add(mount_point)
    return mount_points


def find_mount_point(directory: Path) -> Path:
    directory, bind_mount_points = directory.resolve(), _list_bind_mount_points()
    return next(path for path in (directory, *directory.parents) if path in bind_mount_points or path.is_mount())


def list_sharing_workers(directory: Path) -> set[int]:
    """Return the indexes of the directories `workers/INDEX` or `workers/INDEX/data` on the device of `directory`."""
    worker_directory, indexes = directory.parent if directory.name == "data" else directory, set[int]()
    if worker_directory.parent.name != "workers":
        return indexes
    device, suffix = directory.stat().st_dev, directory.relative_to(worker_directory)
    mount_points = {mount_point for _, _, mount_point in _read_mounts().values()}
    for sibling in worker_directory.parent.resolve().glob("*"):
        paths = dict.fromkeys([sibling, sibling / suffix])
        with suppress(OSError):  # Its directory is absent.
            # A mount point or a link may lead to a hung volume.
            is_accessible = not any(path in mount_points or path.is_symlink() for path in paths)
            if sibling.name.isdecimal() and is_accessible and (sibling / suffix).stat().st_dev == device:
                indexes.add(int(sibling.name))
    return indexes


def is_volume_absent(directory: Path, mount_point: Path) -> bool:
    """Return whether `directory`, whose volume was at `mount_point`, now leads to the file system below that."""
    return directory.resolve().is_relative_to(mount_point) and find_mount_point(directory) in mount_point.parents


def read_mount_point(state_path: Path) -> Path:
    """Return the mount point that `check_mount_point` has saved."""
    return Path(os.fsdecode(state_path.read_bytes())) if state_path.exists() else Path("/")


def format_worker_state_name(worker_index: int) -> str:
    """Return the name of a worker's `state_path`, which is beside its `config.toml`."""
    return f"worker-{worker_index}.mount-point"


def check_mount_point(directory: Path, state_path: Path, should_save: bool = True) -> None:
    """Refuse `directory` if the volume that `state_path` names is absent. Otherwise save its mount point there."""
    previous = read_mount_point(state_path)
    if is_volume_absent(directory, previous):
        raise CodedKMeansError(
            f"the volume of data directory {directory} is not mounted at {previous}; "
            f"mount it, or delete {state_path} to start without it"
        )
    if should_save and (current := find_mount_point(directory)) != previous:
        try:
            write_private_file(state_path, os.fsencode(current))
        except OSError as error:
            logger.warning("cannot save the mount point of the data directory in %s: %s", state_path, error.strerror)
