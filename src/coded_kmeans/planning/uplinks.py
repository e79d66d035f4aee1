"""The rate that the sites' uplinks leave each worker, and what a job then needs of the workers' cores."""

import math
from collections import Counter
from collections.abc import Iterable, Sequence

from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.api.sites import SiteProperties
from coded_kmeans.net.addresses import parse_address
from coded_kmeans.planning.timing import TCP_PAYLOAD_BYTES_PER_MEGABIT

BYTES_PER_CORE_SECOND = 80e6
"""One core sends at least this much in any pass, also with leader masks (journal/arithmetic-tournament.md)."""
MINIMUM_LANE_COUNT = 2


def compute_uplink_factor(member_counts: Sequence[int], group_size: int) -> float:
    """Return the bytes on the uplink of a site with `member_counts` in the groups, per byte that every worker sends."""
    return sum(count * (group_size - count) / (group_size - 1) for count in member_counts)


def compute_worker_rate(sites: Iterable[tuple[SiteProperties, Sequence[int]]], group_size: int) -> float:
    """Return the bytes per second of each worker at which the first uplink is full, or infinity if none is known."""
    rates = (
        site.uplink_megabits_per_second * TCP_PAYLOAD_BYTES_PER_MEGABIT / factor
        for site, member_counts in sites
        if site.uplink_megabits_per_second and (factor := compute_uplink_factor(member_counts, group_size))
    )
    return min(rates, default=math.inf)


def find_worker_rate(cluster: ClusterConfig, groups: Sequence[Sequence[int]]) -> float:
    """As `compute_worker_rate`, for the sites of `cluster` and the worker indexes of each of `groups`."""
    hosts = [Counter(parse_address(cluster.worker_addresses[index])[0] for index in members) for members in groups]
    sites = ((site, [sum(counts[host.address] for host in site.hosts) for counts in hosts]) for site in cluster.sites)
    return compute_worker_rate(sites, cluster.group_size)


def is_uplink_limited(bytes_per_second: float, lane_count: int) -> bool:
    """Return whether a worker's lanes could send more than the `bytes_per_second` that the uplinks leave it."""
    return bytes_per_second <= BYTES_PER_CORE_SECOND * max(lane_count, 1)


def limit_lane_count(lane_count: int, bytes_per_second: float) -> int:
    """Return the lanes for which batches are sized. More than the uplinks need would make batches small and costly."""
    return math.ceil(min(lane_count, max(bytes_per_second / BYTES_PER_CORE_SECOND, MINIMUM_LANE_COUNT)))
