"""A small reshare or opening has few kings, tolerates any S absent ones, and checks their answers."""

import numpy as np
import pytest
from hypothesis import given, settings, strategies

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.mpc.primitives.kings import choose_stripe_count, count_kings, select_kings
from coded_kmeans.mpc.primitives.reshare import reshare
from coded_kmeans.mpc.primitives.slot_opening import open_slots
from coded_kmeans.mpc.primitives.stripes import FROM_KINGS, TO_KINGS
from coded_kmeans.mpc.runtime.session import ProtocolError
from tests.mpc.test_reshare import corrupt_messages, create_sharing
from tests.support.protocol import ALL_FAULTS, OPERATION_STAGE, Input, Network, bind_function
from tests.support.sharing import FIELDS, SEEDS, open_shares

CONSORTIUM_GROUP = GroupParameters(150, 15, 15, 2)
GROUP = GroupParameters(32, 3, 3, 2)
KINGS = 0, 1, 2, 5, 9, 13, 17, 21, 25, 29
"""Of the first exchange of two stripes in GROUP, if its first T workers are agreed dealers."""
parametrize_functions = pytest.mark.parametrize("function", [reshare, open_slots])
parametrize_fields = pytest.mark.parametrize("field", FIELDS, ids=lambda field: field.name)


def run_exchange(network, function, shares):
    return network.run_function(function, Input(shares, network.group.product_degree))


def assert_slots_equal(field, function, outputs, secrets):
    for slots in [open_shares(field, GROUP, outputs)] if function is reshare else outputs.values():
        np.testing.assert_array_equal(slots, secrets)


def list_operation_messages(network, hop):
    return [each for each in network.messages if (each.stage, each.tag[-1]) == (OPERATION_STAGE, hop)]


def test_king_count_grows_with_the_size():
    stripe_counts = [choose_stripe_count(CONSORTIUM_GROUP, byte_count) for byte_count in (8, 2**13, 2**17, 2**20)]
    assert [count_kings(CONSORTIUM_GROUP, each) for each in stripe_counts] == [34, 40, 64, 150]


@pytest.mark.parametrize("sizes", [(7, 1, 1), (11, 1, 1), (48, 15, 15), (48, 1, 23), (47, 1, 15, 1)])
def test_every_worker_is_a_king_in_a_group_with_few_stripes_or_surplus_answers(sizes):
    group = GroupParameters(*sizes) if len(sizes) > 3 else GroupParameters(*sizes).add_surplus()
    assert count_kings(group, choose_stripe_count(group, 8)) == group.size


@given(
    anchors=strategies.sets(strategies.integers(0, 149), min_size=15, max_size=15), count=strategies.integers(16, 150)
)
def test_kings_are_distinct_and_include_the_anchors(anchors, count):
    kings = select_kings(150, tuple(sorted(anchors)), count, 77)
    assert kings == tuple(sorted(anchors.union(kings))) and len(kings) == count


@parametrize_fields
@parametrize_functions
@settings(max_examples=8, deadline=None)
@given(count=strategies.sampled_from([1, 7, 200, 1500, 9000]), seed=SEEDS)
def test_slots_are_right_under_all_faults(field, function, count, seed):
    secrets, shares = create_sharing(field, GROUP, GROUP.product_degree, count, seed)
    outputs = run_exchange(Network(GROUP, seed, ALL_FAULTS), function, shares)
    assert len(outputs) == GROUP.size
    assert_slots_equal(field, function, outputs, secrets)


@parametrize_functions
def test_only_kings_are_sent_stripes_and_answer_as_the_cost_declares(function):
    _, shares = create_sharing(PRIME_FIELD, GROUP, GROUP.product_degree, 20)
    run_exchange(network := Network(GROUP), function, shares)
    hops = [list_operation_messages(network, hop) for hop in (TO_KINGS, FROM_KINGS)]
    assert {message.receiver for message in hops[TO_KINGS]} == set(KINGS[GROUP.privacy_threshold :])
    assert {message.sender for message in hops[FROM_KINGS]} == set(KINGS)
    cost = bind_function(function, Input(shares, GROUP.product_degree))(GROUP).predict_cost()
    sent = [message for message in network.messages if message.sender != message.receiver]
    assert len(sent) / GROUP.size == pytest.approx(cost.message_count, abs=1)
    assert sum(len(message.payload) for message in sent) / GROUP.size == pytest.approx(cost.sent_bytes, rel=0.02)


def stop_after_deal(positions):
    network = Network(GROUP)
    network.on_decision = lambda _: network.stopped_positions.update(positions)
    return network


@parametrize_functions
@pytest.mark.parametrize("stopped_kings", [KINGS[:3], KINGS[-3:]], ids=["anchors", "others"])
def test_any_s_kings_may_stop(function, stopped_kings):
    secrets, shares = create_sharing(PRIME_FIELD, GROUP, GROUP.product_degree, 20)
    outputs = run_exchange(stop_after_deal(stopped_kings), function, shares)
    assert len(outputs) == GROUP.quorum
    assert_slots_equal(PRIME_FIELD, function, outputs, secrets)


@parametrize_fields
@parametrize_functions
@pytest.mark.parametrize(("hop", "sender"), [(TO_KINGS, 6), (FROM_KINGS, KINGS[0]), (FROM_KINGS, KINGS[4])])
def test_wrong_message_names_its_sender_while_s_kings_are_stopped(field, function, hop, sender):
    _, shares = create_sharing(field, GROUP, GROUP.product_degree, 20)
    corrupt_messages(network := stop_after_deal(KINGS[-3:]), hop, sender)
    with pytest.raises(ProtocolError, match="inconsistent") as error:
        run_exchange(network, function, shares)
    assert error.value.suspect_position == sender


def test_consecutive_steps_have_only_their_anchors_as_common_kings():
    anchors = tuple(range(15))
    assert set(select_kings(150, anchors, 34, 10)).intersection(select_kings(150, anchors, 34, 12)) == set(anchors)
