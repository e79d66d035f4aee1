"""The objects of masks that a job prepares before its uploads, compared with those that its sealed batches need."""

import functools

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.lloyd.assignment import plan_batch
from coded_kmeans.lloyd.layout import ShareLayout
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.mpc.slices.agreement import count_epoch_slices
from coded_kmeans.planning.masks import plan_masks
from coded_kmeans.planning.sizing import choose_batch_block_limit, choose_segment_block_count


@functools.cache
def plan_job(group_size, cluster_count, row_count, block_limit=None, lane_count=0):
    cluster = ClusterConfig(
        cluster_id="test",
        privacy_threshold=group_size // 10,
        fault_threshold=group_size // 10,
        group_size=group_size,
        group_count=1,
        worker_addresses=tuple(f"worker-{index}:1" for index in range(group_size)),
        coordinator_addresses=("coordinator:1",),
    )
    parameters = JobParameters(
        cluster_count=cluster_count,
        iteration_count=1,
        precision_bits=16,
        lower_bounds=(0.0,) * 32,
        upper_bounds=(1.0,) * 32,
        expected_row_count=row_count,
    )
    layout = ShareLayout(cluster.group, parameters)
    block_limit = block_limit or choose_batch_block_limit(cluster, parameters)
    return plan_masks(cluster, layout, block_limit, choose_segment_block_count(layout, block_limit), lane_count)


def count_objects(plan, random):
    """Return the prepared and the used objects, for up to 40 uploads of uneven sizes."""
    block_count, segments = plan.layout.count_blocks(plan.layout.parameters.expected_row_count), []
    ends = sorted(random.sample(range(block_count), random.randrange(40)))
    for start, end in zip([0, *ends], [*ends, block_count], strict=True):
        segments += [min(plan.segment_block_count, end - each) for each in range(start, end, plan.segment_block_count)]
    return plan.count_job_objects([], block_count), plan.count_job_objects(segments, 0)


@settings(deadline=None, max_examples=150, derandomize=True)
@given(st.sampled_from([30, 150]), st.sampled_from([1, 10, 30, 100, 1000]), st.randoms(use_true_random=True))
def test_default_batches_use_95_percent_of_the_prepared_objects(group_size, million_row_count, random):
    prepared_count, used_count = count_objects(plan_job(group_size, 64, million_row_count * 10**6), random)
    assert 0.95 * prepared_count <= used_count <= prepared_count


@settings(deadline=None, max_examples=150, derandomize=True)
@given(
    st.sampled_from([10, 30]),
    st.sampled_from([2, 7, 64, 256]),
    st.integers(10**4, 10**7),
    st.integers(8, 6000),
    st.randoms(use_true_random=True),
)
def test_prepared_objects_suffice_for_batches_of_any_size(group_size, cluster_count, row_count, block_limit, random):
    prepared_count, used_count = count_objects(plan_job(group_size, cluster_count, row_count, block_limit), random)
    assert used_count <= prepared_count


@settings(deadline=None, max_examples=60, derandomize=True)
@given(st.integers(10**5, 10**7), st.integers(200, 6000), st.integers(2, 8), st.randoms(use_true_random=True))
def test_prepared_objects_suffice_for_batches_that_fill_the_lanes(row_count, block_limit, lane_count, random):
    prepared_count, used_count = count_objects(plan_job(30, 64, row_count, block_limit, lane_count), random)
    assert used_count <= prepared_count


@pytest.mark.parametrize(("million_row_count", "batch_count"), [(10, 2), (30, 5)])
def test_batches_far_below_the_limit_have_slices_for_a_whole_epoch(million_row_count, batch_count):
    plan = plan_job(100, 64, million_row_count * 10**6, block_limit=53_000)
    group, block_count = plan.layout.group, plan.layout.count_blocks(million_row_count * 10**6) // batch_count
    slicing = plan_batch(group, plan.layout.parameters, block_count, plan.mask_format)
    assert 0.95 * count_epoch_slices(group) <= slicing.slice_count <= count_epoch_slices(group)


def test_prepared_objects_suffice_if_no_upload_fills_a_segment():
    """Smaller segments allow fewer and larger batches, which may each discard more of their last object."""
    plan = plan_job(10, 2, 10_000, block_limit=502)
    block_count = plan.layout.count_blocks(10_000)
    for size in range(1, plan.segment_block_count + 1):
        segments = [min(size, block_count - start) for start in range(0, block_count, size)]
        assert plan.count_job_objects(segments, 0) <= plan.count_job_objects([], block_count)
