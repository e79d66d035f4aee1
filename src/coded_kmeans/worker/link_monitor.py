"""Averages the samples of a worker's links in all lanes, for its heartbeats (journal/site-status.md)."""

import bisect
import itertools
import math
from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

import numpy as np

from coded_kmeans.api.link_reports import SITE_TRAFFIC
from coded_kmeans.mpc.runtime.messages import build_bitmap, encode_bitmap
from coded_kmeans.net.mesh import SAMPLE_SECONDS, LinkSample

AVERAGING_SECONDS = 15.0
"""The time constant of the exponential averages."""
MINIMUM_BYTES = 2**14
"""A link with less traffic in that time is idle."""
MINIMUM_AGE_SECONDS = 3 * SAMPLE_SECONDS
"""A link that was idle is reported after this time. A burst in its first sample would look like a lasting backlog."""


@dataclass(slots=True)
class _Totals:
    """Of one peer, since it was last idle. The two sums decay exponentially."""

    peer_index: int
    start_time: float
    delivered_bytes: float = 0.0
    backlog_byte_seconds: float = 0.0
    backlog_bytes: float = 0.0
    """The greatest of the samples since the previous report."""

    @property
    def offered_bytes(self) -> float:
        return self.delivered_bytes + self.backlog_bytes

    @property
    def lateness_seconds(self) -> float:
        """By Little's law. It reaches AVERAGING_SECONDS on a link that delivers nothing."""
        return self.backlog_byte_seconds / self.offered_bytes


def _summarize_links(links: list[_Totals]) -> tuple[int, float, float]:
    """Return a SITE_TRAFFIC. The median is weighted by traffic, so no paused peer or other group decides it."""
    links = sorted(links, key=lambda link: link.lateness_seconds)
    weights = list(itertools.accumulate(link.delivered_bytes for link in links))
    median = links[bisect.bisect_left(weights, weights[-1] / 2)]
    return median.peer_index, weights[-1] / AVERAGING_SECONDS, median.lateness_seconds


class LinkMonitor:
    """`sites` has the site name of each worker. Times are those of a monotonic clock."""

    def __init__(self, sites: Sequence[str], own_index: int) -> None:
        self._sites, self._own_site = sites, sites[own_index]
        self._totals: dict[int, _Totals] = {}
        self._silent_times: dict[int, float] = {}
        self._report, self._report_time = b"", -math.inf

    def update_sites(self, sites: Sequence[str], own_index: int) -> None:
        self._sites, self._own_site = sites, sites[own_index]

    def record_samples(self, samples: Iterable[LinkSample], now: float) -> None:
        for sample in samples:
            if sample.is_silent:
                self._silent_times[sample.peer_index] = now
            if self._sites[sample.peer_index] != self._own_site:
                totals = self._totals.setdefault(sample.peer_index, _Totals(sample.peer_index, now))
                totals.delivered_bytes += sample.delivered_bytes
                totals.backlog_byte_seconds += sample.backlog_bytes * sample.seconds
                totals.backlog_bytes = max(totals.backlog_bytes, sample.backlog_bytes)

    def encode_silent_peers(self, now: float) -> bytes:
        """Return `Heartbeat.silent_peers`."""
        oldest_time = now - 2 * SAMPLE_SECONDS
        self._silent_times = {index: time for index, time in self._silent_times.items() if time > oldest_time}
        return encode_bitmap(build_bitmap(self._silent_times))

    def encode_report(self, now: float) -> bytes:
        """Return `Heartbeat.link_report`. It changes once in SAMPLE_SECONDS."""
        if (elapsed_seconds := now - self._report_time) >= SAMPLE_SECONDS:
            # A sample counts as if it had arrived in the middle of the interval.
            self._decay_totals(factor := math.exp(-min(elapsed_seconds, 2 * SAMPLE_SECONDS) / 2 / AVERAGING_SECONDS))
            links_by_site = defaultdict(list)
            for index, totals in self._totals.items():
                if now >= totals.start_time + MINIMUM_AGE_SECONDS:
                    links_by_site[self._sites[index]].append(totals)
            self._report = np.array(list(map(_summarize_links, links_by_site.values())), SITE_TRAFFIC).tobytes()
            self._report_time = now
            self._decay_totals(factor)
            for totals in self._totals.values():
                totals.backlog_bytes = 0
        return self._report

    def _decay_totals(self, factor: float) -> None:
        for index, totals in list(self._totals.items()):
            totals.delivered_bytes *= factor
            totals.backlog_byte_seconds *= factor
            if totals.offered_bytes < MINIMUM_BYTES:
                del self._totals[index]
