"""Chooses workers to omit, so that no two members of an attempt lack a connection.

An agreement that includes both ends of a broken link can lose both of them, so S such links could leave no quorum.
"""

import asyncio
import math
from collections import Counter
from collections.abc import Collection

from coded_kmeans.coordinator.scheduling.retry_policy import Slack
from coded_kmeans.coordinator.state.cluster.registry import WorkerRegistry
from coded_kmeans.mpc.runtime.messages import build_bitmap, decode_bitmap, iterate_bitmap

AVOIDANCE_SECONDS = 60.0
"""Since a stall or the last omission. At other times a missing connection is probably being established."""


class BrokenLinks:
    def __init__(self, registry: WorkerRegistry) -> None:
        self._registry, self._loop, self._expiry_time = registry, asyncio.get_running_loop(), -math.inf
        self._stall_counts: Counter[int] = Counter()
        """For each worker, the attempts that have stalled without it. It may be the healthy end of its link."""

    def record_stall(self, omitted: Collection[int]) -> None:
        self._stall_counts.update(omitted)
        self.start_avoidance()

    def start_avoidance(self) -> None:
        self._expiry_time = self._loop.time() + AVOIDANCE_SECONDS

    @property
    def is_avoiding(self) -> bool:
        return self._loop.time() <= self._expiry_time

    def has_broken_link(self, workers: Collection[int]) -> bool:
        return any(self._find_missing_peers(workers).values())

    def _find_missing_peers(self, workers: Collection[int]) -> dict[int, set[int]]:
        """A link is broken if either end lacks its connection in lane 0, or both report it as missing or silent.

        One report is no evidence: a restarted worker has no engine until it gets a plan, and a probe can be lost.
        """
        missing_peers: dict[int, set[int]] = {index: set() for index in workers}
        heartbeats, mask = {index: self._registry.links[index].heartbeat for index in workers}, build_bitmap(workers)
        reported_peers = {
            index: decode_bitmap(each.missing_lane_peers) | decode_bitmap(each.silent_peers)
            for index, each in heartbeats.items()
        }
        for index, heartbeat in heartbeats.items():
            disconnected = ~decode_bitmap(heartbeat.connected_peers) & ~(1 << index)
            for peer in iterate_bitmap(mask & (disconnected | reported_peers[index])):
                if disconnected >> peer & 1 or reported_peers[peer] >> index & 1:
                    missing_peers[index].add(peer)
                    missing_peers[peer].add(index)
        return missing_peers

    def choose_omitted(
        self, workers: Collection[int], slacks: list[Slack], optional_workers: Collection[int] = ()
    ) -> tuple[set[int], list[Slack]]:
        """Return one end of each broken link among `workers`, and what remains of `slacks`.

        Omitting one of `optional_workers` uses no margin. Nobody is omitted if the margins do not suffice.
        """
        if not self.is_avoiding:
            return set(), slacks
        missing_peers, remaining, omitted = self._find_missing_peers(workers), slacks, set[int]()
        while counts := {index: len(peers - omitted) for index, peers in missing_peers.items() if peers - omitted}:
            candidates = [index for index in optional_workers if index in counts] or [
                index for slack in remaining if slack.margin > 0 for index in slack.workers if index in counts
            ]
            if not candidates:
                return set(), slacks
            omitted.add(chosen := max(candidates, key=lambda index: (counts[index], -self._stall_counts[index])))
            del missing_peers[chosen]
            remaining = [_remove_worker(slack, chosen) for slack in remaining]
        if omitted:
            self.start_avoidance()
        return omitted, remaining


def _remove_worker(slack: Slack, worker_index: int) -> Slack:
    workers = [index for index in slack.workers if index != worker_index]
    return slack._replace(workers=workers, margin=slack.margin - (len(slack.workers) - len(workers)))
