"""Exactness and privacy of the conversion for slices without stored masks."""

from unittest import mock

import numpy as np
import pytest
from hypothesis import given, settings, strategies

from coded_kmeans.coding.group import LANE_COUNT, GroupParameters
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.prime import PRIME, PRIME_BITS, PRIME_FIELD
from coded_kmeans.mpc.conversion import owners
from coded_kmeans.mpc.conversion.coordinates import _CoordinateExchange
from coded_kmeans.mpc.conversion.pivot_agreement import PivotDecision
from coded_kmeans.mpc.masks.direct import convert_in_slices
from coded_kmeans.mpc.masks.format import MaskFormat
from coded_kmeans.mpc.masks.slicing import Slicing
from coded_kmeans.mpc.slices.program import SliceProgram
from coded_kmeans.mpc.slices.runner import run_slices
from tests.support.audit import RankTest
from tests.support.protocol import ALL_FAULTS, Faults, Input, Network, bind_function, stop_first_pivot_owners
from tests.support.scenarios import create_inputs, drop_deals_of_first_pivot_owner
from tests.support.sharing import SEEDS, draw_groups, extract_bits, open_shares, share_secrets

SMALL_GROUP = GroupParameters(9, 2, 1, 2)


def bind_direct_conversion(group, shares, slicing):
    def convert_values(values):
        program = SliceProgram(values.program, slicing.slice_count)
        return run_slices(program, [convert_in_slices(program, values, slicing)])

    return bind_function(convert_values, Input(shares, group.product_degree))


def convert_values(network, slicing, values):
    """Return the integers that the converted bits of values[slot, row, item * lane] represent."""
    group = network.group
    shares = share_secrets(PRIME_FIELD, group, group.product_degree, values, np.random.default_rng(0))
    outputs = network.run(bind_direct_conversion(group, shares, slicing))
    joined = {position: np.concatenate(each["0"], axis=-1) for position, each in outputs.items()}
    bits = extract_bits(open_shares(BINARY_FIELD, group, joined))
    words = sum(bits[:, index].astype(np.uint64) << index for index in range(slicing.mask_format.bit_count))
    return words.reshape(*values.shape[:2], -1)[..., : values.shape[2]]


def check_conversion(network, mask_format, slice_count, row_count=2):
    """The last slice has one item less than the others."""
    slicing = Slicing(mask_format, slice_count, mask_format.count_units(network.group) // row_count, 1)
    shape = network.group.slot_count, row_count, (slice_count * slicing.item_count - 1) * LANE_COUNT
    values = np.random.default_rng(0).integers(2**mask_format.bit_count - 1, size=shape, dtype=np.uint64)
    values[..., ::LANE_COUNT], values[..., 1::LANE_COUNT] = 0, 2**mask_format.bit_count - 2
    np.testing.assert_array_equal(convert_values(network, slicing, values), values)


@settings(max_examples=25, deadline=None)
@given(
    group=draw_groups(10),
    slice_count=strategies.integers(1, 19),
    dealing_bytes=strategies.sampled_from([1, 1000, 2**25]),
    seed=SEEDS,
)
def test_conversion_is_exact_for_any_count_of_slices_and_chunks(group, slice_count, dealing_bytes, seed):
    with mock.patch.object(owners, "MAXIMUM_DEALING_BYTES", dealing_bytes):
        check_conversion(Network(group, seed, ALL_FAULTS), MaskFormat(5, 5), slice_count)


@settings(max_examples=10, deadline=None)
@given(group=draw_groups(10, min_fault_threshold=1), seed=SEEDS)
def test_all_chunks_of_crashed_owners_are_reassigned(group, seed):
    network = Network(group, seed, Faults(max_delay_ticks=4))
    stop_first_pivot_owners(network, group.fault_threshold)
    with mock.patch.object(owners, "MAXIMUM_DEALING_BYTES", 1):
        check_conversion(network, MaskFormat(3, 5), slice_count=17)
    assert any(any(each.rounds) for each in network.decisions if isinstance(each, PivotDecision))


def test_values_that_are_too_wide_for_a_mask():
    check_conversion(Network(SMALL_GROUP), MaskFormat(PRIME_BITS - SMALL_GROUP.guard_bits, 5), slice_count=2)


@pytest.mark.parametrize("bit_count", [4, 31, 45, 58])
def test_signed_values_are_converted_modulo_the_width(bit_count):
    """The range check of a validation relies on this, for values in `(-2**bit_count, 2**bit_count)`."""
    generator, limit, mask_format = np.random.default_rng(0), 2**bit_count, MaskFormat(bit_count, 200)
    slicing = Slicing(mask_format, 1, mask_format.count_units(SMALL_GROUP), 1)
    values = generator.integers(1 - limit, limit, (SMALL_GROUP.slot_count, 1, slicing.item_count * LANE_COUNT))
    extremes = [1 - limit, 2 - limit, -2, -1, 0, 1, limit - 2, limit - 1]
    values[..., ::2] = generator.choice(extremes, values[..., ::2].shape)
    np.testing.assert_array_equal(convert_values(Network(SMALL_GROUP), slicing, values % PRIME), values % limit)


def measure_exchange_leak(monkeypatch, group, coalition, reassigns_pivot=False):
    """Each instance has three tiles in two chunks, and the last tile is padding. Later steps are reshares."""
    mask_format = MaskFormat(1, 1)
    slicing = Slicing(
        mask_format, 3 * mask_format.get_code(group).instance_count - 1, mask_format.count_units(group), 1
    )
    monkeypatch.setattr(owners, "MAXIMUM_DEALING_BYTES", 2 * group.size * (1 + group.guard_bits))

    def run_scenario(recorder, variant):
        size = slicing.slice_count * slicing.item_count * LANE_COUNT
        shares = create_inputs(PRIME_FIELD, group, coalition, group.product_degree, size, variant)
        network = Network(group)
        network.should_suspend = lambda message: message.conversion_count > 0
        if reassigns_pivot:
            drop_deals_of_first_pivot_owner(network)
        recorder.run_attempt(network, bind_direct_conversion(group, shares.reshape(group.size, 1, size), slicing))

    return RankTest(run_scenario, coalition).measure_field_leak(PRIME_FIELD)


@pytest.mark.parametrize(
    ("group", "coalition"),
    [*((GroupParameters(4, 1, 1), (position,)) for position in range(4)), (GroupParameters(5, 2, 0), (0, 4))],
    ids=str,
)
def test_owners_learn_nothing_from_the_tiles_of_several_chunks(monkeypatch, group, coalition):
    assert measure_exchange_leak(monkeypatch, group, coalition, reassigns_pivot=bool(group.fault_threshold)) == 0


@pytest.mark.parametrize("is_in_one_chunk", [True, False])
def test_tiles_that_share_free_coordinates_leak(monkeypatch, is_in_one_chunk):
    def repeat_free_coordinates(exchange, chunk_index, part_index):
        for tiles, rows, free in take_free_coordinates(exchange, chunk_index, part_index):
            first = vars(exchange).setdefault(f"free {part_index} {rows.start}", free)
            indexes = [0] * len(free[0]) if is_in_one_chunk else range(len(free[0]))
            yield tiles, rows, [shares[indexes] for shares in (free if is_in_one_chunk else first)]

    take_free_coordinates = _CoordinateExchange._take_free_coordinates
    monkeypatch.setattr(_CoordinateExchange, "_take_free_coordinates", repeat_free_coordinates)
    assert measure_exchange_leak(monkeypatch, GroupParameters(4, 1, 1), (1,)) > 0
