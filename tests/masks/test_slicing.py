"""For every valid group and job, each item of a batch is in exactly one slice, and that slice's masks cover it."""

import math

import numpy as np
import pytest
from hypothesis import given, settings, strategies
from msgspec.structs import replace

from coded_kmeans.coding.conversion_code import get_conversion_code
from coded_kmeans.coding.group import POINT_COUNT, SURPLUS_COUNT, GroupParameters
from coded_kmeans.coding.rotation_code import MAXIMUM_BIT_COUNT, get_rotation_code
from coded_kmeans.fields.prime import PRIME_BITS, PRIME_FIELD
from coded_kmeans.lloyd.assignment import plan_batch
from coded_kmeans.lloyd.limits import MAX_CENTER_VALUE_COUNT, MAX_CLUSTER_COUNT, MAX_FEATURE_COUNT
from coded_kmeans.mpc.masks.format import fits_mask
from coded_kmeans.mpc.masks.slicing import plan_slices
from coded_kmeans.mpc.runtime.program import Program, Sharing
from coded_kmeans.mpc.slices.agreement import count_epoch_slices
from coded_kmeans.mpc.slices.pads import count_anchor_sets
from coded_kmeans.mpc.slices.program import SliceProgram
from tests.support.tasks import create_parameters

MAIN_GROUP = GroupParameters(150, 15, 15, 2)
property_settings = settings(max_examples=300, deadline=None)


@strategies.composite
def draw_thresholds(draw):
    """Return a group of any size whose thresholds leave at least one slot if it has no surplus."""
    size = draw(strategies.integers(3, POINT_COUNT - 1))
    fault_threshold = draw(strategies.integers(0, (size - 1) // 3))
    privacy_threshold = draw(strategies.integers(1, (size - fault_threshold - 1) // 2))
    return GroupParameters(size, privacy_threshold, fault_threshold, draw(strategies.integers(0, SURPLUS_COUNT)))


GROUPS = draw_thresholds().filter(lambda group: group.is_valid) | strategies.just(MAIN_GROUP)


def draw_counts(minimum, maximum):
    """Return a strategy in which both limits and all orders of magnitude are frequent."""
    logarithms = strategies.floats(math.log(minimum), math.log(maximum))
    return strategies.sampled_from([minimum, maximum]) | logarithms.map(lambda each: round(math.exp(each)))


@strategies.composite
def draw_jobs(draw):
    group, cluster_count = draw(GROUPS), draw(draw_counts(2, MAX_CLUSTER_COUNT))
    feature_count = draw(draw_counts(1, min(MAX_FEATURE_COUNT, MAX_CENTER_VALUE_COUNT // cluster_count)))
    candidates = [create_parameters(cluster_count, feature_count, precision_bits) for precision_bits in range(1, 31)]
    return group, draw(strategies.sampled_from([each for each in candidates if fits_mask(group, each.score_bits)]))


def check_slicing(group, slicing, item_count, item_unit_count, copy_count=1):
    """No slice is empty, and no object is unused."""
    mask_format, total_mask_count = slicing.mask_format, slicing.slice_count * slicing.mask_count
    slice_count = slicing.slice_count / copy_count
    assert (slice_count - 1) * slicing.item_count < item_count <= slice_count * slicing.item_count
    assert slicing.mask_count * mask_format.count_units(group) >= slicing.item_count * item_unit_count
    assert 0 <= slicing.object_count * mask_format.masks_per_object - total_mask_count < mask_format.masks_per_object
    assert mask_format.bit_count <= MAXIMUM_BIT_COUNT or not mask_format.uses_rotation_code


@property_settings
@given(job=draw_jobs(), block_count=draw_counts(1, 10**9))
def test_one_computed_mask_covers_a_slice(job, block_count):
    group, parameters = job
    slicing = plan_batch(group, parameters, block_count)
    check_slicing(group, slicing, block_count, parameters.cluster_count, 1 if group.surplus_count else 2)
    assert (slicing.mask_count, slicing.mask_format.bit_count) == (1, parameters.score_bits)


@property_settings
@given(group=GROUPS, bit_count=strategies.integers(4, 45), unit_count=draw_counts(1, 10**10))
def test_one_computed_mask_covers_a_slice_of_a_validation(group, bit_count, unit_count):
    assert fits_mask(group, bit_count)
    check_slicing(group, plan_slices(group, bit_count, unit_count, 1), unit_count, 1)


@property_settings
@given(
    job=draw_jobs(),
    expected_block_count=draw_counts(1, 10**9),
    block_count=draw_counts(1, 10**9),
    masks_per_object=draw_counts(1, 100),
)
def test_stored_masks_cover_a_batch_of_any_other_size(job, expected_block_count, block_count, masks_per_object):
    group, parameters = job
    mask_format = plan_batch(group, parameters, expected_block_count).mask_format
    mask_format = replace(mask_format, masks_per_object=masks_per_object)
    mask_format = mask_format.add_label_masks(group, parameters.cluster_count, parameters.label_bits)
    slicing = plan_batch(group, parameters, block_count, mask_format)
    check_slicing(group, slicing, block_count, parameters.cluster_count, 1 if group.surplus_count else 2)
    assert slicing.mask_format == mask_format
    assert slicing.mask_count * mask_format.label_unit_count >= slicing.item_count * parameters.label_bits


@settings(deadline=None)
@given(job=draw_jobs(), block_count=draw_counts(1, 10**5))
def test_slices_load_every_block_once_and_then_zeros(job, block_count):
    slicing, batch = plan_batch(*job, block_count), Program(job[0])
    program = SliceProgram(batch, slicing.slice_count)
    program.load_columns(Sharing(batch, PRIME_FIELD, 0, (2, block_count)), slicing.item_count)
    blocks = np.arange(1, 2 * block_count + 1, dtype=np.uint64).reshape(2, -1)
    loaded = np.hstack([program.loads[0].select(index, blocks) for index in range(slicing.slice_count)])
    padding_count = slicing.slice_count * slicing.item_count - block_count
    np.testing.assert_array_equal(loaded, np.pad(blocks, [(0, 0), (0, padding_count)]))


@property_settings
@given(group=GROUPS)
def test_a_quorum_has_enough_anchors_and_leaders_for_an_epoch(group):
    assert 2 <= count_anchor_sets(group) <= group.quorum // group.privacy_threshold
    assert 1 <= count_epoch_slices(group) <= group.quorum


@property_settings
@given(group=GROUPS)
def test_each_coordinate_of_a_mask_can_have_its_own_dealer(group):
    codes = (
        get_conversion_code(group, is_prime=True),
        get_conversion_code(group, is_prime=False),
        get_rotation_code(group),
    )
    for code in filter(None, codes):
        assert group.privacy_threshold < code.distance <= code.length <= group.quorum


@pytest.mark.parametrize(("block_count", "uses_rotation_code"), [(15, False), (10**6, True)])
def test_only_large_batches_use_the_rotation_code(block_count, uses_rotation_code):
    assert plan_slices(MAIN_GROUP, 37, block_count, 64).mask_format.uses_rotation_code == uses_rotation_code


def test_widest_values_leave_a_mask_no_guard_bit():
    assert PRIME_BITS - MAIN_GROUP.guard_bits == 57
    assert fits_mask(MAIN_GROUP, 56) and not fits_mask(MAIN_GROUP, 57)
