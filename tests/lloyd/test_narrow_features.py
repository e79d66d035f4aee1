"""Scores take their width from each feature's bounds, which the validation and the start enforce."""

import itertools

import numpy as np
import pytest
from hypothesis import given, strategies
from msgspec.structs import replace

from coded_kmeans.api.tasks import CopyTask
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.lloyd import validation
from coded_kmeans.lloyd.layout import ShareLayout, encode_centers, encode_rows
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.lloyd.quantization import quantize_rows
from coded_kmeans.lloyd.validation import InvalidUploadError
from coded_kmeans.mpc.masks.format import MaskFormat
from coded_kmeans.mpc.masks.slicing import Slicing
from coded_kmeans.planning.sizing import predict_batch_cost, predict_validation_cost
from tests.slices.support import create_batch
from tests.starts.support import create_reference, run_seeding
from tests.support.memory import measure_peak_bytes
from tests.support.protocol import ALL_FAULTS, Network
from tests.support.tasks import TaskRunner

GROUP = GroupParameters(10, 2, 1, 2)


def create_parameters(upper_bounds, precision_bits=8, cluster_count=2, **options):
    bounds = {"lower_bounds": (0,) * len(upper_bounds), "upper_bounds": tuple(upper_bounds)}
    return JobParameters(
        cluster_count=cluster_count, iteration_count=2, precision_bits=precision_bits, **bounds, **options
    )


@pytest.mark.parametrize(
    ("upper_bounds", "expected_bit_count"),
    [([1] * 32, 37), ([65535] * 4 + [1] * 28, 34), ([16] * 4 + [1] * 28, 35), ([2] + [1] * 31, 36), ([1, 0], 32)],
)
def test_only_jobs_that_enforce_their_bounds_have_narrow_scores(upper_bounds, expected_bit_count):
    parameters = create_parameters(upper_bounds, 16)
    assert parameters.score_bits == expected_bit_count
    for earlier in (replace(parameters, seeding_version=version) for version in (1, 2)):
        assert earlier.score_bits == earlier.distance_bits == parameters.distance_bits
        assert not earlier.has_narrow_features


@given(
    bounds=strategies.lists(strategies.tuples(*[strategies.floats(-1e300, 1e300)] * 2).map(sorted), max_size=5),
    precision_bits=strategies.integers(1, 29),
)
def test_limits_are_the_quantized_upper_bounds(bounds, precision_bits):
    lower_bounds, upper_bounds = zip(*bounds, (0.1, 0.7), strict=True)
    parameters = replace(create_parameters(upper_bounds, precision_bits), lower_bounds=lower_bounds)
    assert tuple(quantize_rows(np.array([upper_bounds]), parameters, "rows")[0]) == parameters.coordinate_limits
    assert max(parameters.coordinate_limits) == 2**precision_bits - 1
    assert parameters.score_bits <= parameters.distance_bits


@pytest.mark.parametrize("has_masks", [False, True])
@pytest.mark.parametrize("limits", [(255, 22, 5, 0), (255, 22, 5, 1), (255, 128, 1, 127)])
def test_pass_is_exact_at_all_corners(limits, has_masks):
    """The first limits give the highest score that 16 bits admit, and the second the lowest that needs 17."""
    corners = np.array(list(itertools.product(*((0, each) for each in limits))))
    batch = create_batch(GROUP, 2 * len(corners), cluster_count=5, feature_count=len(limits))
    batch.layout = ShareLayout(GROUP, parameters := create_parameters(limits, cluster_count=5))
    batch.task = replace(batch.task, parameters=parameters)
    batch.rows = np.vstack([corners, batch.rows[: len(corners)] % (corners[-1] + 1)])
    batch.centers = np.vstack([corners[[-1, 0, 7, 8]], corners[-1] // 2])
    for name, shares in (("rows", encode_rows(batch.rows, GROUP)), ("centers", encode_centers(batch.centers, GROUP))):
        batch.objects[name] = {position: share.tobytes() for position, share in enumerate(shares)}
    if has_masks:
        batch.prepare_masks()
    assert parameters.score_bits == 16 + (limits[-1] > 0) < parameters.distance_bits
    batch.check_results(batch.run(Network(GROUP)))


def validate_rows(parameters, segments):
    runner = TaskRunner(GROUP, parameters, faults=ALL_FAULTS)
    names = [runner.store_shares(encode_rows(rows, GROUP)) for rows in segments]
    return runner.run_validation(names, list(map(len, segments)))


@pytest.mark.parametrize(("feature_index", "value"), [(0, 1), (0, 128), (2, 129), (2, 255), (3, 91), (3, 256 + 90)])
def test_value_above_the_limit_of_its_feature_is_refused(monkeypatch, feature_index, value):
    """The 12 units form slices of 5, so that slices start within features, and the last one is padded."""
    monkeypatch.setattr(validation, "plan_slices", lambda _, bit_count, *__: Slicing(MaskFormat(bit_count, 5), 3, 5, 1))
    parameters = create_parameters(limits := (0, 255, 128, 90))
    segments = [np.tile(limits, (row_count, 1)) for row_count in (GROUP.block_row_count + 1, 3)]
    assert validate_rows(parameters, segments)
    segments[value % 2][-1 if value % 2 else 0, feature_index] = value
    with pytest.raises(InvalidUploadError, match="above its feature's upper bound"):
        validate_rows(parameters, segments)
    if value < 256:
        assert validate_rows(replace(parameters, seeding_version=2), segments)


@pytest.mark.parametrize("precision_bits", [8, 26], ids=["exact", "dropped_bits"])
def test_initial_centers_are_those_of_equal_bounds_after_the_clamp(precision_bits):
    maximum, generator = 2**precision_bits - 1, np.random.default_rng(0)
    parameters = create_parameters(limits := (maximum, 1, maximum // 9, 0), precision_bits, cluster_count=3)
    uploads = [generator.integers(np.add(limits, 1), size=(row_count, len(limits))) for row_count in (11, 14)]
    runner = TaskRunner(GroupParameters(6, 1, 1, 2), parameters)
    centers = runner.layout.decode_centers(runner.objects[run_seeding(runner, uploads)[-1][1]["centers"]])
    np.testing.assert_array_equal(centers, create_reference(parameters, uploads).quantized_centers)
    unclamped = create_reference(replace(parameters, upper_bounds=(maximum,) * 4), uploads).quantized_centers
    assert (unclamped > limits).any() and (centers <= limits).all()
    assert (np.minimum(unclamped, limits) - centers < (1 if precision_bits == 8 else 8)).all()


def test_copy_of_an_earlier_version_is_clamped():
    runner = TaskRunner(GROUP, create_parameters((255, 0, 100), cluster_count=3))
    name = runner.store_shares(encode_centers(np.array([[255, 255, 255], [0, 1, 101], [7, 0, 99]]), GROUP))
    copy = runner.objects[runner.run_task(CopyTask(runner.parameters, name, None))["centers"]]
    assert runner.layout.decode_centers(copy).tolist() == [[255, 0, 100], [0, 0, 100], [7, 0, 99]]


def test_prediction_of_a_large_validation_allocates_no_limits():
    layout = ShareLayout(GROUP, create_parameters([1] + [255] * 1023))
    assert measure_peak_bytes(lambda: predict_validation_cost(layout, 2**16)) < 2**26


def test_flags_beside_amounts_save_more_in_one_pass_than_they_add_to_the_validation():
    group, block_count = GroupParameters(150, 15, 15, 2), 2**15
    wide, narrow = (ShareLayout(group, create_parameters([65535] * 4 + [upper] * 28, 16, 64)) for upper in (65535, 1))
    saved, added = (
        predict(wide, block_count).sent_bytes - predict(narrow, block_count).sent_bytes
        for predict in (predict_batch_cost, predict_validation_cost)
    )
    assert saved > 0.06 * predict_batch_cost(wide, block_count).sent_bytes and saved > -added > 0
