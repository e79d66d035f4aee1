"""How many kings an attempt can do without, from the group's recent pauses (journal/catching-up.md).

A resumed worker lacks the answers of the workers that were paused with it, and of those that are paused now. If they
are more than S, each spare king makes up for one of them, at the cost of one stripe in K.
"""

from collections.abc import Iterable

from coded_kmeans.coding.group import GroupParameters

WINDOW_SECONDS = 10.0
MARGIN_FRACTION = 0.2
"""Of S: for slow workers, which do not serve as kings either, and for sets of paused workers that vary in size."""
MAXIMUM_STRIPE_FRACTION = 0.15


def choose_spare_king_count(
    group: GroupParameters, pauses: Iterable[tuple[float, float]], absent_count: int, now: float
) -> int | None:
    """Return the number of spare kings, or None if lagging workers should serve as kings because it is too large.

    `pauses` has the start and end time of each pause of a member, and `absent_count` members take no part.
    """
    paused_count = sum(max(end - max(start, now - WINDOW_SECONDS), 0) for start, end in pauses) / WINDOW_SECONDS
    if not paused_count:
        return 0
    missing_count = 2 * paused_count + absent_count + MARGIN_FRACTION * group.fault_threshold
    count = min(max(round(missing_count) - group.fault_threshold, 0), group.fault_threshold)
    return count if count <= MAXIMUM_STRIPE_FRACTION * group.stripe_count else None
