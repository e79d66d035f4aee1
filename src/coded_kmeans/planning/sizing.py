"""Segment and batch sizes, from the workers' memory budget."""

import functools
import itertools
from collections import Counter
from collections.abc import Callable
from typing import TypeGuard

from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.api.tasks import (
    AssignTask,
    HistoryUpdate,
    SlicedTask,
    StatisticsTask,
    Task,
    TransferPart,
    TransferTask,
    UpdateTask,
    ValidateTask,
)
from coded_kmeans.coding.conversion_code import ConversionCode
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.lloyd.assignment import plan_batch
from coded_kmeans.lloyd.layout import ShareKind, ShareLayout
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.lloyd.release import ReleaseRule
from coded_kmeans.mpc.runtime.cost import Cost
from coded_kmeans.mpc.slices.agreement import count_epoch_slices
from coded_kmeans.net.interface import MAXIMUM_PAYLOAD_BYTES
from coded_kmeans.planning.engines import ENGINE_MEMORY_BYTES
from coded_kmeans.planning.programs import build_program

BATCHES_IN_FLIGHT = 3
"""For predictions: about how many are in their large hops at a time."""
FREE_EPOCH_COUNT = 2
"""A new attempt leaves room for this many spare epochs, which any attempt of the group may open."""
BATCH_BUDGET_FRACTION = 0.26
"""The part of a worker's memory budget for one batch without stored masks."""
RESERVED_MEMORY_BYTES = 384 * 2**20
"""For the interpreter, a leader's steps and gaps in the heap (journal/fault-testing.md)."""
MINIMUM_ATTEMPT_MEMORY_BYTES = 128 * 2**20
"""The reserve takes nothing from this part of a budget, so a worker may exceed a budget below their sum."""
MINIMUM_BATCH_MEMORY_BYTES = 24 * 2**20
"""The reserve and the extra pads shrink no batch below this size."""
COPY_MEMORY_BYTES = 128 * 2**20
"""The part of RESERVED_MEMORY_BYTES for the transfers of batches."""
FRAME_PRICE_BYTES = 2**14
"""A frame takes the CPU time of 27 kB, but none of a link's time, and either can be the limit (journal/engines.md)."""
MINIMUM_UPDATE_VALUE_COUNT = 2048
"""An update of this many coordinates and counts by holder is not divided: most of its memory is a fixed cost."""
MAXIMUM_SEGMENT_BLOCKS = 1024
MAXIMUM_SEGMENT_BYTES = 2**20
"""Of one worker's share."""
_PROBE_BLOCK_COUNT, _PROBE_COUNT = 2**16, 6
_MAXIMUM_SHRINK_SCALE = 0.95
"""Bounds the iteration count where most of a batch's memory does not depend on its size."""


def count_result_bytes(layout: ShareLayout, block_count: int, batch_count: int, iteration_count: int) -> int:
    """Return the size of one worker's shares of the results of `block_count` blocks, and of the totals of one pass."""
    result_kinds: tuple[ShareKind, ...] = ("labels", "centers", "release")
    result_bytes = sum(layout.get_format(kind, block_count).byte_count for kind in result_kinds)
    kinds: tuple[ShareKind, ...] = ("totals", "outcomes") if layout.parameters.outcome_names else ("totals",)
    return iteration_count * result_bytes + batch_count * sum(layout.get_format(kind).byte_count for kind in kinds)


def count_disk_bytes(layout: ShareLayout, block_count: int, batch_count: int) -> int:
    """Return the size of one worker's shares of `block_count` blocks, their results, and the totals of one pass."""
    result_bytes = count_result_bytes(layout, block_count, batch_count, layout.parameters.iteration_count)
    return layout.get_format("rows", block_count).byte_count + result_bytes


@functools.lru_cache(64)
def predict_task_cost(group: GroupParameters, task: SlicedTask | UpdateTask | StatisticsTask) -> Cost:
    return build_program(group, task).predict_cost()


def reserves_memory(task: Task, group: GroupParameters) -> TypeGuard[SlicedTask | UpdateTask | StatisticsTask]:
    """Return whether the attempts of `task` count in the admission. RESERVED_MEMORY_BYTES covers a small update."""
    if isinstance(task, UpdateTask | StatisticsTask):
        return predict_task_cost(group, task).memory_bytes > MINIMUM_BATCH_MEMORY_BYTES
    return isinstance(task, SlicedTask)


@functools.lru_cache(64)
def predict_batch_cost(layout: ShareLayout, block_count: int, needs_totals: bool = True) -> Cost:
    task = AssignTask(layout.parameters, (), block_count, "", True, needs_totals)
    return build_program(layout.group, task).predict_cost()


@functools.lru_cache(64)
def predict_validation_cost(layout: ShareLayout, block_count: int) -> Cost:
    task = ValidateTask(layout.parameters, (), (block_count * layout.group.block_row_count,), ("",))
    return build_program(layout.group, task).predict_cost()


def _choose_block_limit(predict_cost: Callable[[int], Cost], memory_bytes: float) -> int:
    """Scale a probe to the limits. A smaller batch needs more memory per block, since fewer slices share the pads."""
    block_count = _PROBE_BLOCK_COUNT
    for index in range(_PROBE_COUNT):
        cost = predict_cost(block_count)
        scale = min(memory_bytes / cost.memory_bytes, MAXIMUM_PAYLOAD_BYTES / 8 / cost.largest_message_bytes)
        if index and scale >= 1:
            break
        block_count = max(int(scale * block_count), 1)
    return block_count


def compute_attempt_memory_limit(budget_bytes: int, lane_count: int = 0) -> int:
    """Return the bytes of one worker that the attempts of a group may reserve together."""
    reserved_bytes = RESERVED_MEMORY_BYTES + lane_count * ENGINE_MEMORY_BYTES
    return max(budget_bytes - reserved_bytes, min(budget_bytes, MINIMUM_ATTEMPT_MEMORY_BYTES))


def _count_concurrent_batches(lane_count: int) -> int:
    return max(lane_count + 1, BATCHES_IN_FLIGHT)


def _scale_budget(budget_bytes: int, lane_count: int) -> int:
    """Return the budget whose batches are such that one per lane, and a further one, fit `budget_bytes`."""
    if not lane_count:
        return budget_bytes
    batch_bytes = compute_attempt_memory_limit(budget_bytes, lane_count) // _count_concurrent_batches(lane_count)
    return min(RESERVED_MEMORY_BYTES + BATCHES_IN_FLIGHT * batch_bytes, budget_bytes)


def _compute_peak_memory_limit(budget_bytes: int) -> float:
    return (budget_bytes - RESERVED_MEMORY_BYTES) / BATCHES_IN_FLIGHT


def choose_batch_memory_bytes(budget_bytes: int) -> float:
    """Return the memory for one batch. BATCHES_IN_FLIGHT of them leave at least RESERVED_MEMORY_BYTES."""
    unreserved_bytes = _compute_peak_memory_limit(budget_bytes)
    return min(budget_bytes * BATCH_BUDGET_FRACTION, max(unreserved_bytes, MINIMUM_BATCH_MEMORY_BYTES))


def choose_task_memory_bytes(budget_bytes: int) -> float:
    """Return the memory of one batch, as a limit for other work. A tiny budget does not lower it further."""
    return max(choose_batch_memory_bytes(budget_bytes), MINIMUM_BATCH_MEMORY_BYTES)


def _get_conversion_code(layout: ShareLayout, block_count: int) -> ConversionCode:
    return plan_batch(layout.group, layout.parameters, block_count).mask_format.get_code(layout.group)


def _round_block_limit(layout: ShareLayout, block_limit: int) -> int:
    """Round `block_limit` down to a count that fills the masks of the slices of whole epochs, if there is one."""
    code, cluster_count = _get_conversion_code(layout, block_limit), layout.parameters.cluster_count
    period_unit_count, slice_count = len(code.pivots) * code.period, count_epoch_slices(layout.group)
    period_count = block_limit * cluster_count // (slice_count * period_unit_count)
    return slice_count * (period_count * period_unit_count // cluster_count) or block_limit


def _count_peak_bytes(cost: Cost, lane_count: int) -> float:
    """Return the memory of one of the concurrent batches. Those of lanes share their spare epochs, as in admission."""
    if not lane_count:
        return cost.peak_memory_bytes
    spare_bytes = FREE_EPOCH_COUNT * cost.slices.epoch_bytes / _count_concurrent_batches(lane_count)
    return cost.count_held_bytes(cost.slices.slice_count, 0) + spare_bytes


def _shrink_to_peak_limit(
    predict_cost: Callable[[int], Cost],
    block_limit: int,
    peak_limit: float,
    lane_count: int,
    round_down: Callable[[int], int],
) -> int:
    while (block_limit := round_down(block_limit)) > 1:
        peak_bytes = _count_peak_bytes(cost := predict_cost(block_limit), lane_count)
        if (scale := max(peak_limit / peak_bytes, MINIMUM_BATCH_MEMORY_BYTES / cost.memory_bytes)) >= 1:
            break
        block_limit = max(int(min(scale, _MAXIMUM_SHRINK_SCALE) * block_limit), 1)
    return block_limit


def compute_block_price(cost: Cost, block_count: int) -> float:
    """Return one worker's bytes per block in a batch of `block_count`, with FRAME_PRICE_BYTES more for each frame."""
    return (cost.sent_bytes + FRAME_PRICE_BYTES * cost.message_count) / block_count


def choose_batch_block_limit(
    cluster: ClusterConfig,
    parameters: JobParameters,
    lane_count: int = 0,
    predict_cost: Callable[[int], Cost] | None = None,
) -> int:
    """Return the most blocks in one batch. BATCHES_IN_FLIGHT of them leave the reserve, their extra pads included.

    With the rotation code, the sizes that fill an epoch are far apart. Fewer and larger slices can then be cheaper.
    `predict_cost` takes a block count. The default is that of a batch without stored masks.
    """
    layout, budget_bytes = ShareLayout(cluster.group, parameters), _scale_budget(cluster.batch_budget_bytes, lane_count)
    predict, peak_limit = (
        predict_cost or functools.partial(predict_batch_cost, layout),
        _compute_peak_memory_limit(budget_bytes),
    )
    largest_limit = _choose_block_limit(predict, choose_batch_memory_bytes(budget_bytes))
    shrink = functools.partial(_shrink_to_peak_limit, predict, largest_limit, peak_limit, lane_count)
    limits = [shrink(functools.partial(_round_block_limit, layout))]
    if _get_conversion_code(layout, largest_limit).period > 1:
        limits.append(shrink(int))
    return min(limits, key=lambda limit: compute_block_price(predict(limit), limit))


def choose_validation_block_limit(layout: ShareLayout, batch_block_limit: int) -> int:
    """Return the most blocks in one validation: no more than in a batch, and in no more memory."""
    memory_bytes = predict_batch_cost(layout, batch_block_limit).memory_bytes
    return min(
        _choose_block_limit(functools.partial(predict_validation_cost, layout), memory_bytes),
        batch_block_limit,
    )


@functools.lru_cache(64)
def choose_copy_block_limit(layout: ShareLayout, group_count: int) -> int:
    """Return the most blocks in one transfer of a batch's rows. The home group can be part of one for each group."""
    task = TransferTask(layout.parameters, (TransferPart("rows", (), _PROBE_BLOCK_COUNT),), 0)
    cost = build_program(layout.group, task).predict_cost()
    return _PROBE_BLOCK_COUNT * COPY_MEMORY_BYTES // (group_count * cost.memory_bytes)


@functools.lru_cache(64)
def choose_updated_cluster_count(
    layout: ShareLayout, row_count: int, rule: ReleaseRule, budget_bytes: int, history_holder_count: int = 0
) -> int:
    """Return how many centers one task of an update recomputes, within the memory of one batch."""
    indexes = tuple(range(history_holder_count))
    history = HistoryUpdate(len(indexes), indexes[: rule.holder_count], "", indexes) if indexes else None
    parameters, memory_bytes = layout.parameters, choose_task_memory_bytes(budget_bytes)
    count = parameters.cluster_count
    while count > 1 and count * (parameters.feature_count + rule.holder_count) > MINIMUM_UPDATE_VALUE_COUNT:
        task = UpdateTask(parameters, row_count, ("",), "", None, rule, cluster_range=(0, count), history=history)
        if predict_task_cost(layout.group, task).memory_bytes <= memory_bytes:
            break
        count = -(-count // 2)
    return count


@functools.lru_cache(64)
def choose_statistics_cluster_count(layout: ShareLayout, row_count: int, budget_bytes: int) -> int:
    """Return how many clusters one task computes the statistics of, within the memory of one batch."""
    parameters, count = layout.parameters, layout.parameters.cluster_count
    while count * parameters.outcome_count > max(layout.group.block_row_count, parameters.outcome_count):
        task = StatisticsTask(parameters, row_count, ("",), parameters.precision_bits, (0, count))
        if predict_task_cost(layout.group, task).memory_bytes <= choose_task_memory_bytes(budget_bytes):
            break
        count = -(-count // 2)
    return count


def choose_segment_block_count(layout: ShareLayout, batch_block_limit: int) -> int:
    block_count = min(MAXIMUM_SEGMENT_BYTES // layout.get_format("rows").byte_count, MAXIMUM_SEGMENT_BLOCKS)
    return max(min(block_count, batch_block_limit // 4, choose_validation_block_limit(layout, batch_block_limit)), 1)


def count_batches(block_count: int, largest_segment_block_count: int, block_limit: int, lane_count: int = 0) -> int:
    """Each of `lane_count` lanes gets equally many, unless that would take them below a quarter of `block_limit`."""
    # A batch takes the segments that start in its interval, so it exceeds the interval by less than one segment.
    count = 1 if block_count <= block_limit else -(-block_count // (block_limit - largest_segment_block_count + 1))
    return max(min(count + -count % lane_count, 4 * block_count // block_limit), count) if lane_count else count


def choose_batch_sizes(block_counts: list[int], block_limit: int, lane_count: int = 0) -> tuple[int, ...]:
    """Return the segment counts of consecutive batches of similar size, none above `block_limit` blocks."""
    if not (block_count := sum(block_counts)):
        return ()
    batch_count = count_batches(block_count, max(block_counts), block_limit, lane_count)
    starts = itertools.accumulate(block_counts[:-1], initial=0)
    return tuple(Counter(min(start * batch_count // block_count, batch_count - 1) for start in starts).values())
