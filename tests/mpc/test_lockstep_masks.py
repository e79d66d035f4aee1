"""Conversions under the masks of a lockstep program, against integer arithmetic."""

import itertools

import numpy as np
import pytest
from hypothesis import given, settings, strategies

from coded_kmeans.circuits.masked_subtraction import build_masked_subtraction_circuit
from coded_kmeans.circuits.shallow_division import MAXIMUM_DIGIT_BITS, build_shallow_division_circuit
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.prime import PRIME_BITS, PRIME_FIELD
from coded_kmeans.fields.random import RandomStream
from coded_kmeans.lloyd.seeding.comparison import decompose_in_binary, decompose_values
from coded_kmeans.mpc.masks import lockstep
from tests.circuits.test_circuits import evaluate_circuit
from tests.support.protocol import ALL_FAULTS, Input, Network, bind_with_masks
from tests.support.sharing import SEEDS, extract_bits, open_shares, share_secrets

GROUPS = [GroupParameters(*each) for each in [(5, 1, 1, 1), (6, 1, 1, 2), (10, 2, 1, 2), (11, 3, 1, 2), (14, 4, 2, 2)]]


def check_conversions(network, bit_counts, value_count=40, seed=0):
    """One pool serves all of `bit_counts`. Return the stages that have sent messages."""
    group, generator, inputs, values = network.group, np.random.default_rng(seed), [], []
    for bit_count in bit_counts:
        values.append(generator.integers(2**bit_count - 1, size=(group.slot_count, value_count), dtype=np.uint64))
        values[-1][:, :4] = 0, 2**bit_count - 2, 2 ** (bit_count - 1) - 1, 2 ** (bit_count - 1)
        shares = share_secrets(PRIME_FIELD, group, group.product_degree, values[-1], generator)
        inputs.append(Input(shares, group.product_degree))

    def convert_values(*sharings):
        pairs = list(zip(sharings, bit_counts, strict=True))
        signs = [decompose_values(each, bit_count, bit_count - 1) for each, bit_count in pairs]
        return [*signs, decompose_values(*pairs[0]), decompose_in_binary(*pairs[-1])]

    outputs = network.run(bind_with_masks(convert_values, *inputs))

    def open_output(index, field=PRIME_FIELD):
        return open_shares(field, group, {position: each[str(index)] for position, each in outputs.items()})

    def list_bits(index):
        return values[index][:, None] >> np.arange(bit_counts[index], dtype=np.uint64)[:, None] & np.uint64(1)

    for index in range(len(bit_counts)):
        np.testing.assert_array_equal(open_output(index), list_bits(index)[:, -1:])
    np.testing.assert_array_equal(open_output(len(bit_counts)), list_bits(0))
    bits = extract_bits(open_output(len(bit_counts) + 1, BINARY_FIELD))
    np.testing.assert_array_equal(bits.reshape(*bits.shape[:2], -1)[..., :value_count], list_bits(-1))
    return {message.stage for message in network.messages}


@settings(max_examples=10, deadline=None)
@given(
    group=strategies.sampled_from(GROUPS),
    bit_counts=strategies.lists(strategies.integers(2, 54), min_size=1, max_size=3),
    value_count=strategies.integers(4, 150),
    seed=SEEDS,
)
def test_conversions_of_several_widths(group, bit_counts, value_count, seed):
    assert "subtraction" in check_conversions(Network(group, seed, ALL_FAULTS), bit_counts, value_count, seed)


@pytest.mark.parametrize("random_byte", [0x00, 0xFF])
def test_conversions_with_extreme_coordinates(monkeypatch, random_byte):
    """Constant streams make every coordinate 0 or p - 1, the extremes of the truncation error."""
    monkeypatch.setattr(RandomStream, "read", lambda _, byte_count: np.full(byte_count, random_byte, np.uint8))
    check_conversions(Network(GROUPS[3]), [2, 37, PRIME_BITS - GROUPS[3].guard_bits - 1])


@pytest.mark.parametrize("excess_bits", [0, 1])
def test_values_that_are_too_wide_for_a_mask_are_converted_directly(excess_bits):
    stages = check_conversions(Network(GROUPS[3]), [PRIME_BITS - GROUPS[3].guard_bits - 1 + excess_bits], 400)
    assert ("subtraction" in stages) != excess_bits


def test_large_pool_is_dealt_in_several_tiles(monkeypatch):
    monkeypatch.setattr(lockstep, "MAXIMUM_DEALING_BYTES", 1000)
    check_conversions(Network(GROUPS[2]), [5, 9], 90)


@pytest.mark.parametrize("bit_count", range(1, 8))
def test_subtraction_of_all_small_words(bit_count):
    masked, masks = np.indices((2 << bit_count,) * 2).reshape(2, -1)
    for first_bit in {0, bit_count - 1}:
        circuit = build_masked_subtraction_circuit(bit_count, first_bit)
        terms = evaluate_circuit(circuit, [masked, masks], bit_count + 1, 1).reshape(-1, 3, len(masks))
        expected = masked - masks >> np.arange(first_bit + 1, bit_count + 1)[:, None] & 1
        np.testing.assert_array_equal(terms[:, 0] ^ terms[:, 1] & terms[:, 2], expected)
        assert circuit.depth <= bit_count.bit_length() - 1


@pytest.mark.parametrize(("divisor_bits", "quotient_bits"), list(itertools.product([1, 2, 5], [1, 2, 5, 6])))
@pytest.mark.parametrize("digit_bits", range(1, MAXIMUM_DIGIT_BITS + 1))
def test_division_of_all_small_operands(divisor_bits, quotient_bits, digit_bits):
    operands = [(n, d) for d in range(1 << divisor_bits) for n in range(max(d, 1) << quotient_bits)]
    (numerators, divisors), bit_count = np.array(operands).T, divisor_bits + quotient_bits
    circuit = build_shallow_division_circuit(bit_count, quotient_bits, digit_bits)
    (quotients,) = evaluate_circuit(circuit, [numerators, divisors], bit_count, quotient_bits)
    np.testing.assert_array_equal(quotients, np.where(divisors, numerators // divisors.clip(1), 2**quotient_bits - 1))
