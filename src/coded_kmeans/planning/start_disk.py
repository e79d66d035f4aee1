"""The disk space that k-means++ or a reseeding needs on each worker of the home group, until its job succeeds."""

import functools

from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd.layout import ShareLayout
from coded_kmeans.lloyd.seeding.plan import SAMPLED_ROWS_PER_ADDED_ROW, SeedingPlan, count_sampled_rows
from coded_kmeans.lloyd.seeding.reseeding import get_reseeding_format
from coded_kmeans.lloyd.seeding.rounds import get_sample_format, get_state_format
from coded_kmeans.planning import seeding


@functools.lru_cache(64)
def _count_object_bytes(layout: ShareLayout, plan: SeedingPlan, batch_block_limit: int, is_warm_start: bool) -> int:
    group, cluster_count = layout.group, plan.parameters.cluster_count
    extracted_bytes = plan.row_count * plan.parameters.feature_count * PRIME_FIELD.dtype.itemsize
    byte_count = 2 * extracted_bytes + get_sample_format(group, plan).byte_count  # Tied uploads are also sorted.
    state_count = -(-cluster_count // seeding.choose_perturbed_center_count(layout, plan, batch_block_limit))
    if is_warm_start:
        splits = seeding.list_reseeding_splits(layout, plan, batch_block_limit, projects_centers=True)
        byte_count += sum(get_reseeding_format(group, plan, step_count).byte_count for step_count in splits)
    else:
        round_task_count = -(-cluster_count // seeding.choose_round_count(layout, plan, batch_block_limit))
        trial_task_count = -(-plan.trial_count // seeding.choose_trial_count(layout, plan, batch_block_limit))
        state_count += round_task_count * trial_task_count
    return byte_count + state_count * get_state_format(group, plan, 2 * cluster_count).byte_count


def count_start_bytes(
    layout: ShareLayout, batch_block_limit: int, row_count: int, upload_count: int, added_cluster_count: int | None
) -> int:
    """Return the size of the sample and of every task's state. `added_cluster_count` is None for k-means++."""
    is_warm_start = added_cluster_count is not None
    (sampled_count,) = count_sampled_rows(layout.parameters, [row_count], is_warm_start)
    sampled_count = min(sampled_count + sampled_count // SAMPLED_ROWS_PER_ADDED_ROW + upload_count, row_count)
    plan = SeedingPlan(layout.parameters, sampled_count, added_cluster_count or 0)
    return _count_object_bytes(layout, plan, batch_block_limit, is_warm_start)
