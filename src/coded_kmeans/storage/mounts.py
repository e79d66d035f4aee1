"""Keeps a process from writing below the mount point of an absent volume, which would later hide the files."""

import logging
import os
from pathlib import Path

from coded_kmeans.errors import CodedKMeansError
from coded_kmeans.storage.files import write_private_file

logger = logging.getLogger(__name__)


def find_mount_point(directory: Path) -> Path:
    directory = directory.resolve()
    return next(path for path in (directory, *directory.parents) if path.is_mount())


def is_volume_absent(directory: Path, mount_point: Path) -> bool:
    """Return whether `directory`, whose volume was at `mount_point`, now leads to the file system below that."""
    return directory.resolve().is_relative_to(mount_point) and find_mount_point(directory) in mount_point.parents


def check_mount_point(directory: Path, state_path: Path) -> None:
    """Refuse `directory` if the volume that `state_path` names is absent. Otherwise save its mount point there."""
    previous = Path(os.fsdecode(state_path.read_bytes())) if state_path.exists() else Path("/")
    if is_volume_absent(directory, previous):
        raise CodedKMeansError(
            f"the volume of data directory {directory} is not mounted at {previous}; "
            f"mount it, or delete {state_path} to start without it"
        )
    if (current := find_mount_point(directory)) != previous:
        try:
            write_private_file(state_path, os.fsencode(current))
        except OSError as error:
            logger.warning("cannot save the mount point of the data directory in %s: %s", state_path, error.strerror)
