"""The fence of a replacement: 2 S + 1 earlier members of the group store the new placement before any other worker.

Any Q earlier members then include one that holds it, even after S have lost or rolled back their disks. So they confirm
nothing under the earlier placement. A worker counts as a copy only if it holds the placement, so the new member counts
only after the fence. Each replacement waits for the previous fence (journal/replacement-quorums.md).
"""

from coded_kmeans.api.records import CLUSTER_SCOPE, format_generation_name, format_placement_name
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.recovery.record_table import create_version
from coded_kmeans.coordinator.state.catalog import Placement
from coded_kmeans.mpc.runtime.messages import build_bitmap


def _locate_record(context: Context, name: str, record: object) -> int:
    """Return the bitmap of the connected workers that hold `record`."""
    return context.registry.record_bitmaps.get(CLUSTER_SCOPE, {}).get(create_version(name, record), 0)


def is_placement_fenced(context: Context, placement: Placement) -> bool:
    """Return whether the fence of the latest replacement in `placement` is complete, or was never required."""
    generation = context.view.generation
    if not placement.earlier_members or generation.spare_count == placement.rank:
        return True
    copies = _locate_record(context, format_placement_name(placement.rank), placement)
    if copies & ~build_bitmap(placement.earlier_members):
        return True
    # A reconciliation trusts a worker's copy only beside the generation.
    copies &= _locate_record(context, format_generation_name(generation.number), generation)
    return (copies & ~build_bitmap(generation.unverified_workers)).bit_count() >= context.read_quorum


def find_placement_receivers(context: Context, placement: Placement) -> int:
    """Return the bitmap of the workers that may store `placement` now."""
    return -1 if is_placement_fenced(context, placement) else build_bitmap(placement.earlier_members)
