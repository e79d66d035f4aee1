"""Exactness of the conversion with stored masks, and the detection of corrupted masks."""

import numpy as np
import pytest

from coded_kmeans.coding.group import LANE_COUNT, GroupParameters
from coded_kmeans.coding.rotation_code import rotate_units
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.prime import PRIME, PRIME_BITS, PRIME_FIELD
from coded_kmeans.mpc.masks.consumption import compute_offsets
from coded_kmeans.mpc.masks.format import MaskFormat, choose_mask_format
from coded_kmeans.mpc.runtime.session import ProtocolError
from tests.masks.support import bind_conversion, bind_preparation, collect_objects, create_corrupting_network
from tests.support.protocol import NO_FAULTS, Faults, Network, stop_first_pivot_owners
from tests.support.sharing import extract_bits, open_shares, share_secrets

MAIN_GROUP, SMALL_GROUP = GroupParameters(150, 15, 15, 2), GroupParameters(9, 2, 1, 2)
PAUSES = Faults(max_delay_ticks=4, duplicate_probability=0.1, pause_seconds=0.15, late_positions=(1,))


def create_values(generator, bit_count, *shape):
    values = generator.integers(2**bit_count - 1, size=(*shape, LANE_COUNT), dtype=np.uint64)
    values[..., 0], values[..., 1] = 0, 2**bit_count - 2
    return values


def prepare_objects(group, mask_format, mask_count, faults=NO_FAULTS):
    return collect_objects(Network(group, faults=faults).run(bind_preparation(mask_format, mask_count)))


def check_conversion(network, mask_format, objects):
    """The last mask is partly unused."""
    group, generator, network.objects = network.group, np.random.default_rng(0), objects
    unit_count = len(objects) * mask_format.count_units(group) - 1
    values = create_values(generator, mask_format.bit_count, group.slot_count, unit_count)
    shares = share_secrets(PRIME_FIELD, group, group.product_degree, values, generator)
    outputs = network.run(bind_conversion(group, shares, mask_format, objects))
    bits = extract_bits(open_shares(BINARY_FIELD, group, {index: each["0"] for index, each in outputs.items()}))
    results = sum(bits[:, index].astype(np.uint64) << index for index in range(mask_format.bit_count))
    np.testing.assert_array_equal(results, values)


@pytest.mark.parametrize("is_compact", [False, True])
@pytest.mark.parametrize(
    ("group", "bit_count"),
    [
        (GroupParameters(3, 1, 0), 59),
        (GroupParameters(6, 1, 1, 2), 13),
        (SMALL_GROUP, 37),
        (GroupParameters(22, 4, 3, 2), 9),
    ],
    ids=str,
)
def test_conversion_is_exact_under_pauses(group, bit_count, is_compact):
    mask_format = MaskFormat(bit_count, 5, is_compact=is_compact)
    check_conversion(Network(group, faults=PAUSES), mask_format, prepare_objects(group, mask_format, 3, PAUSES))


def test_rotation_code_on_shares_with_s_workers_down():
    mask_format, faults = MaskFormat(2, 256, True, True), Faults(stopped_positions=frozenset(range(0, 150, 10)))
    objects = prepare_objects(MAIN_GROUP, mask_format, 1, faults)
    check_conversion(Network(MAIN_GROUP, faults=faults), mask_format, objects)


def test_any_worker_replaces_a_silent_owner():
    mask_format, network = MaskFormat(8, 5), Network(SMALL_GROUP)
    owners = stop_first_pivot_owners(network)
    check_conversion(network, mask_format, prepare_objects(SMALL_GROUP, mask_format, 2))
    assert owners


@pytest.mark.parametrize("kind", ["uniform", "extremes", "zero", "dropped_bits_set"])
@pytest.mark.parametrize("bit_count", [2, 37, 56])
@pytest.mark.parametrize(
    ("group", "uses_rotation_code"),
    [(MAIN_GROUP, True), (MAIN_GROUP, False), (GroupParameters(3, 1, 0), False)],
    ids=str,
)
def test_offsets_on_plain_coordinates(group, uses_rotation_code, bit_count, kind):
    mask_format, generator = MaskFormat(bit_count, 256, uses_rotation_code), np.random.default_rng(0)
    code, word_bits = mask_format.get_code(group), mask_format.count_dealt_bits(group)
    unit, ones = 1 << PRIME_BITS - word_bits, 2**word_bits - 1
    uniform = generator.integers(PRIME, size=(code.length, 256 * LANE_COUNT), dtype=np.uint64)
    extremes = np.array([0, 1, unit - 1, unit, PRIME - unit, PRIME - 1], np.uint64)
    coordinates = {
        "uniform": uniform,
        "extremes": generator.choice(extremes, uniform.shape),
        "zero": 0 * uniform,
        "dropped_bits_set": uniform >> 1 | unit - 1,
    }[kind]

    def apply_code(terms, add, negate):
        return np.stack(code.apply(list(terms), add, lambda term, delay: rotate_units(term, delay, negate, LANE_COUNT)))

    masks = apply_code(coordinates, PRIME_FIELD.add, lambda term: PRIME_FIELD.subtract(0, term))
    words = apply_code(coordinates // unit, lambda left, right: left + right & ones, lambda term: term ^ ones)
    values, offsets = create_values(generator, bit_count, len(masks), 256), compute_offsets(code, bit_count)
    scaled = PRIME_FIELD.multiply(values.reshape(masks.shape), 1 << PRIME_BITS - bit_count)
    opened = PRIME_FIELD.add(PRIME_FIELD.add(scaled, masks).reshape(len(masks), -1, offsets.shape[-1]), offsets)
    differences = (opened.reshape(masks.shape) >> PRIME_BITS - bit_count - 2) - (words >> group.guard_bits - 1)
    np.testing.assert_array_equal(differences >> 2 & 2**bit_count - 1, values.reshape(masks.shape))


@pytest.mark.parametrize("is_compact", [False, True])
@pytest.mark.parametrize("position", [0, 4, 7])
@pytest.mark.parametrize("part", ["prime", "binary"])
def test_corrupted_stored_mask_abandons_the_attempt(part, position, is_compact):
    mask_format = MaskFormat(8, 5, is_compact=is_compact)
    objects = prepare_objects(SMALL_GROUP, mask_format, 2)
    data = bytearray(objects["mask-0"][position])
    data[
        8 * mask_format.get_code(SMALL_GROUP).length
        if part == "prime"
        else -mask_format.count_binary_bytes(SMALL_GROUP)
    ] ^= 1
    objects["mask-0"][position] = bytes(data)
    with pytest.raises(ProtocolError):
        check_conversion(Network(SMALL_GROUP, faults=Faults(stopped_positions=frozenset({8}))), mask_format, objects)


@pytest.mark.parametrize("is_compact", [False, True])
def test_no_corrupted_message_of_a_preparation_gives_a_wrong_mask(is_compact):
    """The first byte of one message of each hop is changed. A message that nobody uses leaves the masks intact."""
    group, mask_format = GroupParameters(6, 1, 1, 2), MaskFormat(2, 5, is_compact=is_compact)
    (network := Network(group)).run(bind_preparation(mask_format, 1))
    first_indexes = {
        (message.tag, message.stage): index
        for index, message in enumerate(network.messages)
        if (message.sender, message.receiver) == (1, 3)
    }
    detected_stages = set()
    for (_, stage), index in first_indexes.items():
        network = create_corrupting_network(group, index)
        try:
            objects = collect_objects(network.run(bind_preparation(mask_format, 1)))
        except ProtocolError:
            detected_stages.add(stage)
        else:
            check_conversion(Network(group), mask_format, objects)
    assert detected_stages == {stage for _, stage in first_indexes}


def test_format_follows_the_group_and_the_size():
    assert choose_mask_format(MAIN_GROUP, 37, 2_000_000, 16, False) == MaskFormat(37, 1792, True)
    assert not choose_mask_format(MAIN_GROUP, 37, 1000, 16, False).uses_rotation_code
    assert choose_mask_format(MAIN_GROUP, 57, 2_000_000, 16, False) is None
