"""The refusal of a job whose k-means++ or reseeding cannot be divided into tasks that fit a worker's memory."""

import itertools
import math

from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.api.tasks import PerturbTask, ReseedTask, SeedTask, StartTask
from coded_kmeans.errors import InvalidInputError
from coded_kmeans.lloyd.layout import ShareLayout
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.lloyd.seeding.plan import (
    MAXIMUM_SORTED_UPLOAD_COUNT,
    SAMPLE_ROW_COUNT,
    count_sampled_rows,
)
from coded_kmeans.planning import seeding, sizing
from coded_kmeans.planning.programs import build_program
from coded_kmeans.planning.sample_parts import choose_units, count_unstored_pairs, select_units
from coded_kmeans.planning.sample_tasks import SampleTasks


def _list_largest_tasks(layout: ShareLayout, batch_block_limit: int, is_warm_start: bool) -> list[StartTask]:
    """Return one task of each kind, for the full sample of equally long uploads. They lack their input names."""
    parameters, upload_row_counts = layout.parameters, [SAMPLE_ROW_COUNT] * MAXIMUM_SORTED_UPLOAD_COUNT
    starts = itertools.accumulate(count_sampled_rows(parameters, upload_row_counts, is_warm_start), initial=0)
    ranges = [[each] for each in itertools.pairwise(starts)]
    sample_tasks = SampleTasks(layout, upload_row_counts, ranges, batch_block_limit)
    plan, (order_task,) = (
        sample_tasks.plan,
        sample_tasks.list_order_tasks((), [("",)] * len(sample_tasks.compared_pairs)),
    )
    units = choose_units(order_task, count_unstored_pairs(order_task), sample_tasks.order_fraction)
    center_count = seeding.choose_perturbed_center_count(layout, plan, batch_block_limit)
    sample, source = (parameters, plan.row_count, ()), "" if is_warm_start else None
    tasks: list[StartTask] = [
        *sample_tasks.list_compare_tasks(())[:1],
        select_units(order_task, units, ("",), {}),
        sample_tasks.list_pack_tasks((), ())[0],
        PerturbTask(*sample, "", 0, center_count, source, sum(upload_row_counts), source, 0, source),
    ]
    if not is_warm_start:
        return [*tasks, SeedTask(*sample, None, 0, 1, 0, seeding.choose_trial_count(layout, plan, batch_block_limit))]
    bounds = [0, *seeding.list_reseeding_splits(layout, plan, batch_block_limit, projects_centers=True)]
    steps = list(zip(bounds, [*bounds[1:], None], strict=True))
    return tasks + [
        ReseedTask(*sample, "", "", None, 0, first, end, "" if first else None, True, "", False)
        for first, end in {steps[0], steps[-1]}
    ]


def check_start_memory(
    cluster: ClusterConfig, parameters: JobParameters, batch_block_limit: int, is_warm_start: bool
) -> None:
    """Raise InvalidInputError if a task would exceed the budget. A budget that may be exceeded anyway is exempt."""
    layout, budget_bytes = ShareLayout(cluster.group, parameters), cluster.worker_memory_budget_bytes
    if budget_bytes < sizing.RESERVED_MEMORY_BYTES + sizing.MINIMUM_ATTEMPT_MEMORY_BYTES:
        return
    if seeding.batch_exceeds_smallest_tasks(layout, batch_block_limit):
        return
    tasks = [
        seeding.choose_masks(layout, batch_block_limit, task) if isinstance(task, seeding.MaskedTask) else task
        for task in _list_largest_tasks(layout, batch_block_limit, is_warm_start)
    ]
    task_bytes = max(build_program(layout.group, task).predict_cost().peak_memory_bytes for task in tasks)
    if task_bytes > sizing.compute_attempt_memory_limit(budget_bytes):
        required_mib = math.ceil((sizing.RESERVED_MEMORY_BYTES + task_bytes) / 2**20)
        raise InvalidInputError(
            f"{'initial_centers_from_job' if is_warm_start else 'k-means++'} needs {required_mib} MiB per worker for "
            f"this job in groups of {cluster.group_size}, but worker_memory_budget_bytes is {budget_bytes >> 20} MiB; "
            "raise that budget, or take initial_centers from a file"
        )
