"""Brings the administrator's cluster directory up to a configuration. Every step may be interrupted and repeated."""

import fcntl
import shutil
from collections.abc import Collection, Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path

from coded_kmeans.api.config import ClusterConfig, CoordinatorConfig, Profile, load_config, parse_config
from coded_kmeans.api.signed_configuration import copy_signed_fields
from coded_kmeans.cluster.certificates import CertificateAuthority, load_certificates
from coded_kmeans.cluster.directory import create_host_endpoint
from coded_kmeans.cluster.directory_writer import (
    Endpoint,
    copy_public_file,
    encode_config,
    update_config,
    write_coordinator,
    write_worker,
)
from coded_kmeans.cluster.enrollment import discard_key
from coded_kmeans.cluster.etcd_revocations import format_etcd_revocation_id
from coded_kmeans.cluster.inventory import Host
from coded_kmeans.cluster.reconfiguration.bundles import find_bundles, move_bundles
from coded_kmeans.cluster.reconfiguration.etcd_members import order_members, write_members
from coded_kmeans.cluster.reconfiguration.roster import Roster
from coded_kmeans.errors import InvalidInputError, RefusedError
from coded_kmeans.net.peer_certificates import compute_key_revocation_id
from coded_kmeans.service.configuration_file import mark_retired
from coded_kmeans.storage.files import create_directory, write_file


class ClusterFiles:
    """`authority_directory` has the CAs' keys. Without `has_keys`, new processes request their certificates.

    With `has_keys=None`, they do so if `directory` lacks the certificate of any existing process.
    """

    def __init__(self, directory: Path, authority_directory: Path, has_keys: bool | None) -> None:
        if not (profile_path := directory / "profiles" / "admin.toml").is_file():
            raise InvalidInputError(
                f"{directory} is not the directory that `cluster init` wrote: {profile_path} is missing"
            )
        self.directory, self.profile = directory, load_config(profile_path, Profile)
        self.is_local = self.profile.cluster.parent.resolve() == directory.resolve()
        self._authority_directory = authority_directory
        self.running_retentions: list[int | None] = []
        """The `retention_seconds` of the running coordinators. The bundles in `directory` lack the hosts' edits."""
        self._has_keys = (self.is_local or self._has_all_certificates()) if has_keys is None else has_keys

    def _has_all_certificates(self) -> bool:
        """A process's certificate is written before its `config.toml`, so an interruption does not change this."""
        paths = self.directory.glob("hosts/*/*/*/config.toml")
        return all(any(path.parent.glob("identity.crt*")) for path in paths)

    @contextmanager
    def lock_directory(self) -> Iterator[None]:
        """Two commands could sign different configurations with one number."""
        with (self.directory / "reconfigure.lock").open("a") as lock_file:
            try:
                fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                raise RefusedError(f"another `cluster reconfigure` is running on {self.directory}") from None
            yield

    def load_authority(self, name: str = "ca") -> CertificateAuthority:
        return CertificateAuthority.load(self.directory / f"{name}.crt", self._authority_directory / f"{name}.key")

    def list_holders(self) -> set[str]:
        return {path.stem for path in (self.directory / "profiles").glob("*.toml")} - {"admin"}

    def _list_process_directories(self, kind: str) -> dict[int, Path]:
        paths = self.directory.glob(f"{'' if self.is_local else 'hosts/*/'}{kind}/*/config.toml")
        return {int(path.parent.name): path.parent for path in paths}

    def _load_coordinator_config(self) -> CoordinatorConfig:
        """All coordinators have the same metadata store."""
        if not (directories := self._list_process_directories("coordinators")):
            raise InvalidInputError(f"{self.directory} has no coordinator's config.toml; restore the bundles in it")
        return load_config(directories[max(directories)] / "config.toml", CoordinatorConfig)

    def find_new_members(self, roster: Roster) -> dict[str, Host]:
        """Return all etcd members by client address if the inventory changes them, and otherwise none."""
        if roster.inventory is None:
            return {}
        endpoints = self._load_coordinator_config().etcd_endpoints
        members = order_members(self.directory, roster.inventory.etcd_hosts, endpoints)
        if bool(members) != bool(endpoints):
            raise InvalidInputError(
                f"the inventory has {len(members)} etcd members and the cluster {len(endpoints)}; "
                "`cluster reconfigure` does not change between SQLite and etcd"
            )
        return {} if tuple(members) == endpoints else members

    def check_change(self, cluster: ClusterConfig, roster: Roster) -> None:
        """Raise InvalidInputError if a host would not get its own bundle, or the coordinators no store."""
        find_bundles(self.directory, roster)
        self.find_new_members(roster)
        has_etcd = bool(self._load_coordinator_config().etcd_endpoints)
        if roster.inventory and not has_etcd and list(roster.coordinators) != cluster.coordinator_indexes:
            raise InvalidInputError(
                "the coordinator's host has the SQLite store, so it cannot be retired; move it with previous_address"
            )

    def check_etcd_authority(self, cluster: ClusterConfig, roster: Roster) -> None:
        """Raise InvalidInputError if a later step would lack the key of etcd's CA."""
        has_etcd = bool(self._load_coordinator_config().etcd_endpoints)
        adds_coordinator = len(roster.cluster.coordinator_addresses) > len(cluster.coordinator_addresses)
        if (self.find_new_members(roster) or adds_coordinator) and has_etcd and self._has_keys:
            self.load_authority("etcd-ca")

    def discard_revoked_keys(self, revocation_ids: Collection[str]) -> None:
        """Keep a copy of a bundle from overwriting the key with which its host has replaced a revoked one."""
        for path in list(self.directory.glob("hosts/*/*/*/*.crt")) if revocation_ids else ():
            certificate = load_certificates(path)[0]
            ids = {compute_key_revocation_id(certificate.serial_number), format_etcd_revocation_id(certificate)}
            if not ids.isdisjoint(revocation_ids):
                discard_key(path.with_suffix(".key"), path)

    def list_etcd_revocation_ids(self, coordinator_index: int) -> list[str]:
        """Return the ids of those etcd certificates of the coordinator that `directory` has, replaced ones included."""
        paths = self.directory.glob(f"{'' if self.is_local else 'hosts/*/'}coordinators/{coordinator_index}/etcd.crt*")
        return [format_etcd_revocation_id(load_certificates(path)[0]) for path in sorted(paths)]

    def update_members(self, roster: Roster, revocation_ids: Collection[str] = ()) -> list[Path]:
        """Write the etcd members of `roster`. If they have changed, return the bundles that this affects."""
        if not (members := self.find_new_members(roster)):
            return []
        issuer = self.load_authority("etcd-ca") if self._has_keys else None
        public_files = self.directory / "ca.crt", self.profile.cluster
        return sorted(write_members(self.directory, list(members.values()), issuer, public_files, revocation_ids))

    def commit_configuration(self, cluster: ClusterConfig) -> None:
        """The administrator's cluster file is written first. A repetition of the command continues from it."""
        _update_cluster_files([self.profile.cluster], cluster)

    def update_processes(self, roster: Roster) -> list[Path]:
        """Write the directories of the processes of `roster`. Return the bundles that their hosts must receive."""
        cluster, bundles = roster.cluster, move_bundles(self.directory, roster)
        first_added_index = len(cluster.worker_addresses) - cluster.added_worker_count
        for kind in ("workers", "coordinators"):
            directories = self._list_process_directories(kind)
            for index, endpoint in self._list_endpoints(roster, kind).items():
                if index in directories and _update_listen_addresses(directories[index], endpoint):
                    bundles.add(endpoint.root)
                elif index not in directories and (kind != "workers" or index >= first_added_index):
                    self._create_process(kind, index, endpoint, cluster)
                    bundles.add(endpoint.root)
        for index, path in self._list_process_directories("coordinators").items():
            if index in cluster.retired_coordinators:  # A worker marks itself, once it has deleted its shares.
                mark_retired(path)
        _update_cluster_files(self.directory.glob("hosts/*/cluster.toml"), cluster)
        return [] if self.is_local else sorted(bundles)

    def _list_endpoints(self, roster: Roster, kind: str) -> dict[int, Endpoint]:
        cluster = roster.cluster
        if roster.inventory is None:
            addresses = cluster.worker_addresses if kind == "workers" else cluster.coordinator_addresses
            indexes = cluster.worker_indexes if kind == "workers" else cluster.coordinator_indexes
            missing_indexes = set(indexes) - self._list_process_directories(kind).keys()
            return {index: Endpoint(self.directory, addresses[index], addresses[index]) for index in missing_indexes}
        slots = roster.list_slots(kind)
        return {index: create_host_endpoint(self.directory, *slot) for index, slot in slots.items()}

    def _create_process(self, kind: str, index: int, endpoint: Endpoint, cluster: ClusterConfig) -> None:
        """`config.toml` is written last, so a directory without it is the remainder of an interrupted call."""
        shutil.rmtree(endpoint.root / kind / str(index), ignore_errors=True)
        create_directory(endpoint.root)
        for path in (self.directory / "ca.crt", self.profile.cluster):
            copy_public_file(path, endpoint.root)
        issuer = self.load_authority() if self._has_keys else None
        if kind == "workers":
            write_worker(endpoint, index, issuer, cluster)
            return
        template = self._load_coordinator_config()
        etcd_issuer = self.load_authority("etcd-ca") if issuer and template.etcd_endpoints else None
        retentions = [each for each in self.running_retentions if each is not None]
        keeps_jobs = not retentions or None in self.running_retentions
        settings = template.etcd_endpoints, None if keeps_jobs else max(retentions)
        write_coordinator(self.directory, endpoint, index, issuer, etcd_issuer, cluster, *settings)


def _update_cluster_files(paths: Iterable[Path], cluster: ClusterConfig) -> None:
    """Each file keeps its own memory and mask settings. Equal files are parsed once, since each lists all hosts."""
    updates: dict[bytes, bytes] = {}
    for path in paths:
        if (content := path.read_bytes()) not in updates:
            updated = copy_signed_fields(cluster, present := parse_config(path, ClusterConfig))
            updates[content] = content if updated == present else encode_config(updated)
        if updates[content] != content:
            write_file(path, updates[content])


def _update_listen_addresses(process_directory: Path, endpoint: Endpoint) -> bool:
    """Return whether the process's `config.toml` has changed. Its other keys stay."""
    changes = {"monitoring_address": endpoint.monitoring_address} if endpoint.monitoring_address else {}
    return update_config(process_directory / "config.toml", listen_address=endpoint.listen_address, **changes)
