import itertools

import numpy as np
import pytest

from coded_kmeans.coding.group import GroupParameters
from experiments.consortium import GROUP
from experiments.conversion_code_search import (
    NetworkCode,
    build_halving_network,
    search_leaves,
    search_network,
)
from tests.mpc.test_conversion import check_binary_conversion
from tests.support.protocol import Network


def build_parity_checks(code):
    """Return the integer matrix[coordinate, free coordinate] whose columns span the kernel of the generator."""
    checks = np.zeros((code.length, len(code.free_coordinates)), np.int64)
    checks[code.free_coordinates] = np.eye(len(code.free_coordinates), dtype=np.int64)
    checks[code.pivots] = code.solver[:, len(code.pivots) :]
    assert not (code.generator @ checks).any()
    return checks


@pytest.mark.parametrize("length", [16, 32])
def test_leaf_has_distance_4_over_the_prime_field_only(length):
    checks = build_parity_checks(NetworkCode(GROUP, search_leaves(1)[length]))
    triples = checks[list(itertools.combinations(range(length), 3))]
    minors = np.abs(np.rint([np.linalg.det(triples[..., axes]) for axes in itertools.combinations(range(4), 3)]))
    assert minors.max() < 1000
    assert minors.any(axis=0).all()
    assert len(np.unique(checks % 2, axis=0)) < length


def test_recommended_network():
    network = build_halving_network(128, 16, search_leaves(1), dropped_length=32)
    code = NetworkCode(GROUP, network)
    assert (len(set(code.pivots)), len(network.additions), code.instance_count) == (62, 325, 2)
    assert set(code.generator.ravel()) == {0, 1}
    assert set(code.generator.sum(axis=1)) == {16}
    build_parity_checks(code)
    assert search_network(128, 16, search_leaves(1)).output_cost <= network.output_cost


def test_conversion_to_binary_with_a_leaf():
    group = GroupParameters(18, 3, 2)
    check_binary_conversion(Network(group), code=NetworkCode(group, search_leaves(1)[16]))
