"""Creates a cluster directory. Paths inside it are relative, so it can be moved or copied to other machines.

cluster.toml, ca.crt, ca.key         public parameters and the cluster's CA
etcd-ca.crt, etcd-ca.key             etcd's separate CA
profiles/NAME.{toml,crt,key}         the administrator and each holder
{workers,coordinators,metadata}/I/   config.toml, identity.{crt,key}, process.{log,pid}, data/
metadata/sqlite/                     without etcd: the data directory that all coordinators share

With an inventory, cluster.toml and the process directories are in one bundle per host, hosts/ADDRESS/, and
profiles/cluster/ has the public files that the profiles refer to. profiles/monitoring/ has the monitor's profile.
"""

import re
import secrets
import shutil
from collections.abc import Sequence
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any, Literal

import msgspec
import psutil

from coded_kmeans.api.config import (
    DEFAULT_MEMORY_BUDGET_BYTES,
    ClusterConfig,
    Config,
    CoordinatorConfig,
    Profile,
    WorkerConfig,
    load_config,
)
from coded_kmeans.api.requests import IDENTIFIER_PATTERN, IDENTIFIER_RULE
from coded_kmeans.cluster.addresses import allocate_addresses, list_certificate_hosts
from coded_kmeans.cluster.certificates import CertificateAuthority
from coded_kmeans.cluster.etcd import MemberConfig
from coded_kmeans.cluster.inventory import (
    COORDINATOR_PORT_OFFSET,
    ETCD_CLIENT_PORT_OFFSET,
    ETCD_PEER_PORT_OFFSET,
    Host,
    Inventory,
    assign_worker_indexes,
)
from coded_kmeans.coding.group import POINT_COUNT, SURPLUS_COUNT, GroupParameters, choose_groups
from coded_kmeans.errors import InvalidInputError
from coded_kmeans.net.interface import Identity, Role

ETCD_MEMBER_COUNT = 3

_RESERVED_ROLES: dict[str, Role] = {"admin": "admin", "monitor": "monitor"}
_WORKER_MEMORY_FRACTION = 0.6
_ROOT = Path("../..")
"""The cluster directory or bundle, relative to a process directory."""


@dataclass(frozen=True)
class _Endpoint:
    root: Path
    """The cluster directory or bundle that contains the process."""
    address: str
    listen_address: str
    data_root: Path | None = None
    monitoring_address: str | None = None


@dataclass(frozen=True)
class _Layout:
    workers: Sequence[_Endpoint]
    coordinators: Sequence[_Endpoint]
    members: Sequence[_Endpoint]
    peer_addresses: tuple[str, ...]
    public_directory: Path
    """Holds the cluster.toml and ca.crt of the profiles. Relative to the profile directory."""
    worker_operators: tuple[str, ...] = ()
    has_keys: bool = True
    """If false, only the administrator and the monitor get a key, and the others use signing requests."""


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
    worker_memory_budget_bytes: int | None = None,
    retention_seconds: int | None = None,
    mask_storage_bytes: int | None = None,
    compact_masks: bool = False,
) -> ClusterConfig:
    """Write the configuration and keys of a cluster on loopback addresses into the new or empty `directory`."""
    group, group_count = choose_groups(worker_count, privacy_threshold, fault_threshold, group_size)
    if metadata not in ("sqlite", "etcd"):
        raise InvalidInputError(f"metadata must be 'sqlite' or 'etcd', got {metadata!r}")
    if coordinator_count is None:
        coordinator_count = 2 if metadata == "etcd" else 1
    _check_minimum("coordinator_count", coordinator_count, 1)
    if worker_memory_budget_bytes is None:
        memory_bytes = int(_WORKER_MEMORY_FRACTION * psutil.virtual_memory().total)
        worker_memory_budget_bytes = min(DEFAULT_MEMORY_BUDGET_BYTES, memory_bytes // worker_count)

    member_count = ETCD_MEMBER_COUNT if metadata == "etcd" else 0
    addresses = allocate_addresses(worker_count + coordinator_count + 2 * member_count)
    endpoints = (_Endpoint(directory, address, address) for address in addresses)
    workers, coordinators, members, peers = (
        [next(endpoints) for _ in range(count)]
        for count in (worker_count, coordinator_count, member_count, member_count)
    )
    layout = _Layout(workers, coordinators, members, _get_addresses(peers), public_directory=Path(".."))
    return _write_cluster(
        directory,
        layout,
        group,
        group_count,
        holders,
        worker_memory_budget_bytes,
        retention_seconds,
        mask_storage_bytes,
        compact_masks,
    )


def initialize_bundles(
    directory: Path,
    inventory: Inventory,
    *,
    privacy_threshold: int,
    fault_threshold: int,
    holders: Sequence[str],
    group_size: int | None = None,
    worker_memory_budget_bytes: int | None = None,
    retention_seconds: int | None = None,
    mask_storage_bytes: int | None = None,
    compact_masks: bool = False,
    has_keys: bool = True,
) -> ClusterConfig:
    """Write the profiles, and one bundle for each host of `inventory`, into the new or empty `directory`."""
    hosts = inventory.hosts
    worker_count = sum(host.workers for host in hosts)
    group, group_count = choose_groups(worker_count, privacy_threshold, fault_threshold, group_size)
    workers = assign_worker_indexes(hosts, group, group_count)
    if worker_memory_budget_bytes is None:
        worker_memory_budget_bytes = DEFAULT_MEMORY_BUDGET_BYTES // max(host.workers for host in hosts)

    def create_endpoint(host: Host, port_offset: int) -> _Endpoint:
        port = host.base_port + port_offset
        data_root = Path(host.data_directory) if host.data_directory else None
        bundle = directory / "hosts" / host.address
        monitoring_address = None
        if host.monitoring_port and port_offset >= COORDINATOR_PORT_OFFSET:
            monitoring_address = f"{host.listen_address}:{host.monitoring_port + port_offset - COORDINATOR_PORT_OFFSET}"
        return _Endpoint(
            bundle, f"{host.address}:{port}", f"{host.listen_address}:{port}", data_root, monitoring_address
        )

    layout = _Layout(
        workers=[create_endpoint(host, port_offset) for host, port_offset in workers],
        coordinators=[create_endpoint(host, COORDINATOR_PORT_OFFSET) for host in hosts if host.coordinator],
        members=[create_endpoint(host, ETCD_CLIENT_PORT_OFFSET) for host in hosts if host.etcd],
        peer_addresses=_get_addresses([create_endpoint(host, ETCD_PEER_PORT_OFFSET) for host in hosts if host.etcd]),
        public_directory=Path("cluster"),
        worker_operators=tuple(host.operator_name for host, _ in workers),
        has_keys=has_keys,
    )
    return _write_cluster(
        directory,
        layout,
        group,
        group_count,
        holders,
        worker_memory_budget_bytes,
        retention_seconds,
        mask_storage_bytes,
        compact_masks,
    )


def add_holder_profile(directory: Path, name: str) -> Path:
    """Write a profile without a key. A removed holder keeps its profile, so its name is not used again."""
    profile_directory = directory / "profiles"
    public_directory = load_config(profile_directory / "admin.toml", Profile).cluster.parent
    _check_holders([*(path.stem for path in profile_directory.glob("*.toml") if path.stem != "admin"), name])
    _write_profile(profile_directory, public_directory.relative_to(profile_directory.absolute()), None, name)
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
        f"that check every result, so a worker's wrong answer can go undetected; for full checks, {advice}"
    )


def get_client_identity(name: str) -> Identity:
    return Identity(_RESERVED_ROLES.get(name, "holder"), name)


def _write_cluster(
    directory: Path,
    layout: _Layout,
    group: GroupParameters,
    group_count: int,
    holders: Sequence[str],
    worker_memory_budget_bytes: int,
    retention_seconds: int | None,
    mask_storage_bytes: int | None,
    compact_masks: bool,
) -> ClusterConfig:
    _check_holders(holders)
    _check_minimum("worker_memory_budget_bytes", worker_memory_budget_bytes, 1)
    _check_minimum("retention_seconds", retention_seconds, 0)
    _check_minimum("mask_storage_bytes", mask_storage_bytes, 0)
    cluster = ClusterConfig(
        cluster_id=secrets.token_hex(8),
        privacy_threshold=group.privacy_threshold,
        fault_threshold=group.fault_threshold,
        group_size=group.size,
        group_count=group_count,
        worker_addresses=_get_addresses(layout.workers),
        coordinator_addresses=_get_addresses(layout.coordinators),
        worker_memory_budget_bytes=worker_memory_budget_bytes,
        worker_operators=layout.worker_operators,
        mask_storage_bytes=mask_storage_bytes,
        compact_masks=compact_masks,
    )

    _claim_directory(directory)
    authority = CertificateAuthority.create(cluster.cluster_id)
    authority.save(directory / "ca.crt", directory / "ca.key")
    issuer = authority if layout.has_keys else None
    _write_profile(directory / "profiles", layout.public_directory, authority, "admin")
    if any(endpoint.monitoring_address for endpoint in (*layout.workers, *layout.coordinators)):
        _write_profile(directory / "profiles" / "monitoring", ".." / layout.public_directory, authority, "monitor")
    for holder in holders:
        _write_profile(directory / "profiles", layout.public_directory, issuer, holder)
    for index, endpoint in enumerate(layout.workers):
        process_directory, fields = _create_process(endpoint, "workers", issuer, Identity("worker", str(index)))
        _write_config(process_directory / "config.toml", WorkerConfig(**fields))

    etcd_authority = _write_members(directory, cluster.cluster_id, layout) if layout.members else None
    for index, endpoint in enumerate(layout.coordinators):
        identity = Identity("coordinator", str(index))
        data_directory = Path("data") if etcd_authority else _ROOT / "metadata" / "sqlite"
        process_directory, fields = _create_process(endpoint, "coordinators", issuer, identity, data_directory)
        if etcd_authority:
            if layout.has_keys:
                etcd_authority.issue(identity, process_directory / "etcd.crt", process_directory / "etcd.key")
            _copy_file(directory / "etcd-ca.crt", endpoint.root)
            fields.update(
                etcd_endpoints=_get_addresses(layout.members),
                etcd_ca_certificate=_ROOT / "etcd-ca.crt",
                etcd_certificate=Path("etcd.crt"),
                etcd_private_key=Path("etcd.key"),
            )
        config = CoordinatorConfig(**fields, retention_seconds=retention_seconds)
        _write_config(process_directory / "config.toml", config)

    # Written last: a directory with a cluster.toml is complete.
    public_directory = directory / "profiles" / layout.public_directory
    public_directory.mkdir(exist_ok=True)
    _write_config(public_directory / "cluster.toml", cluster)
    for root in {public_directory, *(each.root for each in (*layout.workers, *layout.coordinators, *layout.members))}:
        _copy_file(directory / "ca.crt", root)
        _copy_file(public_directory / "cluster.toml", root)
    return cluster


def _get_addresses(endpoints: Sequence[_Endpoint]) -> tuple[str, ...]:
    return tuple(endpoint.address for endpoint in endpoints)


def _check_minimum(name: str, value: int | None, minimum: int) -> None:
    if value is not None and value < minimum:
        raise InvalidInputError(f"{name} must be at least {minimum}, got {value}")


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


def _claim_directory(directory: Path) -> None:
    """Of two concurrent calls, only one creates `profiles`."""
    try:
        directory.mkdir(parents=True, exist_ok=True)
        if any(directory.iterdir()):
            raise InvalidInputError(f"cluster directory {directory} is not empty")
        (directory / "profiles").mkdir(mode=0o700)
    except OSError as error:
        raise InvalidInputError(f"cannot create cluster directory {directory}: {error.strerror}") from error


def _write_profile(
    profile_directory: Path, public_directory: Path, authority: CertificateAuthority | None, name: str
) -> None:
    identity = get_client_identity(name)
    profile = Profile(
        cluster=public_directory / "cluster.toml",
        ca_certificate=public_directory / "ca.crt",
        certificate=Path(f"{identity.name}.crt"),
        private_key=Path(f"{identity.name}.key"),
    )
    if authority:
        authority.issue(identity, profile_directory / profile.certificate, profile_directory / profile.private_key)
    _write_config(profile_directory / f"{identity.name}.toml", profile)


def _create_process(
    endpoint: _Endpoint,
    kind: str,
    authority: CertificateAuthority | None,
    identity: Identity,
    data_directory: Path = Path("data"),
) -> tuple[Path, dict[str, Any]]:
    """Create a process's directory and key. Return the directory and the configuration fields of all processes."""
    process_directory = endpoint.root / kind / identity.name
    process_directory.mkdir(mode=0o700, parents=True)
    if endpoint.data_root:
        data_directory = endpoint.data_root / kind / identity.name
    else:
        (process_directory / data_directory).mkdir(mode=0o700, parents=True, exist_ok=True)
    if authority:
        hosts = list_certificate_hosts(endpoint.address)
        authority.issue(identity, process_directory / "identity.crt", process_directory / "identity.key", hosts=hosts)
    return process_directory, {
        "cluster": _ROOT / "cluster.toml",
        "ca_certificate": _ROOT / ("etcd-ca.crt" if identity.role == "metadata" else "ca.crt"),
        "certificate": Path("identity.crt"),
        "private_key": Path("identity.key"),
        "index": int(identity.name),
        "listen_address": endpoint.listen_address,
        "data_directory": data_directory,
        **({"monitoring_address": endpoint.monitoring_address} if endpoint.monitoring_address else {}),
    }


def _write_members(directory: Path, cluster_id: str, layout: _Layout) -> CertificateAuthority:
    """Write the etcd members' directories and return etcd's CA."""
    authority = CertificateAuthority.create(f"{cluster_id}-etcd")
    authority.save(directory / "etcd-ca.crt", directory / "etcd-ca.key")
    issuer = authority if layout.has_keys else None
    for index, endpoint in enumerate(layout.members):
        process_directory, fields = _create_process(endpoint, "metadata", issuer, Identity("metadata", str(index)))
        _copy_file(directory / "etcd-ca.crt", endpoint.root)
        config = MemberConfig(**fields, endpoints=_get_addresses(layout.members), peer_addresses=layout.peer_addresses)
        _write_config(process_directory / "config.toml", config)
    return authority


def _copy_file(path: Path, directory: Path) -> None:
    """Copy `path` into `directory`, unless it is already there."""
    if not (directory / path.name).exists():
        shutil.copy(path, directory)


def _write_config(path: Path, config: Config) -> None:
    fields = msgspec.to_builtins(config, enc_hook=Path.as_posix)
    path.write_bytes(msgspec.toml.encode({name: value for name, value in fields.items() if value is not None}))
