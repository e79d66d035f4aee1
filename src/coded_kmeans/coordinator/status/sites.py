"""The workers' link reports by site, as a function of their latest heartbeats."""

import statistics
from collections import defaultdict
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from coded_kmeans.api.cluster_requests import SiteStatus
from coded_kmeans.api.link_reports import SITE_TRAFFIC, list_worker_sites
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.status.links import GroupLinks

SLOW_FACTOR, MINIMUM_SLOW_SECONDS = 3.0, 0.5
"""A slow site's lateness exceeds the second, which is above any round trip, and the first times that of the others."""


def _count_failing_links(names: Sequence[str], links: NDArray[np.intp]) -> defaultdict[str, dict[str, int]]:
    """Return the count for each two sites. `links` is [link, 2] indexes of `names`, with both directions of each."""
    counts = defaultdict[str, dict[str, int]](dict)
    codes, link_counts = np.unique(links @ (len(names), 1), return_counts=True)
    for code, count in zip(codes.tolist(), link_counts.tolist(), strict=True):
        first, second = divmod(code, len(names))
        counts[names[first]][names[second]] = count // 2 if first == second else count
    return counts


def _compute_medians(
    sites: NDArray[np.intp], sorted_values: NDArray[np.float32], site_count: int
) -> NDArray[np.float64]:
    """Return the low median of each site's values, or NaN if it has none."""
    counts, medians = np.bincount(sites, minlength=site_count), np.full(site_count, np.nan)
    indexes = np.cumsum(counts) - counts // 2 - 1
    order = np.argsort(sites.astype(np.min_scalar_type(site_count)), kind="stable")  # A radix sort.
    medians[counts > 0] = sorted_values[order[indexes[counts > 0]]]
    return medians


def describe_sites(context: Context, groups: Sequence[GroupLinks]) -> tuple[SiteStatus, ...]:
    """Return the sites that have a group member or a spare, by name.

    A site's lateness is the greater of the medians over its outgoing and incoming links. A fault of another site
    affects only a few of those.
    """
    placement, registry = context.view.placement, context.registry
    name_array, worker_sites = np.unique(list_worker_sites(context.cluster), return_inverse=True)
    names, workers = name_array.tolist(), [*sum(placement.groups, ()), *placement.spare_workers]
    responsive_workers = registry.get_responsive_workers(workers)
    reports = [registry.links[index].heartbeat.link_report for index in responsive_workers]
    traffic = np.frombuffer(b"".join(reports), SITE_TRAFFIC)
    senders = np.repeat(worker_sites[responsive_workers], [len(each) // SITE_TRAFFIC.itemsize for each in reports])
    ends, order = (senders, worker_sites[traffic["peer_index"]]), np.argsort(traffic["lateness_seconds"])
    sent_rates, received_rates = (np.bincount(each, traffic["bytes_per_second"], len(names)) for each in ends)
    medians = np.fmax(*(_compute_medians(each[order], traffic["lateness_seconds"][order], len(names)) for each in ends))
    worker_counts, responsive_counts = (
        np.bincount(worker_sites[each], minlength=len(names)) for each in (workers, responsive_workers)
    )
    lateness = {int(index): float(medians[index]) for index in np.flatnonzero((medians >= 0) & (responsive_counts > 0))}
    slow_seconds = max(SLOW_FACTOR * statistics.median_low(lateness.values() or [0.0]), MINIMUM_SLOW_SECONDS)
    uplinks = {site.name: site.uplink_megabits_per_second for site in context.cluster.sites}
    failing_links = _count_failing_links(names, worker_sites[np.concatenate([each.failing_links for each in groups])])
    return tuple(
        SiteStatus(
            name=name,
            worker_count=int(worker_counts[index]),
            responsive_worker_count=int(responsive_counts[index]),
            sent_bytes_per_second=float(sent_rates[index]),
            received_bytes_per_second=float(received_rates[index]),
            uplink_megabits_per_second=uplinks.get(name),
            lateness_seconds=lateness.get(index),
            is_slow=lateness.get(index, 0.0) > slow_seconds,
            failing_link_counts=failing_links[name],
        )
        for index, name in enumerate(names)
        if worker_counts[index]
    )
