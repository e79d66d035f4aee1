"""Selects the placement in a reconciliation.

After a loss of the store, replacements continue from an earlier placement. So the placements form a tree, and the one
with the most replacements need not be the confirmed one.
"""

from collections.abc import Mapping

from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.state.catalog import Placement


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


def select_placement(
    context: Context, latest_masks: Mapping[Placement, int], generation_masks: list[int], is_outdated: bool
) -> Placement:
    """Return the last placement of the branch that may have been confirmed.

    Each mask has the workers whose latest placement or generation it is. `generation_masks` starts with the latest.
    With `is_outdated`, the workers know a later generation than the store.
    """
    stored = context.view.placement
    ranks: dict[Placement, tuple[bool, int, bool]] = {}
    for placement in (*latest_masks, stored):
        holders = sum(mask for each, mask in latest_masks.items() if _extends_placement(each, placement))
        is_stored = _extends_placement(stored, placement)
        # S members may have missed a confirmed placement, and S may have lost it. An empty disk is no evidence.
        lacking_count = max(context.count_members(sum(generation_masks) & ~holders, placement))
        if (holders and lacking_count < context.read_quorum) or (is_stored and not is_outdated):
            has_latest_generation = bool(holders & sum(generation_masks[:1]))
            ranks[placement] = has_latest_generation, sum(context.count_members(holders, placement)), is_stored
    selected = Placement.create_initial(context.cluster)
    for placement in sorted(ranks, key=ranks.__getitem__, reverse=True):
        if _extends_placement(placement, selected):
            selected = placement
    return selected
