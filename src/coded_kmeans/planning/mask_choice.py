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
from coded_kmeans.planning.uplinks import is_uplink_limited

UPLINK_UTILIZATION = 0.9


class Resources(NamedTuple):
    """Of one worker."""

    bytes_per_second: float = math.inf
    """What the uplinks leave it."""
    lane_count: int = 0
    preparation_seconds: float = math.inf
    """Until the job's cutoff."""


def _predict_bytes(plan: MaskPlan, task: SlicedTask) -> int:
    cost = predict_task_cost(plan.layout.group, task)
    return cost.sent_bytes + cost.message_count * MESSAGE_OVERHEAD_BYTES


def _count_job_objects(cluster: ClusterConfig, plan: MaskPlan) -> int:
    batches = plan.list_batches(count_expected_blocks(cluster, plan.layout))
    pass_object_count = sum(count * plan.count_batch_objects(size) for size, count in batches.items())
    return (plan.layout.parameters.iteration_count + 1) * pass_object_count


def predict_preparation_seconds(cluster: ClusterConfig, plan: MaskPlan, resources: Resources) -> float:
    """Return the time that the uplinks need for the masks of all passes."""
    attempt_object_count = plan.count_attempt_objects()
    object_bytes = _predict_bytes(plan, PrepareTask(plan.mask_format, attempt_object_count)) / attempt_object_count
    return _count_job_objects(cluster, plan) * object_bytes / (resources.bytes_per_second * UPLINK_UTILIZATION)


def _predict_pass_bytes(cluster: ClusterConfig, plan: MaskPlan, resources: Resources) -> float:
    """Return one worker's mean traffic in a pass, with as many masks as its disk budget and the time allow."""
    batches = plan.list_batches(count_expected_blocks(cluster, plan.layout)).items()
    masked_bytes, unmasked_bytes = (
        sum(count * _predict_bytes(plan, plan.create_task(size, uses_masks=uses_masks)) for size, count in batches)
        for uses_masks in (True, False)
    )
    coverages = [1.0, resources.preparation_seconds / predict_preparation_seconds(cluster, plan, resources)]
    if cluster.mask_storage_bytes is not None:
        object_count = cluster.mask_storage_bytes // plan.mask_format.estimate_largest_bytes(plan.layout.group)
        coverages.append(object_count / _count_job_objects(cluster, plan))
    return unmasked_bytes - min(coverages) * (unmasked_bytes - masked_bytes)


def prefers_leader_masks(
    cluster: ClusterConfig,
    layout: ShareLayout,
    batch_block_limit: int,
    segment_block_count: int,
    lane_count: int,
    resources: Resources,
) -> bool:
    """Return whether the uplinks limit a pass, and leader masks then leave less traffic for after the cutoff."""
    if cluster.compact_masks or not is_uplink_limited(resources.bytes_per_second, resources.lane_count):
        return False
    arguments = cluster, layout, batch_block_limit, segment_block_count, lane_count
    value_plan, leader_plan = plan_masks(*arguments), plan_masks(*arguments, uses_leader_masks=True)
    if not (value_plan and leader_plan):
        return False
    return _predict_pass_bytes(cluster, leader_plan, resources) < _predict_pass_bytes(cluster, value_plan, resources)
