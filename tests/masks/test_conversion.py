"""Exactness of the conversion with stored and with computed masks, and the detection of corrupted masks."""

import numpy as np
import pytest
from hypothesis import given, settings, strategies

from coded_kmeans.coding.group import LANE_COUNT, GroupParameters
from coded_kmeans.coding.rotation_code import MAXIMUM_BIT_COUNT, get_rotation_code, rotate_units
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.prime import PRIME, PRIME_BITS, PRIME_FIELD
from coded_kmeans.mpc.conversion import owners
from coded_kmeans.mpc.masks.format import MaskFormat, fits_mask
from coded_kmeans.mpc.masks.values import compute_offsets
from coded_kmeans.mpc.runtime.session import ProtocolError
from coded_kmeans.mpc.slices.messages import RunSchedule
from tests.masks.support import bind_conversion, bind_preparation, check_corrupted_preparations, prepare_objects
from tests.support.protocol import ALL_FAULTS, Faults, Network
from tests.support.sharing import SEEDS, create_values, draw_groups, extract_bits, open_shares, share_secrets

MAIN_GROUP, SMALL_GROUP = GroupParameters(150, 15, 15, 2), GroupParameters(9, 2, 1, 2)
PAUSES = Faults(max_delay_ticks=4, duplicate_probability=0.1, pause_seconds=0.15, late_positions=(1,))


def convert_values(network, mask_format, objects, values, mask_count=1):
    """Return the integers that the converted bits of values[slot, unit, lane] represent."""
    group, network.objects = network.group, objects
    shares = share_secrets(PRIME_FIELD, group, group.product_degree, values, np.random.default_rng(0))
    outputs = network.run(bind_conversion(group, shares, mask_format, objects, mask_count))
    bits = extract_bits(open_shares(BINARY_FIELD, group, {index: each["0"] for index, each in outputs.items()}))
    return sum(bits[:, index].astype(np.uint64) << index for index in range(mask_format.bit_count))


def check_conversion(network, mask_format, objects, mask_count=1):
    """The last mask of each slice is partly unused, and the last slice is padded. Without `objects` there are two."""
    group, slice_count = network.group, len(objects) * mask_format.masks_per_object // mask_count or 2
    unit_count = slice_count * (mask_count * mask_format.count_units(group) - 1) - 1
    values = create_values(np.random.default_rng(0), mask_format.bit_count, group.slot_count, unit_count)
    np.testing.assert_array_equal(convert_values(network, mask_format, objects, values, mask_count), values)


def find_maximum_bit_count(group):
    return max(bit_count for bit_count in range(PRIME_BITS) if fits_mask(group, bit_count))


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


def test_rotation_code_on_shares_at_the_maximum_width(monkeypatch):
    """Three workers use the main group's code and guard bits. The messages of 150 would need tens of GB."""
    assert find_maximum_bit_count(MAIN_GROUP) == MAXIMUM_BIT_COUNT
    monkeypatch.setattr(GroupParameters, "guard_bits", MAIN_GROUP.guard_bits)
    monkeypatch.setattr("coded_kmeans.mpc.masks.format.get_rotation_code", lambda _: get_rotation_code(MAIN_GROUP))
    check_conversion(Network(GroupParameters(3, 1, 0)), MaskFormat(MAXIMUM_BIT_COUNT, 256, uses_rotation_code=True), {})


@pytest.mark.parametrize("is_compact", [False, True])
@pytest.mark.parametrize(
    ("masks_per_object", "object_count", "mask_count"), [(3, 1, 1), (3, 3, 2), (1, 4, 2), (2, 3, 3)]
)
def test_slices_and_objects_may_have_different_mask_counts(masks_per_object, object_count, mask_count, is_compact):
    mask_format = MaskFormat(6, 5, is_compact=is_compact, masks_per_object=masks_per_object)
    objects = prepare_objects(SMALL_GROUP, mask_format, object_count, PAUSES)
    sizes = [len(data) for shares in objects.values() for data in shares.values()]
    assert max(sizes) <= mask_format.count_maximum_bytes(SMALL_GROUP)
    check_conversion(Network(SMALL_GROUP), mask_format, objects, mask_count)


def test_coordinates_may_be_dealt_in_several_contributions(monkeypatch):
    mask_format = MaskFormat(6, 5, label_unit_count=3)
    hop_counts = []
    for byte_limit in (2**30, 1000, 1):
        monkeypatch.setattr(owners, "MAXIMUM_DEALING_BYTES", byte_limit)
        hop_counts.append(len(bind_preparation(mask_format, 7)(SMALL_GROUP).deal.list_hops()))
        check_conversion(Network(SMALL_GROUP), mask_format, prepare_objects(SMALL_GROUP, mask_format, 7))
    assert hop_counts[0] < hop_counts[1] < hop_counts[2]


@settings(max_examples=20, deadline=None)
@given(group=draw_groups(10), is_widest=strategies.booleans(), seed=SEEDS)
def test_computed_masks_are_exact_at_the_extreme_widths(group, is_widest, seed):
    mask_format = MaskFormat(find_maximum_bit_count(group) if is_widest else 2, 5)
    check_conversion(Network(group, seed, ALL_FAULTS), mask_format, {})


@pytest.mark.parametrize("names", [["mask-0"], ["mask-0", "mask-0"], ["mask-0", "mask-1", "mask-2"]])
def test_missing_repeated_and_surplus_objects_are_refused(names):
    mask_format = MaskFormat(8, 5)
    shares = np.zeros((SMALL_GROUP.size, 2 * mask_format.count_units(SMALL_GROUP), LANE_COUNT), np.uint64)
    with pytest.raises(ValueError, match="do not fit 2 masks"):
        bind_conversion(SMALL_GROUP, shares, mask_format, names)(SMALL_GROUP)


def test_another_worker_replaces_a_stopped_leader():
    mask_format, network = MaskFormat(8, 5), Network(SMALL_GROUP)

    def stop_first_leader(decision):
        if isinstance(decision, RunSchedule) and decision.started_runs and not network.stopped_positions:
            network.stopped_positions.add(min(decision.started_runs) % SMALL_GROUP.size)

    network.on_decision = stop_first_leader
    check_conversion(network, mask_format, prepare_objects(SMALL_GROUP, mask_format, 2))
    assert network.stopped_positions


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
    prime_offset = mask_format.count_binary_bytes(SMALL_GROUP) + 8 * mask_format.get_code(SMALL_GROUP).length
    data[prime_offset if part == "prime" else 0] ^= 1
    objects["mask-0"][position] = bytes(data)
    with pytest.raises(ProtocolError):
        check_conversion(Network(SMALL_GROUP, faults=Faults(stopped_positions=frozenset({8}))), mask_format, objects)


@pytest.mark.parametrize("is_compact", [False, True])
def test_no_corrupted_message_of_a_preparation_gives_a_wrong_mask(is_compact):
    mask_format = MaskFormat(2, 5, is_compact=is_compact)
    check_corrupted_preparations(mask_format, lambda network, objects: check_conversion(network, mask_format, objects))
