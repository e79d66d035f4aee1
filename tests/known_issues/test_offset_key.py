"""The offsets are a function of the rows, and each job has its own."""

import numpy as np
import pytest

from experiments.seed_leaks import RECOVERY_RATIO, create_parameters
from tests.privacy.test_offset_key import (
    FOREIGN_ROW,
    OWN_ROWS,
    PARAMETERS,
    compute_warm_start,
    enumerate_sampled_row,
    list_matching_rows,
)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the key has no other secret than that row")
def test_only_foreign_row_of_a_job_cannot_be_enumerated(monkeypatch):
    monkeypatch.setattr("coded_kmeans.lloyd.seeding.plan.SAMPLE_ROW_COUNT", 128)
    assert enumerate_sampled_row(FOREIGN_ROW[None]) != [FOREIGN_ROW.tolist()]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the key has no other secret than that row")
def test_all_holders_of_a_warm_start_together_cannot_enumerate_a_withheld_row():
    def compute_start(row):
        return compute_warm_start(PARAMETERS, row, [OWN_ROWS[:100], OWN_ROWS[100:300]])

    assert list_matching_rows(compute_start, compute_start(FOREIGN_ROW)) != [FOREIGN_ROW.tolist()]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the offsets of different jobs are independent")
def test_mean_of_a_hundred_perturbations_is_not_the_row():
    generator, parameters, row = np.random.default_rng(0), create_parameters(2, 8, 2), np.full(8, 4.0)
    centers = [compute_warm_start(parameters, row, generator.normal(size=(2, 100, 8))) for _ in range(100)]
    assert np.linalg.norm(np.mean(centers, axis=0) - row) > RECOVERY_RATIO * np.linalg.norm(row)
