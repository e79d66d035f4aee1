import asyncio
from functools import partial

import numpy as np
import pytest
from hypothesis import given, settings, strategies

from coded_kmeans.coding.group import LANE_COUNT, GroupParameters
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.prime import PRIME_BITS, PRIME_FIELD
from coded_kmeans.fields.random import RandomStream
from coded_kmeans.mpc.conversion.pivot_agreement import PivotAssignment, PivotDecision
from coded_kmeans.mpc.conversion.to_binary import convert_to_binary
from coded_kmeans.mpc.conversion.to_prime import convert_to_prime
from coded_kmeans.mpc.runtime.session import Session
from tests.support.protocol import ALL_FAULTS, Faults, Input, Network, stop_first_pivot_owners
from tests.support.sharing import SEEDS, draw_groups, embed_bits, extract_bits, open_shares, share_secrets

UNIT_COUNTS = strategies.integers(1, 60)


def check_binary_conversion(network, bit_count=9, unit_count=40, seed=0, code=None):
    group, generator = network.group, np.random.default_rng(seed)
    maximum = 2**bit_count - 2
    values = generator.integers(maximum + 1, size=(group.slot_count, unit_count, LANE_COUNT), dtype=np.uint64)
    values[..., 0], values[..., 1] = 0, maximum
    values[:, ::2, 2] = 2 ** (bit_count - 1) - 1
    shares = Input(share_secrets(PRIME_FIELD, group, group.product_degree, values, generator), group.product_degree)
    outputs = network.run_function(partial(convert_to_binary, bit_count=bit_count, code=code), shares)
    bits = extract_bits(open_shares(BINARY_FIELD, group, outputs)).astype(np.uint64)
    np.testing.assert_array_equal(sum(bits[:, index] << index for index in range(bit_count)), values)


def check_prime_conversion(network, unit_count=40, seed=0):
    group, generator = network.group, np.random.default_rng(seed)
    bits = generator.integers(2, size=(group.slot_count, unit_count, LANE_COUNT))
    bits[:, ::3] = generator.integers(2)
    shares = share_secrets(BINARY_FIELD, group, group.degree, embed_bits(bits), generator)
    outputs = network.run_function(convert_to_prime, shares)
    np.testing.assert_array_equal(open_shares(PRIME_FIELD, group, outputs), bits.reshape(group.slot_count, -1))


@settings(max_examples=30, deadline=None)
@given(group=draw_groups(14), bit_count=strategies.integers(2, 20), unit_count=UNIT_COUNTS, seed=SEEDS)
def test_conversion_to_binary(group, bit_count, unit_count, seed):
    check_binary_conversion(Network(group, seed, ALL_FAULTS), bit_count, unit_count, seed)


@settings(max_examples=30, deadline=None)
@given(group=draw_groups(14), unit_count=UNIT_COUNTS, seed=SEEDS)
def test_conversion_to_prime(group, unit_count, seed):
    check_prime_conversion(Network(group, seed, ALL_FAULTS), unit_count, seed)


@pytest.mark.parametrize("privacy_threshold", [1, 2, 3, 4, 7])
def test_conversion_to_binary_at_the_maximum_width(privacy_threshold):
    group = GroupParameters(2 * privacy_threshold + 3, privacy_threshold, 0)
    check_binary_conversion(Network(group), PRIME_BITS - group.guard_bits)


@pytest.mark.parametrize("random_byte", [0x00, 0xFF])
@pytest.mark.parametrize("bit_count", [2, 37, 59])
def test_conversions_with_extreme_coordinates(monkeypatch, random_byte, bit_count):
    """Constant streams make every free coordinate 0 or p - 1, the extremes of the truncation error."""
    monkeypatch.setattr(RandomStream, "read", lambda _, byte_count: np.full(byte_count, random_byte, np.uint8))
    check_binary_conversion(Network(GroupParameters(9, 3, 0)), bit_count)
    check_prime_conversion(Network(GroupParameters(9, 3, 0)))


@pytest.mark.parametrize("check_conversion", [check_binary_conversion, check_prime_conversion])
def test_conversion_with_a_code_of_length_32(check_conversion):
    check_conversion(Network(GroupParameters(36, 7, 3, 2), faults=Faults(stopped_positions=frozenset({0, 9, 35}))))


@pytest.mark.parametrize("check_conversion", [check_binary_conversion, check_prime_conversion])
@settings(max_examples=20, deadline=None)
@given(group=draw_groups(14, min_fault_threshold=1), seed=SEEDS)
def test_pivots_of_crashed_owners_are_reassigned(check_conversion, group, seed):
    network = Network(group, seed, Faults(max_delay_ticks=4))
    crashed_owners = stop_first_pivot_owners(network, group.fault_threshold)
    check_conversion(network, seed=seed)
    *assignments, decision = network.decisions[1:]
    assert len(assignments) >= 2
    assert all(isinstance(assignment, PivotAssignment) for assignment in assignments)
    assert isinstance(decision, PivotDecision)
    final_owners = {assignments[round_index].owners[pivot] for pivot, round_index in enumerate(decision.rounds)}
    assert final_owners.isdisjoint(crashed_owners)


def test_owner_that_resumes_after_the_decision_sends_no_opening_and_no_deal(monkeypatch):
    network = Network(GroupParameters(9, 2, 2))

    async def receive_late_decision(session, step_number):
        decision = await receive_decision(session, step_number)
        if isinstance(decision, PivotAssignment) and session.position == network.decisions[1].owners[0]:
            await asyncio.sleep(1)
        return decision

    receive_decision = Session.receive_decision
    monkeypatch.setattr(Session, "receive_decision", receive_late_decision)
    check_binary_conversion(network)
    senders = {each.sender for each in network.messages if each.stage == "open to binary" and not each.conversion_count}
    assert senders == set(network.positions) - {network.decisions[1].owners[0]}
