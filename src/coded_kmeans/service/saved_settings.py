"""Refuses a start at which a copy of the bundle may have undone a host's edit of `config.toml`, at the cost of data.

No bundle has the file with the settings of the previous start, so a copy leaves it.
"""

import contextlib
import logging
from pathlib import Path

import msgspec

from coded_kmeans.api.config import ClusterConfig, CoordinatorConfig, WorkerConfig
from coded_kmeans.api.configuration import ConfigurationError
from coded_kmeans.storage.files import write_file
from coded_kmeans.storage.mounts import format_worker_state_name, is_volume_absent, read_mount_point

SETTINGS_SUFFIX = ".settings-v1"

logger = logging.getLogger(__name__)


class _Settings(msgspec.Struct, frozen=True):
    data_directory: str
    """Relative if it is inside the process's directory, which may be moved or copied."""
    retention_seconds: int | None


def _describe_shares(directory: Path, mount_state_path: Path) -> str | None:
    """Return None only if `directory` is known to have no share."""
    try:
        if is_volume_absent(directory, mount_point := read_mount_point(mount_state_path)):
            return f"may have shares, and its volume is not mounted at {mount_point}"
        return "still has shares" if any(any(each.glob("*")) for each in directory.iterdir()) else None
    except FileNotFoundError:
        return None
    except OSError as error:
        return f"may have shares, and cannot be listed ({error.strerror})"


def _describe_loss(config_path: Path, config: WorkerConfig | CoordinatorConfig, previous: _Settings) -> str | None:
    if isinstance(config, WorkerConfig):
        directory = config_path.absolute().parent / previous.data_directory
        is_changed = directory.resolve() != config.data_directory.resolve()
        state_path = config_path.with_name(format_worker_state_name(config.index))
        if is_changed and (shares := _describe_shares(directory, state_path)):
            return f"data_directory is {config.data_directory}, but {directory} of the previous start {shares}"
        return None
    seconds, previous_seconds = config.retention_seconds, previous.retention_seconds
    if seconds is not None and (previous_seconds is None or seconds < previous_seconds):
        previous_value = "unlimited" if previous_seconds is None else previous_seconds
        return f"retention_seconds is {seconds}, which deletes jobs, but was {previous_value} at the previous start"
    return None


def check_saved_settings(config_path: Path, config: WorkerConfig | CoordinatorConfig, cluster: ClusterConfig) -> None:
    """Raise ConfigurationError if `config` abandons shares or shortens the retention. Otherwise save its settings."""
    if not cluster.worker_operators:  # A cluster on one machine has no bundles.
        return
    path, previous = config_path.with_suffix(SETTINGS_SUFFIX), None
    with contextlib.suppress(FileNotFoundError, msgspec.DecodeError):
        previous = msgspec.json.decode(path.read_bytes(), type=_Settings)
    if previous and (loss := _describe_loss(config_path, config, previous)):
        raise ConfigurationError(
            f"{config_path}: {loss}; if a copy of the bundle has undone an edit, repeat the edit, "
            f"or else delete {path} to accept the new value"
        )
    directory, process_directory = config.data_directory, config_path.absolute().parent
    if directory.is_relative_to(process_directory):
        directory = directory.relative_to(process_directory)
    settings = _Settings(str(directory), config.retention_seconds if isinstance(config, CoordinatorConfig) else None)
    try:
        if settings != previous:
            write_file(path, msgspec.json.encode(settings), template=config_path)
    except OSError as error:
        logger.warning("cannot save the settings in %s: %s", path, error.strerror)
