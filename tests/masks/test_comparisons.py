"""Exactness of the tournament whose minima stay in F_p."""

import functools

import numpy as np
import pytest

from coded_kmeans.api.tasks import AssignTask
from coded_kmeans.coding.group import LANE_COUNT, GroupParameters
from coded_kmeans.coding.rotation_code import rotate_units
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.prime import PRIME, PRIME_BITS, PRIME_FIELD
from coded_kmeans.lloyd.assignment import plan_batch
from coded_kmeans.mpc.masks import comparisons, leader_masks
from coded_kmeans.mpc.masks.format import MaskFormat, count_leader_slices
from coded_kmeans.mpc.masks.storage import load_stored_masks
from coded_kmeans.mpc.runtime.session import ProtocolError
from coded_kmeans.mpc.slices import primitives
from coded_kmeans.mpc.slices.program import SliceProgram
from coded_kmeans.mpc.slices.runner import run_slices
from experiments.tournament_costs import count_costs
from tests.masks.support import bind_preparation, check_corrupted_preparations, prepare_objects
from tests.support.lloyd_cases import EDGE_CASES
from tests.support.protocol import ALL_FAULTS, Faults, Input, Network, bind_function
from tests.support.sharing import extract_bits, open_shares, share_secrets
from tests.support.tasks import TaskRunner

MAIN_GROUP, SMALL_GROUP, GROUP = (
    GroupParameters(150, 15, 15, 2),
    GroupParameters(6, 1, 1, 2),
    GroupParameters(11, 2, 1, 2),
)
PAUSES = Faults(max_delay_ticks=4, duplicate_probability=0.1, pause_seconds=0.15, late_positions=(1,))


def create_format(bit_count, coordinate_unit_count, **options):
    return MaskFormat(bit_count, coordinate_unit_count, serves_one_leader=True, **options)


def create_values(bit_count, slot_count, value_count, row_count):
    """Return values[slot, value, row]. A row's values are extreme, adjacent, maximal but for one, or uniform."""
    generator, maximum = np.random.default_rng(0), 2**bit_count - 1
    shape, row_shape = (slot_count, value_count, row_count), (slot_count, 1, row_count)
    candidates = [
        generator.choice([0, 1, maximum // 2, maximum - 1, maximum], shape),
        generator.integers(maximum, size=row_shape) + generator.integers(2, size=shape),
        maximum * (np.arange(value_count)[:, None] != generator.integers(value_count + 1, size=row_shape)),
        generator.integers(maximum + 1, size=shape),
    ]
    return np.choose(generator.integers(len(candidates), size=row_shape), candidates).astype(np.uint64)


def bind_tournament(inputs, mask_format, names, slice_count, mask_count):
    """`inputs` are values[value, block * lane]. Each slice uses `mask_count` masks."""

    def find_indexes(values):
        program = SliceProgram(values.program, slice_count, schedule="single epoch")
        masks, _ = load_stored_masks(program, mask_format, list(names), mask_count, needs_label_masks=False)
        own_values = program.load_columns(values, values.shape[1] // slice_count)
        (bits,) = run_slices(program, [leader_masks.find_minimum_index(own_values * mask_format.scale, masks)])
        return bits.swap_axes(0, 1).reshape(bits.shape[1], -1)

    return bind_function(find_indexes, inputs)


def check_tournament(network, mask_format, objects, value_count):
    group, network.objects = network.group, objects
    slice_count, mask_count = count_leader_slices(group), len(objects)
    block_count = slice_count * (mask_count * mask_format.count_units(group) // (value_count - 1))
    values = create_values(mask_format.bit_count, group.slot_count, value_count, block_count * LANE_COUNT)
    shares = share_secrets(PRIME_FIELD, group, group.product_degree, values, np.random.default_rng(0))
    inputs = Input(shares, group.product_degree)
    outputs = network.run(bind_tournament(inputs, mask_format, objects, slice_count, mask_count))
    bits = extract_bits(open_shares(BINARY_FIELD, group, {position: each["0"] for position, each in outputs.items()}))
    indexes = sum(bits[:, index].astype(np.int64) << index for index in range(bits.shape[1]))
    np.testing.assert_array_equal(indexes.reshape(group.slot_count, -1), values.argmin(axis=1))


def find_maximum_bit_count(group):
    return max(each for each in range(PRIME_BITS) if create_format(each, 1).is_possible(group))


@pytest.mark.parametrize("price_bytes", [0, 2**30], ids=["ripple", "shallow"])
@pytest.mark.parametrize(("value_count", "bit_count"), [(2, 1), (3, 37), (5, 2), (6, 9), (13, None), (64, 5)])
def test_index_is_exact_under_pauses(monkeypatch, value_count, bit_count, price_bytes):
    monkeypatch.setattr(comparisons, "ROUND_TRIP_PRICE_BYTES", price_bytes)
    bit_count = bit_count or find_maximum_bit_count(GROUP)
    mask_format = create_format(bit_count, 64 if value_count > 13 else 8)
    check_tournament(Network(GROUP, faults=PAUSES), mask_format, prepare_objects(GROUP, mask_format, 2), value_count)


def test_index_is_exact_with_several_hops_per_opening_and_several_masks_per_slice(monkeypatch):
    monkeypatch.setattr(primitives, "MAXIMUM_HOP_BYTES", 3000)
    mask_format = create_format(6, 5)
    objects = prepare_objects(GROUP, mask_format, 2, PAUSES)
    assert {len(data) for shares in objects.values() for data in shares.values()} == {mask_format.estimate_bytes(GROUP)}
    check_tournament(Network(GROUP, faults=ALL_FAULTS), mask_format, objects, 7)


def test_rotation_code_on_shares_at_the_maximum_width(monkeypatch):
    """Six workers use the main group's code and guard bits."""
    bit_count = 50
    code = create_format(1, 256, uses_rotation_code=True).get_code(MAIN_GROUP)
    mask_format = create_format(bit_count, 256, uses_rotation_code=True)
    assert find_maximum_bit_count(MAIN_GROUP) == bit_count
    monkeypatch.setattr(GroupParameters, "guard_bits", MAIN_GROUP.guard_bits)
    monkeypatch.setattr("coded_kmeans.mpc.masks.format.get_rotation_code", lambda _: code)
    check_tournament(Network(SMALL_GROUP), mask_format, prepare_objects(SMALL_GROUP, mask_format, 1), 4)


@pytest.mark.parametrize("name", ["ties_and_duplicates", "bounds_d32_b16"])
def test_pass_equals_the_pass_without_stored_masks(name):
    case = EDGE_CASES[name]()
    parameters, runner = case.job.parameters, TaskRunner(GROUP, case.job.parameters)
    segments, centers = runner.store_case(case)
    block_count = sum(runner.layout.count_blocks(len(rows)) for rows in case.holder_rows)
    mask_format = create_format(parameters.score_bits, 3)
    mask_format = mask_format.add_label_masks(GROUP, parameters.cluster_count, parameters.label_bits)
    masks = prepare_objects(GROUP, mask_format, plan_batch(GROUP, parameters, block_count, mask_format).object_count)
    runner.objects |= masks
    task = AssignTask(parameters, segments, block_count, centers, True, True, mask_format=mask_format, masks=(*masks,))
    names, expected_names = runner.run_task(task), runner.run_pass(segments, centers)
    for kind, field in (("labels", BINARY_FIELD), ("totals", PRIME_FIELD)):
        actual, expected = (
            open_shares(field, GROUP, {key: np.frombuffer(data, field.dtype) for key, data in shares.items()})
            for shares in (runner.objects[names[kind]], runner.objects[expected_names[kind]])
        )
        np.testing.assert_array_equal(actual, expected)


@pytest.mark.parametrize(
    ("group", "mask_format"),
    [
        (GroupParameters(4, 1, 1), create_format(5, 1)),
        (GROUP, create_format(find_maximum_bit_count(GROUP) + 1, 1)),
        (GROUP, create_format(5, 1, is_compact=True)),
    ],
    ids=["without_surplus", "too_wide", "compact"],
)
def test_preparation_refuses_an_impossible_format(group, mask_format):
    with pytest.raises(ValueError, match="is impossible"):
        bind_preparation(mask_format, 1)(group)


@pytest.mark.parametrize("uses_rotation_code", [False, True])
@pytest.mark.parametrize("bit_count", [1, 37, 53])
def test_centered_error_leaves_one_for_a_reduction_modulo_p(uses_rotation_code, bit_count):
    """The coordinates have extreme truncation errors and carries. The error is also that of the negated output."""
    code = create_format(bit_count, 256, uses_rotation_code=uses_rotation_code).get_code(MAIN_GROUP)
    generator, word_bits = np.random.default_rng(0), bit_count + 2
    unit = 1 << PRIME_BITS - word_bits
    dealt_unit, offsets = unit // code.distance, comparisons.compute_centering(code, word_bits)[:, 0, ::LANE_COUNT]
    edges = [
        0,
        1,
        dealt_unit - 1,
        dealt_unit,
        unit - 1,
        PRIME - unit,
        PRIME - dealt_unit,
        PRIME - dealt_unit + 1,
        PRIME,
    ]
    for choices in [*([edge] for edge in edges), edges]:
        coordinates = generator.choice(choices, (code.length, 256)).astype(object)
        values, words = (
            np.array(code.apply(list(terms), np.add, functools.partial(rotate_units, negate=negate)))
            for terms, negate in ((coordinates, np.negative), (coordinates // dealt_unit, np.invert))
        )
        values, words = values + offsets.astype(object), words // code.distance
        for value, word in ((values, words), (-values, ~words)):
            errors = (value - word % 2**word_bits * unit + unit // 2) % PRIME
            assert errors.min() >= 1 and errors.max() < 2 * unit - 1


def test_main_job_meets_its_targets_for_traffic_and_disk():
    costs = count_costs(MAIN_GROUP, period_count=3, form="leader")
    assert costs["pass B/row"] <= 10_700 and costs["prepare B/row"] <= 36_500 and costs["disk GB"] <= 100


def test_zero_square_abandons_the_preparation():
    inverse_roots = comparisons.invert_square_roots(np.array([4, 9], np.uint64))
    assert set(PRIME_FIELD.multiply(inverse_roots, np.array([2, 3], np.uint64)).tolist()) <= {1, PRIME - 1}
    with pytest.raises(ProtocolError, match="is zero"):
        comparisons.invert_square_roots(np.array([4, 0], np.uint64))


def test_corrupted_message_of_a_preparation_never_gives_a_wrong_mask():
    mask_format = create_format(2, 4)
    check_corrupted_preparations(
        mask_format, lambda network, objects: check_tournament(network, mask_format, objects, 3)
    )
