"""Rows that released centers still reveal."""

import numpy as np
import pytest

from tests.privacy.test_two_jobs import compute_released_centers, recovers_added_row
from tests.starts.support import create_job


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the release rule counts rows, not distinct rows")
def test_record_that_occurs_ten_times_is_not_released_as_a_center():
    north, south = np.random.default_rng(0).integers(1000, size=(2, 100, 2))
    record, parameters = [50_000, 40_000], create_job(2, precision_bits=16).parameters
    assert record not in compute_released_centers(parameters, [north, np.vstack([south, [record] * 10])]).tolist()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="exact centers of small clusters shift with each row")
def test_two_default_jobs_do_not_reveal_the_row_in_which_they_differ():
    assert not recovers_added_row(minimum_release_size=None)
