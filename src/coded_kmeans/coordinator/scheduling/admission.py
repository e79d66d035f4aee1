"""When a group starts another attempt of one kind, as a pure function of its running ones (journal/slices.md).

The leaders' capacity limits the traffic. Admission only has to keep slices ready for them, within the workers' memory.
"""

from collections.abc import Sequence
from typing import NamedTuple

MAXIMUM_BATCH_COUNT = 8
UNSTARTED_LIMIT = 1.0
"""In batches. Another starts while those that are not blocked have no more than this left for the leaders."""
SIZE_LIMIT = 2.5
"""In full batches without stored masks. Another starts while all have no more than this, blocked ones included."""
STORED_MASKS_SIZE = 0.6
"""The memory of a batch with stored masks, relative to one that computes them."""


class BatchLoad(NamedTuple):
    unstarted_fraction: float
    """Of the batch's slices."""
    is_blocked: bool
    """It waits for paused workers or for repairs, and does not use the links. A restart would cost more."""
    size: float = 1.0
    """Its memory, relative to a full batch."""


def admits_batch(loads: Sequence[BatchLoad]) -> bool:
    """Return whether another batch should start beside those of `loads`."""
    return (
        len(loads) < MAXIMUM_BATCH_COUNT
        and sum(load.size for load in loads) <= SIZE_LIMIT
        and sum(load.size * load.unstarted_fraction for load in loads if not load.is_blocked) <= UNSTARTED_LIMIT
    )
