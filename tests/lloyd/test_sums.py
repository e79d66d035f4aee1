"""Both forms of the sums, on shares."""

import numpy as np
import pytest
from hypothesis import given, settings, strategies

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.fields.prime import PRIME, PRIME_FIELD
from coded_kmeans.lloyd.sums import expand_one_hot, list_slot_parts, prefers_triple_products, sum_triple_products
from coded_kmeans.mpc.slices.primitives import reshare, reshare_slot_sum
from tests.support.protocol import ALL_FAULTS, Faults, Input, Network, wrap_in_slice
from tests.support.sharing import SEEDS, draw_groups, open_shares, share_secrets

MAIN_GROUP = GroupParameters(150, 15, 15, 2)


def share_labels(group, cluster_count, generator):
    labels = generator.integers(cluster_count, size=(group.slot_count, 24))
    labels[0, :2] = 0, cluster_count - 1
    bits = labels[:, None] >> np.arange((cluster_count - 1).bit_length())[:, None] & 1
    return labels, Input(share_secrets(PRIME_FIELD, group, group.product_degree, bits, generator), group.product_degree)


def check_triple_products(network, cluster_count, seed):
    group, generator = network.group, np.random.default_rng(seed)
    labels, bits = share_labels(group, cluster_count, generator)
    rows = generator.integers(2**16, size=(group.slot_count, 3, 24))
    row_shares = share_secrets(PRIME_FIELD, group, group.degree, rows, generator)
    totals = network.run_function(
        wrap_in_slice(lambda *inputs: reshare_slot_sum(sum_triple_products(*inputs, cluster_count))), row_shares, bits
    )
    expected = np.zeros((cluster_count, 3), np.int64)
    np.add.at(expected, labels, rows.swapaxes(1, 2))
    assert (open_shares(PRIME_FIELD, group, totals) == expected % PRIME).all()


@pytest.mark.parametrize("cluster_count", [2, 3, 4, 5, 9, 16, 37])
def test_one_hot_vector(cluster_count):
    group = GroupParameters(8, 1, 1, 2)
    labels, bits = share_labels(group, cluster_count, np.random.default_rng(0))

    def expand_bits(bits):
        return expand_one_hot(reshare(bits), cluster_count)

    one_hot = Network(group).run_function(wrap_in_slice(expand_bits), bits)
    np.testing.assert_array_equal(
        open_shares(PRIME_FIELD, group, one_hot), labels[:, None] == np.arange(cluster_count)[:, None]
    )


@settings(max_examples=30, deadline=None)
@given(group=draw_groups(16).filter(list_slot_parts), cluster_count=strategies.integers(3, 70), seed=SEEDS)
def test_triple_products(group, cluster_count, seed):
    check_triple_products(Network(group, seed, ALL_FAULTS), cluster_count, seed)


@pytest.mark.slow
def test_triple_products_in_the_main_group():
    assert [len(part) for part in list_slot_parts(MAIN_GROUP)] == [19, 19, 14]
    check_triple_products(Network(MAIN_GROUP, faults=Faults(stopped_positions=frozenset(range(0, 150, 10)))), 64, 0)


def test_triple_products_are_chosen_only_for_large_slices_of_many_clusters_and_few_features():
    counts = 2, 16, 37, 64, 256
    assert [count for count in counts if prefers_triple_products(MAIN_GROUP, count, 33, 10**5)] == [37, 64, 256]
    assert not prefers_triple_products(GroupParameters(12, 3, 3, 2), 64, 33, 10**5)
    assert not prefers_triple_products(MAIN_GROUP, 64, 130, 10**6)
    assert not prefers_triple_products(MAIN_GROUP, 64, 33, 200)
