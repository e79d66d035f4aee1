"""Validation on shares accepts exactly what an honest client encodes."""

from functools import partial

import numpy as np
import pytest
from hypothesis import given, settings, strategies

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coding.lagrange import get_code
from coded_kmeans.fields.prime import PRIME, PRIME_FIELD
from coded_kmeans.lloyd import validation
from coded_kmeans.lloyd.layout import ShareLayout, encode_rows
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.lloyd.validation import InvalidUploadError
from coded_kmeans.mpc.masks.format import MaskFormat
from coded_kmeans.mpc.masks.slicing import Slicing
from coded_kmeans.mpc.primitives import opening
from coded_kmeans.mpc.runtime.session import ProtocolError
from coded_kmeans.planning.sizing import predict_batch_cost, predict_validation_cost
from tests.corruption.planted_bugs import plant_bug
from tests.support.protocol import ALL_FAULTS, NO_FAULTS, Faults
from tests.support.sharing import SEEDS, draw_groups, share_secrets
from tests.support.tasks import TaskRunner

GROUP = GroupParameters(10, 2, 1, 2)
ROW_COUNTS = (8, 13, 1)
"""A full block, a partial one after a full one, and a single row."""
PRECISION_BITS = 8
WIDTH = PRECISION_BITS + 1 + 5
"""That of the conversions: the segments have 4 blocks of 2 features, which are 2**5 polynomials."""


def create_parameters(feature_count=2, precision_bits=PRECISION_BITS, cluster_count=2):
    bounds = {"lower_bounds": (0.0,) * feature_count, "upper_bounds": (1.0,) * feature_count}
    return JobParameters(cluster_count=cluster_count, iteration_count=1, precision_bits=precision_bits, **bounds)


def encode_altered_rows(changes, fill_value):
    """Return the shares of each segment. `changes` maps (segment, row, column) to a value; column 2 is the weight."""
    segments = []
    for index, row_count in enumerate(ROW_COUNTS):
        rows = np.zeros((row_count + -row_count % GROUP.block_row_count, 3), np.uint64)
        rows[:row_count] = fill_value, fill_value, 1
        for (segment, row, column), value in changes.items():
            if segment == index:
                rows[row, column] = value % PRIME
        secrets = rows.reshape(-1, GROUP.slot_count, 3).transpose(1, 2, 0).reshape(GROUP.slot_count, -1)
        segments.append(share_secrets(PRIME_FIELD, GROUP, GROUP.degree, secrets, np.random.default_rng(index)))
    return segments


def validate_shares(segments, faults=NO_FAULTS):
    runner = TaskRunner(GROUP, create_parameters(), faults=faults)
    return runner, runner.run_validation(list(map(runner.store_shares, segments)), ROW_COUNTS)


@pytest.mark.slow
@settings(max_examples=25, deadline=None)
@given(
    group=draw_groups(11),
    row_counts=strategies.lists(strategies.integers(1, 60), min_size=1, max_size=3),
    feature_count=strategies.integers(1, 3),
    precision_bits=strategies.sampled_from([1, 2, 16, 28]),
    seed=SEEDS,
)
def test_valid_rows_are_copied(group, row_counts, feature_count, precision_bits, seed):
    runner, generator = (
        TaskRunner(group, create_parameters(feature_count, precision_bits), seed, ALL_FAULTS),
        np.random.default_rng(seed),
    )
    values = [0, 2**precision_bits - 1, generator.integers(2**precision_bits)]
    rows = [generator.choice(values, (row_count, feature_count)) for row_count in row_counts]
    names = [runner.store_shares(encode_rows(each, group)) for each in rows]
    outputs = runner.run_validation(names, row_counts)
    assert [runner.objects[name] for name in outputs.values()] == [runner.objects[name] for name in names]


@pytest.mark.parametrize("fill_value", [0, 2**PRECISION_BITS - 1])
def test_extreme_values_are_valid(fill_value):
    assert len(validate_shares(encode_altered_rows({}, fill_value))[1]) == len(ROW_COUNTS)


INVALID_VALUES = [
    *(2**PRECISION_BITS, 2**WIDTH - 2, 2**WIDTH - 1, 2**WIDTH, 2**WIDTH + 123, 2**60, PRIME // 2 + 1),
    *(-1, -2, -(2**WIDTH), -(2**WIDTH) + 123, -(2**WIDTH) - 1),
]
INVALID_CHANGES = {
    **{f"value_{value}": {(1, 9, 1): value} for value in INVALID_VALUES},
    "values_that_cancel": {(0, 0, 0): 2**WIDTH + 5, (0, 0, 1): -(2**WIDTH) + 5},
    "zero_weight": {(1, 3, 2): 0},
    "double_weight_in_a_last_block": {(0, 7, 2): 2},
    "weights_that_cancel": {(1, 0, 2): 0, (1, 1, 2): 2},
    "weight_of_a_padding_row": {(1, 13, 2): 1},
    "value_of_a_padding_row": {(2, 1, 0): 1},
}


@pytest.mark.slow
@pytest.mark.parametrize("fill_value", [0, 2**PRECISION_BITS - 1])
@pytest.mark.parametrize("name", INVALID_CHANGES)
def test_invalid_secrets_are_refused(name, fill_value):
    with pytest.raises(InvalidUploadError):
        validate_shares(encode_altered_rows(INVALID_CHANGES[name], fill_value))


@pytest.mark.parametrize(("skipped_test", "value"), [(0, 2**WIDTH + 123), (1, 2**PRECISION_BITS)])
def test_each_range_test_is_needed(monkeypatch, skipped_test, value):
    require_zero = validation.require_zero

    def skip_test(arrays, create_error):
        if (len(arrays) == 1) != skipped_test:
            require_zero(arrays, create_error)

    monkeypatch.setattr(validation, "require_zero", skip_test)
    assert validate_shares(encode_altered_rows({(1, 9, 1): value}, 0))[1]


def test_several_sets(monkeypatch):
    monkeypatch.setattr(validation, "MAXIMUM_SET_BITS", 2)
    assert validate_shares(encode_altered_rows({}, 2**PRECISION_BITS - 1))[1]
    with pytest.raises(InvalidUploadError):
        validate_shares(encode_altered_rows({(2, 0, 1): 2 ** (PRECISION_BITS + 3) + 1}, 0))


@pytest.fixture
def set_slice_size(monkeypatch):
    """Return a function that sets the units per slice. The segments have 8 units."""

    def plan_fixed_slices(unit_count, group, bit_count, item_count, _):
        return Slicing(MaskFormat(bit_count, unit_count), -(-item_count // unit_count), unit_count, 1)

    return lambda unit_count: monkeypatch.setattr(validation, "plan_slices", partial(plan_fixed_slices, unit_count))


@pytest.mark.parametrize("unit_count", [1, 3, 7, 8])
def test_padding_of_a_slice_is_valid(set_slice_size, unit_count):
    set_slice_size(unit_count)
    assert len(validate_shares(encode_altered_rows({}, 2**PRECISION_BITS - 1), ALL_FAULTS)[1]) == len(ROW_COUNTS)


@pytest.mark.slow
@pytest.mark.parametrize("column", [0, 1])
@pytest.mark.parametrize("segment", range(len(ROW_COUNTS)))
def test_high_bit_is_refused_in_every_slot_lane_and_unit_of_every_slice(set_slice_size, segment, column):
    """In a real row, only the slices' test refuses the value. The last of the 3 slices is padded."""
    set_slice_size(3)
    row_count = ROW_COUNTS[segment]
    for row in range(row_count + -row_count % GROUP.block_row_count):
        value = 1 << PRECISION_BITS + row % (WIDTH - PRECISION_BITS)
        with pytest.raises(InvalidUploadError, match="^a value is outside" if row < row_count else "padding row"):
            validate_shares(encode_altered_rows({(segment, row, column): value}, 0))


@pytest.mark.slow
@pytest.mark.parametrize(
    "index", [(0, 0, 0), (1, 12, 0), (2, 0, 1), (2, 7, 1)], ids=["first", "end", "last", "padding"]
)
def test_every_invalid_value_is_refused_at_the_boundaries_of_slices(set_slice_size, index):
    set_slice_size(3)
    for value in INVALID_VALUES:
        with pytest.raises(InvalidUploadError):
            validate_shares(encode_altered_rows({index: value}, 2**PRECISION_BITS - 1))


@pytest.mark.parametrize(
    "other_index", [(0, 0, 1), (1, 0, 0), (0, 2, 0), (0, 1, 0)], ids=["slice", "unit", "lane", "slot"]
)
def test_two_equal_high_bits_do_not_cancel(set_slice_size, other_index):
    """All slices use the same challenge, so the first case gives two slices equal combinations in GF(2**8)."""
    set_slice_size(4)
    with pytest.raises(InvalidUploadError, match=r"^a value is outside"):
        validate_shares(encode_altered_rows(dict.fromkeys([(0, 0, 0), other_index], 2**PRECISION_BITS), 0), ALL_FAULTS)


@pytest.mark.parametrize("position", [0, GROUP.size - 1])
def test_one_wrong_share_is_located(position):
    segments = encode_altered_rows({}, 7)
    segments[1][position, 5] ^= 1
    with pytest.raises(ProtocolError) as error:
        validate_shares(segments)
    assert error.value.suspect_position == position


def test_two_wrong_shares_are_located_and_give_no_verdict():
    segments = encode_altered_rows({}, 7)
    segments[1][[2, 6], 5] ^= 1
    with pytest.raises(ProtocolError) as error:
        validate_shares(segments)
    assert error.value.suspect_position in (2, 6)


@pytest.mark.parametrize(("is_mask_verified", "expected_error"), [(True, ProtocolError), (False, InvalidUploadError)])
def test_inconsistent_mask_gives_no_verdict_against_a_valid_upload(monkeypatch, is_mask_verified, expected_error):
    sample_masks = opening.sample_check_masks

    def sample_inconsistent_masks(rows):
        async def add_error(session, _, shares):
            return [PRIME_FIELD.add(shares, session.position**9)]

        masks = sample_masks(rows)
        rows.program.add_operation(add_error, [masks], [output := masks.derive()])
        return output

    monkeypatch.setattr(opening, "sample_check_masks", sample_inconsistent_masks)
    replacements = {} if is_mask_verified else {".evaluate()": ""}
    with plant_bug(opening.verify_staged_shares, replacements), pytest.raises(expected_error):
        validate_shares(encode_altered_rows({}, 7))


def test_shares_of_a_higher_degree_are_refused():
    segments = encode_altered_rows({}, 7)
    secrets = get_code(PRIME_FIELD, GROUP).decode(dict(enumerate(segments[0])), GROUP.degree)
    segments[0] = share_secrets(PRIME_FIELD, GROUP, GROUP.degree + 1, secrets, np.random.default_rng(0))
    with pytest.raises(InvalidUploadError, match="more than 2 workers are inconsistent"):
        validate_shares(segments)


def test_two_encodings_are_refused_even_if_the_first_answers_agree():
    """The D + 1 + E lowest positions hold one encoding, so a check that waits for fewer than Q would pass there."""
    first, second = encode_altered_rows({}, 7), encode_altered_rows({}, 8)
    split = GROUP.decoding_count
    runner = TaskRunner(GROUP, create_parameters())
    names = [runner.store_shares(np.vstack([a[:split], b[split:]])) for a, b in zip(first, second, strict=True)]
    with pytest.raises(InvalidUploadError, match="more than 2 workers are inconsistent"):
        runner.run_validation(names, ROW_COUNTS)


def test_a_stopped_worker_with_a_wrong_share_gets_no_validated_copy():
    segments = encode_altered_rows({}, 7)
    segments[0][4, 0] ^= 1
    runner, outputs = validate_shares(segments, Faults(stopped_positions=frozenset({4})))
    assert [set(runner.objects[name]) for name in outputs.values()] == [set(range(GROUP.size)) - {4}] * len(ROW_COUNTS)


def test_validation_of_the_main_job_costs_less_than_0_4_passes():
    layout = ShareLayout(GroupParameters(150, 15, 15, 2), create_parameters(32, 16, 64))
    assert predict_validation_cost(layout, 2**15).sent_bytes < 0.4 * predict_batch_cost(layout, 2**15).sent_bytes
