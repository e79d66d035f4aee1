"""What workers measure on their links. All of it derives from TCP's counters, which no share's value affects."""

import functools

import numpy as np

from coded_kmeans.api.config import ClusterConfig, normalize_operator
from coded_kmeans.net.addresses import parse_address

SITE_TRAFFIC = np.dtype([("peer_index", "<u4"), ("bytes_per_second", "<f4"), ("lateness_seconds", "<f4")])
"""`Heartbeat.link_report` has one element for each other site to which the worker has recently sent.

`peer_index` is the worker of that site's median link. Lateness is the time from queueing a byte to its acknowledgement.
"""


@functools.lru_cache(4)
def list_worker_sites(cluster: ClusterConfig) -> tuple[str, ...]:
    """Return the name of each worker's site. A worker outside `cluster.sites` gets its operator, or else its host."""
    site_names = {host.address: site.name for site in cluster.sites for host in site.hosts}
    hosts = [parse_address(address)[0] for address in cluster.worker_addresses]
    default_names = list(map(normalize_operator, cluster.worker_operators)) or hosts
    return tuple(map(site_names.get, hosts, default_names))
