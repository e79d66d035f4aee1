"""The failing links between the responsive members of each group, and the quorum margin that remains."""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.scheduling.attempt_state import format_links


class GroupLinks(NamedTuple):
    failing_links: NDArray[np.intp]
    """[link, 2] worker indexes. Each link appears in both directions."""
    unlinked_workers: list[int]
    """One end of every failing link. The other usable members can all reach each other."""
    quorum_margin: int
    """A worker that cannot store shares counts as lost, like an unlinked one."""


def _unpack_bitmaps(bitmaps: Iterable[bytes], workers: list[int]) -> NDArray[np.bool_]:
    """Return [worker, peer] for `workers`, each of which has one of `bitmaps`."""
    byte_count = max(workers, default=0) // 8 + 1
    data = b"".join(each[:byte_count].ljust(byte_count, b"\0") for each in bitmaps)
    rows = np.frombuffer(data, np.uint8).reshape(len(workers), byte_count)
    return np.unpackbits(rows, axis=1, bitorder="little")[:, workers].astype(np.bool_)


def _cover_links(is_failing: NDArray[np.bool_]) -> list[int]:
    """Return indexes that include one end of each link of the symmetric matrix, greedily by their link counts."""
    link_counts, indexes = is_failing.sum(axis=1), []
    while link_counts.max(initial=0) > 0:
        indexes.append(index := int(link_counts.argmax()))
        link_counts -= is_failing[index]
        link_counts[index] = 0
    return sorted(indexes)


def inspect_group_links(context: Context, group_index: int, needs_both_ends: bool = True) -> GroupLinks:
    """A link fails if either end lacks its connection in lane 0, or if it is silent and the other end agrees.

    A lane that is still connecting is not silent. A lost probe, or an engine that has not started, affects one end.
    """
    workers = context.list_usable_workers(group_index)
    heartbeats = [context.registry.links[index].heartbeat for index in workers]
    is_connected = _unpack_bitmaps((each.connected_peers for each in heartbeats), workers)
    is_silent = _unpack_bitmaps((each.silent_peers for each in heartbeats), workers)
    is_missing = _unpack_bitmaps((each.missing_lane_peers for each in heartbeats), workers)
    is_failing = ~is_connected | (is_silent & (is_silent | is_missing).T if needs_both_ends else is_silent)
    is_failing = (is_failing | is_failing.T) & ~np.eye(len(workers), dtype=np.bool_)
    unlinked_workers = [workers[index] for index in _cover_links(is_failing)]
    writable_workers = {index for index, each in zip(workers, heartbeats, strict=True) if not each.write_error}
    margin = len(writable_workers.difference(unlinked_workers)) - context.cluster.group.quorum
    return GroupLinks(np.array(workers, np.intp)[np.argwhere(is_failing)], unlinked_workers, margin)


def describe_failing_links(context: Context, group_index: int) -> str | None:
    """Return the reason of a stall, unless the heartbeats show no failing link.

    An end without queued data notices the silence only after an attempt's timeout, so one end can be sufficient.
    """
    links = (
        inspect_group_links(context, group_index).failing_links.tolist()
        or inspect_group_links(context, group_index, needs_both_ends=False).failing_links.tolist()
    )
    if not (links := [(first, second) for first, second in links if first < second]):
        return None
    return f"group {group_index} cannot agree: {len(links)} links between workers fail, such as {format_links(links)}"


def inspect_links(context: Context) -> list[GroupLinks]:
    return [inspect_group_links(context, index) for index in range(context.cluster.group_count)]
