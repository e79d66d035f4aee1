"""The failing links between the responsive members of each group, and the quorum margin that remains."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coded_kmeans.api.control import Heartbeat
from coded_kmeans.coordinator.context import Context
from coded_kmeans.mpc.runtime.messages import decode_mask


class GroupLinks(NamedTuple):
    failing_links: NDArray[np.intp]
    """[link, 2] worker indexes. Each link appears in both directions."""
    unlinked_workers: list[int]
    """One end of every failing link. The other usable members can all reach each other."""
    quorum_margin: int


def get_reachable_peers(heartbeat: Heartbeat) -> int:
    """Return a bitmap of worker indexes."""
    return decode_mask(heartbeat.connected_peers) & ~decode_mask(heartbeat.silent_peers)


def _get_usable_peers(heartbeat: Heartbeat) -> int:
    return get_reachable_peers(heartbeat) & ~decode_mask(heartbeat.missing_lane_peers)


def _cover_links(is_failing: NDArray[np.bool_]) -> list[int]:
    """Return indexes that include one end of each link of the symmetric matrix, greedily by their link counts."""
    link_counts, indexes = is_failing.sum(axis=1), []
    while link_counts.max(initial=0) > 0:
        indexes.append(index := int(link_counts.argmax()))
        link_counts -= is_failing[index]
        link_counts[index] = 0
    return sorted(indexes)


def inspect_group_links(context: Context, group_index: int) -> GroupLinks:
    """A link fails if either end lacks a connection, or has one that delivers nothing."""
    workers, byte_count = context.list_usable_workers(group_index), len(context.cluster.worker_addresses) // 8 + 1
    known_peers = (1 << 8 * byte_count) - 1
    bitmaps = b"".join(
        ((_get_usable_peers(context.registry.links[index].heartbeat) | 1 << index) & known_peers).to_bytes(
            byte_count, "little"
        )
        for index in workers
    )
    rows = np.frombuffer(bitmaps, np.uint8).reshape(len(workers), byte_count)
    is_reachable = np.unpackbits(rows, axis=1, bitorder="little")[:, workers]
    is_failing = (is_reachable & is_reachable.T) == 0
    unlinked_workers = [workers[index] for index in _cover_links(is_failing)]
    margin = len(workers) - len(unlinked_workers) - context.cluster.group.quorum
    return GroupLinks(np.array(workers, np.intp)[np.argwhere(is_failing)], unlinked_workers, margin)


def inspect_links(context: Context) -> list[GroupLinks]:
    return [inspect_group_links(context, index) for index in range(context.cluster.group_count)]
