"""Whole iterations on the in-memory network, where each receiver hears another quorum, against the reference."""

import random
from dataclasses import replace
from functools import partial

import numpy as np
import pytest
from hypothesis import given, settings, strategies

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.lloyd.assignment import AssignmentPass
from coded_kmeans.lloyd.layout import ShareLayout, encode_centers, encode_rows
from coded_kmeans.lloyd.quantization import quantize_rows
from coded_kmeans.lloyd.update import CenterUpdate
from coded_kmeans.mpc.runtime.session import ProtocolError
from tests.support.lloyd_cases import EDGE_CASES, create_integer_case, create_random_case
from tests.support.protocol import ALL_FAULTS, Network
from tests.support.sharing import SEEDS, draw_groups

GROUP = GroupParameters(6, 1, 1)


def check_case(group, case, seed=0, faults=ALL_FAULTS):
    parameters, seeds = case.job.parameters, random.Random(seed)
    layout = ShareLayout(group, parameters)
    segments = [encode_rows(quantize_rows(rows, parameters, "rows"), group) for rows in case.holder_rows]
    rows = np.concatenate([shares.reshape(group.size, parameters.feature_count + 1, -1) for shares in segments], axis=2)
    block_counts = [layout.count_blocks(len(rows)) for rows in case.holder_rows]
    centers = encode_centers(quantize_rows(case.job.initial_centers, parameters, "centers"), group)
    centers = centers.reshape(group.size, parameters.cluster_count, -1)

    def run_operation(build_operation, *inputs):
        return Network(group, seeds.random(), faults).run_operation(build_operation, *inputs)

    def run_pass(needs_totals):
        build = partial(AssignmentPass, parameters=parameters, block_count=sum(block_counts), needs_totals=needs_totals)
        results = run_operation(build, rows, centers)
        return ({position: result[index] for position, result in results.items()} for index in range(2))

    _, totals = run_pass(needs_totals=True)
    build_update = partial(CenterUpdate, parameters=parameters, row_count=sum(map(len, case.holder_rows)))
    for iteration, (expected_centers, _, expected_labels) in enumerate(case.compute_expected_iterations(), 1):
        centers = run_operation(build_update, totals, centers)
        center_shares = {position: shares.tobytes() for position, shares in centers.items()}
        np.testing.assert_array_equal(layout.decode_centers(center_shares), expected_centers)
        labels, totals = run_pass(needs_totals=iteration < parameters.iteration_count)
        if parameters.label_bits:
            decoded = layout.decode_labels({key: shares.tobytes() for key, shares in labels.items()})
            starts = np.cumsum([0, *block_counts]) * group.block_row_count
            for start, expected in zip(starts, expected_labels, strict=False):
                np.testing.assert_array_equal(decoded[start:][: len(expected)], expected)


@pytest.mark.parametrize("name", EDGE_CASES)
def test_edge_case(name):
    check_case(GROUP, EDGE_CASES[name]())


def test_empty_cluster_case_empties_a_cluster():
    first_centers, _, labels = EDGE_CASES["empty_clusters"]().compute_expected_iterations()[0]
    assert first_centers.ravel().tolist() == [9, 20, 31, 250]
    assert set(np.concatenate(labels)) == {0, 2}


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
    check_case(GroupParameters(11, 3, 2), create_random_case(precision_bits=6, iteration_count=1), faults=faults)


@settings(max_examples=20, deadline=None)
@given(
    group=draw_groups(9),
    cluster_count=strategies.integers(1, 9),
    feature_count=strategies.integers(1, 5),
    precision_bits=strategies.integers(1, 5),
    row_count=strategies.integers(3, 40),
    minimum_cluster_size=strategies.integers(1, 6),
    seed=SEEDS,
)
def test_random_job(group, cluster_count, feature_count, precision_bits, row_count, minimum_cluster_size, seed):
    """With so few bits, ties, duplicates, empty clusters and values at the bounds are all frequent."""
    generator = np.random.default_rng(seed)
    rows, centers = (
        generator.integers(2**precision_bits, size=(count, feature_count)) for count in (row_count, cluster_count)
    )
    check_case(group, create_integer_case(rows, centers, precision_bits, 2, minimum_cluster_size), seed)


@pytest.mark.parametrize("counts", [(4, 5), (6, 5), (0, 0)])
def test_count_check_rejects_missing_or_repeated_rows(counts):
    parameters = create_random_case(cluster_count=2, feature_count=1).job.parameters
    totals = encode_centers(np.column_stack([(7, 9), counts]), GROUP).reshape(GROUP.size, 2, 2)
    centers = encode_centers(np.array([1, 2]), GROUP).reshape(GROUP.size, 2, 1)
    with pytest.raises(ProtocolError, match="10 rows"):
        Network(GROUP).run_operation(partial(CenterUpdate, parameters=parameters, row_count=10), totals, centers)
