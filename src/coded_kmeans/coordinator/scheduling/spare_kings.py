"""How many kings an attempt can do without, from the group's recent pauses (journal/catching-up.md).

Up to S members do not serve as kings in a step, because they are paused or slow. A worker that replays the step also
lacks the answers of the kings that are paused by then. Each spare king makes up for one, and costs one stripe in K.
"""

import math
from collections.abc import Sequence

from coded_kmeans.coding.group import GroupParameters

DEFERS_FIRST_HOPS = False
"""On 50 machines this gained 12% in one pass with 30 s pauses, and at most 5% with 5 s pauses. It is off because that
is near the noise, and because the privacy audit does not cover spare kings. Turn it on once the audit does and a group
of 150 confirms the gain (journal/catching-up.md)."""
WINDOW_SECONDS = 10.0
MAXIMUM_STRIPE_FRACTION = 0.15


def choose_spare_king_count(group: GroupParameters, pauses: Sequence[tuple[float, float]], now: float) -> int | None:
    """Return the number of spare kings, or None if lagging workers should serve as kings because it is too large.

    `pauses` has the start and end time of each pause of a member. The current pauses end at `now`.
    """
    if not DEFERS_FIRST_HOPS:
        return None
    mean_count = sum(max(end - max(start, now - WINDOW_SECONDS), 0) for start, end in pauses) / WINDOW_SECONDS
    count = min(max(math.ceil(mean_count), sum(end >= now for _, end in pauses)), group.fault_threshold)
    return count if count <= MAXIMUM_STRIPE_FRACTION * group.stripe_count else None
