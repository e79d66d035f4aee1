"""When a group starts another attempt of one kind, as a pure function of its running ones (journal/slices.md).

The leaders' capacity limits the traffic. Admission only has to keep slices ready for them. An attempt then also waits
for its memory: see `group_memory.py`.
"""

from collections.abc import Sequence
from typing import NamedTuple

MAXIMUM_BATCH_COUNT = 8
UNSTARTED_LIMIT = 1.0
"""In batches. Another starts while those that are not blocked have no more than this left for the leaders."""


class BatchLoad(NamedTuple):
    unstarted_fraction: float
    """Of the batch's slices."""
    is_blocked: bool
    """It waits for paused workers or for repairs, and does not use the links. A restart would cost more."""
    size: float = 1.0
    """Its rows, relative to a full batch."""


def admits_batch(loads: Sequence[BatchLoad], lane_count: int = 0) -> bool:
    """Return whether another batch should start beside those of `loads`. Each lane needs slices of its own."""
    lane_count = max(lane_count, 1)
    unstarted_size = sum(load.size * load.unstarted_fraction for load in loads if not load.is_blocked)
    return len(loads) < MAXIMUM_BATCH_COUNT + 2 * (lane_count - 1) and unstarted_size <= lane_count * UNSTARTED_LIMIT
