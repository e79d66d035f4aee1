"""The order and the merging of the exchanges of a lockstep program."""

import numpy as np
import pytest

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.mpc.masks.lockstep import get_mask_pool
from coded_kmeans.mpc.primitives.opening import verify_shares
from coded_kmeans.mpc.primitives.reshare import reshare, reshare_slot_sum
from coded_kmeans.mpc.primitives.slot_opening import open_slots
from tests.support.protocol import ALL_FAULTS, Input, Network, bind_function, bind_with_masks
from tests.support.sharing import open_shares, share_secrets

GROUP, GROUP_WITH_FEW_KINGS = GroupParameters(10, 2, 1, 2), GroupParameters(13, 1, 1, 2)


def create_inputs(group, *shapes):
    generator = np.random.default_rng(0)
    values = [generator.integers(100, size=(group.slot_count, *shape), dtype=np.uint64) for shape in shapes]
    return values, [share_secrets(PRIME_FIELD, group, group.degree, each, generator) for each in values]


def open_output(group, outputs, index):
    return open_shares(PRIME_FIELD, group, {position: each[str(index)] for position, each in outputs.items()})


def square_twice(values):
    squares = reshare(values * values)
    return reshare(squares * squares)


@pytest.mark.parametrize("group", [GROUP, GROUP_WITH_FEW_KINGS], ids=["all_kings", "few_kings"])
def test_independent_exchanges_share_their_hops_and_keep_their_results(group):
    def add_exchanges(left, right):
        opened = [open_slots(reshare(each)) for each in (left, right)]
        return square_twice(left), square_twice(right), reshare_slot_sum(square_twice(right)), *opened

    (left, right), shares = create_inputs(group, (3, 5), (7,))
    outputs = Network(group, faults=ALL_FAULTS).run(bind_with_masks(add_exchanges, *shares))
    sums = np.broadcast_to((right**4).sum(axis=0), right.shape)
    for index, expected in enumerate([left**4, right**4, sums]):
        np.testing.assert_array_equal(open_output(group, outputs, index), expected)
    for each in outputs.values():
        np.testing.assert_array_equal(each["3"], left.reshape(group.slot_count, -1))
        np.testing.assert_array_equal(each["4"], right)
    costs = [bind(add_exchanges, *shares)(group).predict_cost() for bind in (bind_function, bind_with_masks)]
    assert [cost.hop_count for cost in costs] == [1 + 2 * 11, 1 + 2 * 3]


def test_exchange_with_slack_waits_for_one_of_its_kind():
    def add_exchanges(values):
        return reshare_slot_sum(values), reshare_slot_sum(square_twice(values))

    program = bind_with_masks(add_exchanges, *create_inputs(GROUP, (3,))[1])(GROUP)
    assert [[each.size for each in step.inputs] for step in program.operations if step.hops] == [[3], [3], [6]]


def test_no_exchange_overtakes_a_check_that_was_declared_before_it():
    def add_exchanges(left, right):
        left = square_twice(left)
        left.program.stage = "check"
        verify_shares([left])
        right.program.stage = "later"
        return square_twice(square_twice(right))

    program = bind_with_masks(add_exchanges, *create_inputs(GROUP, (3,), (3,))[1])(GROUP)
    assert [step.stage for step in program.operations if step.hops] == [*["operation"] * 2, "check", *["later"] * 4]


@pytest.mark.parametrize("group", [GroupParameters(5, 1, 1, 1), GROUP, GROUP_WITH_FEW_KINGS])
def test_zero_tests_of_several_limits(group):
    limits, generator = (1, 2, 12, 7), np.random.default_rng(0)
    values = [np.tile(np.arange(limit + 1, dtype=np.uint64), (group.slot_count, 1)) for limit in limits]
    inputs = [share_secrets(PRIME_FIELD, group, group.product_degree, each, generator) for each in values]

    def find_zeros(*sharings):
        return [get_mask_pool(each.program).find_zeros(each, len(each) - 1) for each in sharings]

    build_program = bind_with_masks(find_zeros, *(Input(each, group.product_degree) for each in inputs))
    outputs = Network(group, faults=ALL_FAULTS).run(build_program)
    for index, each in enumerate(values):
        np.testing.assert_array_equal(open_output(group, outputs, index), each == 0)
