import numpy as np
import pytest
from hypothesis import assume, given, settings
from hypothesis import strategies as st

from coded_kmeans.errors import InvalidInputError
from coded_kmeans.lloyd.limits import check_parameters
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.lloyd.quantization import check_rows, dequantize_centers, quantize_rows


def create_parameters(lower_bounds, upper_bounds, precision_bits=4):
    return JobParameters(
        cluster_count=1,
        iteration_count=1,
        precision_bits=precision_bits,
        lower_bounds=tuple(lower_bounds),
        upper_bounds=tuple(upper_bounds),
    )


def test_features_share_one_step_and_halves_round_to_even():
    parameters = create_parameters([0, -2, 7], [30, 4, 7])
    quantized = quantize_rows(np.array([[1, -2, 7], [3, 4, 7], [30, 3, 7]]), parameters, "a")
    assert quantized.dtype == np.uint64
    assert quantized.tolist() == [[0, 0, 0], [2, 3, 0], [15, 2, 0]]
    assert dequantize_centers(quantized, parameters).tolist() == [[0, -2, 7], [4, 4, 7], [30, 2, 7]]


@pytest.mark.parametrize("dtype", ["?", "i1", "u8", ">i4", "f2", "f4", ">f8", "g"])
def test_arithmetic_is_float64_for_every_dtype_and_leaves_the_input_unchanged(dtype):
    rows = np.asfortranarray(np.array([[0, 1], [1, 0]], dtype))
    quantized = quantize_rows(rows, create_parameters([-0.3] * 2, [1.7] * 2, 29), "a")
    zero, one = (round((value + 0.3) / (2 / (2**29 - 1))) for value in (0, 1))
    assert quantized.tolist() == [[zero, one], [one, zero]]
    assert quantized.flags.c_contiguous
    assert rows.tolist() == [[0, 1], [1, 0]]


@settings(max_examples=500, deadline=None)
@given(
    st.lists(st.tuples(st.floats(-1e300, 1e300), st.floats(-1e300, 1e300)).map(sorted), min_size=1, max_size=3),
    st.integers(1, 30),
)
def test_bounds_of_every_accepted_job_map_to_the_full_range(bounds, precision_bits):
    parameters = create_parameters(*zip(*bounds, strict=True), precision_bits)
    try:
        check_parameters(parameters)
    except InvalidInputError:
        assume(False)
    quantized = quantize_rows(np.array(bounds).T, parameters, "a")
    assert not quantized[0].any()
    assert quantized.max() == 2**precision_bits - 1
    assert np.isfinite(dequantize_centers(quantized, parameters)).all()


def test_round_trip_error_is_at_most_half_a_step():
    parameters = create_parameters([-8, -1], [8, 1], 16)
    rows = np.random.default_rng(0).uniform([-8, -1], [8, 1], (10_000, 2))
    restored = dequantize_centers(quantize_rows(rows, parameters, "a"), parameters)
    assert np.abs(restored - rows).max() <= parameters.step * 0.500001


@pytest.mark.parametrize("function", [check_rows, quantize_rows])
@pytest.mark.parametrize(
    ("value", "cause"),
    [
        (np.nan, "NaN"),
        (np.inf, "infinite"),
        (-np.inf, "infinite"),
        (np.nextafter(2, 3), "above the upper bound 2.0"),
        (-1.2345, "below the lower bound -1.0"),
    ],
)
def test_first_invalid_value_is_located_but_not_disclosed(function, value, cause):
    rows = np.zeros((5, 3), order="F")
    rows[3, 1] = value
    rows[4, 0] = 1e9
    with pytest.raises(InvalidInputError) as error:
        function(rows, create_parameters([-9, -1, -9], [9, 2, 9]), "a.npy", 100)
    assert str(error.value) == f"a.npy: row 103, column 1 (0-based indexes) is {cause}"


def test_float32_value_rounded_past_its_bound_is_explained():
    with pytest.raises(InvalidInputError, match="float32 cannot represent that bound"):
        check_rows(np.array([[0.1]], np.float32), create_parameters([0], [0.1]), "a")


@pytest.mark.parametrize(
    ("rows", "message"),
    [
        (np.zeros((2, 1)), "row 7, column 1 .* is missing: the column count is 1 .* is 2"),
        (np.zeros((2, 3)), "row 7, column 2 .* is unexpected"),
        (np.zeros(2), "2-D array"),
        (np.zeros((2, 2), complex), "complex128"),
    ],
)
def test_wrong_shape_or_dtype_is_refused(rows, message):
    with pytest.raises(InvalidInputError, match=f"^a.npy: .*{message}"):
        check_rows(rows, create_parameters([0, 0], [1, 1]), "a.npy", 7)
