"""The state of the workers, as one coordinator sees it."""

import asyncio

import numpy as np
from msgspec.structs import replace

from coded_kmeans.api.cluster_requests import ClusterStatus
from coded_kmeans.api.control import RESERVED_DISK_BYTES, Heartbeat
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.recovery.reconciliation import Recovery
from coded_kmeans.coordinator.state.cluster.leases import SKEW_PREFIX
from coded_kmeans.coordinator.status.links import inspect_links
from coded_kmeans.coordinator.status.sites import describe_sites
from coded_kmeans.mpc.runtime.messages import decode_bitmap, iterate_bitmap
from coded_kmeans.net.interface import Identity


def _get_required_peer_bitmap(context: Context, members: tuple[int, ...], expiry_times: dict[str, float]) -> int:
    """A worker with an expired certificate keeps its links, but gets no new one. Omit it unless a quorum needs it."""
    now = context.clock.get_local_time()
    valid_members = [index for index in members if expiry_times.get(f"worker {index}", now) >= now]
    valid = context.registry.get_responsive_bitmap(valid_members)
    return (
        valid if valid.bit_count() >= context.cluster.group.quorum else context.registry.get_responsive_bitmap(members)
    )


def _describe_disk(heartbeat: Heartbeat) -> str | None:
    """Return why the worker gets no upload, even if small writes still succeed."""
    if heartbeat.write_error or heartbeat.free_bytes >= RESERVED_DISK_BYTES:
        return heartbeat.write_error
    return f"{heartbeat.free_bytes >> 20} MiB are free for shares, and an upload must leave {RESERVED_DISK_BYTES >> 20}"


def get_brief_status(context: Context) -> ClusterStatus:
    cluster, placement = context.cluster, context.view.placement
    return ClusterStatus(
        groups=placement.groups,
        spare_workers=placement.spare_workers,
        responsive_workers=(),
        ready_workers=(),
        cluster_id=cluster.cluster_id,
        privacy_threshold=cluster.privacy_threshold,
        fault_threshold=cluster.fault_threshold,
        group_size=cluster.group_size,
        group_count=cluster.group_count,
        revocation_ids=tuple(context.view.revocation_ids),
        configuration_number=cluster.configuration_number,
        is_changing_groups=cluster.target_shape is not None,
    )


async def get_cluster_status(context: Context, peer: Identity, recovery: Recovery) -> ClusterStatus:
    _, _, skew_records = await asyncio.gather(
        context.view.refresh(), context.suspects.refresh(), context.catalog.read_range(SKEW_PREFIX, float)
    )
    status, placement, registry = get_brief_status(context), context.view.placement, context.registry
    all_responsive = registry.get_responsive_workers(context.cluster.worker_indexes)
    expiry_times = context.view.peer_certificates.get_expiry_times()
    ready = list(set(all_responsive).difference(*placement.groups))  # Spares and replaced workers have no peers.
    group_links = inspect_links(context)
    for group_index, members in enumerate(placement.groups):
        failing_links = group_links[group_index].failing_links
        required = _get_required_peer_bitmap(context, members, expiry_times)
        failing_workers = set(failing_links[np.isin(failing_links[:, 1], list(iterate_bitmap(required))), 0].tolist())
        for index in set(registry.get_responsive_workers(members)) - failing_workers:
            if not required & ~decode_bitmap(registry.links[index].heartbeat.connected_peers) & ~(1 << index):
                ready.append(index)
    if recovery.is_in_progress:  # A client that waits for readiness sends its first request next.
        ready.clear()
    published_skews = {name: skew for name, (skew, _) in skew_records.items()}
    return replace(
        status,
        responsive_workers=tuple(all_responsive),
        ready_workers=tuple(sorted(ready)),
        quorum_margins=tuple(each.quorum_margin for each in group_links),
        certificate_expiry_times=expiry_times if peer.role == "admin" else {},
        suspect_workers=tuple(sorted(context.suspects.suspect_workers)),
        excluded_workers=tuple(sorted(context.suspects.excluded_workers)),
        clock_skew_seconds=published_skews | context.clock.measure_skews(),
        unlinked_workers=tuple(sorted(index for each in group_links for index in each.unlinked_workers)),
        write_errors={
            index: error for index in all_responsive if (error := _describe_disk(registry.links[index].heartbeat))
        },
        sites=describe_sites(context, group_links) if peer.role == "admin" else (),
    )
