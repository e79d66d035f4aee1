"""Whether a job stores leader masks or value masks (journal/arithmetic-tournament.md).

Leader masks save a quarter of a pass's traffic. They cost half as much CPU time again, and two thirds more preparation.
"""

import math
from typing import NamedTuple

from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.api.frames import MESSAGE_OVERHEAD_BYTES
from coded_kmeans.api.tasks import PrepareTask, SlicedTask
from coded_kmeans.lloyd.layout import ShareLayout
from coded_kmeans.planning.masks import MaskPlan, count_expected_blocks, plan_masks
from coded_kmeans.planning.sizing import predict_task_cost
from coded_kmeans.planning.uplinks import BYTES_PER_CORE_SECOND

UPLINK_UTILIZATION = 0.9


class Resources(NamedTuple):
    """Of one worker."""

    bytes_per_second: float = math.inf
    """What the uplinks leave it."""
    lane_count: int = 0
    preparation_seconds: float = math.inf
    """Until the job's cutoff."""


def _predict_pass_bytes(cluster: ClusterConfig, plan: MaskPlan, resources: Resources) -> float:
    """Return one worker's mean traffic in a pass, with as many masks as its disk budget and the time allow."""
    group, pass_count = plan.layout.group, plan.layout.parameters.iteration_count + 1
    batches = plan.list_batches(count_expected_blocks(cluster, plan.layout))

    def predict_bytes(task: SlicedTask) -> int:
        cost = predict_task_cost(group, task)
        return cost.sent_bytes + cost.message_count * MESSAGE_OVERHEAD_BYTES

    masked_bytes, unmasked_bytes = (
        sum(count * predict_bytes(plan.create_task(size, uses_masks=uses_masks)) for size, count in batches.items())
        for uses_masks in (True, False)
    )
    attempt_object_count = plan.count_attempt_objects()
    object_count = pass_count * sum(count * plan.count_batch_objects(size) for size, count in batches.items())
    preparation_bytes = predict_bytes(PrepareTask(plan.mask_format, attempt_object_count)) / attempt_object_count
    limits = [resources.preparation_seconds * resources.bytes_per_second * UPLINK_UTILIZATION / preparation_bytes]
    if cluster.mask_storage_bytes is not None:
        limits.append(cluster.mask_storage_bytes // plan.mask_format.estimate_largest_bytes(group))
    return unmasked_bytes - min(object_count, *limits) / object_count * (unmasked_bytes - masked_bytes)


def prefers_leader_masks(
    cluster: ClusterConfig,
    layout: ShareLayout,
    batch_block_limit: int,
    segment_block_count: int,
    lane_count: int,
    resources: Resources,
) -> bool:
    """Return whether the uplinks limit a pass, and leader masks then leave less traffic for after the cutoff."""
    if cluster.compact_masks or resources.bytes_per_second > BYTES_PER_CORE_SECOND * max(resources.lane_count, 1):
        return False
    arguments = cluster, layout, batch_block_limit, segment_block_count, lane_count
    value_plan, leader_plan = plan_masks(*arguments), plan_masks(*arguments, uses_leader_masks=True)
    if not (value_plan and leader_plan):
        return False
    return _predict_pass_bytes(cluster, leader_plan, resources) < _predict_pass_bytes(cluster, value_plan, resources)
