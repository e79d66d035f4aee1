"""The inventory of a cluster on separate hosts."""

import ipaddress
import math
import re
from collections import Counter, defaultdict
from collections.abc import Sequence
from pathlib import PurePosixPath
from typing import Annotated

import msgspec

from coded_kmeans.api.config import Config, normalize_operator
from coded_kmeans.api.sites import Site, SiteHost, SiteProperties
from coded_kmeans.net.addresses import DUAL_STACK_WILDCARD, IPV4_WILDCARD

ETCD_MEMBER_COUNT = 3
DEFAULT_BASE_PORT = 7400
ETCD_CLIENT_PORT_OFFSET, ETCD_PEER_PORT_OFFSET, COORDINATOR_PORT_OFFSET, WORKER_PORT_OFFSET = range(4)

_HOST_PATTERN = re.compile(r"[A-Za-z0-9]([A-Za-z0-9.-]{0,251}[A-Za-z0-9])?")


def _find_ip_version(host: str) -> int | None:
    """Return None for a name, and for an address with a zone, which is valid only on one link."""
    try:
        return None if "%" in host else ipaddress.ip_address(host).version
    except ValueError:
        return None


class Host(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    address: str
    """The DNS name or IP address at which other hosts and clients reach this host."""
    previous_address: str | None = None
    """Tells `cluster reconfigure` that this host has moved from there, with its keys and its data."""
    private_address: str | None = None
    """Replaces `address` for the other hosts of the site."""
    site: str = ""
    """Default: the operator."""
    operator: str = ""
    """The organization that controls this host. A host with workers needs one, unless it is the only host."""
    workers: Annotated[int, msgspec.Meta(ge=0)] = 1
    coordinator: bool = False
    etcd: bool = False
    base_port: Annotated[int, msgspec.Meta(ge=1)] = DEFAULT_BASE_PORT
    listen_address: str | None = None
    data_directory: str | None = None
    monitoring_port: Annotated[int, msgspec.Meta(ge=1)] | None = None
    """The coordinator's. Those of the workers follow it."""

    def __post_init__(self) -> None:
        """msgspec reports a ValueError with the host's index in the inventory."""
        for key in ("address", "previous_address", "private_address"):
            if (host := getattr(self, key)) is not None and not (
                _HOST_PATTERN.fullmatch(host) or _find_ip_version(host)
            ):
                raise ValueError(f"{key} must be a DNS name or an IP address without a port, got {host!r}")
        if not _find_ip_version(self.listen_host):
            raise ValueError(f"listen_address must be an IPv4 or IPv6 address, got {self.listen_address!r}")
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

    @property
    def site_name(self) -> str:
        return normalize_operator(self.site) or self.operator_name

    @property
    def listen_host(self) -> str:
        """A name may resolve to either IP version."""
        if self.listen_address is not None:
            return self.listen_address
        versions = {_find_ip_version(host) for host in (self.address, self.private_address) if host}
        return IPV4_WILDCARD if versions == {4} else DUAL_STACK_WILDCARD


class Inventory(Config, frozen=True, kw_only=True):
    hosts: tuple[Host, ...]
    sites: tuple[SiteProperties, ...] = ()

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
        self._check_sites()
        if not (coordinator_count := len(self.coordinator_hosts)):
            raise ValueError(
                f"at least one host must have coordinator = true, unless there are {ETCD_MEMBER_COUNT} [[sites]] "
                "and no host has etcd = true"
            )
        if coordinator_count > 1 and not self.etcd_hosts:
            raise ValueError(f"{coordinator_count} coordinators need hosts with etcd = true: SQLite serves one host")

    def _check_sites(self) -> None:
        private_addresses = Counter((host.site_name, host.private_address) for host in self.hosts)
        for (name, address), count in private_addresses.items():
            if address and count > 1:
                raise ValueError(f"private_address {address} is listed {count} times in site {name!r}")
        etcd_hosts = [host for host in self.etcd_hosts if host.private_address]
        for name, count in Counter(host.site_name for host in etcd_hosts).items():
            if count > 1:
                raise ValueError(
                    f"site {name!r} has {count} etcd members with a private_address, but etcd connects only to "
                    "public addresses; move one to another site"
                )
        names = Counter(normalize_operator(site.name) for site in self.sites)
        for name, count in names.items():
            if count > 1:
                raise ValueError(f"site {name!r} is listed {count} times")
        for host in self.hosts:
            if names and host.site_name not in names:
                raise ValueError(
                    f"site {host.site_name!r} of host {host.address} is not among the [[sites]] {[*names]}"
                )
        if unused_names := sorted(names.keys() - {host.site_name for host in self.hosts}):
            raise ValueError(f"site {unused_names[0]!r} has no host")

    @property
    def coordinator_hosts(self) -> list[Host]:
        return [host for host in self.hosts if host.coordinator] or self.choose_control_hosts()

    @property
    def etcd_hosts(self) -> list[Host]:
        return [host for host in self.hosts if host.etcd] or self.choose_control_hosts()

    def choose_control_hosts(self, kept_hosts: Sequence[Host] = ()) -> list[Host]:
        """If no host has either role, return the hosts that run both, and otherwise none.

        The first hosts of the other sites with the shortest round trips complete `kept_hosts` to ETCD_MEMBER_COUNT.
        """
        if len(self.sites) < ETCD_MEMBER_COUNT or any(host.coordinator or host.etcd for host in self.hosts):
            return []

        def rank_site(site: Site) -> tuple[float, float]:
            round_trip = math.inf if site.round_trip_milliseconds is None else site.round_trip_milliseconds
            return round_trip, -(site.uplink_megabits_per_second or 0)

        kept_site_names = {host.site_name for host in kept_hosts}
        other_sites = sorted((site for site in self.list_sites() if site.name not in kept_site_names), key=rank_site)
        addresses = {site.hosts[0].address for site in other_sites[: max(ETCD_MEMBER_COUNT - len(kept_hosts), 0)]}
        addresses.update(host.address for host in kept_hosts)
        return [host for host in self.hosts if host.address in addresses]

    def list_sites(self) -> tuple[Site, ...]:
        """Return the site of every host, with or without a `[[sites]]` table."""
        tables = {normalize_operator(site.name): site for site in self.sites}
        hosts_by_site = defaultdict(list)
        for host in self.hosts:
            hosts_by_site[host.site_name].append(SiteHost(host.address, host.private_address))
        sites = []
        for name, hosts in hosts_by_site.items():
            fields = msgspec.structs.asdict(tables.get(name) or SiteProperties(name=name))
            fields.update(name=name, hosts=tuple(hosts))
            sites.append(Site(**fields))
        return tuple(sites)
