"""Predicts a job's time, traffic, memory and disk from the costs and sizes that the coordinator itself uses."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple

import msgspec

from coded_kmeans.api.config import BACKLOG_BUDGET_FRACTION, ClusterConfig
from coded_kmeans.api.frames import MESSAGE_OVERHEAD_BYTES
from coded_kmeans.api.tasks import AssignTask, JobTask, PrepareTask, TransferPart, TransferTask, UpdateTask
from coded_kmeans.lloyd.layout import ShareLayout
from coded_kmeans.lloyd.limits import check_job_limits
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.mpc.runtime.cost import Cost
from coded_kmeans.planning import sizing
from coded_kmeans.planning.masks import MAXIMUM_MASKS_PER_GROUP, plan_masks
from coded_kmeans.planning.programs import build_program

BASE_MEMORY_BYTES = 90 * 2**20
"""This and the next four constants are fitted to measurements (journal/cost-model.md)."""
WORKING_SET_FRACTION = 0.52
"""A worker's memory for one batch, relative to the bytes that it sends for that batch."""
DRAIN_FRACTION = 0.7
"""Batches are spread in time, so fewer overlap at both ends of a pass. This is the loss per further batch in flight."""
LINK_EFFICIENCY = 0.82
"""The rate of an attempt's messages, relative to plain TCP."""
PAUSED_PASS_FACTOR = 1.37
"""The slowdown of a pass while 5% of the workers are paused, in rotation."""


@dataclass(frozen=True)
class NetworkModel:
    worker_bytes_per_second: float
    """What one worker or holder sends while all do."""
    hop_seconds: float

    def predict_seconds(self, cost: Cost, attempt_count: int = 1) -> float:
        """Return the time for `attempt_count` attempts of one group, by mean value analysis.

        Attempts in flight queue for the link, while their hop latencies overlap.
        """
        link_seconds = cost.sent_bytes / (LINK_EFFICIENCY * self.worker_bytes_per_second)
        latency_seconds = cost.hop_count * self.hop_seconds
        concurrency, queue_length = min(attempt_count, sizing.BATCHES_IN_FLIGHT), 0.0
        for count in range(1, concurrency + 1):
            queue_seconds = link_seconds * (1 + queue_length)
            attempt_seconds = queue_seconds + latency_seconds
            queue_length = count * queue_seconds / attempt_seconds
        drain_count = DRAIN_FRACTION * (concurrency - 1) if attempt_count > concurrency else 0
        return attempt_seconds * (attempt_count + drain_count) / concurrency


@dataclass(frozen=True)
class Prediction:
    """docs/cost.md defines the fields."""

    group_size: int
    group_count: int
    batches_per_group: int
    batch_row_count: int
    batch_hop_count: int
    update_hop_count: int
    upload_seconds: float
    pass_seconds: float
    last_pass_seconds: float
    update_seconds: float
    job_seconds: float
    paused_pass_seconds: float
    paused_job_seconds: float
    upload_bytes: int
    job_bytes: int
    bytes_per_row_pass: float
    full_pass_bytes_per_row: float
    peak_worker_bytes: int
    paused_peak_worker_bytes: int
    worker_disk_bytes: int
    mask_coverage: float
    mask_worker_bytes: int
    preparation_seconds: float
    preparation_bytes_per_row_pass: float
    masked_job_seconds: float
    paused_masked_job_seconds: float
    masked_bytes_per_row_pass: float


class _MaskEffect(NamedTuple):
    """For one group, and for one of its workers."""

    coverage: float = 0.0
    disk_bytes: int = 0
    preparation_seconds: float = 0.0
    preparation_bytes: float = 0.0
    saved_seconds: float = 0.0
    saved_bytes: float = 0.0


def _add_framing(cost: Cost) -> Cost:
    return replace(cost, sent_bytes=cost.sent_bytes + cost.message_count * MESSAGE_OVERHEAD_BYTES)


def _predict_update_costs(cluster: ClusterConfig, parameters: JobParameters, row_count: int) -> list[Cost]:
    """Include the gather of the totals and the scatter of the centers, which run for all other groups at once."""
    tasks: list[JobTask] = [UpdateTask(parameters, row_count, ("",), "", None, parameters.get_release_size(2))]
    if cluster.group_count > 1:
        gather, scatter = (
            [TransferPart("totals", ("",))],
            [TransferPart("centers", ("",)), TransferPart("release", ("",))],
        )
        tasks += [TransferTask(parameters, tuple(parts), 0) for parts in (gather, scatter)]
    return [_add_framing(build_program(cluster.group, task).predict_cost()) for task in tasks]


def _predict_masks(
    cluster: ClusterConfig, layout: ShareLayout, batch_count: int, block_count: int, network: NetworkModel
) -> _MaskEffect:
    """`block_count` is that of one batch. Without a configured budget, the masks are assumed to fit."""
    group, parameters = layout.group, layout.parameters
    if (plan := plan_masks(cluster, layout, sizing.choose_batch_block_limit(cluster, parameters))) is None:
        return _MaskEffect()
    mask_count, mask_bytes = plan.count_batch_masks(block_count), plan.mask_format.estimate_bytes(group)
    total_count = batch_count * (parameters.iteration_count + 1)
    covered_count = min(MAXIMUM_MASKS_PER_GROUP // mask_count, total_count)
    if cluster.mask_storage_bytes is not None:
        covered_count = min(cluster.mask_storage_bytes // (mask_count * mask_bytes), covered_count)
    if not covered_count:
        return _MaskEffect()
    attempt_count = -(-covered_count * mask_count // plan.count_attempt_masks())
    attempt_mask_count = -(-covered_count * mask_count // attempt_count)
    names = tuple(map(str, range(mask_count)))
    preparation, masked = (
        _add_framing(build_program(group, task).predict_cost())
        for task in (
            PrepareTask(plan.mask_format, attempt_mask_count),
            AssignTask(parameters, (), block_count, "", True, True, names, plan.mask_format),
        )
    )
    direct = _add_framing(sizing.predict_batch_cost(layout, block_count))
    saved_pass_seconds = network.predict_seconds(direct, batch_count) - network.predict_seconds(masked, batch_count)
    return _MaskEffect(
        coverage=covered_count / total_count,
        disk_bytes=covered_count * mask_count * mask_bytes,
        preparation_seconds=network.predict_seconds(preparation, attempt_count),
        preparation_bytes=preparation.sent_bytes * covered_count * mask_count / attempt_mask_count,
        saved_seconds=saved_pass_seconds * covered_count / batch_count,
        saved_bytes=(direct.sent_bytes - masked.sent_bytes) * covered_count,
    )


def predict_job(
    cluster: ClusterConfig, parameters: JobParameters, holder_row_counts: Sequence[int], network: NetworkModel
) -> Prediction:
    """Raise InvalidInputError if the job would be refused. The rows are assumed to spread evenly over the groups."""
    group, row_count, iteration_count = cluster.group, sum(holder_row_counts), parameters.iteration_count
    check_job_limits(parameters, group, row_count)
    layout = ShareLayout(group, parameters)
    holder_block_counts = [layout.count_blocks(count) for count in holder_row_counts]
    block_count, block_bytes = -(-sum(holder_block_counts) // cluster.group_count), layout.get_format("rows").byte_count
    block_limit = sizing.choose_batch_block_limit(cluster, parameters)
    segment_block_count = min(sizing.choose_segment_block_count(layout, block_limit), max(holder_block_counts))
    batch_count = sizing.count_batches(block_count, segment_block_count, block_limit)
    batch_block_count, concurrency = -(-block_count // batch_count), min(batch_count, sizing.BATCHES_IN_FLIGHT)

    batch, last_batch = (
        _add_framing(sizing.predict_batch_cost(layout, batch_block_count, needs_totals))
        for needs_totals in (True, False)
    )
    update_costs = _predict_update_costs(cluster, parameters, row_count)
    pass_seconds, last_pass_seconds = (network.predict_seconds(cost, batch_count) for cost in (batch, last_batch))
    update_seconds = sum(map(network.predict_seconds, update_costs))
    assignment_seconds = iteration_count * pass_seconds + last_pass_seconds

    pass_bytes, last_pass_bytes = (
        cluster.group_count * group.size * batch_count * cost.sent_bytes for cost in (batch, last_batch)
    )
    job_bytes = (
        iteration_count * (pass_bytes + group.size * sum(cost.sent_bytes for cost in update_costs)) + last_pass_bytes
    )
    # Holders upload concurrently, so the link of the largest holder or of each worker is the limit.
    upload_link_bytes = max(max(holder_block_counts) * group.size, block_count) * block_bytes

    memory_bytes = BASE_MEMORY_BYTES + WORKING_SET_FRACTION * concurrency * batch.sent_bytes
    backlog_bytes = min(cluster.worker_memory_budget_bytes * BACKLOG_BUDGET_FRACTION, concurrency * batch.sent_bytes)
    masked_layout = ShareLayout(group, msgspec.structs.replace(parameters, expected_row_count=row_count))
    masks = _predict_masks(cluster, masked_layout, batch_count, batch_block_count, network)
    masked_seconds, worker_count = assignment_seconds - masks.saved_seconds, cluster.group_count * group.size
    row_pass_count = row_count * (iteration_count + 1)
    return Prediction(
        group_size=group.size,
        group_count=cluster.group_count,
        batches_per_group=batch_count,
        batch_row_count=-(-row_count // (cluster.group_count * batch_count)),
        batch_hop_count=batch.hop_count,
        update_hop_count=sum(cost.hop_count for cost in update_costs),
        upload_seconds=upload_link_bytes / network.worker_bytes_per_second,
        pass_seconds=pass_seconds,
        last_pass_seconds=last_pass_seconds,
        update_seconds=update_seconds,
        job_seconds=assignment_seconds + iteration_count * update_seconds,
        paused_pass_seconds=PAUSED_PASS_FACTOR * pass_seconds,
        paused_job_seconds=PAUSED_PASS_FACTOR * assignment_seconds + iteration_count * update_seconds,
        upload_bytes=sum(holder_block_counts) * block_bytes * group.size,
        job_bytes=job_bytes,
        bytes_per_row_pass=job_bytes / row_pass_count,
        full_pass_bytes_per_row=pass_bytes / row_count,
        peak_worker_bytes=round(memory_bytes),
        paused_peak_worker_bytes=round(memory_bytes + backlog_bytes),
        worker_disk_bytes=sizing.count_disk_bytes(layout, block_count),
        mask_coverage=masks.coverage,
        mask_worker_bytes=masks.disk_bytes,
        preparation_seconds=masks.preparation_seconds,
        preparation_bytes_per_row_pass=worker_count * masks.preparation_bytes / row_pass_count,
        masked_job_seconds=masked_seconds + iteration_count * update_seconds,
        paused_masked_job_seconds=PAUSED_PASS_FACTOR * masked_seconds + iteration_count * update_seconds,
        masked_bytes_per_row_pass=(job_bytes - worker_count * masks.saved_bytes) / row_pass_count,
    )
