"""The programs of the smallest and the largest jobs, at any memory budget, are small and fit the transport."""

import pytest
from msgspec.structs import replace

from coded_kmeans.api.config import DEFAULT_MEMORY_BUDGET_BYTES, ClusterConfig
from coded_kmeans.api.tasks import AssignTask, PrepareTask, SampleTask, ValidateTask
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.lloyd.layout import ShareLayout
from coded_kmeans.lloyd.limits import MAX_CENTER_VALUE_COUNT, MAX_CLUSTER_COUNT, MAX_FEATURE_COUNT
from coded_kmeans.net.interface import MAXIMUM_PAYLOAD_BYTES
from coded_kmeans.planning.masks import plan_masks
from coded_kmeans.planning.programs import build_program
from coded_kmeans.planning.sizing import (
    choose_batch_block_limit,
    choose_segment_block_count,
    choose_validation_block_limit,
)
from tests.support.tasks import create_parameters

SHAPES = [
    (2, 1),
    (MAX_CLUSTER_COUNT, MAX_CENTER_VALUE_COUNT // MAX_CLUSTER_COUNT),
    (MAX_CENTER_VALUE_COUNT // MAX_FEATURE_COUNT, MAX_FEATURE_COUNT),
]


def list_largest_tasks(cluster, parameters):
    layout, block_count = ShareLayout(cluster.group, parameters), choose_batch_block_limit(cluster, parameters)
    row_count = choose_validation_block_limit(layout, block_count) * cluster.group.block_row_count
    mask_plan = plan_masks(cluster, layout, block_count, choose_segment_block_count(layout, block_count))
    names = tuple(map(str, range(mask_plan.count_batch_objects(block_count))))
    return [
        ValidateTask(parameters, (), (row_count,), ("",)),
        PrepareTask(mask_plan.mask_format, mask_plan.count_attempt_objects()),
        batch := AssignTask(parameters, (), block_count, "", True, True),
        replace(batch, masks=names, mask_format=mask_plan.mask_format),
    ]


@pytest.mark.parametrize(("cluster_count", "feature_count"), SHAPES)
def test_operation_count_and_message_size_are_bounded(cluster_count, feature_count):
    """The largest batches have over 100,000 slices, which must share one program."""
    parameters = replace(create_parameters(cluster_count, feature_count, 8), expected_row_count=10**9)
    for size, threshold in [(4, 1), (150, 15)]:
        for budget_bytes in (1, DEFAULT_MEMORY_BUDGET_BYTES, 2**42):
            cluster = ClusterConfig(
                cluster_id="",
                privacy_threshold=threshold,
                fault_threshold=threshold,
                group_size=size,
                group_count=1,
                worker_addresses=(),
                coordinator_addresses=(),
                worker_memory_budget_bytes=budget_bytes,
            )
            for task in list_largest_tasks(cluster, parameters):
                program = build_program(cluster.group, task)
                assert len(program.operations) < 1000
                assert program.predict_cost().largest_message_bytes <= MAXIMUM_PAYLOAD_BYTES


@pytest.mark.parametrize(("feature_count", "block_count", "holder_count"), [(2, 450_000, 40), (32, 1_300_000, 0)])
def test_copy_of_a_batch_without_surplus_fits_a_frame(feature_count, block_count, holder_count):
    """A batch limit ignores the holders' weights, and that of a stored job also ignores the copy."""
    parameters, ranges = create_parameters(1, feature_count, 8), (((0, 1),),) * holder_count
    for task in (
        AssignTask(parameters, (), block_count, "", True, True, count_ranges=ranges),
        SampleTask(parameters, (), block_count, (0,), None),
    ):
        cost = build_program(GroupParameters(4, 1, 1), task).predict_cost()
        assert cost.largest_message_bytes <= MAXIMUM_PAYLOAD_BYTES / 2
