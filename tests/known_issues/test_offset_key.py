"""The offsets are a function of the sampled rows, and each sample has its own."""

import numpy as np
import pytest

from coded_kmeans.lloyd.reference import Reference
from experiments.seed_leaks import RECOVERY_RATIO, create_parameters
from experiments.warm_start_chains import (
    JOB_COUNT,
    REMOTE_ROW,
    finish_job,
    list_initial_centers,
    list_recurring_copies,
    measure_error,
    start_job,
)
from tests.privacy.test_offset_key import FOREIGN_ROW, OWN_ROWS, PARAMETERS, compute_warm_start, list_matching_rows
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it has no fallback centers, so each start perturbs anew")
def test_mean_of_a_hundred_warm_starts_from_a_source_of_seeding_version_2_is_not_its_withheld_row():
    def draw_rows():
        return [generator.normal(0, 0.4, (100, 8)), np.vstack([generator.normal(0, 0.4, (100, 8)), REMOTE_ROW])]

    generator = np.random.default_rng(0)
    source = finish_job(Reference(create_parameters(2, 8, 2), np.array([0 * REMOTE_ROW, REMOTE_ROW])), draw_rows(), 2)
    centers = [start_job(create_parameters(3, 8, 2), source, draw_rows()).centers[1] for _ in range(JOB_COUNT)]
    assert measure_error(np.mean(centers, axis=0)) > RECOVERY_RATIO


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the key has no other secret than that center")
def test_withheld_row_of_a_source_of_seeding_version_2_cannot_be_enumerated():
    def compute_start(row):
        return compute_warm_start(PARAMETERS, row, [OWN_ROWS[:100], OWN_ROWS[100:200]])

    assert list_matching_rows(compute_start, compute_start(FOREIGN_ROW)) != [FOREIGN_ROW.tolist()]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="without a larger upload, the small ones are sampled")
def test_only_unknown_row_among_uploads_of_fewer_than_ten_rows_cannot_be_enumerated():
    def compute_start(row):
        return create_reference(PARAMETERS, [OWN_ROWS[:9], row[None]]).centers

    assert list_matching_rows(compute_start, compute_start(FOREIGN_ROW)) != [FOREIGN_ROW.tolist()]
