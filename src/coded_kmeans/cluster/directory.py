"""Creates a cluster directory. Every path inside it is relative, so it can be moved or copied to other machines.

cluster.toml, ca.crt, ca.key         public parameters and the cluster's CA
etcd-ca.crt, etcd-ca.key             etcd's separate CA
profiles/NAME.{toml,crt,key}         the administrator and each holder
{workers,coordinators,metadata}/I/   config.toml, identity.{crt,key}, process.{log,pid}, data/
metadata/sqlite/                     without etcd: the data directory that all coordinators share
"""

import re
import secrets
from collections.abc import Sequence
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
)
from coded_kmeans.cluster.addresses import allocate_addresses, get_host
from coded_kmeans.cluster.certificates import CertificateAuthority
from coded_kmeans.cluster.etcd import MemberConfig
from coded_kmeans.coding.group import choose_groups
from coded_kmeans.errors import InvalidInputError
from coded_kmeans.net.interface import Identity

ETCD_MEMBER_COUNT = 3

_HOLDER_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9_.-]{0,63}")
_WORKER_MEMORY_FRACTION = 0.6
_ROOT = Path("../..")
"""The cluster directory, relative to a process directory."""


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
) -> ClusterConfig:
    """Write the configuration and keys of a cluster on loopback addresses into the new or empty `directory`."""
    group, group_count = choose_groups(worker_count, privacy_threshold, fault_threshold, group_size)
    _check_holders(holders)
    if metadata not in ("sqlite", "etcd"):
        raise InvalidInputError(f"metadata must be 'sqlite' or 'etcd', got {metadata!r}")
    if coordinator_count is None:
        coordinator_count = 2 if metadata == "etcd" else 1
    if worker_memory_budget_bytes is None:
        memory_bytes = int(_WORKER_MEMORY_FRACTION * psutil.virtual_memory().total)
        worker_memory_budget_bytes = min(DEFAULT_MEMORY_BUDGET_BYTES, memory_bytes // worker_count)
    for name, value, minimum in (
        ("coordinator_count", coordinator_count, 1),
        ("worker_memory_budget_bytes", worker_memory_budget_bytes, 1),
        ("retention_seconds", retention_seconds, 0),
    ):
        if value is not None and value < minimum:
            raise InvalidInputError(f"{name} must be at least {minimum}, got {value}")

    member_count = ETCD_MEMBER_COUNT if metadata == "etcd" else 0
    addresses = iter(allocate_addresses(worker_count + coordinator_count + 2 * member_count))
    worker_addresses, coordinator_addresses, etcd_endpoints, peer_addresses = (
        tuple(next(addresses) for _ in range(count))
        for count in (worker_count, coordinator_count, member_count, member_count)
    )
    cluster = ClusterConfig(
        cluster_id=secrets.token_hex(8),
        privacy_threshold=privacy_threshold,
        fault_threshold=fault_threshold,
        group_size=group.size,
        group_count=group_count,
        worker_addresses=worker_addresses,
        coordinator_addresses=coordinator_addresses,
        worker_memory_budget_bytes=worker_memory_budget_bytes,
    )

    _claim_directory(directory)
    authority = CertificateAuthority.create(cluster.cluster_id)
    authority.save(directory / "ca.crt", directory / "ca.key")
    _write_profile(directory, authority, Identity("admin", "admin"))
    for holder in holders:
        _write_profile(directory, authority, Identity("holder", holder))
    for index, address in enumerate(worker_addresses):
        process_directory = directory / "workers" / str(index)
        fields = _create_process(process_directory, authority, Identity("worker", str(index)), address)
        _write_config(process_directory / "config.toml", WorkerConfig(**fields))

    etcd_authority = None
    if metadata == "etcd":
        etcd_authority = _write_members(directory, cluster.cluster_id, etcd_endpoints, peer_addresses)
    for index, address in enumerate(coordinator_addresses):
        process_directory = directory / "coordinators" / str(index)
        identity = Identity("coordinator", str(index))
        data_directory = Path("data") if etcd_authority else _ROOT / "metadata" / "sqlite"
        fields = _create_process(process_directory, authority, identity, address, data_directory)
        if etcd_authority:
            etcd_authority.issue(identity, process_directory / "etcd.crt", process_directory / "etcd.key")
            fields.update(
                etcd_endpoints=etcd_endpoints,
                etcd_ca_certificate=_ROOT / "etcd-ca.crt",
                etcd_certificate=Path("etcd.crt"),
                etcd_private_key=Path("etcd.key"),
            )
        config = CoordinatorConfig(**fields, retention_seconds=retention_seconds)
        _write_config(process_directory / "config.toml", config)
    # Written last: a directory with a cluster.toml is complete.
    _write_config(directory / "cluster.toml", cluster)
    return cluster


def _check_holders(holders: Sequence[str]) -> None:
    """Names are compared without case because they become file names."""
    if not holders:
        raise InvalidInputError("holders must contain at least one name")
    used_names = set()
    for holder in holders:
        if not _HOLDER_PATTERN.fullmatch(holder):
            raise InvalidInputError(
                f"holder name {holder!r} must be 1 to 64 ASCII letters, digits, '_', '.' or '-', "
                f"starting with a letter or digit"
            )
        if holder.lower() == "admin":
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


def _write_profile(directory: Path, authority: CertificateAuthority, identity: Identity) -> None:
    profile = Profile(
        cluster=Path("../cluster.toml"),
        ca_certificate=Path("../ca.crt"),
        certificate=Path(f"{identity.name}.crt"),
        private_key=Path(f"{identity.name}.key"),
    )
    profiles_directory = directory / "profiles"
    authority.issue(identity, profiles_directory / profile.certificate, profiles_directory / profile.private_key)
    _write_config(profiles_directory / f"{identity.name}.toml", profile)


def _create_process(
    process_directory: Path,
    authority: CertificateAuthority,
    identity: Identity,
    address: str,
    data_directory: Path = Path("data"),
) -> dict[str, Any]:
    """Create a process's directories and key. Return the configuration fields that all processes have."""
    process_directory.mkdir(mode=0o700, parents=True)
    (process_directory / data_directory).mkdir(mode=0o700, parents=True, exist_ok=True)
    # An etcd member checks a peer's certificate against the connection's source address, which is 127.0.0.1.
    hosts = sorted({get_host(address), "127.0.0.1"})
    authority.issue(identity, process_directory / "identity.crt", process_directory / "identity.key", hosts=hosts)
    return {
        "cluster": _ROOT / "cluster.toml",
        "ca_certificate": _ROOT / ("etcd-ca.crt" if identity.role == "metadata" else "ca.crt"),
        "certificate": Path("identity.crt"),
        "private_key": Path("identity.key"),
        "index": int(identity.name),
        "listen_address": address,
        "data_directory": data_directory,
    }


def _write_members(
    directory: Path, cluster_id: str, endpoints: tuple[str, ...], peer_addresses: tuple[str, ...]
) -> CertificateAuthority:
    """Write the etcd members' directories and return etcd's CA."""
    authority = CertificateAuthority.create(f"{cluster_id}-etcd")
    authority.save(directory / "etcd-ca.crt", directory / "etcd-ca.key")
    for index, address in enumerate(endpoints):
        process_directory = directory / "metadata" / str(index)
        fields = _create_process(process_directory, authority, Identity("metadata", str(index)), address)
        config = MemberConfig(**fields, endpoints=endpoints, peer_addresses=peer_addresses)
        _write_config(process_directory / "config.toml", config)
    return authority


def _write_config(path: Path, config: Config) -> None:
    fields = msgspec.to_builtins(config, enc_hook=Path.as_posix)
    path.write_bytes(msgspec.toml.encode({name: value for name, value in fields.items() if value is not None}))
