"""The kings of a small exchange, whose time is that of its frames and not of its bytes (journal/few-kings.md).

K stripes need all n workers as kings, and so `n**2` frames per hop. Each stripe fewer saves a king, but makes the
frames longer. Any S kings may still be absent, and any T of them still see uniform values.
"""

from coded_kmeans.coding.group import SURPLUS_COUNT, GroupParameters
from coded_kmeans.coding.lagrange import Points
from coded_kmeans.mpc.runtime.cost import FRAME_PRICE_BYTES

REDUCED_STRIPE_COUNTS = 2, 8, 32
"""They are few, because the pads of each have their own degree, and so their own frames in the deal."""


def count_kings(group: GroupParameters, stripe_count: int) -> int:
    """Return T + `stripe_count` + E + S, which is n for K stripes."""
    return group.size - group.stripe_count + stripe_count


def choose_stripe_count(group: GroupParameters, byte_count: int) -> int:
    """Return the stripe count with the lowest price of a worker's frames plus a king's bytes.

    `byte_count` is what one king of a single stripe would exchange with each worker, in the mean of both hops. The
    result is K unless it saves half of the kings, in a group whose syndromes need no further answers.
    """
    counts = [each for each in REDUCED_STRIPE_COUNTS if 2 * count_kings(group, each) <= group.size]
    return min(
        [group.stripe_count, *(counts if group.surplus_count == SURPLUS_COUNT else ())],
        key=lambda count: count_kings(group, count) * FRAME_PRICE_BYTES + group.size * byte_count / count,
    )


def select_kings(group_size: int, anchors: Points, king_count: int, step_number: int) -> Points:
    """Return `king_count` ascending positions: the `anchors` of the first hop, and others at equal distances.

    Adjacent positions would share a site's uplink, and would send to the workers in almost the same order. The others
    change with `step_number`, so that they receive while the previous step's kings still send.
    """
    others, count = sorted(set(range(group_size)).difference(anchors)), king_count - len(anchors)
    indexes = ((step_number + index * len(others) // count) % len(others) for index in range(count))
    return tuple(sorted([*anchors, *(others[index] for index in indexes)]))
