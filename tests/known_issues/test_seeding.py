"""The limits of the perturbation."""

import numpy as np
import pytest

from experiments.perturbation_quality import DATA_SETS, measure_job


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a shrunk center keeps a small part of its seed point")
def test_no_threshold_yields_a_shrunk_seed_row(monkeypatch):
    draw_rows, cluster_count, sample_row_count = DATA_SETS["64_sampled_rows"]
    monkeypatch.setattr("coded_kmeans.lloyd.seeding.plan.SAMPLE_ROW_COUNT", sample_row_count)
    monkeypatch.setattr("experiments.perturbation_quality.ITERATIONS", (1,))
    for seed in range(20):
        assert measure_job(draw_rows(np.random.default_rng(seed)), cluster_count, 3)[1] == 0
