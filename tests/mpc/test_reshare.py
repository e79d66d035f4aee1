from functools import partial

import numpy as np
import pytest
from hypothesis import given, settings, strategies

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coding.rmfe import EMBED
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.prime import PRIME, PRIME_FIELD
from coded_kmeans.mpc.primitives.evaluator import reembed_slots
from coded_kmeans.mpc.primitives.repair import repair_shares
from coded_kmeans.mpc.primitives.reshare import reshare, reshare_slot_sum, transfer
from coded_kmeans.mpc.runtime.session import ProtocolError
from tests.support.protocol import ALL_FAULTS, OPERATION_STAGE, Faults, Input, Network
from tests.support.sharing import FIELDS, SEEDS, draw_groups, open_shares, sample_elements, share_secrets

COUNTS = strategies.integers(1, 200)
GROUP = GroupParameters(10, 2, 3)
SURPLUS_GROUP = GroupParameters(10, 2, 1, 2)


def create_sharing(field, group, degree, count, seed=0):
    generator = np.random.default_rng(seed)
    secrets = sample_elements(field, generator, group.slot_count, count)
    return secrets, share_secrets(field, group, degree, secrets, generator)


def run_reshare(network, shares, function=reshare):
    return network.run_function(function, Input(shares, network.group.product_degree))


@pytest.mark.parametrize("field", FIELDS, ids=lambda field: field.name)
@settings(max_examples=40, deadline=None)
@given(group=draw_groups(16), count=COUNTS, seed=SEEDS)
def test_reshare_reduces_the_degree(field, group, count, seed):
    secrets, shares = create_sharing(field, group, group.product_degree, count, seed)
    outputs = run_reshare(Network(group, seed, ALL_FAULTS), shares)
    assert len(outputs) == group.size
    np.testing.assert_array_equal(open_shares(field, group, outputs), secrets)


@settings(max_examples=30, deadline=None)
@given(group=draw_groups(16), count=COUNTS, seed=SEEDS)
def test_reembedded_product_is_the_bitwise_and(group, count, seed):
    generator = np.random.default_rng(seed)
    nibbles = generator.integers(16, size=(2, group.slot_count, count))
    left, right = (share_secrets(BINARY_FIELD, group, group.degree, EMBED[value], generator) for value in nibbles)
    products = BINARY_FIELD.multiply(left, right)
    outputs = run_reshare(Network(group, seed, ALL_FAULTS), products, partial(reshare, slot_map=reembed_slots))
    np.testing.assert_array_equal(open_shares(BINARY_FIELD, group, outputs), EMBED[nibbles[0] & nibbles[1]])


def test_reshare_adds_the_slots():
    secrets, shares = create_sharing(PRIME_FIELD, GROUP, GROUP.product_degree, 9)
    outputs = run_reshare(Network(GROUP, faults=ALL_FAULTS), shares, reshare_slot_sum)
    assert (open_shares(PRIME_FIELD, GROUP, outputs) == secrets.astype(object).sum(axis=0) % PRIME).all()


@pytest.mark.parametrize("field", FIELDS, ids=lambda field: field.name)
def test_reshare_in_the_consortium_group_with_stopped_workers(field):
    group = GroupParameters(150, 15, 15, 2)
    secrets, shares = create_sharing(field, group, group.product_degree, 1000)
    outputs = run_reshare(Network(group, faults=Faults(stopped_positions=frozenset(range(0, 150, 10)))), shares)
    np.testing.assert_array_equal(open_shares(field, group, outputs), secrets)


@settings(max_examples=30, deadline=None)
@given(group=draw_groups(12), count=COUNTS, seed=SEEDS)
def test_reshare_to_another_group(group, count, seed):
    secrets, shares = create_sharing(PRIME_FIELD, group, group.degree, count, seed)
    received = Network(group, seed, ALL_FAULTS, group_count=2).run_function(transfer, shares)
    assert list(received) == list(range(group.size, 2 * group.size))
    np.testing.assert_array_equal(open_shares(PRIME_FIELD, group, received), secrets)


@pytest.mark.parametrize("field", FIELDS, ids=lambda field: field.name)
@settings(max_examples=30, deadline=None)
@given(group=draw_groups(16, min_fault_threshold=1), count=COUNTS, seed=SEEDS)
def test_repaired_shares_equal_the_lost_ones(field, group, count, seed):
    _, shares = create_sharing(field, group, group.degree, count, seed)
    targets = tuple(sorted(np.random.default_rng(seed).permutation(group.size)[: group.fault_threshold].tolist()))
    remaining = [None if position in targets else share for position, share in enumerate(shares)]
    network = Network(group, seed, ALL_FAULTS)
    repair = partial(repair_shares, targets=targets, sender_count=group.minimum_sender_count)
    outputs = network.run_function(repair, remaining)
    np.testing.assert_array_equal(list(outputs.values()), shares)


@pytest.mark.parametrize("group", [GROUP, SURPLUS_GROUP], ids=["E0", "E2"])
def test_repair_from_the_minimum_number_of_shares(group):
    _, shares = create_sharing(PRIME_FIELD, group, group.degree, 7)
    targets = tuple(range(group.size - group.decoding_count))
    remaining = [None] * len(targets) + list(shares[len(targets) :])
    outputs = Network(group).run_function(partial(repair_shares, targets=targets), remaining)
    np.testing.assert_array_equal(list(outputs.values()), shares)


def test_reshare_without_a_quorum_gives_no_result():
    _, shares = create_sharing(PRIME_FIELD, GROUP, GROUP.degree, 7)
    network = Network(GROUP)
    network.on_decision = lambda _: network.stopped_positions.update(range(GROUP.fault_threshold + 1))
    with pytest.raises(TimeoutError, match=r"\[4, 5, 6, 7, 8, 9\]"):
        run_reshare(network, shares)


def corrupt_messages(network, hop, sender):
    def corrupt_message(message):
        if (message.stage, message.tag[-1], message.sender) != (OPERATION_STAGE, hop, sender):
            return message.payload
        return bytes([message.payload[0] ^ 1]) + message.payload[1:]

    network.intercept_message = corrupt_message


@pytest.mark.parametrize("hop", [0, 1])
def test_wrong_message_beyond_two_surplus_answers_is_not_used(hop):
    secrets, shares = create_sharing(PRIME_FIELD, GROUP, GROUP.product_degree, 20)
    corrupt_messages(network := Network(GROUP), hop, sender=9)
    np.testing.assert_array_equal(open_shares(PRIME_FIELD, GROUP, run_reshare(network, shares)), secrets)


@pytest.mark.parametrize("field", FIELDS, ids=lambda field: field.name)
@pytest.mark.parametrize("hop", [0, 1])
@pytest.mark.parametrize("sender", [0, 9])
@pytest.mark.parametrize("group", [GROUP, SURPLUS_GROUP], ids=["E0", "E2"])
def test_surplus_check_names_the_sender_of_a_wrong_message(field, hop, sender, group):
    """Exactly two answers more than a decoder needs arrive."""
    _, shares = create_sharing(field, group, group.product_degree, 20)
    corrupt_messages(network := Network(group, faults=Faults(stopped_positions=frozenset({5}))), hop, sender)
    with pytest.raises(ProtocolError, match="inconsistent") as error:
        run_reshare(network, shares)
    assert error.value.suspect_position == sender


@pytest.mark.parametrize(
    ("fault_threshold", "surplus_count", "expected_suspect"), [(1, 0, None), (2, 0, 3), (0, 1, None), (0, 2, 3)]
)
def test_surplus_check_detects_a_wrong_input_share(fault_threshold, surplus_count, expected_suspect):
    group = GroupParameters(9, 1, fault_threshold, surplus_count)
    _, shares = create_sharing(PRIME_FIELD, group, group.product_degree, 20)
    shares[3, 11] ^= 1
    with pytest.raises(ProtocolError, match="inconsistent") as error:
        run_reshare(Network(group), shares)
    assert error.value.suspect_position == expected_suspect


def test_network_schedule_is_determined_by_the_seed():
    _, shares = create_sharing(PRIME_FIELD, GROUP, GROUP.degree, 7)

    def record_schedule(seed):
        network = Network(GROUP, seed, ALL_FAULTS)
        run_reshare(network, shares)
        return [(message.sender, message.receiver, message.tag) for message in network.messages], network.reports

    assert record_schedule(1) == record_schedule(1) != record_schedule(2)
