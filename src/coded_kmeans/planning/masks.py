"""The format and the number of a job's objects of masks. They are fixed before its batches are known."""

import functools
import itertools
from collections.abc import Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.lloyd.assignment import plan_batch
from coded_kmeans.lloyd.layout import ShareLayout
from coded_kmeans.mpc.masks.format import MaskFormat, fits_comparison_mask, fits_mask
from coded_kmeans.mpc.slices.agreement import count_epoch_slices
from coded_kmeans.planning.sizing import choose_batch_sizes, count_batches

OBJECTS_PER_BATCH = 30
"""A batch discards half an object on average. More objects would mean more files, and more names in every inventory."""
MINIMUM_OBJECT_UNITS = 4096
PADDING_FRACTION = 0.005
"""Each upload pads its last block. The masks of a job with one batch leave room for that."""
MAXIMUM_OBJECTS_PER_BATCH = 128
"""A batch that needs more is far larger than `expected_row_count` implied, and uses no stored masks."""
MAXIMUM_OBJECTS_PER_GROUP = 50_000
"""Of one job. Every coordinator holds every worker's object names in memory."""
PREFERS_COMPARISON_MASKS = False
"""They save 23% of a pass's traffic, but take 2.2 times the disk, and their CPU time is not measured. Turn them on
where the uplinks limit a pass and the mask budget still covers every pass (journal/arithmetic-tournament.md)."""


@dataclass(frozen=True)
class MaskPlan:
    layout: ShareLayout
    mask_format: MaskFormat
    batch_block_limit: int
    segment_block_count: int
    lane_count: int = 0

    def count_batch_objects(self, block_count: int) -> int:
        return plan_batch(self.layout.group, self.layout.parameters, block_count, self.mask_format).object_count

    def fits_batch(self, block_count: int) -> bool:
        return self.count_batch_objects(min(max(block_count, 1), self.batch_block_limit)) <= MAXIMUM_OBJECTS_PER_BATCH

    def count_attempt_objects(self) -> int:
        """Return the most objects that one attempt prepares: those of one epoch."""
        return max(count_epoch_slices(self.layout.group) // self.mask_format.masks_per_object, 1)

    def count_job_objects(self, block_counts: Sequence[int], missing_block_count: int) -> int:
        """Return one group's objects for all passes over segments of `block_counts` and the blocks yet to come."""
        if missing_block_count:
            count = _bound_pass_objects(self, sum(block_counts) + missing_block_count)
        else:
            sizes = choose_batch_sizes(list(block_counts), self.batch_block_limit, self.lane_count)
            remaining = iter(block_counts)
            count = sum(self.count_batch_objects(sum(itertools.islice(remaining, size))) for size in sizes)
        return count * (self.layout.parameters.iteration_count + 1)


def _list_batch_sizes(block_count: int, segment_block_count: int, block_limit: int, lane_count: int) -> range:
    """Return the block counts that a pass's batches can have. Each differs from the mean by less than a segment."""
    if (batch_count := count_batches(block_count, segment_block_count, block_limit, lane_count)) == 1:
        return range(block_count, block_count + 1)
    smallest_size = max(block_count // batch_count - segment_block_count + 1, 1)
    return range(smallest_size, -(-block_count // batch_count) + segment_block_count)


@functools.lru_cache(256)
def _bound_pass_objects(plan: MaskPlan, block_count: int) -> int:
    """Return a number of objects that suffices wherever the segments end. The largest one decides the batch count."""
    limits, count_objects = (plan.batch_block_limit, plan.lane_count), functools.cache(plan.count_batch_objects)
    block_units = plan.mask_format.count_block_units(plan.layout.parameters.cluster_count)
    object_units = plan.mask_format.masks_per_object * plan.mask_format.count_units(plan.layout.group)

    def bound_objects(batch_count: int, segment_block_count: int) -> int:
        counts = {size: count_objects(size) for size in _list_batch_sizes(block_count, segment_block_count, *limits)}
        discarded_units = batch_count * max(count * object_units - size * block_units for size, count in counts.items())
        return min(batch_count * max(counts.values()), (block_count * block_units + discarded_units) // object_units)

    sizes = {count_batches(block_count, size, *limits): size for size in range(1, plan.segment_block_count + 1)}
    return max(itertools.starmap(bound_objects, sizes.items()))


@functools.lru_cache(64)
def plan_masks(
    cluster: ClusterConfig, layout: ShareLayout, batch_block_limit: int, segment_block_count: int, lane_count: int = 0
) -> MaskPlan | None:
    """Return None without `expected_row_count`, for a single cluster, and for scores that leave no guard bit."""
    parameters = layout.parameters
    if (
        parameters.expected_row_count is None
        or not parameters.label_bits
        or not fits_mask(layout.group, parameters.score_bits)
    ):
        return None
    block_count = -(-layout.count_blocks(parameters.expected_row_count) // cluster.group_count)
    block_count += int(PADDING_FRACTION * block_count)
    largest_size = _list_batch_sizes(block_count, segment_block_count, batch_block_limit, lane_count)[-1]
    slicing = plan_batch(layout.group, parameters, largest_size)
    least_count = min(-(-MINIMUM_OBJECT_UNITS // slicing.mask_format.count_units(layout.group)), slicing.slice_count)
    count = max(-(-slicing.slice_count // OBJECTS_PER_BATCH), least_count)
    mask_format = replace(slicing.mask_format, is_compact=cluster.compact_masks, masks_per_object=count)
    if PREFERS_COMPARISON_MASKS and not cluster.compact_masks:
        mask_format = replace(mask_format, hides_comparisons=fits_comparison_mask(layout.group, parameters.score_bits))
    mask_format = mask_format.add_label_masks(layout.group, parameters.cluster_count, parameters.label_bits)
    return MaskPlan(layout, mask_format, batch_block_limit, segment_block_count, lane_count)
