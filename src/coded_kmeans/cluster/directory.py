"""The layouts of a new cluster, on one machine or on the hosts of an inventory, and the names of its clients."""

import functools
import re
from collections import Counter
from collections.abc import Collection, Sequence
from dataclasses import replace
from pathlib import Path
from typing import Literal, Unpack

import psutil

from coded_kmeans.api.config import (
    DEFAULT_MEMORY_BUDGET_BYTES,
    ClusterConfig,
    Profile,
    load_config,
    normalize_operator,
)
from coded_kmeans.api.job_references import IDENTIFIER_PATTERN, IDENTIFIER_RULE
from coded_kmeans.api.messages import Groups
from coded_kmeans.cluster.addresses import allocate_addresses
from coded_kmeans.cluster.assignment import assign_workers
from coded_kmeans.cluster.directory_writer import (
    Endpoint,
    Layout,
    StorageOptions,
    check_minimum,
    get_addresses,
    write_cluster,
    write_profile,
)
from coded_kmeans.cluster.inventory import (
    COORDINATOR_PORT_OFFSET,
    ETCD_CLIENT_PORT_OFFSET,
    ETCD_MEMBER_COUNT,
    ETCD_PEER_PORT_OFFSET,
    Host,
    Inventory,
)
from coded_kmeans.coding.group import POINT_COUNT, SURPLUS_COUNT, GroupParameters, choose_groups
from coded_kmeans.errors import InvalidInputError
from coded_kmeans.net.addresses import format_address
from coded_kmeans.net.interface import Identity, Role

_RESERVED_ROLES: dict[str, Role] = {"admin": "admin", "monitor": "monitor"}
_WORKER_MEMORY_FRACTION = 0.6


def initialize_cluster(
    directory: Path,
    *,
    worker_count: int,
    privacy_threshold: int,
    fault_threshold: int,
    holders: Sequence[str],
    group_size: int | None = None,
    coordinator_count: int | None = None,
    metadata: Literal["sqlite", "etcd"] = "sqlite",
    **storage: Unpack[StorageOptions],
) -> ClusterConfig:
    """Write the configuration and keys of a cluster on loopback addresses into the new or empty `directory`."""
    group, group_count = choose_groups(worker_count, privacy_threshold, fault_threshold, group_size)
    if metadata not in ("sqlite", "etcd"):
        raise InvalidInputError(f"metadata must be 'sqlite' or 'etcd', got {metadata!r}")
    if coordinator_count is None:
        coordinator_count = 2 if metadata == "etcd" else 1
    check_minimum("coordinator_count", coordinator_count, 1)
    _check_holders(holders)
    memory_bytes = int(_WORKER_MEMORY_FRACTION * psutil.virtual_memory().total)

    member_count = ETCD_MEMBER_COUNT if metadata == "etcd" else 0
    addresses = allocate_addresses(worker_count + coordinator_count + 2 * member_count)
    endpoints = (Endpoint(directory, address, address) for address in addresses)
    workers, coordinators, members, peers = (
        [next(endpoints) for _ in range(count)]
        for count in (worker_count, coordinator_count, member_count, member_count)
    )
    layout = Layout(
        workers,
        coordinators,
        members,
        get_addresses(peers),
        public_directory=Path(".."),
        default_memory_budget_bytes=min(DEFAULT_MEMORY_BUDGET_BYTES, memory_bytes // worker_count),
    )
    return write_cluster(directory, layout, group, group_count, holders, storage)


def create_host_endpoint(directory: Path, host: Host, port_offset: int) -> Endpoint:
    port = host.base_port + port_offset
    data_root = Path(host.data_directory) if host.data_directory else None
    bundle = directory / "hosts" / host.address
    monitoring_address = None
    if host.monitoring_port and port_offset >= COORDINATOR_PORT_OFFSET:
        monitoring_port = host.monitoring_port + port_offset - COORDINATOR_PORT_OFFSET
        monitoring_address = format_address(host.listen_host, monitoring_port)
    address, listen_address = format_address(host.address, port), format_address(host.listen_host, port)
    return Endpoint(bundle, address, listen_address, data_root, monitoring_address)


def initialize_bundles(
    directory: Path,
    inventory: Inventory,
    *,
    privacy_threshold: int,
    fault_threshold: int | None,
    holders: Sequence[str],
    group_size: int | None = None,
    has_keys: bool = True,
    **storage: Unpack[StorageOptions],
) -> ClusterConfig:
    """Write the profiles, and one bundle for each host of `inventory`, into the new or empty `directory`."""
    assignment = assign_workers(inventory, privacy_threshold, fault_threshold, group_size)
    _check_holders(holders)

    create_endpoint = functools.partial(create_host_endpoint, directory)
    layout = Layout(
        workers=[create_endpoint(host, port_offset) for host, port_offset in assignment.workers],
        coordinators=[create_endpoint(host, COORDINATOR_PORT_OFFSET) for host in inventory.coordinator_hosts],
        members=[create_endpoint(host, ETCD_CLIENT_PORT_OFFSET) for host in inventory.etcd_hosts],
        peer_addresses=get_addresses([create_endpoint(host, ETCD_PEER_PORT_OFFSET) for host in inventory.etcd_hosts]),
        public_directory=Path("cluster"),
        default_memory_budget_bytes=DEFAULT_MEMORY_BUDGET_BYTES // max(host.workers for host in inventory.hosts),
        default_memory_fraction=_WORKER_MEMORY_FRACTION,
        worker_operators=tuple(host.operator_name for host, _ in assignment.workers),
        sites=inventory.list_sites(),
        has_keys=has_keys,
    )
    return write_cluster(directory, layout, assignment.group, len(assignment.groups), holders, storage)


def add_holder_profile(directory: Path, name: str) -> Path:
    """Write a profile without a key. A removed holder keeps its profile, so its name is not used again."""
    profile_directory = directory / "profiles"
    public_directory = load_config(profile_directory / "admin.toml", Profile).cluster.parent
    _check_holders([*(path.stem for path in profile_directory.glob("*.toml") if path.stem != "admin"), name])
    write_profile(
        profile_directory, public_directory.relative_to(profile_directory.absolute()), None, Identity("holder", name)
    )
    return profile_directory / f"{name}.toml"


def describe_missing_checks(cluster: ClusterConfig) -> str | None:
    """Return a warning if the groups have no room for SURPLUS_COUNT surplus answers, with the size that would."""
    group = GroupParameters(cluster.group_size, cluster.privacy_threshold, cluster.fault_threshold).add_surplus()
    if group.surplus_count == SURPLUS_COUNT:
        return None
    larger_groups = (replace(group, size=size).add_surplus() for size in range(group.size, POINT_COUNT))
    size = next((each.size for each in larger_groups if each.surplus_count == SURPLUS_COUNT and each.is_valid), None)
    advice = f"use groups of at least {size} workers" if size else "lower the thresholds"
    return (
        f"groups of {group.size} workers have room for {group.surplus_count} of the {SURPLUS_COUNT} surplus answers "
        f"that locate a faulty worker, and without any they compute everything twice; for both, {advice}"
    )


def describe_unusable_spares(cluster: ClusterConfig, groups: Groups, spares: Collection[int]) -> str | None:
    """Return a warning if there are `spares`, but their operators all have T members in one of the `groups`."""
    operators = list(map(normalize_operator, cluster.worker_operators))
    for group_index, members in enumerate(groups) if operators and spares else ():
        counts = Counter(operators[index] for index in members)
        if all(counts[operators[index]] >= cluster.privacy_threshold for index in spares):
            return (
                f"no spare can replace a worker of group {group_index}, because the operator of each already has T = "
                f"{cluster.privacy_threshold} members there; add spares of another operator"
            )
    return None


def get_client_identity(name: str) -> Identity:
    return Identity(_RESERVED_ROLES.get(name, "holder"), name)


def _check_holders(holders: Sequence[str]) -> None:
    """Names are compared without case because they become file names."""
    if not holders:
        raise InvalidInputError("holders must contain at least one name")
    used_names = set()
    for holder in holders:
        if not re.fullmatch(IDENTIFIER_PATTERN, holder):
            raise InvalidInputError(f"holder name {holder!r} must be {IDENTIFIER_RULE}")
        if holder.lower() in _RESERVED_ROLES:
            raise InvalidInputError(f"holder name {holder!r} is reserved")
        if holder.lower() in used_names:
            raise InvalidInputError(f"holder name {holder!r} is a duplicate")
        used_names.add(holder.lower())
