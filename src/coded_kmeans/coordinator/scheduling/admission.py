"""When a group starts another batch, as a pure function of its running ones (journal/admission.md).

A batch sends most of its bytes in its first 80 hops, and then spends as long on hundreds of small ones. The links stay
full only while two or three batches are in their large hops, so the limit is on the traffic that the running batches
have left, not on their number. A batch then starts whenever the group has done one batch's worth, so they spread.
"""

from collections.abc import Sequence
from typing import NamedTuple

MINIMUM_BATCH_COUNT = 2
MAXIMUM_BATCH_COUNT = 8
SIZE_LIMIT = 4.5
"""In full batches, like the other limits. Even one that has little left to send holds its rows and its pads."""
ACTIVE_TRAFFIC_LIMIT = 1.75
"""In batches. Another starts once those that advance have less than this left."""
TOTAL_TRAFFIC_LIMIT = 2.25
"""The same for all of them, blocked ones included. It bounds the workers' memory."""


class BatchLoad(NamedTuple):
    remaining_fraction: float
    """Of the batch's traffic."""
    is_blocked: bool
    """It waits for paused workers or for repairs, and does not use the links. A restart would cost more."""
    size: float = 1.0
    """Relative to a full batch."""


def admits_batch(loads: Sequence[BatchLoad]) -> bool:
    """Return whether another batch should start beside those of `loads`."""
    return len(loads) < MINIMUM_BATCH_COUNT or (
        len(loads) < MAXIMUM_BATCH_COUNT
        and sum(load.size for load in loads) < SIZE_LIMIT
        and sum(load.size * load.remaining_fraction for load in loads if not load.is_blocked) < ACTIVE_TRAFFIC_LIMIT
        and sum(load.size * load.remaining_fraction for load in loads) < TOTAL_TRAFFIC_LIMIT
    )
