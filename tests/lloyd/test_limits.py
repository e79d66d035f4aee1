import math
import re

import pytest

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.errors import InvalidInputError
from coded_kmeans.lloyd.limits import check_job_limits, check_parameters
from coded_kmeans.lloyd.parameters import JobParameters

GROUP = GroupParameters(150, 15, 15)


def create_parameters(feature_count=1, **overrides):
    defaults = {"cluster_count": 2, "iteration_count": 1, "precision_bits": 16}
    bounds = {"lower_bounds": (0.0,) * feature_count, "upper_bounds": (1.0,) * feature_count}
    return JobParameters(**defaults | bounds | overrides)


@pytest.mark.parametrize("precision_bits", range(1, 31))
def test_worst_case_scores_and_dividends_fit_their_widths(precision_bits):
    maximum = 2**precision_bits - 1
    # A term is convex in the center and linear in the row, so its maximum is at a corner.
    coordinates = range(maximum + 1) if precision_bits <= 7 else (0, 1, maximum // 2, maximum - 1, maximum)
    terms = [row * (maximum - 2 * center) + center**2 for row in coordinates for center in coordinates]
    assert min(terms) == 0
    for feature_count in (1, 2, 3, 32, 33, 129, 4096):
        parameters = create_parameters(feature_count, precision_bits=precision_bits)
        assert feature_count * max(terms) < 2**parameters.score_bits - 1
    for row_count in (0, 1, 2, 3, 600_000_000, 2**30 - 1, 2**30):
        assert 2 * row_count * maximum + row_count < 2 ** parameters.get_division_bits(row_count) - 1


@pytest.mark.parametrize(
    ("overrides", "message"),
    [
        ({"cluster_count": 0}, "cluster_count must be between 1 and 1024, got 0"),
        ({"cluster_count": 1025}, "cluster_count must be between 1 and 1024"),
        ({"feature_count": 0}, "feature_count must be between 1 and 4096"),
        ({"feature_count": 4097}, "feature_count must be between 1 and 4096"),
        ({"feature_count": 65, "cluster_count": 1024}, "at most 65536.*use cluster_count <= 1008"),
        ({"iteration_count": 0}, "iteration_count must be between 1 and 1000"),
        ({"iteration_count": 1001}, "iteration_count must be between 1 and 1000"),
        ({"precision_bits": 0}, "precision_bits must be at least 1"),
        ({"precision_bits": 10**12}, "use precision_bits <= "),
        ({"lower_bounds": (math.nan,)}, r"lower_bounds\[0\] must be finite"),
        ({"upper_bounds": (math.inf,)}, r"upper_bounds\[0\] must be finite"),
        ({"lower_bounds": (-1e308,), "upper_bounds": (1e308,)}, "in magnitude"),
        ({"lower_bounds": (2.0,)}, r"exceeds upper_bounds\[0\]"),
        ({"upper_bounds": (1.0, 1.0)}, "same length"),
        ({"upper_bounds": (0.0,)}, "widen the bounds"),
        ({"upper_bounds": (1e-305,)}, "widen the bounds"),
    ],
)
def test_invalid_parameters_name_the_limit(overrides, message):
    with pytest.raises(InvalidInputError, match=message):
        check_parameters(create_parameters(**overrides))
    with pytest.raises(InvalidInputError, match=message):
        check_job_limits(create_parameters(**overrides), GROUP, 1)


@pytest.mark.parametrize(("feature_count", "cluster_count"), [(1, 1), (32, 64), (64, 1024), (4096, 16)])
def test_parameters_at_the_limits_are_accepted(feature_count, cluster_count):
    parameters = create_parameters(feature_count, cluster_count=cluster_count, iteration_count=1000)
    check_job_limits(parameters, GROUP, 600_000_000)


@pytest.mark.parametrize(("feature_count", "expected_bits"), [(1, 28), (32, 26), (33, 25), (4096, 22)])
def test_suggested_precision_is_the_highest_that_fits(feature_count, expected_bits):
    check_job_limits(create_parameters(feature_count, precision_bits=expected_bits), GROUP, 0)
    for precision_bits in (expected_bits + 1, 64):
        with pytest.raises(InvalidInputError, match=f"squared distances.*precision_bits <= {expected_bits}$"):
            check_job_limits(create_parameters(feature_count, precision_bits=precision_bits), GROUP, 0)


def test_suggested_row_count_is_the_highest_that_fits():
    parameters = create_parameters(32, precision_bits=26)
    with pytest.raises(InvalidInputError, match=r"cluster sums.*precision_bits <= 25") as error:
        check_job_limits(parameters, GROUP, 600_000_000)
    row_count = int(re.search(r"at most (\d+) rows", str(error.value))[1])
    check_job_limits(parameters, GROUP, row_count)
    check_job_limits(create_parameters(32, precision_bits=25), GROUP, 600_000_000)
    with pytest.raises(InvalidInputError, match="cluster sums"):
        check_job_limits(parameters, GROUP, row_count + 1)
