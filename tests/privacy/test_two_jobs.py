"""A holder's own `minimum_release_size` of `2**precision_bits` hides a row in which two jobs differ."""

import numpy as np
import pytest
from msgspec.structs import replace

from coded_kmeans.api.holder_minimums import HolderMinimums
from coded_kmeans.errors import RefusedError
from tests.starts.support import create_job, create_reference
from tests.support.lloyd_cases import iterate_reference

PRECISION_BITS, FEATURE_COUNT = 16, 4
SAFE_SIZE = 2**PRECISION_BITS
ADDED_ROW = np.array([60_000, 3000, 55_000, 9000])


def compute_released_centers(parameters, uploads):
    reference = create_reference(parameters, uploads)
    list(iterate_reference(reference, uploads, parameters.iteration_count))
    return reference.released_centers


def create_parameters(minimum_release_size):
    return create_job(1, FEATURE_COUNT, PRECISION_BITS, minimum_release_size=minimum_release_size).parameters


def recovers_added_row(minimum_release_size, row_count=200):
    north, south = np.random.default_rng(0).integers(2**PRECISION_BITS, size=(2, row_count // 2, FEATURE_COUNT))
    (before,), (after,) = (
        compute_released_centers(create_parameters(minimum_release_size), [north, rows])
        for rows in (south, np.vstack([south, ADDED_ROW]))
    )
    estimate = after + row_count * (after - before)
    return np.linalg.norm(estimate - ADDED_ROW) < 0.1 * np.linalg.norm(ADDED_ROW - after)


@pytest.mark.parametrize("row_count", [200, 2000, SAFE_SIZE])
def test_size_stops_the_recovery_that_the_default_allows(row_count):
    assert not recovers_added_row(SAFE_SIZE, row_count)
    assert recovers_added_row(None, row_count) == (row_count < SAFE_SIZE)


def test_holder_with_that_size_takes_part_in_no_job_with_a_lower_one():
    minimums = HolderMinimums(release_size=SAFE_SIZE)
    assert minimums.are_met(create_parameters(SAFE_SIZE), 2)
    for parameters in map(create_parameters, (None, SAFE_SIZE - 1)):
        assert not minimums.are_met(parameters, 2)
        with pytest.raises(RefusedError, match="no share was sent"):
            minimums.check_job("job", parameters)


@pytest.mark.parametrize(("release_size", "precision_bits"), [(2**16, 20), (100_000, 17), (2**8, 16), (2**12, 13)])
def test_holders_size_keeps_its_meaning_at_a_higher_precision(release_size, precision_bits):
    minimums = HolderMinimums(release_size=release_size)
    parameters = create_job(1, FEATURE_COUNT, precision_bits, minimum_release_size=2**precision_bits - 1).parameters
    assert not minimums.are_met(parameters, 2)
    with pytest.raises(RefusedError, match=f"at least {2**precision_bits}, because its {release_size} stands for"):
        minimums.check_job("job", parameters)
    assert minimums.are_met(replace(parameters, minimum_release_size=2**precision_bits), 2)
    assert minimums.are_met(replace(parameters, seeding_version=3), 2)  # A stored job keeps its participants.


@pytest.mark.parametrize("release_size", [10, 128, 1000])
def test_any_other_size_is_a_row_count_at_every_precision(release_size):
    parameters = create_job(1, FEATURE_COUNT, 20, minimum_release_size=release_size).parameters
    assert HolderMinimums(release_size=release_size).are_met(parameters, 2)
