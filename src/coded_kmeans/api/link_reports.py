"""What workers measure on their links. All of it derives from TCP's counters, which no share's value affects."""

import functools
from typing import TypeAlias

import msgspec

from coded_kmeans.api.config import ClusterConfig, normalize_operator
from coded_kmeans.net.addresses import parse_address


class SiteTraffic(msgspec.Struct, frozen=True, array_like=True):
    """From one worker to the workers of another site."""

    bytes_per_second: float
    lateness_seconds: float
    """The mean time from queueing a byte to its acknowledgement, on the median link."""


LinkReport: TypeAlias = dict[str, SiteTraffic]
"""By the name of each other site to which the worker has recently sent."""


@functools.lru_cache(4)
def list_worker_sites(cluster: ClusterConfig) -> tuple[str, ...]:
    """Return the name of each worker's site. A worker outside `cluster.sites` gets its operator, or else its host."""
    site_names = {host.address: site.name for site in cluster.sites for host in site.hosts}
    hosts = [parse_address(address)[0] for address in cluster.worker_addresses]
    default_names = list(map(normalize_operator, cluster.worker_operators)) or hosts
    return tuple(map(site_names.get, hosts, default_names))
