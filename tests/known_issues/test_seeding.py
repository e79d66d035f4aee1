"""The limits of the perturbation."""

import numpy as np
import pytest

from coded_kmeans.lloyd.parameters import SEEDING_VERSION
from experiments.perturbation_quality import DATA_SETS, measure_job
from experiments.warm_start_chains import measure_indexes
from tests.privacy.test_seed_leaks import measure_inertia_ratio


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a shrunk center keeps a small part of its seed point")
def test_no_threshold_yields_a_shrunk_seed_row(monkeypatch):
    draw_rows, cluster_count, sample_row_count = DATA_SETS["64_sampled_rows"]
    monkeypatch.setattr("coded_kmeans.lloyd.seeding.plan.SAMPLE_ROW_COUNT", sample_row_count)
    monkeypatch.setattr("experiments.perturbation_quality.ITERATIONS", (1,))
    for seed in range(20):
        assert measure_job(draw_rows(np.random.default_rng(seed)), cluster_count, 3)[1] == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the offset of a small cell is about its radius")
def test_inertia_with_seven_rows_per_cluster_is_within_three_percent_of_seeding_version_1():
    assert measure_inertia_ratio(np.random.default_rng(0).normal(size=(200, 8)), 28, seed_count=20) < 1.03


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/withheld-centers-exchange-indexes.md")
def test_withheld_clusters_keep_their_indexes_in_a_chain():
    counts = measure_indexes(SEEDING_VERSION, "4,000 and 80 rows", seed=0, iteration_count=10)
    _, exchanged_count, _ = counts.sum(axis=0)
    assert exchanged_count == 0
