"""Centers of `fit-centers` that approximate a repeated record."""

import numpy as np
import pytest

from coded_kmeans.client.initial_centers import fit_initial_centers
from tests.client import test_initial_centers


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="directions are compared only from a common row")
def test_no_center_has_the_direction_of_a_repeated_record_among_dense_rows():
    generator = np.random.default_rng([102, 19, 10, 16, 16])
    rows = generator.normal(size=(2000, 16)) * (generator.random((2000, 1)) < 1)
    records = generator.normal(size=(10, 16)) * generator.choice([1, 3, 20])
    centers = fit_initial_centers(np.vstack([rows, np.repeat(records, 19, axis=0)]), cluster_count=16)
    norms = np.outer(np.linalg.norm(centers, axis=1), np.linalg.norm(records, axis=1))
    assert (centers @ records.T / norms).max() < 0.97


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the outliers of one cone count as a common direction")
def test_split_does_not_follow_a_repeated_outlier_beside_a_nearly_parallel_one():
    test_initial_centers.test_split_does_not_follow_a_repeated_outlier_beside_a_dissimilar_one(angle_degrees=10)
