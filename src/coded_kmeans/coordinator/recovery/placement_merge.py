"""Selects the placement in a reconciliation.

After a loss of the store, replacements continue from an earlier placement. So the placements form a tree, and the one
with the most replacements need not be the confirmed one.
"""

from collections.abc import Mapping

from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.state.catalog import Placement
from coded_kmeans.mpc.runtime.messages import build_bitmap


def _extends_placement(later: Placement, earlier: Placement) -> bool:
    """Return whether zero or more replacements turn `earlier` into `later`."""
    count = len(earlier.former_members)
    replaced_workers = {index for _, index in later.former_members[count:]}
    positions = zip(sum(earlier.groups, ()), sum(later.groups, ()), strict=False)
    return (
        later.former_members[:count] == earlier.former_members
        and set(later.spare_workers) <= set(earlier.spare_workers)
        and all(before == after or before in replaced_workers for before, after in positions)
    )


def _may_have_taken_effect(context: Context, placement: Placement, lacking_workers: int) -> bool:
    """Return whether the bitmap `lacking_workers` leaves that possible, if S of them may have lost their copies.

    A fence suffices, since a confirmed replacement may have followed it. Earlier releases had none, and Q copies.
    """
    if placement.earlier_members:
        return (lacking_workers & build_bitmap(placement.earlier_members)).bit_count() < context.cluster.group.quorum
    return max(context.count_members(lacking_workers, placement)) < context.read_quorum


def select_placement(
    context: Context, latest_bitmaps: Mapping[Placement, int], generation_bitmaps: list[int], is_outdated: bool
) -> Placement:
    """Return the last placement of the branch that may have taken effect.

    Each bitmap has the workers whose latest placement or generation it is. `generation_bitmaps` starts with the latest.
    With `is_outdated`, the workers know a later generation than the store.
    """
    stored = context.view.placement
    ranks: dict[Placement, tuple[bool, int, bool]] = {}
    for placement in (*latest_bitmaps, stored):
        copies = sum(bitmap for each, bitmap in latest_bitmaps.items() if _extends_placement(each, placement))
        is_stored = _extends_placement(stored, placement)
        lacking_workers = sum(generation_bitmaps) & ~copies  # An empty disk is no evidence.
        if (copies and _may_have_taken_effect(context, placement, lacking_workers)) or (is_stored and not is_outdated):
            has_latest_generation = bool(copies & sum(generation_bitmaps[:1]))
            ranks[placement] = has_latest_generation, sum(context.count_members(copies, placement)), is_stored
    selected = Placement.create_initial(context.cluster)
    for placement in sorted(ranks, key=ranks.__getitem__, reverse=True):
        if _extends_placement(placement, selected):
            selected = placement
    return selected
