"""Writes a cluster directory. Paths inside it are relative, so it can be moved or copied to other machines.

cluster.toml, ca.crt, ca.key         public parameters and the cluster's CA
etcd-ca.crt, etcd-ca.key             etcd's separate CA
profiles/NAME.{toml,crt,key}         the administrator and each holder
{workers,coordinators,metadata}/I/   config.{toml,stored}, identity.{crt,key}, process.{log,pid}, data/
metadata/sqlite/                     without etcd: the data directory that all coordinators share

With an inventory, cluster.toml and the process directories are in one bundle per host, hosts/ADDRESS/, and
profiles/cluster/ has the public files that the profiles refer to. profiles/monitoring/ has the monitor's profile.
"""

import secrets
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypedDict

import msgspec

from coded_kmeans.api.config import (
    RECONFIGURATION_FIELDS,
    ClusterConfig,
    Config,
    CoordinatorConfig,
    Profile,
    ServiceConfig,
    WorkerConfig,
)
from coded_kmeans.api.configuration import Configuration
from coded_kmeans.api.signed_configuration import encode_configuration
from coded_kmeans.api.sites import Site
from coded_kmeans.cluster.addresses import list_certificate_hosts
from coded_kmeans.cluster.certificates import ETCD_AUTHORITY_SUFFIX, CertificateAuthority
from coded_kmeans.cluster.etcd import MemberConfig
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.errors import InvalidInputError
from coded_kmeans.net.interface import Identity
from coded_kmeans.service.configuration_file import STORED_SUFFIX, write_configuration_file
from coded_kmeans.storage.files import create_directory, write_file

_ROOT = Path("../..")
"""The cluster directory or bundle, relative to a process directory."""


class StorageOptions(TypedDict, total=False):
    """The memory and disk settings of `ClusterConfig` and `CoordinatorConfig`. None selects the default."""

    worker_memory_budget_bytes: int | None
    mask_storage_bytes: int | None
    compact_masks: bool
    retention_seconds: int | None


@dataclass(frozen=True)
class Endpoint:
    root: Path
    """The cluster directory or bundle that contains the process."""
    address: str
    listen_address: str
    data_root: Path | None = None
    monitoring_address: str | None = None


@dataclass(frozen=True)
class Layout:
    workers: Sequence[Endpoint]
    coordinators: Sequence[Endpoint]
    members: Sequence[Endpoint]
    peer_addresses: tuple[str, ...]
    public_directory: Path
    """Holds the cluster.toml and ca.crt of the profiles. Relative to the profile directory."""
    default_memory_budget_bytes: int
    default_memory_fraction: float | None = None
    """As `ClusterConfig.worker_memory_fraction`, unless a budget is given."""
    worker_operators: tuple[str, ...] = ()
    sites: tuple[Site, ...] = ()
    has_keys: bool = True
    """If false, only the administrator and the monitor get a key, and the others use signing requests."""


def write_cluster(
    directory: Path,
    layout: Layout,
    group: GroupParameters,
    group_count: int,
    holders: Sequence[str],
    storage: StorageOptions,
) -> ClusterConfig:
    settings: dict[str, Any] = {name: value for name, value in storage.items() if value is not None}
    if "worker_memory_budget_bytes" not in settings:
        settings["worker_memory_budget_bytes"] = layout.default_memory_budget_bytes
        settings["worker_memory_fraction"] = layout.default_memory_fraction
    for name, minimum in (("worker_memory_budget_bytes", 1), ("mask_storage_bytes", 0), ("retention_seconds", 0)):
        check_minimum(name, settings.get(name), minimum)
    retention_seconds = settings.pop("retention_seconds", None)
    cluster = ClusterConfig(
        cluster_id=secrets.token_hex(8),
        privacy_threshold=group.privacy_threshold,
        fault_threshold=group.fault_threshold,
        group_size=group.size,
        group_count=group_count,
        worker_addresses=get_addresses(layout.workers),
        coordinator_addresses=get_addresses(layout.coordinators),
        worker_operators=layout.worker_operators,
        sites=layout.sites,
        **settings,
    )

    _claim_directory(directory)
    authority = CertificateAuthority.create(cluster.cluster_id)
    authority.save(directory / "ca.crt", directory / "ca.key")
    issuer = authority if layout.has_keys else None
    write_profile(directory / "profiles", layout.public_directory, authority, Identity("admin", "admin"))
    if any(endpoint.monitoring_address for endpoint in (*layout.workers, *layout.coordinators)):
        write_profile(
            directory / "profiles" / "monitoring",
            ".." / layout.public_directory,
            authority,
            Identity("monitor", "monitor"),
        )
    for holder in holders:
        write_profile(directory / "profiles", layout.public_directory, issuer, Identity("holder", holder))
    for index, endpoint in enumerate(layout.workers):
        write_worker(endpoint, index, issuer, cluster)
    etcd_authority = _write_members(directory, cluster.cluster_id, layout) if layout.members else None
    etcd_issuer, etcd_endpoints = etcd_authority if layout.has_keys else None, get_addresses(layout.members)
    for index, endpoint in enumerate(layout.coordinators):
        write_coordinator(directory, endpoint, index, issuer, etcd_issuer, cluster, etcd_endpoints, retention_seconds)

    # Written last: a directory with a cluster.toml is complete.
    public_directory = directory / "profiles" / layout.public_directory
    create_directory(public_directory)
    write_config(public_directory / "cluster.toml", cluster)
    for root in {public_directory, *(each.root for each in (*layout.workers, *layout.coordinators, *layout.members))}:
        copy_public_file(directory / "ca.crt", root)
        copy_public_file(public_directory / "cluster.toml", root)
    return cluster


def write_worker(endpoint: Endpoint, index: int, issuer: CertificateAuthority | None, cluster: ClusterConfig) -> None:
    process_directory, fields = _create_process(endpoint, "workers", issuer, Identity("worker", str(index)))
    _write_service_config(process_directory, WorkerConfig(**fields), cluster)


def write_coordinator(
    directory: Path,
    endpoint: Endpoint,
    index: int,
    issuer: CertificateAuthority | None,
    etcd_issuer: CertificateAuthority | None,
    cluster: ClusterConfig,
    etcd_endpoints: tuple[str, ...],
    retention_seconds: int | None,
) -> None:
    identity = Identity("coordinator", str(index))
    data_directory = Path("data") if etcd_endpoints else _ROOT / "metadata" / "sqlite"
    process_directory, fields = _create_process(endpoint, "coordinators", issuer, identity, data_directory)
    if etcd_issuer:
        etcd_issuer.issue(identity, process_directory / "etcd.crt", process_directory / "etcd.key")
    if etcd_endpoints:
        copy_public_file(directory / "etcd-ca.crt", endpoint.root)
        fields.update(
            etcd_endpoints=etcd_endpoints,
            etcd_ca_certificate=_ROOT / "etcd-ca.crt",
            etcd_certificate=Path("etcd.crt"),
            etcd_private_key=Path("etcd.key"),
        )
    _write_service_config(process_directory, CoordinatorConfig(**fields, retention_seconds=retention_seconds), cluster)


def _write_service_config(process_directory: Path, config: ServiceConfig, cluster: ClusterConfig) -> None:
    path = process_directory / f"config{STORED_SUFFIX}"
    write_configuration_file(path, config.index, Configuration.create(cluster), encode_configuration(cluster))
    write_config(process_directory / "config.toml", config)


def get_addresses(endpoints: Sequence[Endpoint]) -> tuple[str, ...]:
    return tuple(endpoint.address for endpoint in endpoints)


def check_minimum(name: str, value: int | None, minimum: int) -> None:
    if value is not None and value < minimum:
        raise InvalidInputError(f"{name} must be at least {minimum}, got {value}")


def _claim_directory(directory: Path) -> None:
    """Of two concurrent calls, only one creates `profiles`."""
    try:
        create_directory(directory)
        if any(directory.iterdir()):
            raise InvalidInputError(f"cluster directory {directory} is not empty")
        create_directory(directory / "profiles", 0o700, exist_ok=False)
    except OSError as error:
        raise InvalidInputError(f"cannot create cluster directory {directory}: {error.strerror}") from error


def write_profile(
    profile_directory: Path, public_directory: Path, authority: CertificateAuthority | None, identity: Identity
) -> None:
    profile = Profile(
        cluster=public_directory / "cluster.toml",
        ca_certificate=public_directory / "ca.crt",
        certificate=Path(f"{identity.name}.crt"),
        private_key=Path(f"{identity.name}.key"),
    )
    if authority:
        authority.issue(identity, profile_directory / profile.certificate, profile_directory / profile.private_key)
    write_config(profile_directory / f"{identity.name}.toml", profile)


def _create_process(
    endpoint: Endpoint,
    kind: str,
    authority: CertificateAuthority | None,
    identity: Identity,
    data_directory: Path = Path("data"),
) -> tuple[Path, dict[str, Any]]:
    """Create a process's directory and key. Return the directory and the configuration fields of all processes."""
    process_directory = endpoint.root / kind / identity.name
    create_directory(process_directory, 0o700, exist_ok=False)
    if endpoint.data_root:
        data_directory = endpoint.data_root / kind / identity.name
    else:
        create_directory(process_directory / data_directory, 0o700)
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


def _write_members(directory: Path, cluster_id: str, layout: Layout) -> CertificateAuthority:
    """Write the etcd members' directories and return etcd's CA."""
    authority = CertificateAuthority.create(cluster_id + ETCD_AUTHORITY_SUFFIX)
    authority.save(directory / "etcd-ca.crt", directory / "etcd-ca.key")
    issuer = authority if layout.has_keys else None
    for index, endpoint in enumerate(layout.members):
        write_member(directory, endpoint, index, issuer, get_addresses(layout.members), layout.peer_addresses)
    return authority


def write_member(
    directory: Path,
    endpoint: Endpoint,
    index: int,
    issuer: CertificateAuthority | None,
    endpoints: tuple[str, ...],
    peer_addresses: tuple[str, ...],
) -> None:
    process_directory, fields = _create_process(endpoint, "metadata", issuer, Identity("metadata", str(index)))
    copy_public_file(directory / "etcd-ca.crt", endpoint.root)
    config = MemberConfig(**fields, endpoints=endpoints, peer_addresses=peer_addresses)
    write_config(process_directory / "config.toml", config)


def update_config(path: Path, **changes: str | list[str]) -> bool:
    """Set these keys of a TOML file, and return whether it has changed."""
    fields = msgspec.toml.decode(path.read_bytes())
    if is_changed := bool(fields | changes != fields):
        write_file(path, msgspec.toml.encode(fields | changes))
    return is_changed


def copy_public_file(path: Path, directory: Path) -> None:
    """Copy `path` into `directory`, unless it is already there."""
    if not (directory / path.name).exists():
        write_file(directory / path.name, path.read_bytes())


def encode_config(config: Config) -> bytes:
    fields = msgspec.to_builtins(config, enc_hook=Path.as_posix)
    fields = {name: value for name, value in fields.items() if value or name not in RECONFIGURATION_FIELDS}
    return msgspec.toml.encode({name: value for name, value in fields.items() if value is not None})


def write_config(path: Path, config: Config) -> None:
    write_file(path, encode_config(config))
