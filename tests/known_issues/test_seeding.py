"""The limits of the perturbation."""

import numpy as np
import pytest

from experiments.perturbation_quality import DATA_SETS, measure_job
from tests.privacy.test_seed_leaks import measure_inertia_ratio
from tests.starts.test_reseeding import count_exchanged_indexes


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the offset of a small cell is about its radius")
def test_inertia_with_seven_rows_per_cluster_is_within_three_percent_of_seeding_version_1():
    assert measure_inertia_ratio(np.random.default_rng(0).normal(size=(200, 8)), 28, seed_count=20) < 1.03


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a shrunk center keeps a small part of its seed point")
def test_no_threshold_yields_a_shrunk_seed_row(monkeypatch):
    draw_rows, cluster_count, sample_row_count = DATA_SETS["64_sampled_rows"]
    monkeypatch.setattr("coded_kmeans.lloyd.seeding.plan.SAMPLE_ROW_COUNT", sample_row_count)
    monkeypatch.setattr("experiments.perturbation_quality.ITERATIONS", (1,))
    for seed in range(20):
        assert measure_job(draw_rows(np.random.default_rng(seed)), cluster_count, 2)[1] == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a center of too few rows is perturbed like a row")
def test_clusters_below_the_minimum_release_size_of_the_source_keep_their_indexes():
    assert count_exchanged_indexes(large_cluster_size=1000)[1] == 0
