"""Tasks whose size does not follow from a batch's rows fit a worker's memory budget and the frame limit."""

import itertools
import subprocess
import sys
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from coded_kmeans.api.records import JobRecord, Manifest
from coded_kmeans.api.requests import Segment
from coded_kmeans.api.tasks import AssignTask, HistoryUpdate, PerturbTask, ReseedTask, SeedTask, UpdateTask
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.lloyd.layout import ShareLayout
from coded_kmeans.lloyd.release import choose_release_rule
from coded_kmeans.lloyd.seeding.plan import RESEEDING_ROW_COUNT, SAMPLE_ROW_COUNT, SeedingPlan
from coded_kmeans.net.interface import MAXIMUM_PAYLOAD_BYTES
from coded_kmeans.planning.batches import plan_batches
from coded_kmeans.planning.programs import build_program
from coded_kmeans.planning.sample_tasks import SampleTasks
from coded_kmeans.planning.seeding import choose_perturbed_center_count, choose_trial_count, list_reseeding_splits
from coded_kmeans.planning.sizing import (
    RESERVED_MEMORY_BYTES,
    choose_batch_block_limit,
    choose_updated_cluster_count,
    compute_attempt_memory_limit,
    reserves_memory,
)
from tests.simulation.scenario import draw_scenario
from tests.starts.support import create_job


def check_task_size(group, task, budget_bytes):
    cost = build_program(group, task).predict_cost()
    assert cost.peak_memory_bytes <= compute_attempt_memory_limit(budget_bytes)
    assert cost.largest_message_bytes <= MAXIMUM_PAYLOAD_BYTES / 4


@pytest.mark.parametrize(
    ("group", "budget_mib"), [((4, 1, 1), 512), ((5, 2, 0), 5120), ((5, 2, 0), 2**17), ((15, 4, 4, 2), 5120)]
)
def test_packing_and_perturbation_of_a_full_sample_with_dropped_bits(group, budget_mib):
    group, parameters = GroupParameters(*group), create_job(64, 64, 16).parameters
    cluster = SimpleNamespace(group=group, batch_budget_bytes=budget_mib << 20)
    layout, block_limit = ShareLayout(group, parameters), choose_batch_block_limit(cluster, parameters)
    tasks = SampleTasks(layout, [SAMPLE_ROW_COUNT], [[(0, SAMPLE_ROW_COUNT)]], block_limit)
    center_count = choose_perturbed_center_count(layout, tasks.plan, block_limit)
    assert tasks.plan.dropped_bits
    check_task_size(group, tasks.list_pack_tasks((), ())[0], budget_mib << 20)
    task = PerturbTask(parameters, SAMPLE_ROW_COUNT, (), "", 0, center_count, None, 10**6)
    check_task_size(group, task, budget_mib << 20)


@pytest.mark.parametrize(
    ("holder_count", "release_size", "is_split"), [(200, None, True), (200, 1, False), (4, None, False)]
)
def test_batches_of_many_holders(holder_count, release_size, is_split):
    cluster = replace(draw_scenario(0).cluster, worker_memory_budget_bytes=512 << 20)
    parameters = create_job(2, 2, 16, minimum_release_size=release_size).parameters
    block_limit = choose_batch_block_limit(cluster, parameters)
    sizes = {"segment_row_count": 1, "batch_block_limit": block_limit, "surplus_count": cluster.group.surplus_count}
    job = JobRecord(job_id="0", parameters=parameters, initial_centers=(), cutoff=None, created_at=0, **sizes)
    block_count = block_limit // holder_count
    segments = (Segment("", 0, block_count * cluster.group.block_row_count),)
    manifests = [
        Manifest(holder=str(index), name="", sequence=index, fingerprint="", segments=segments)
        for index in range(holder_count)
    ]
    batch_sizes = plan_batches(cluster, job, manifests)[0]
    ranges = () if release_size else tuple(((index, index + 1),) for index in range(max(batch_sizes)))
    task = AssignTask(parameters, (), max(batch_sizes) * block_count, "", True, True, count_ranges=ranges)
    check_task_size(cluster.group, task, cluster.worker_memory_budget_bytes)
    assert sum(batch_sizes) == holder_count and (len(batch_sizes) > 1) == is_split


@pytest.mark.parametrize("budget_mib", [512, 2**17])
@pytest.mark.parametrize("cluster_count", [1, 2])
def test_powers_of_the_largest_batches_fit_the_memory_and_a_frame(cluster_count, budget_mib):
    cluster = replace(draw_scenario(0).cluster, worker_memory_budget_bytes=budget_mib << 20)
    parameters = create_job(cluster_count, 1, 16).parameters
    block_limit = choose_batch_block_limit(cluster, parameters)
    sizes = {"segment_row_count": 1, "batch_block_limit": block_limit, "surplus_count": cluster.group.surplus_count}
    job = JobRecord(job_id="0", parameters=parameters, initial_centers=(), cutoff=None, created_at=0, **sizes)
    segments = (Segment("", 0, 1024 * cluster.group.block_row_count),) * min(block_limit // 256, 2**15)
    manifests = [Manifest(holder=holder, name="", sequence=0, fingerprint="", segments=segments) for holder in "ab"]
    block_count = 1024 * max(plan_batches(cluster, job, manifests)[0])
    task = AssignTask(parameters, (), block_count, "", True, True, count_ranges=(((0, block_count),), ()))
    cost = build_program(cluster.group, task).predict_cost()
    assert cost.peak_memory_bytes <= compute_attempt_memory_limit(cluster.worker_memory_budget_bytes)
    assert cost.largest_message_bytes <= MAXIMUM_PAYLOAD_BYTES / 2


@pytest.mark.parametrize("group", [(4, 1, 1), (9, 2, 2, 2), (15, 4, 4, 2), (27, 8, 8, 2)])
def test_trials_of_one_task_fit_512_mib(group):
    group, plan = GroupParameters(*group), SeedingPlan(create_job(64, 32, 16).parameters, SAMPLE_ROW_COUNT)
    cluster, layout = (
        SimpleNamespace(group=group, batch_budget_bytes=512 << 20),
        ShareLayout(group, plan.parameters),
    )
    trial_count = choose_trial_count(layout, plan, choose_batch_block_limit(cluster, plan.parameters))
    check_task_size(group, SeedTask(plan.parameters, plan.row_count, (), None, 0, 1, 0, trial_count), 512 << 20)


@pytest.mark.parametrize("projects_centers", [False, True])
def test_reseeding_and_sort_fit_512_mib_in_a_group_with_one_slot(projects_centers):
    group, parameters = GroupParameters(15, 4, 4, 2), create_job(64, 64, 16).parameters
    block_limit = choose_batch_block_limit(SimpleNamespace(group=group, batch_budget_bytes=512 << 20), parameters)
    layout, upload_ranges = ShareLayout(group, parameters), itertools.pairwise(range(0, SAMPLE_ROW_COUNT + 1, 256))
    sample_tasks = SampleTasks(layout, [256] * 128, [[each] for each in upload_ranges], block_limit)
    compare_tasks = sample_tasks.list_compare_tasks(())
    tasks = compare_tasks[:1] + sample_tasks.list_order_tasks((), [("",)] * len(compare_tasks))
    splits = list_reseeding_splits(layout, SeedingPlan(parameters, RESEEDING_ROW_COUNT), block_limit, projects_centers)
    for first, end in itertools.pairwise([0, *splits, None]):
        state = "" if first else None
        tasks.append(
            ReseedTask(parameters, RESEEDING_ROW_COUNT, (), "", "", None, 0, first, end, state, projects_centers)
        )
    for task in tasks:
        check_task_size(group, task, 512 << 20)


@pytest.mark.slow
def test_tournament_of_a_thousand_clusters_is_built_within_half_of_the_reserve():
    script = """
from coded_kmeans.circuits.tournament import build_masked_argmin_circuit, plan_tournament
build_masked_argmin_circuit(1000, 59, 2, plan_tournament(1000, 59, 1024.0))
print(open("/proc/self/status").read().split("VmHWM:")[1].split()[0])
"""
    assert int(subprocess.check_output([sys.executable, "-c", script])) * 1024 < RESERVED_MEMORY_BYTES / 2


@pytest.mark.parametrize("group", [(7, 2, 2), (15, 4, 4, 2)])
@pytest.mark.parametrize(("cluster_count", "feature_count", "holder_count"), [(256, 128, 4), (1024, 2, 200)])
def test_part_of_a_large_update_fits_512_mib_and_reserves_its_memory(group, cluster_count, feature_count, holder_count):
    group, parameters = GroupParameters(*group), create_job(cluster_count, feature_count, 16).parameters
    rule = choose_release_rule(parameters, holder_count, parameters.iteration_count)
    count = choose_updated_cluster_count(ShareLayout(group, parameters), 10**6, rule, 512 << 20, holder_count)
    history = HistoryUpdate(holder_count, indexes := tuple(range(holder_count)), "history", indexes)
    task = UpdateTask(parameters, 10**6, ("totals",), "centers", None, rule, cluster_range=(0, count), history=history)
    check_task_size(group, task, 512 << 20)
    assert reserves_memory(task, group)
