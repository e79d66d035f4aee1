"""The inventory of a cluster on separate hosts, and the assignment of worker indexes to them."""

import ipaddress
import re
from collections import Counter
from collections.abc import Sequence
from pathlib import PurePosixPath
from typing import Annotated

import msgspec

from coded_kmeans.api.config import Config, normalize_operator
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.errors import InvalidInputError

DEFAULT_BASE_PORT = 7400
ETCD_CLIENT_PORT_OFFSET, ETCD_PEER_PORT_OFFSET, COORDINATOR_PORT_OFFSET, WORKER_PORT_OFFSET = range(4)

_HOST_PATTERN = re.compile(r"[A-Za-z0-9]([A-Za-z0-9.-]{0,251}[A-Za-z0-9])?")


class Host(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    address: str
    """The DNS name or IPv4 address at which other hosts and clients reach this host."""
    operator: str = ""
    """The organization that controls this host. A host with workers needs one, unless it is the only host."""
    workers: Annotated[int, msgspec.Meta(ge=0)] = 1
    coordinator: bool = False
    etcd: bool = False
    base_port: Annotated[int, msgspec.Meta(ge=1)] = DEFAULT_BASE_PORT
    listen_address: str = "0.0.0.0"
    data_directory: str | None = None
    monitoring_port: Annotated[int, msgspec.Meta(ge=1)] | None = None
    """The coordinator's. Those of the workers follow it."""

    def __post_init__(self) -> None:
        """msgspec reports a ValueError with the host's index in the inventory."""
        if not _HOST_PATTERN.fullmatch(self.address):
            raise ValueError(f"address must be a DNS name or an IPv4 address without a port, got {self.address!r}")
        try:
            ipaddress.IPv4Address(self.listen_address)
        except ValueError:
            raise ValueError(f"listen_address must be an IPv4 address, got {self.listen_address!r}") from None
        if self.data_directory is not None and not PurePosixPath(self.data_directory).is_absolute():
            raise ValueError(f"data_directory must be an absolute path, got {self.data_directory!r}")
        if self.base_port + WORKER_PORT_OFFSET + self.workers > 2**16:
            raise ValueError(f"base_port {self.base_port} with {self.workers} workers needs ports above 65535")
        if self.monitoring_port is not None:
            last_port, last_service_port = (
                self.monitoring_port + self.workers,
                self.base_port + COORDINATOR_PORT_OFFSET + self.workers,
            )
            if last_port >= 2**16 or (self.monitoring_port <= last_service_port and self.base_port <= last_port):
                raise ValueError(
                    f"monitoring ports {self.monitoring_port} to {last_port} must be below 65536 "
                    f"and outside ports {self.base_port} to {last_service_port}"
                )
        if not (self.workers or self.coordinator or self.etcd):
            raise ValueError(f"host {self.address} has no worker, coordinator or etcd member")

    @property
    def operator_name(self) -> str:
        return normalize_operator(self.operator) or self.address


class Inventory(Config, frozen=True, kw_only=True):
    hosts: tuple[Host, ...]

    def __post_init__(self) -> None:
        for address, count in Counter(host.address.lower() for host in self.hosts).items():
            if count > 1:
                raise ValueError(f"address {address} is listed {count} times")
        unnamed_addresses = [host.address for host in self.hosts if host.workers and not host.operator.strip()]
        if unnamed_addresses and len(self.hosts) > 1:
            raise ValueError(
                f"operator is missing for {len(unnamed_addresses)} of the hosts with workers, first for "
                f"{unnamed_addresses[0]}: name the organization that controls each, so that none gets more workers "
                "of a group than the privacy threshold"
            )
        coordinator_count = sum(host.coordinator for host in self.hosts)
        if coordinator_count == 0:
            raise ValueError("at least one host must have coordinator = true")
        if coordinator_count > 1 and not any(host.etcd for host in self.hosts):
            raise ValueError(f"{coordinator_count} coordinators need hosts with etcd = true: SQLite serves one host")


def assign_worker_indexes(hosts: Sequence[Host], group: GroupParameters, group_count: int) -> list[tuple[Host, int]]:
    """Return the host and the port offset of each worker index. An operator's counts per group differ by at most 1.

    The spares are taken from the operators with the most workers, and then from hosts with a coordinator or etcd.
    """
    ranked_workers = []
    worker_counts: Counter[str] = Counter()
    for host in sorted(hosts, key=lambda host: host.coordinator or host.etcd):
        for local_index in range(host.workers):
            worker_counts[host.operator_name] += 1
            ranked_workers.append((worker_counts[host.operator_name], (host, WORKER_PORT_OFFSET + local_index)))
    workers = [worker for _, worker in sorted(ranked_workers, key=lambda ranked_worker: ranked_worker[0])]
    member_count = group.size * group_count
    host_indexes = {host.address: index for index, host in enumerate(hosts)}
    operator_indexes = {host.operator_name: index for index, host in enumerate(hosts)}
    members = sorted(
        workers[:member_count],
        key=lambda worker: (operator_indexes[worker[0].operator_name], host_indexes[worker[0].address]),
    )
    groups = [members[group_index::group_count] for group_index in range(group_count)]
    for group_index, group_members in enumerate(groups):
        [(operator, count)] = Counter(host.operator_name for host, _ in group_members).most_common(1)
        if count > group.privacy_threshold:
            raise InvalidInputError(
                f"operator {operator!r} would have {count} of the {group.size} workers of group {group_index}, more "
                f"than the privacy threshold {group.privacy_threshold}; add operators or raise the privacy threshold"
            )
    return [worker for group_members in groups for worker in group_members] + workers[member_count:]
