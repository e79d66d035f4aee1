"""The conversion with the rotation code: on plain coordinates at their extremes, and on shares."""

from functools import partial

import numpy as np
import pytest

from coded_kmeans.circuits.library import build_conversion_circuit
from coded_kmeans.coding.group import LANE_COUNT, GroupParameters
from coded_kmeans.coding.rotation_code import MAXIMUM_BIT_COUNT, RotationCode, rotate_units
from coded_kmeans.fields.binary import BINARY_FIELD, ROTATE_GATE, ROTATION_PERIOD
from coded_kmeans.fields.prime import PRIME, PRIME_BITS, PRIME_FIELD
from coded_kmeans.mpc.conversion.to_binary import choose_code, compute_offsets, convert_to_binary
from tests.support.circuits import evaluate_bits
from tests.support.protocol import Faults, Input, Network
from tests.support.sharing import create_values, extract_bits, open_shares, share_secrets

MAIN_GROUP = GroupParameters(150, 15, 15, 2)
CODE = RotationCode(MAIN_GROUP)
SIZE = ROTATION_PERIOD * LANE_COUNT


@pytest.mark.parametrize("delay", [0, 1, 57, 255, 256, 257, 511])
def test_rotation_gate(delay):
    wires = np.random.default_rng(0).integers(256, size=(3, 17 * ROTATION_PERIOD), dtype=np.uint8)
    wires[1] = 0xA5
    expected = rotate_units(wires[2], delay, lambda values: values ^ 0xA5)
    BINARY_FIELD.run_gates(wires, np.array([(ROTATE_GATE, 2, 2, delay)], np.int32))
    np.testing.assert_array_equal(wires[2], expected)
    with pytest.raises(ValueError, match="gate 0 "):
        BINARY_FIELD.run_gates(wires, np.array([(ROTATE_GATE, 2, 2, delay + 2 * ROTATION_PERIOD)], np.int32))


def test_native_product_equals_the_definition():
    def rotate_shares(shares, delay):
        return rotate_units(shares, delay, lambda values: PRIME_FIELD.subtract(0, values), LANE_COUNT)

    coordinates = list(np.random.default_rng(0).integers(PRIME, size=(CODE.length, 3 * SIZE), dtype=np.uint64))
    expected = CODE.apply(coordinates, PRIME_FIELD.add, rotate_shares)
    np.testing.assert_array_equal(CODE.multiply(PRIME_FIELD, coordinates), expected)


def test_shape_of_the_code():
    assert (CODE.length, len(CODE.pivots), CODE.addition_count, CODE.instance_count) == (124, 79, 350, 3)
    assert abs(CODE.excesses).max() < CODE.distance  # So an offset never wraps modulo p.


@pytest.mark.parametrize("bit_count", [2, 37, MAXIMUM_BIT_COUNT])
@pytest.mark.parametrize("kind", ["uniform", "extremes", "zero", "dropped_bits_set"])
def test_plain_coordinates(kind, bit_count):
    generator, dropped_bits = np.random.default_rng(0), PRIME_BITS - bit_count - 4
    free = generator.integers(PRIME, size=(len(CODE.free_coordinates), SIZE), dtype=np.uint64)
    extremes = np.array([0, 1, 2**dropped_bits - 1, 2**dropped_bits, PRIME - 2**dropped_bits, PRIME - 1], np.uint64)
    free = {
        "uniform": free,
        "extremes": generator.choice(extremes, free.shape),
        "zero": 0 * free,
        "dropped_bits_set": free >> 1 | 2**dropped_bits - 1,
    }[kind]
    values = create_values(generator, bit_count, len(CODE.pivots), ROTATION_PERIOD).reshape(-1, SIZE)
    targets = PRIME_FIELD.add(
        PRIME_FIELD.multiply(values, 1 << PRIME_BITS - bit_count), compute_offsets(CODE, bit_count)
    )
    coordinates = np.empty((CODE.length, SIZE), np.uint64)
    coordinates[CODE.free_coordinates], coordinates[CODE.pivots] = (
        free,
        CODE.solve(PRIME_FIELD, list(targets), list(free)),
    )

    circuit = build_conversion_circuit(CODE, bit_count)
    by_lane = coordinates.reshape(CODE.length, 1, -1, LANE_COUNT).swapaxes(2, 3)
    bits = by_lane >> np.arange(dropped_bits, PRIME_BITS, dtype=np.uint64)[:, None, None] & 1
    outputs = evaluate_bits(circuit, bits.reshape(-1, SIZE))
    outputs = outputs.reshape(-1, bit_count, LANE_COUNT, ROTATION_PERIOD).astype(np.uint64)
    results = sum(outputs[:, index] << index for index in range(bit_count))
    np.testing.assert_array_equal(results.swapaxes(1, 2).reshape(-1, SIZE), values)


@pytest.mark.slow
def test_conversion_on_shares_in_the_main_group():
    """The last period is partly padding."""
    group, generator, bit_count = MAIN_GROUP, np.random.default_rng(0), 2
    values = create_values(generator, bit_count, group.slot_count, 3 * 79 * ROTATION_PERIOD - 100)
    shares = Input(share_secrets(PRIME_FIELD, group, group.product_degree, values, generator), group.product_degree)
    network = Network(group, faults=Faults(stopped_positions=frozenset(range(0, 150, 10))))
    outputs = network.run_function(partial(convert_to_binary, bit_count=bit_count, code=CODE), shares)
    bits = extract_bits(open_shares(BINARY_FIELD, group, outputs))
    np.testing.assert_array_equal(bits[:, 0] + 2 * bits[:, 1], values)


@pytest.mark.parametrize(
    ("group", "unit_count", "bit_count", "is_expected"),
    [
        (MAIN_GROUP, 64 * 948, 37, True),
        (MAIN_GROUP, 64 * 40_000, 56, True),
        (MAIN_GROUP, 64 * 40_000, 57, False),
        (MAIN_GROUP, 64 * 48, 37, False),
        (MAIN_GROUP, 64 * 1000, 37, False),
        (GroupParameters(150, 16, 15, 2), 64 * 948, 37, False),
        (GroupParameters(138, 15, 15, 2), 64 * 948, 37, False),
    ],
)
def test_rotation_code_is_chosen_only_where_it_is_safe_and_cheaper(group, unit_count, bit_count, is_expected):
    assert isinstance(choose_code(group, unit_count, bit_count), RotationCode) == is_expected
