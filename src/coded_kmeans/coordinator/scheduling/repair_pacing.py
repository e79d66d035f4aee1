"""When the repairs of one group may run, unless a task or a commit waits for them (journal/repair-by-site.md).

A repair sends about as much for one target as for many, and every member sends it. So it loads every site's uplink,
and the workers that return to a site one after another should share it.
"""

import asyncio
import functools
import math
from collections import Counter
from collections.abc import Mapping

from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.api.link_reports import list_worker_sites
from coded_kmeans.api.messages import Groups
from coded_kmeans.api.tasks import RepairTask
from coded_kmeans.coordinator.context import Context
from coded_kmeans.mpc.runtime.messages import build_bitmap
from coded_kmeans.planning.programs import build_program

MAXIMUM_BYTES_PER_SECOND = 16 * 2**20
"""Of repaired shares, while the cluster is busy. It limits the CPU time, and the traffic on unknown uplinks."""
UPLINK_FRACTION = 0.05
"""A job fills only part of an uplink, and also lacks the targets. With 0.08 it lost an eighth of its rate."""
BURST_SECONDS = 5.0
"""One repair uses this much of the rate. Those of running tasks may exceed the rate by twice as much."""
MAXIMUM_DEFERRAL_SECONDS = 300.0
"""From the latest return of a worker to the site."""
MAXIMUM_TOTAL_DEFERRAL_SECONDS = 1800.0
"""From a worker's own return, so that one which keeps restarting cannot delay the others for ever."""
_REFERENCE_BYTES = 2**22


@functools.lru_cache(4)
def compute_repair_rate(cluster: ClusterConfig, groups: Groups) -> float:
    """Return the bytes of repaired shares per second at which all groups together use UPLINK_FRACTION of an uplink.

    Any worker may be a target, which receives more than the others send.
    """
    uplinks = {site.name: rate * 1e6 / 8 for site in cluster.sites if (rate := site.uplink_megabits_per_second)}
    if not uplinks:
        return MAXIMUM_BYTES_PER_SECOND
    size, sites = cluster.group_size, list_worker_sites(cluster)
    task = RepairTask(True, {"": _REFERENCE_BYTES}, tuple(range(size)), cluster.group.surplus_count)
    bytes_per_link = build_program(cluster.group, task).predict_cost().sent_bytes / _REFERENCE_BYTES / (size - 1)
    link_counts = Counter[str]()
    for members in groups:
        link_counts += {
            site: count * (size - count) for site, count in Counter(sites[each] for each in members).items()
        }
    rates = (uplinks.get(site, math.inf) / (count * bytes_per_link) for site, count in link_counts.items())
    return min(MAXIMUM_BYTES_PER_SECOND, UPLINK_FRACTION * min(rates, default=math.inf))


class RepairPacer:
    def __init__(self, context: Context, group_index: int) -> None:
        self._context, self._group_index, self._loop = context, group_index, asyncio.get_running_loop()
        self._paid_time = -math.inf
        """When the repairs so far are within the rate."""
        self.deferred_workers = 0
        """The bitmap of the members whose missing shares start no repair. They join those that others need."""

    def _get_rate(self) -> float:
        return compute_repair_rate(self._context.cluster, self._context.view.placement.groups)

    def _is_cluster_busy(self) -> bool:
        return any(each.job.state == "running" or each.active_stagings for each in self._context.view.jobs.values())

    def get_byte_limit(self) -> float:
        return self._get_rate() * BURST_SECONDS if self._is_cluster_busy() else math.inf

    def get_delay_seconds(self, is_background: bool) -> float:
        """Return the time until the next repair may start. The inputs of running tasks precede the other objects."""
        if not self._is_cluster_busy():
            return 0.0
        return max(self._paid_time - self._loop.time() - (0 if is_background else 2 * BURST_SECONDS), 0.0)

    def record_repair(self, byte_count: int) -> None:
        if self._is_cluster_busy():
            self._paid_time = max(self._paid_time, self._loop.time()) + byte_count / self._get_rate()

    def update_deferred_workers(self, missing_bytes: Mapping[int, int]) -> None:
        """Defer a worker whose site has a disconnected member, for as long as its repair would take at the rate.

        If no further worker returns, that at most doubles the time of a paced repair. `missing_bytes` has the size of
        the incomplete objects by the bitmap of their locations.
        """
        context, now, deferred = self._context, self._loop.time(), []
        sites, links = list_worker_sites(context.cluster), context.registry.links
        members = context.get_members(self._group_index)
        for site in {sites[index] for index in members if index not in links}:
            returned = [links[index] for index in members if sites[index] == site and index in links]
            elapsed_seconds = now - max((link.accepted_at for link in returned), default=-math.inf)
            for link in returned if elapsed_seconds < MAXIMUM_DEFERRAL_SECONDS else ():
                byte_count = sum(count for bitmap, count in missing_bytes.items() if not bitmap >> link.index & 1)
                repair_seconds = byte_count / self._get_rate()
                if elapsed_seconds < repair_seconds and now - link.accepted_at < MAXIMUM_TOTAL_DEFERRAL_SECONDS:
                    deferred.append(link.index)
        self.deferred_workers = build_bitmap(deferred)
