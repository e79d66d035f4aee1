"""Centers of `fit-centers` that approximate a repeated record."""

import numpy as np
import pytest

from coded_kmeans.client.initial_centers import fit_initial_centers


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the rules for dominant rows accept this set")
def test_no_center_approximates_one_of_several_repeated_records():
    generator = np.random.default_rng([0, 19, 8])
    rows, records = generator.normal(size=(1000, 16)), generator.normal(size=(10, 16)) * generator.choice([1, 3, 20])
    rows *= generator.random((1000, 1)) < 0.3
    centers = fit_initial_centers(np.vstack([rows, np.repeat(records, 19, axis=0)]), cluster_count=8)
    norms = np.outer(np.linalg.norm(centers, axis=1), np.linalg.norm(records, axis=1))
    assert (centers @ records.T / norms).max() < 0.97
