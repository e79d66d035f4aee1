"""The state of the workers, as one coordinator sees it."""

from coded_kmeans.api.cluster_requests import ClusterStatus
from coded_kmeans.coordinator.context import Context
from coded_kmeans.mpc.runtime.messages import decode_mask
from coded_kmeans.net.interface import Identity


async def get_cluster_status(context: Context, peer: Identity, is_recovering: bool) -> ClusterStatus:
    await context.view.refresh()
    placement, registry = context.view.placement, context.registry
    all_responsive = registry.get_responsive_workers(range(len(context.cluster.worker_addresses)))
    ready = list(set(all_responsive).difference(*placement.groups))  # Spares and replaced workers have no peers.
    for members in placement.groups:
        responsive = registry.get_responsive_mask(members)
        for index in registry.get_responsive_workers(members):
            if not responsive & ~decode_mask(registry.links[index].heartbeat.connected_peers) & ~(1 << index):
                ready.append(index)
    if is_recovering:  # A client that waits for readiness sends its first request next.
        ready.clear()
    margins = tuple(map(context.get_quorum_margin, range(context.cluster.group_count)))
    expiry_times = context.view.peer_certificates.get_expiry_times() if peer.role == "admin" else {}
    return ClusterStatus(
        placement.groups, placement.spare_workers, tuple(all_responsive), tuple(sorted(ready)), margins, expiry_times
    )
