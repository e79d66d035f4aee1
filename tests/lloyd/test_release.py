"""Which centers are released, on shares and in the reference, against stated expectations."""

from dataclasses import replace

import numpy as np
import pytest

from coded_kmeans.lloyd.layout import WITHHELD
from tests.lloyd.test_coded import GROUP, check_case
from tests.support.lloyd_cases import create_integer_case

PRECISION_BITS = 7


def run_job(holder_values, centers, iteration_count, release_size, minimum_cluster_size=1, bit_count=PRECISION_BITS):
    """Return the released values of each iteration of a job with one feature."""
    options = bit_count, iteration_count, minimum_cluster_size, release_size
    case = create_integer_case([], np.array(centers)[:, None], *options)
    case = replace(case, holder_rows=[np.array(values, np.float64)[:, None] for values in holder_values])
    return [release.ravel().tolist() for release in check_case(GROUP, case)]


def list_released(counts, release_size, precision_bits=PRECISION_BITS):
    """Return, for both iterations, the entries of counts[cluster][holder] whose center is released."""
    centers = np.arange(len(counts)) * 4
    holder_values = [np.repeat(centers + 1, each) for each in zip(*counts, strict=True)]
    releases = run_job(holder_values, centers, 2, release_size, bit_count=precision_bits)
    return [[each for each, value in zip(counts, release, strict=True) if value != WITHHELD] for release in releases]


def test_default_rule_at_each_of_its_limits():
    never = [(1, 0, 0), (3, 3, 3), (9, 1, 0), (0, 2, 8), (1, 8, 1), (127, 1, 0)]
    final = [(4, 3, 3), (0, 10, 0), (7, 3, 0), (2, 1, 7), (5, 6, 0), (43, 43, 42)]
    always = [(0, 0, 0)]
    assert list_released(never + final + always, None) == [always, final + always]


def test_only_64_times_the_number_of_levels_releases_a_center_unconditionally():
    never, final, always = [(1022, 1)], [(512, 511)], [(1023, 1)]
    assert list_released(never + final + always, None, precision_bits=4) == [always, final + always]


def test_release_size_1_releases_every_center():
    counts = [(1, 0), (1, 1), (9, 1)]
    assert list_released(counts, 1) == [counts, counts]


def test_cluster_of_two_rows_is_withheld_whoever_owns_them():
    assert list_released([(1, 1), (2, 0), (3, 0), (2, 2), (3, 3)], 2) == [[], [(3, 0), (3, 3)]]


@pytest.mark.parametrize(
    ("release_size", "expected"), [(16, [(1023, 1), (512, 513)]), (1025, [(512, 513)]), (10**6, [])]
)
def test_release_size_from_the_number_of_levels_has_the_margin(release_size, expected):
    assert list_released([(512, 511), (1023, 1), (512, 513)], release_size, 4) == [expected, expected]


@pytest.mark.parametrize(("release_size", "expected"), [(None, [(1,), (2,), (3,)]), (3, [(3,)])])
def test_sole_holder_needs_only_the_release_size(release_size, expected):
    assert list_released([(1,), (2,), (3,)], release_size) == [expected, expected]


def test_flag_is_inherited_by_a_cluster_that_keeps_its_center():
    """Cluster 1 has two rows in the first pass and none later."""
    releases = run_job([[9, 9, 9, 11, 29, 31, 31, 31]], [0, 20, 40], 3, release_size=3)
    assert releases == [[9, WITHHELD, 31], *[[10, WITHHELD, 31]] * 2]


def test_intermediate_center_stays_withheld_if_the_final_update_keeps_it():
    """Cluster 1 has 12 rows and then 6, which is below `minimum_cluster_size` but would pass the final rule."""
    releases = run_job([[40] * 4 + [52] * 3 + [120] * 3] * 2, [0, 100], 2, release_size=2, minimum_cluster_size=8)
    assert releases == [[WITHHELD, WITHHELD], [45, WITHHELD]]


def test_flag_is_cleared_when_the_cluster_grows():
    assert run_job([[0, 0, 0, 0, 45, 55]], [0, 100], 2, release_size=2) == [[9, WITHHELD], [0, 50]]
