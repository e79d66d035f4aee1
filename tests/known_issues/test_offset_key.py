"""The offsets are a function of the sampled rows, and each sample has its own."""

import numpy as np
import pytest

from experiments.seed_leaks import RECOVERY_RATIO
from experiments.warm_start_chains import list_initial_centers, list_recurring_copies, measure_error
from tests.privacy.test_offset_key import FOREIGN_ROW, OWN_ROWS, PARAMETERS, list_matching_rows
from tests.starts.support import create_reference


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the key has no other secret than that row")
def test_only_unknown_row_of_a_sampled_upload_cannot_be_enumerated():
    def compute_start(row):
        return create_reference(PARAMETERS, [OWN_ROWS[:200], np.vstack([np.zeros((9, len(row))), row])]).centers

    assert list_matching_rows(compute_start, compute_start(FOREIGN_ROW)) != [FOREIGN_ROW.tolist()]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the offsets of different samples are independent")
def test_mean_of_a_hundred_runs_of_k_means_plus_plus_is_not_a_row_that_they_all_choose():
    centers = list_initial_centers(3, None, is_chained=False)
    assert measure_error(centers[centers.mean(axis=1) > 2].mean(axis=0)) > RECOVERY_RATIO


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its center is empty, and reseeded, while it is absent")
def test_chain_has_one_copy_of_a_row_that_occurs_on_every_third_night():
    assert max(len(list_recurring_copies(3, seed, night_count=60)) for seed in range(2)) <= 1
