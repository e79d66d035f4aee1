"""The cores and the memory that this process may use."""

import contextlib
import math
import os
from collections.abc import Iterator
from pathlib import Path

import psutil

MEMBERSHIP_PATH, CGROUP_ROOT = Path("/proc/self/cgroup"), Path("/sys/fs/cgroup")


def _iterate_limits(controller: str, *file_names: str) -> Iterator[list[int]]:
    """Yield the integers in `file_names`, for this process's cgroup and each ancestor that sets a limit there.

    `controller` is empty for cgroup v2. An absent limit is `max` in that version, and -1 or about 2**63 in version 1.
    """
    for line in MEMBERSHIP_PATH.read_text().splitlines() if MEMBERSHIP_PATH.exists() else ():
        _, controllers, name = line.split(":", 2)
        if controller in controllers.split(","):
            group = Path(name.lstrip("/"))
            for directory in (CGROUP_ROOT / controller / each for each in (group, *group.parents)):
                with contextlib.suppress(OSError, ValueError):
                    values = [int(word) for each in file_names for word in (directory / each).read_text().split()]
                    if values[0] > 0:
                        yield values


def count_usable_cores() -> float:
    """Return the lower of the CPU affinity and the cgroup quota."""
    quotas = *_iterate_limits("", "cpu.max"), *_iterate_limits("cpu", "cpu.cfs_quota_us", "cpu.cfs_period_us")
    return min(len(os.sched_getaffinity(0)), min((quota / period for quota, period in quotas), default=math.inf))


def count_usable_memory_bytes() -> int:
    """Return the lower of the host's memory and the cgroup limit."""
    files = ("", "memory.max"), ("", "memory.high"), ("memory", "memory.limit_in_bytes")
    limits = [limit for each in files for [limit] in _iterate_limits(*each)]
    return min([int(psutil.virtual_memory().total), *limits])
