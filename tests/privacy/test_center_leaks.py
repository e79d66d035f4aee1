"""A holder that applies the estimators of experiments/center_leaks.py to its downloads recovers no foreign row.

Each negative control is the same job with `minimum_release_size = 1`.
"""

import numpy as np
import pytest

from coded_kmeans.lloyd.quantization import quantize_rows
from experiments.center_leaks import (
    FEATURE_COUNT,
    create_parameters,
    estimate_from_final,
    generate_rows,
    list_row_counts,
    measure_leak,
    run_job,
    score_estimates,
)


def create_draws(dataset):
    return [generate_rows(dataset, 0, list_row_counts(3000, 4), index) for index in (0, 1)]


@pytest.mark.parametrize("dataset", ["student", "bank"])
def test_downloads_of_all_iterations_reveal_no_row_by_default(dataset):
    default, control = (measure_leak(dataset, *create_draws(dataset), size) for size in (None, 1))
    assert default["approximate"] == 0 and default["withheld_rows"] < 300
    assert control["approximate"] > 0


@pytest.mark.parametrize("release_size", [10, 100])
def test_holder_that_owns_all_but_one_row_of_a_cluster_does_not_recover_it(release_size):
    uploads, parameters = create_draws("student")[0], create_parameters("student")
    remote_rows = np.random.default_rng(0).normal(30, 2, (release_size, FEATURE_COUNT))
    uploads[0][: release_size - 1], uploads[1][0] = remote_rows[1:], remote_rows[0]
    foreign_row = quantize_rows(remote_rows[:1], parameters, "rows").astype(float)
    for size, expected_count in ((release_size, 0), (1, 1)):
        estimates = estimate_from_final(run_job(parameters, uploads, size)[0], "student")
        assert score_estimates(estimates, foreign_row)["approximate"] == expected_count
