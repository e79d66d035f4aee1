"""The division of a sealed job's segments into batches."""

import itertools
from collections.abc import Sequence

from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.api.records import JobRecord, Manifest, describe_excess_batches, list_group_segments
from coded_kmeans.lloyd.layout import ShareLayout
from coded_kmeans.lloyd.release import choose_release_rule
from coded_kmeans.planning.masks import plan_job_masks
from coded_kmeans.planning.sizing import choose_batch_sizes, choose_task_memory_bytes

HOLDER_BYTES_PER_BLOCK = 96
"""In the pass before the final update, each power sum of each holder of a batch adds a row as wide as the batch."""
HOLDER_BYTES_PER_CLUSTER_AND_WORKER = 64
"""It also adds a column to the totals of each slice, and to their pads."""
POWER_BYTES_PER_BLOCK = 256
"""The reshares of the powers of the rows' fingerprints."""
MAXIMUM_POWER_BLOCK_COUNT = 2**20
"""Keeps their messages below half of a frame."""


def _split_batch(layout: ShareLayout, segments: Sequence[tuple[str, int]], memory_bytes: float) -> list[int]:
    """Halve a batch of (holder, block count) until its sums by holder fit `memory_bytes`. Return segment counts."""
    block_count = sum(count for _, count in segments)
    holder_bytes = HOLDER_BYTES_PER_BLOCK * block_count
    holder_bytes += HOLDER_BYTES_PER_CLUSTER_AND_WORKER * layout.parameters.cluster_count * layout.group.size
    holder_bytes *= layout.parameters.power_sum_count * len({holder for holder, _ in segments})
    power_block_count = block_count if layout.parameters.has_release_history else 0
    fits_memory = holder_bytes + POWER_BYTES_PER_BLOCK * power_block_count <= memory_bytes
    if not (middle := len(segments) // 2) or (fits_memory and power_block_count <= MAXIMUM_POWER_BLOCK_COUNT):
        return [len(segments)]
    return _split_batch(layout, segments[:middle], memory_bytes) + _split_batch(layout, segments[middle:], memory_bytes)


def plan_batches(cluster: ClusterConfig, job: JobRecord, manifests: Sequence[Manifest]) -> tuple[tuple[int, ...], ...]:
    """Return `JobRecord.batch_sizes`. The counts by holder at most double the memory of a full batch.

    If a commit could not name that many batches, they get the sizes without masks, and then are not split either.
    The admission of uploads bounds the number of those.
    """
    layout, holder_count = job.get_layout(cluster), len({manifest.holder for manifest in manifests})
    rule = choose_release_rule(job.parameters, holder_count, job.parameters.iteration_count)
    memory_bytes = choose_task_memory_bytes(cluster.worker_memory_budget_bytes)
    plan = plan_job_masks(cluster, job)

    def plan_group(group_index: int, is_tuned: bool, is_split: bool) -> tuple[int, ...]:
        segments = [
            (manifest.holder, layout.count_blocks(segment.row_count))
            for manifest in manifests
            for segment in list_group_segments([manifest], group_index)
        ]
        block_counts = [block_count for _, block_count in segments]
        if plan and is_tuned:
            sizes = plan.choose_batch_sizes(block_counts)
        else:
            sizes = choose_batch_sizes(block_counts, job.batch_block_limit, job.lane_count if is_tuned else 0)
        if not (rule.holder_count and is_split):
            return sizes
        ranges = itertools.pairwise(itertools.accumulate(sizes, initial=0))
        return tuple(size for start, end in ranges for size in _split_batch(layout, segments[start:end], memory_bytes))

    for is_tuned, is_split in (True, True), (False, True), (False, False):
        batch_sizes = tuple(plan_group(index, is_tuned, is_split) for index in range(cluster.group_count))
        if not describe_excess_batches(sum(map(len, batch_sizes))):
            break
    return batch_sizes
