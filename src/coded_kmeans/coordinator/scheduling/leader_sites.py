"""The sites of a group's members, for the choice of leaders (journal/site-rates.md)."""

import functools
import statistics
from collections import defaultdict

from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.api.sites import Site
from coded_kmeans.mpc.runtime.leader_load import LeaderSite


@functools.lru_cache(64)
def list_leader_sites(cluster: ClusterConfig, members: tuple[int, ...]) -> tuple[LeaderSite, ...]:
    """Return the sites of the workers `members`. A site's speed is its uplink per member, over the median site's."""
    positions: defaultdict[Site, list[int]] = defaultdict(list)
    for position, index in enumerate(members):
        if site := cluster.find_site(cluster.worker_addresses[index]):
            positions[site].append(position)
    rates = {
        site: site.uplink_megabits_per_second / len(own)
        for site, own in positions.items()
        if site.uplink_megabits_per_second
    }
    median_rate = statistics.median(rates.values() or [1.0])
    return tuple(LeaderSite(tuple(own), rates.get(site, median_rate) / median_rate) for site, own in positions.items())
