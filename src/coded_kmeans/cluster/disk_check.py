"""Inspects the data directories of a host, for `cluster check`. It changes no file of a running process."""

import contextlib
import os
import shutil
import tempfile
from collections import defaultdict
from collections.abc import Iterable, Mapping
from pathlib import Path

import msgspec

from coded_kmeans.api.config import WorkerConfig
from coded_kmeans.api.control import RESERVED_DISK_BYTES
from coded_kmeans.api.objects import is_mask_name
from coded_kmeans.api.records import CLUSTER_SCOPE, decode_record, list_revocation_ids
from coded_kmeans.cluster.link_check import Finding
from coded_kmeans.coordinator.state.catalog import Placement
from coded_kmeans.errors import CodedKMeansError
from coded_kmeans.storage.mounts import check_mount_point
from coded_kmeans.storage.objects import compute_host_margin, peek_object
from coded_kmeans.storage.reserve import RESERVE_BYTES

MINIMUM_FREE_BYTES = RESERVED_DISK_BYTES + RESERVE_BYTES
"""For each process, beside the file system's margin. A worker with less accepts no upload."""


def _find_existing_directory(directory: Path) -> Path:
    """A process creates its data directory at its first start."""
    return next(path for path in (directory, *directory.parents) if path.exists())


def _count_mask_bytes(directory: Path) -> int:
    byte_count = 0
    for path in directory.glob("*/*"):
        with contextlib.suppress(FileNotFoundError):  # A batch has used it meanwhile.
            byte_count += path.stat().st_size if is_mask_name(f"{path.parent.name}/{path.name}") else 0
    return byte_count


def _probe_directory(directory: Path, mount_state_path: Path) -> int:
    """Return the device of `directory`, or raise unless a file can be written there."""
    check_mount_point(directory, mount_state_path, should_save=False)
    with tempfile.TemporaryFile(dir=_find_existing_directory(directory), buffering=0) as file:
        file.write(b"probe")
        os.fsync(file.fileno())
        return os.fstat(file.fileno()).st_dev


def check_disks(directories: Mapping[Path, Path], worker_directories: set[Path], worker_bytes: int) -> list[Finding]:
    """`directories` has the mount point file of each data directory. Each worker's needs `worker_bytes` of free space.

    The processes of one file system divide it. Masks count as free, because they yield.
    """
    findings, directories_by_device = [], defaultdict(list)
    for directory, mount_state_path in directories.items():
        try:
            directories_by_device[_probe_directory(directory, mount_state_path)].append(directory)
        except CodedKMeansError as error:
            findings.append(Finding("disk", str(directory), str(error)))
        except OSError as error:
            findings.append(Finding("disk", str(directory), f"this user cannot write there: {error.strerror}"))
    for members in directories_by_device.values():
        workers = worker_directories.intersection(members)
        usage = shutil.disk_usage(_find_existing_directory(members[0]))
        free_bytes, problem = usage.free + sum(map(_count_mask_bytes, workers)), None
        required_bytes = len(members) * MINIMUM_FREE_BYTES + len(workers) * worker_bytes
        required_bytes += compute_host_margin(usage.total)
        if free_bytes < required_bytes:
            problem = (
                f"its file system has {free_bytes >> 20} MiB free, and the {len(members)} data directories on it need "
                f"{required_bytes >> 20} MiB"
            )
        findings += [Finding("disk", str(directory), problem) for directory in members]
    return findings


def read_revocation_ids(workers: Iterable[WorkerConfig]) -> set[str]:
    paths = (path for config in workers for path in (config.data_directory / CLUSTER_SCOPE).glob("revocation-*"))
    return set(list_revocation_ids(f"{CLUSTER_SCOPE}/{path.name}" for path in paths))


def read_replaced_workers(workers: Iterable[WorkerConfig]) -> set[int]:
    """Return the indexes that any placement record of these workers lists. A replacement is permanent."""
    indexes: set[int] = set()
    for config in workers:
        for path in (config.data_directory / CLUSTER_SCOPE).glob("placement-*"):
            with contextlib.suppress(CodedKMeansError, msgspec.DecodeError):
                if data := peek_object(config.data_directory, f"{CLUSTER_SCOPE}/{path.name}"):
                    indexes.update(index for _, index in decode_record(data, Placement).former_members)
    return indexes
