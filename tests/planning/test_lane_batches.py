"""The batch sizes of a group with lanes, against the admission that must run them concurrently."""

import pytest
from msgspec.structs import replace

from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.coordinator.scheduling.group_memory import GroupMemory, Reservation
from coded_kmeans.lloyd.layout import ShareLayout
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.mpc.runtime.leader_load import LeaderLoad
from coded_kmeans.planning import sizing
from coded_kmeans.planning.masks import choose_masked_block_limit, count_expected_blocks, plan_masks

PARAMETERS = JobParameters(
    cluster_count=64,
    iteration_count=20,
    precision_bits=16,
    lower_bounds=(0.0,) * 32,
    upper_bounds=(1.0,) * 32,
    expected_row_count=600_000_000,
)


def create_cluster(budget_mebibytes):
    return ClusterConfig(
        cluster_id="test",
        privacy_threshold=15,
        fault_threshold=15,
        group_size=150,
        group_count=2,
        worker_addresses=tuple(f"worker-{index}:1" for index in range(300)),
        coordinator_addresses=("coordinator:1",),
        worker_memory_budget_bytes=budget_mebibytes << 20,
    )


def count_admitted_attempts(cluster, lane_count, cost):
    memory = GroupMemory(cluster.batch_budget_bytes)
    memory.lane_count = lane_count
    while memory.admits_attempt(cost):
        memory.reservations.add(Reservation(cost, LeaderLoad()))
    return len(memory.reservations)


@pytest.mark.parametrize(("budget_mebibytes", "lane_count", "masked_batch_count"), [(9830, 4, 12), (19660, 8, 16)])
def test_one_batch_per_lane_and_a_further_one_are_admitted(budget_mebibytes, lane_count, masked_batch_count):
    cluster = create_cluster(budget_mebibytes)
    layout, limit = (
        ShareLayout(cluster.group, PARAMETERS),
        sizing.choose_batch_block_limit(cluster, PARAMETERS, lane_count),
    )
    assert count_admitted_attempts(cluster, lane_count, sizing.predict_batch_cost(layout, limit)) > lane_count

    masked_limit = choose_masked_block_limit(cluster, layout, limit, lane_count)
    plan = plan_masks(cluster, layout, masked_limit, sizing.choose_segment_block_count(layout, limit), lane_count)
    ((block_count, batch_count),) = plan.list_batches(count_expected_blocks(cluster, layout)).items()
    assert masked_limit > 1.5 * limit and batch_count == masked_batch_count
    masked_cost, unmasked_cost = (
        sizing.predict_task_cost(cluster.group, plan.create_task(block_count, uses_masks=each))
        for each in (True, False)
    )
    assert count_admitted_attempts(cluster, lane_count, masked_cost) > lane_count
    assert count_admitted_attempts(cluster, lane_count, unmasked_cost) >= lane_count * 3 // 4


@pytest.mark.parametrize(
    ("lane_count", "row_count", "storage_bytes"), [(0, 10**9, None), (4, None, None), (4, 10**9, 0)]
)
def test_limit_is_unchanged_without_lanes_or_without_masks(lane_count, row_count, storage_bytes):
    cluster = replace(create_cluster(9830), mask_storage_bytes=storage_bytes)
    layout = ShareLayout(cluster.group, replace(PARAMETERS, expected_row_count=row_count))
    assert choose_masked_block_limit(cluster, layout, 1000, lane_count) == 1000
