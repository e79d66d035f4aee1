"""Whole iterations on the in-memory network, where each receiver hears another quorum, against the reference."""

import itertools
from dataclasses import replace

import numpy as np
import pytest
from hypothesis import given, settings, strategies

from coded_kmeans.api.tasks import TransferPart, TransferTask
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.lloyd.layout import encode_centers
from coded_kmeans.lloyd.reference import Reference
from coded_kmeans.lloyd.release import choose_release_rule
from coded_kmeans.mpc.runtime.session import ProtocolError
from tests.support.lloyd_cases import EDGE_CASES, create_integer_case, create_random_case, iterate_reference
from tests.support.protocol import ALL_FAULTS
from tests.support.sharing import SEEDS, draw_groups
from tests.support.tasks import TaskRunner

GROUP = GroupParameters(8, 1, 1, 2)


def check_case(group, case, seed=0, faults=ALL_FAULTS):
    """Return the released centers of each iteration."""
    parameters, row_counts = case.job.parameters, list(map(len, case.holder_rows))
    runner = TaskRunner(group, parameters, seed, faults)
    reference = Reference(parameters, case.job.initial_centers, holder_count=len(row_counts))
    segments, centers = runner.store_case(case)
    block_ends = itertools.accumulate(map(runner.layout.count_blocks, row_counts), initial=0)
    count_ranges = tuple((blocks,) for blocks in itertools.pairwise(block_ends))

    def run_pass(centers, pass_index):
        holder_count = choose_release_rule(parameters, len(row_counts), pass_index + 1).holder_count
        return runner.run_pass(segments, centers, pass_index < parameters.iteration_count, count_ranges[:holder_count])

    names, releases = {"centers": centers, "release": None} | run_pass(centers, 0), []
    for iteration in iterate_reference(reference, case.holder_rows, parameters.iteration_count):
        rule = choose_release_rule(parameters, len(row_counts), iteration)
        names |= runner.run_update(names["totals"], names["centers"], names["release"], sum(row_counts), rule)
        np.testing.assert_array_equal(
            runner.layout.decode_centers(runner.objects[names["centers"]]), reference.quantized_centers
        )
        releases.append(runner.layout.decode_release(runner.objects[names["release"]]))
        np.testing.assert_array_equal(releases[-1], reference.released_quantized_centers)
        assert not runner.layout.decode_centers(runner.objects[names["release"]])[reference.is_withheld, :-1].any()
        names |= run_pass(names["centers"], iteration)
        if parameters.label_bits:
            expected_labels = [reference.assign(rows) for rows in case.holder_rows]
            np.testing.assert_equal(runner.decode_labels(names["labels"], row_counts), expected_labels)
    return releases


@pytest.mark.slow
@pytest.mark.parametrize("name", EDGE_CASES)
def test_edge_case(name):
    check_case(GROUP, EDGE_CASES[name]())


def test_empty_cluster_case_empties_a_cluster():
    first_centers, _, labels = EDGE_CASES["empty_clusters"]().compute_expected_iterations()[0]
    assert first_centers.ravel().tolist() == [9, 20, 31, 250]
    assert set(np.concatenate(labels)) == {0, 2}


@pytest.mark.slow
@pytest.mark.parametrize("minimum_cluster_size", [1, 2, 3, 4, 5, 10, 16, 17, 33, 10**6])
def test_minimum_cluster_size(minimum_cluster_size):
    """The clusters have 0 to 4 rows. The larger limits exceed the row count, or the width of the divisor."""
    centers = np.arange(5) * 50
    rows = np.repeat(centers + 7, range(5))
    case = create_integer_case(rows[:, None], centers[:, None], 8, 1, minimum_cluster_size)
    expected_centers = centers + 7 * (np.arange(5) >= minimum_cluster_size)
    np.testing.assert_array_equal(case.compute_expected_iterations()[0][0].ravel(), expected_centers)
    check_case(GROUP, case)


@pytest.mark.parametrize("cluster_count", [1, 2, 37, 64])
def test_cluster_count(cluster_count):
    check_case(GROUP, create_random_case(cluster_count, precision_bits=8, iteration_count=1))


def test_widest_scores_that_fit_the_field():
    maximum = 2**29 - 1
    corners = [[0] * 4, [maximum] * 4, [0, maximum] * 2, [maximum - 1] * 4]
    check_case(GroupParameters(3, 1, 0), create_integer_case(corners, corners[:3], 29, iteration_count=1))


def test_stopped_workers():
    faults = replace(ALL_FAULTS, stopped_positions=frozenset({0, 5}))
    check_case(GroupParameters(13, 3, 2, 2), create_random_case(precision_bits=6, iteration_count=1), faults=faults)


@pytest.mark.slow
@settings(max_examples=20, deadline=None)
@given(
    group=draw_groups(9),
    cluster_count=strategies.integers(1, 9),
    feature_count=strategies.integers(1, 5),
    precision_bits=strategies.integers(1, 5),
    row_count=strategies.integers(3, 40),
    minimum_cluster_size=strategies.integers(1, 6),
    release_size=strategies.sampled_from([None, 1, 2, 3, 5]),
    seed=SEEDS,
)
def test_random_job(
    group, cluster_count, feature_count, precision_bits, row_count, minimum_cluster_size, release_size, seed
):
    """With so few bits, ties, duplicates, empty clusters and values at the bounds are all frequent."""
    generator = np.random.default_rng(seed)
    rows, centers = (
        generator.integers(2**precision_bits, size=(count, feature_count)) for count in (row_count, cluster_count)
    )
    check_case(group, create_integer_case(rows, centers, precision_bits, 2, minimum_cluster_size, release_size), seed)


@pytest.mark.parametrize("counts", [(4, 5), (6, 5), (0, 0)])
def test_count_check_rejects_missing_or_repeated_rows(counts):
    parameters = create_random_case(cluster_count=2, feature_count=1).job.parameters
    runner = TaskRunner(GROUP, parameters)
    totals = runner.store_shares(encode_centers(np.column_stack([(7, 9), counts]), GROUP))
    with pytest.raises(ProtocolError, match="10 rows"):
        runner.run_update(totals, runner.store_shares(encode_centers(np.array([1, 2]), GROUP)), None, row_count=10)


@pytest.mark.parametrize("cluster_count", [1, 5])
def test_totals_have_the_cluster_counts_of_each_holder(cluster_count):
    """Holder 0 has the first and the last segment, holder 2 has the second, and holders 1 and 3 have none."""
    case = create_random_case(cluster_count, precision_bits=6)
    runner, reference = TaskRunner(GROUP, case.job.parameters), Reference(case.job.parameters, case.job.initial_centers)
    ends = np.cumsum([runner.layout.count_blocks(len(rows)) for rows in case.holder_rows]).tolist()
    count_ranges = ((0, ends[0]), (ends[1], ends[2])), (), ((ends[0], ends[1]),), ()
    name = runner.run_pass(*runner.store_case(case), count_ranges=count_ranges)["totals"]
    first, second, third = map(reference.compute_totals, case.holder_rows)
    counts = [totals[:, -1] for totals in (first + third, 0 * first, second, 0 * first)]
    expected = np.column_stack([first + second + third, *counts])
    totals, higher_sums = np.hsplit(runner.layout.decode_centers(runner.objects[name]), [expected.shape[1]])
    np.testing.assert_array_equal(totals, expected)
    assert higher_sums.shape[1] == 16 and higher_sums[:, ::2].any(axis=0).all() and not higher_sums[:, 1::2].any()


def test_transfer_adds_and_moves_each_part():
    runner = TaskRunner(GROUP, create_random_case(cluster_count=2, feature_count=1).job.parameters, faults=ALL_FAULTS)
    totals = tuple(runner.store_shares(encode_centers(np.full((2, 2), value), GROUP)) for value in (3, 4))
    centers = runner.store_shares(encode_centers(np.array([5, 6]), GROUP))
    task = TransferTask(runner.parameters, (TransferPart("totals", totals), TransferPart("centers", (centers,))), 1)
    results = [
        runner.layout.decode_centers(runner.objects[name]).tolist() for name in runner.run_task(task, 2).values()
    ]
    assert results == [[[7, 7], [7, 7]], [[5], [6]]]
