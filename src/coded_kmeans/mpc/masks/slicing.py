"""How a batch is cut into slices. A slice converts its values with whole masks, so their size decides its own."""

import math
from typing import NamedTuple

from coded_kmeans.coding.conversion_code import ConversionCode, get_conversion_code
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coding.rotation_code import MAXIMUM_BIT_COUNT, get_rotation_code
from coded_kmeans.mpc.masks.format import MaskFormat, count_leader_slices
from coded_kmeans.mpc.slices.agreement import count_epoch_slices, count_planned_epochs
from coded_kmeans.mpc.slices.pads import count_anchor_sets

MAXIMUM_MASK_UNITS = 8 * 20_224
"""Eight periods of the rotation code. A frame costs as much CPU time as tens of kB, so slices are large
(journal/cycles-per-byte.md). In a large group, the memory of a batch limits them before this does."""
MAXIMUM_STORED_MASKS_PER_SLICE = 2
"""Without the adders, a slice needs two masks for frames of a similar size."""
UNITS_PER_FRAME_PRICE = 16384
"""A further slice costs every worker its frames, and relieves the leaders and the anchors of n times its share."""


class Slicing(NamedTuple):
    """Each slice has `item_count` items, such as blocks, and `mask_count` masks."""

    mask_format: MaskFormat
    slice_count: int
    item_count: int
    mask_count: int

    @property
    def object_count(self) -> int:
        if self.mask_format.serves_one_leader:
            return self.mask_count
        return self.mask_format.count_objects(self.slice_count * self.mask_count)


def _choose_slice_count(group: GroupParameters, unit_count: int, slice_unit_limit: int) -> int:
    epoch_slice_count = count_epoch_slices(group)
    if (least_count := -(-unit_count // slice_unit_limit)) > epoch_slice_count:
        return count_planned_epochs(group, least_count) * epoch_slice_count
    return min(max(math.isqrt(unit_count * group.size // UNITS_PER_FRAME_PRICE), least_count), epoch_slice_count)


def _cut_items(group: GroupParameters, mask_format: MaskFormat, mask_count: int, count: int, size: int) -> Slicing:
    slice_count = -(-count // (mask_count * mask_format.count_units(group) // size))
    return Slicing(mask_format, slice_count, -(-count // slice_count), mask_count)


def plan_slices(group: GroupParameters, bit_count: int, item_count: int, item_unit_count: int) -> Slicing:
    """Return the cheapest slices of one mask or tile each, for `item_count` items of `item_unit_count` units."""
    slice_count = _choose_slice_count(group, item_count * item_unit_count, MAXIMUM_MASK_UNITS)
    unit_count = -(-item_count // slice_count) * item_unit_count

    def create_slicing(code: ConversionCode) -> Slicing:
        period_count = -(-max(min(unit_count, MAXIMUM_MASK_UNITS), item_unit_count) // (len(code.pivots) * code.period))
        mask_format = MaskFormat(bit_count, period_count * code.period, code.period > 1)
        return _cut_items(group, mask_format, 1, item_count, item_unit_count)

    def estimate_traffic(slicing: Slicing) -> float:
        code, width = slicing.mask_format.get_code(group), slicing.mask_format.coordinate_unit_count
        gate_count = width * (code.addition_count + code.length / 4) + 4 * slicing.item_count * item_unit_count
        pad_count = count_planned_epochs(group, slicing.slice_count) * group.size / (count_anchor_sets(group) - 1)
        return gate_count * (2 * slicing.slice_count + pad_count)

    rotation_code = get_rotation_code(group) if bit_count <= MAXIMUM_BIT_COUNT else None
    codes = filter(None, [get_conversion_code(group, is_prime=True), rotation_code])
    return min(map(create_slicing, codes), key=estimate_traffic)


def plan_stored_slices(
    group: GroupParameters, mask_format: MaskFormat, item_count: int, item_unit_count: int
) -> Slicing:
    """As `plan_slices`, for slices that use stored masks of `mask_format`."""
    unit_count, mask_unit_count = item_count * item_unit_count, mask_format.count_units(group)
    if mask_format.serves_one_leader:  # A batch consumes the masks of all leaders, so all sites get equal work.
        slice_item_count = -(-item_count // count_leader_slices(group))
        mask_count = -(-slice_item_count * item_unit_count // mask_unit_count)
        return Slicing(mask_format, -(-item_count // slice_item_count), slice_item_count, mask_count)
    slice_count = _choose_slice_count(group, unit_count, MAXIMUM_STORED_MASKS_PER_SLICE * MAXIMUM_MASK_UNITS)
    mask_count = -(-(-(-item_count // slice_count) * item_unit_count) // mask_unit_count)
    return _cut_items(group, mask_format, mask_count, item_count, item_unit_count)
