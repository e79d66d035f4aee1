"""The format and the number of a job's objects of masks. They are fixed before its batches are known."""

import functools
import itertools
from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.api.records import JobRecord
from coded_kmeans.api.tasks import AssignTask
from coded_kmeans.lloyd.assignment import plan_batch
from coded_kmeans.lloyd.layout import ShareLayout
from coded_kmeans.mpc.masks.format import MaskFormat, count_leader_slices, fits_mask
from coded_kmeans.mpc.masks.slicing import MAXIMUM_MASK_UNITS
from coded_kmeans.mpc.runtime.cost import Cost
from coded_kmeans.mpc.slices.agreement import count_epoch_slices
from coded_kmeans.mpc.slices.leader_runs import MAXIMUM_CONCURRENT_BATCH_COUNT
from coded_kmeans.planning.sizing import (
    BATCHES_IN_FLIGHT,
    choose_batch_block_limit,
    choose_batch_sizes,
    count_batches,
    predict_task_cost,
)

OBJECTS_PER_BATCH = 30
"""A batch discards half an object on average. More objects would mean more files, and more names in every inventory."""
MINIMUM_OBJECT_UNITS = 4096
PADDING_FRACTION = 0.005
"""Each upload pads its last block. The masks of a job with one batch leave room for that."""
MAXIMUM_OBJECTS_PER_BATCH = 128
"""A batch that needs more is far larger than `expected_row_count` implied, and uses no stored masks."""
MAXIMUM_OBJECTS_PER_GROUP = 50_000
"""Of one job. Every coordinator holds every worker's object names in memory."""
LEADER_OBJECTS_PER_BATCH = 3
"""An object of leader masks is one preparation, which needs about 1.4 times the memory of a batch of its size."""
BATCH_LIMIT_TOLERANCE = 1.1
"""A batch may exceed the job's limit by this factor, so that it fills whole objects of leader masks."""
MAXIMUM_MASKED_BATCH_FACTOR = 1.75
"""A batch with value masks exceeds the job's limit by at most this factor, so that it also fits without them."""
RUNS_PER_SITE = 16
"""A run uses its leader's uplink in bursts, so about this many must share one to fill it (journal/full-uplinks.md)."""
MINIMUM_LEADER_SLICE_UNITS, MINIMUM_LEADER_BATCH_UNITS = 16_000, 360_000
"""No batch is divided much further. Its slices' totals would cost more than the overlap gains, or it would be too
small for an engine."""
SEGMENTS_PER_LEADER_BATCH = 16
"""The fewest. A batch discards the leader masks of half a segment on average."""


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

    def create_task(self, block_count: int, needs_totals: bool = True, uses_masks: bool = True) -> AssignTask:
        """Return a batch for predictions."""
        task = AssignTask(self.layout.parameters, (), block_count, "", True, needs_totals)
        names = tuple(map(str, range(self.count_batch_objects(block_count))))
        return replace(task, masks=names, mask_format=self.mask_format) if uses_masks else task

    def choose_batch_sizes(self, block_counts: Sequence[int]) -> tuple[int, ...]:
        """Return the segment counts of the batches of segments of `block_counts`."""
        return choose_batch_sizes(list(block_counts), self.batch_block_limit, self.lane_count)

    def list_batches(self, block_count: int) -> Mapping[int, int]:
        """Return the typical number of a pass's batches of each block count."""
        count = count_batches(block_count, self.segment_block_count, self.batch_block_limit, self.lane_count)
        return {max(round(block_count / count), 1): count}

    def bound_pass_objects(self, block_count: int) -> int:
        """Return a number of objects that suffices wherever the segments end."""
        return _bound_pass_objects(self, block_count)

    def count_attempt_objects(self) -> int:
        """Return the most objects that one attempt prepares: those of one epoch."""
        return max(count_epoch_slices(self.layout.group) // self.mask_format.masks_per_object, 1)

    def count_job_objects(self, block_counts: Sequence[int], missing_block_count: int) -> int:
        """Return one group's objects for all passes over segments of `block_counts` and the blocks yet to come."""
        if missing_block_count:
            count = self.bound_pass_objects(sum(block_counts) + missing_block_count)
        else:
            remaining, sizes = iter(block_counts), self.choose_batch_sizes(block_counts)
            count = sum(self.count_batch_objects(sum(itertools.islice(remaining, size))) for size in sizes)
        return count * (self.layout.parameters.iteration_count + 1)


@dataclass(frozen=True)
class LeaderMaskPlan(MaskPlan):
    """A batch consumes whole objects, each for all its slices. So every batch but the last is as large as possible."""

    def choose_batch_sizes(self, block_counts: Sequence[int]) -> tuple[int, ...]:
        sizes, free_block_count = list[int](), 0
        for block_count in block_counts:
            if block_count > free_block_count or not sizes:
                sizes.append(0)
                free_block_count = self.batch_block_limit
            sizes[-1] += 1
            free_block_count -= block_count
        return tuple(sizes) if sum(block_counts) else ()

    def list_batches(self, block_count: int) -> Mapping[int, int]:
        """Each batch but the last lacks less than a segment."""
        size = self.batch_block_limit - self.segment_block_count + 1
        full_count = max(-(-(block_count - self.batch_block_limit) // size), 0)
        return Counter({size: full_count}) + Counter([max(block_count - full_count * size, 1)])

    def bound_pass_objects(self, block_count: int) -> int:
        batches = self.list_batches(block_count)
        full_count, last_size = sum(batches.values()) - 1, list(batches)[-1]
        return full_count * self.count_batch_objects(self.batch_block_limit) + self.count_batch_objects(last_size)

    def count_attempt_objects(self) -> int:
        return 1


def _list_batch_sizes(block_count: int, segment_block_count: int, block_limit: int, lane_count: int) -> range:
    """Return the block counts that a pass's batches can have. Each differs from the mean by less than a segment."""
    if (batch_count := count_batches(block_count, segment_block_count, block_limit, lane_count)) == 1:
        return range(block_count, block_count + 1)
    smallest_size = max(block_count // batch_count - segment_block_count + 1, 1)
    return range(smallest_size, -(-block_count // batch_count) + segment_block_count)


@functools.lru_cache(256)
def _bound_pass_objects(plan: MaskPlan, block_count: int) -> int:
    """The largest segment decides the batch count."""
    limits, count_objects = (plan.batch_block_limit, plan.lane_count), functools.cache(plan.count_batch_objects)
    block_units = plan.mask_format.count_block_units(plan.layout.parameters.cluster_count)
    object_units = plan.mask_format.masks_per_object * plan.mask_format.count_units(plan.layout.group)

    def bound_objects(batch_count: int, segment_block_count: int) -> int:
        counts = {size: count_objects(size) for size in _list_batch_sizes(block_count, segment_block_count, *limits)}
        discarded_units = batch_count * max(count * object_units - size * block_units for size, count in counts.items())
        return min(batch_count * max(counts.values()), (block_count * block_units + discarded_units) // object_units)

    sizes = {count_batches(block_count, size, *limits): size for size in range(1, plan.segment_block_count + 1)}
    return max(itertools.starmap(bound_objects, sizes.items()))


def count_expected_blocks(cluster: ClusterConfig, layout: ShareLayout) -> int:
    """Return one group's blocks of the job's `expected_row_count`."""
    return -(-layout.count_blocks(layout.parameters.expected_row_count or 0) // cluster.group_count)


def _plan_leader_masks(plan: MaskPlan, block_count: int) -> MaskPlan | None:
    """`plan` has the value masks for batches of at most `block_count` blocks."""
    group, parameters = plan.layout.group, plan.layout.parameters
    mask_format = replace(plan.mask_format, serves_one_leader=True, is_compact=False)
    code, slice_count = mask_format.get_code(group), count_leader_slices(group)
    block_units, period_units = mask_format.count_block_units(parameters.cluster_count), len(code.pivots) * code.period
    slice_units = -(-block_count // slice_count) * block_units
    object_count = min(max(slice_units // MINIMUM_OBJECT_UNITS, 1), LEADER_OBJECTS_PER_BATCH)
    object_units = max(min(slice_units // object_count, MAXIMUM_MASK_UNITS), block_units)
    period_count = max(object_units // period_units, 1) if code.period > 1 else -(-object_units // period_units)
    mask_format = replace(mask_format, coordinate_unit_count=period_count * code.period, masks_per_object=1)
    if not mask_format.is_possible(group):
        return None
    largest_limit, object_units = int(BATCH_LIMIT_TOLERANCE * plan.batch_block_limit), mask_format.count_units(group)
    object_count = min(largest_limit // slice_count * block_units // object_units, MAXIMUM_OBJECTS_PER_BATCH)
    block_limit = slice_count * (object_count * object_units // block_units) or plan.batch_block_limit
    mask_format = mask_format.add_label_masks(group, parameters.cluster_count, parameters.label_bits)
    return LeaderMaskPlan(
        plan.layout, mask_format, max(block_limit, plan.segment_block_count), plan.segment_block_count
    )


def _limit_leader_batches(cluster: ClusterConfig, layout: ShareLayout, block_count: int, block_limit: int) -> int:
    """Return a size such that the batches that give each site RUNS_PER_SITE runs fit the memory and the pass.

    The job may get more than `block_count` blocks, so a small pass shrinks no batch below an efficient size.
    """
    slice_count = count_leader_slices(layout.group)
    batch_count = -(-RUNS_PER_SITE * len(cluster.sites) // (cluster.group_count * slice_count))
    if (batch_count := min(batch_count, MAXIMUM_CONCURRENT_BATCH_COUNT)) <= 1:
        return block_limit
    least_units = max(slice_count * MINIMUM_LEADER_SLICE_UNITS, MINIMUM_LEADER_BATCH_UNITS)
    least_limit = least_units // (layout.parameters.cluster_count - 1)
    padded_count = block_count + block_count // SEGMENTS_PER_LEADER_BATCH
    shared_count = min(block_limit * BATCHES_IN_FLIGHT, max(padded_count, least_limit))
    return min(-(-shared_count // max(min(batch_count, round(shared_count / least_limit)), 1)), block_limit)


def _can_use_masks(layout: ShareLayout) -> bool:
    parameters = layout.parameters
    has_labels = parameters.expected_row_count is not None and parameters.label_bits > 0
    return has_labels and fits_mask(layout.group, parameters.score_bits)


def _choose_value_format(cluster: ClusterConfig, layout: ShareLayout, block_count: int) -> MaskFormat:
    """Return the value masks for batches of at most `block_count` blocks."""
    group, parameters = layout.group, layout.parameters
    slicing = plan_batch(group, parameters, block_count)
    least_count = min(-(-MINIMUM_OBJECT_UNITS // slicing.mask_format.count_units(group)), slicing.slice_count)
    count = max(-(-slicing.slice_count // OBJECTS_PER_BATCH), least_count)
    mask_format = replace(slicing.mask_format, is_compact=cluster.compact_masks, masks_per_object=count)
    return mask_format.add_label_masks(group, parameters.cluster_count, parameters.label_bits)


def choose_masked_block_limit(cluster: ClusterConfig, layout: ShareLayout, block_limit: int, lane_count: int) -> int:
    """Return the most blocks in a batch of a job with value masks. `block_limit` is that of a job without masks.

    Lanes divide the memory, which makes the frames small. Such a batch needs a third less, so it can be larger. If it
    lacks its masks, fewer run at once (journal/engines.md).
    """
    if not (lane_count and _can_use_masks(layout)) or cluster.mask_storage_bytes == 0:
        return block_limit

    def predict_cost(block_count: int) -> Cost:
        plan = MaskPlan(layout, _choose_value_format(cluster, layout, block_count), block_count, 1)
        return predict_task_cost(layout.group, plan.create_task(block_count))

    limit = choose_batch_block_limit(cluster, layout.parameters, lane_count, predict_cost)
    return min(max(limit, block_limit), int(MAXIMUM_MASKED_BATCH_FACTOR * block_limit))


@functools.lru_cache(64)
def plan_masks(
    cluster: ClusterConfig,
    layout: ShareLayout,
    batch_block_limit: int,
    segment_block_count: int,
    lane_count: int = 0,
    uses_leader_masks: bool = False,
) -> MaskPlan | None:
    """Return None without `expected_row_count`, for a single cluster, and for scores that leave no guard bit.

    A plan of leader masks may have smaller segments than `segment_block_count`, which the job must then use.
    """
    if not _can_use_masks(layout):
        return None
    block_count = count_expected_blocks(cluster, layout)
    block_count += int(PADDING_FRACTION * block_count)
    if uses_leader_masks:
        batch_block_limit = _limit_leader_batches(cluster, layout, block_count, batch_block_limit)
        segment_block_count = min(segment_block_count, -(-batch_block_limit // SEGMENTS_PER_LEADER_BATCH))
    largest_size = max(  # Smaller segments allow fewer batches.
        _list_batch_sizes(block_count, size, batch_block_limit, lane_count)[-1]
        for size in range(1, segment_block_count + 1)
    )
    mask_format = _choose_value_format(cluster, layout, largest_size)
    plan = MaskPlan(layout, mask_format, batch_block_limit, segment_block_count, lane_count)
    return _plan_leader_masks(plan, min(block_count, batch_block_limit)) if uses_leader_masks else plan


def plan_job_masks(cluster: ClusterConfig, job: JobRecord) -> MaskPlan | None:
    layout = job.get_layout(cluster)
    block_limit = job.batch_block_limit if job.uses_leader_masks else job.masked_block_limit or job.batch_block_limit
    sizes = block_limit, layout.count_blocks(job.segment_row_count)
    return plan_masks(cluster, layout, *sizes, job.lane_count, job.uses_leader_masks)
