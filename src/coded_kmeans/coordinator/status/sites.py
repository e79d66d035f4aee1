"""The workers' link reports by site, as a function of their latest heartbeats."""

import statistics
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence

import msgspec
import numpy as np

from coded_kmeans.api.cluster_requests import SiteStatus
from coded_kmeans.api.link_reports import LinkReport, list_worker_sites
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.status.links import GroupLinks

SLOW_FACTOR, MINIMUM_SLOW_SECONDS = 3.0, 0.5
"""A slow site's lateness exceeds the second, which is above any round trip, and the first times that of the others."""

_decoder: msgspec.msgpack.Decoder[LinkReport] = msgspec.msgpack.Decoder(LinkReport)


def _count_failing_links(sites: Sequence[str], groups: Sequence[GroupLinks]) -> defaultdict[str, dict[str, int]]:
    """Return the count for each two site names. `sites` has that of each worker."""
    counts = defaultdict[str, dict[str, int]](dict)
    if len(links := np.concatenate([each.failing_links for each in groups])):
        names, site_indexes = np.unique(sites, return_inverse=True)
        codes, link_counts = np.unique(site_indexes[links] @ (len(names), 1), return_counts=True)
        site_names = names.tolist()
        for code, count in zip(codes.tolist(), link_counts.tolist(), strict=True):
            first, second = divmod(code, len(names))
            counts[site_names[first]][site_names[second]] = count // 2 if first == second else count
    return counts


def _measure_lateness(sites: Sequence[str], reports: Mapping[int, LinkReport]) -> dict[str, float]:
    """Return the greater of the medians over a site's outgoing and incoming links. Others' faults affect only a few."""
    outgoing, incoming = defaultdict(list), defaultdict(list)
    for index, report in reports.items():
        for site, traffic in report.items():
            outgoing[sites[index]].append(traffic.lateness_seconds)
            incoming[site].append(traffic.lateness_seconds)
    return {
        site: max(statistics.median_low(values[site] or [0.0]) for values in (outgoing, incoming))
        for site in {*outgoing, *incoming}
    }


def describe_sites(context: Context, groups: Sequence[GroupLinks]) -> tuple[SiteStatus, ...]:
    """Return the sites that have a group member or a spare, by name."""
    sites, placement, registry = list_worker_sites(context.cluster), context.view.placement, context.registry
    workers = [*sum(placement.groups, ()), *placement.spare_workers]
    responsive_workers = registry.get_responsive_workers(workers)
    reports = {
        index: _decoder.decode(encoded)
        for index in responsive_workers
        if (encoded := registry.links[index].heartbeat.link_report)
    }
    sent_rates, received_rates = defaultdict[str, float](float), defaultdict[str, float](float)
    for index, report in reports.items():
        for site, traffic in report.items():
            sent_rates[sites[index]] += traffic.bytes_per_second
            received_rates[site] += traffic.bytes_per_second
    responsive_counts = Counter(sites[index] for index in responsive_workers)
    lateness = {site: each for site, each in _measure_lateness(sites, reports).items() if responsive_counts[site]}
    slow_seconds = max(SLOW_FACTOR * statistics.median_low(lateness.values() or [0.0]), MINIMUM_SLOW_SECONDS)
    uplinks = {site.name: site.uplink_megabits_per_second for site in context.cluster.sites}
    failing_links = _count_failing_links(sites, groups)
    return tuple(
        SiteStatus(
            name=site,
            worker_count=worker_count,
            responsive_worker_count=responsive_counts[site],
            sent_bytes_per_second=sent_rates[site],
            received_bytes_per_second=received_rates[site],
            uplink_megabits_per_second=uplinks.get(site),
            lateness_seconds=lateness.get(site),
            is_slow=lateness.get(site, 0.0) > slow_seconds,
            failing_link_counts=failing_links[site],
        )
        for site, worker_count in sorted(Counter(sites[index] for index in workers).items())
    )
