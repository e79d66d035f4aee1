"""Records that the means of `fit-centers` reveal."""

import numpy as np
import pytest

from coded_kmeans import fit_initial_centers

RECORD = np.array([0, 0, 0, 0, 0, 0, 19, 44, 3, 31, 11, 5])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/fit-centers-reveals-repeated-row.md")
@pytest.mark.parametrize("is_exact", [True, False])
def test_no_center_is_a_multiple_of_a_repeated_record(is_exact):
    generator = np.random.default_rng(2)
    if is_exact:
        rows = (generator.random((3000, 12)) < 0.1) * generator.lognormal(3, 1, (3000, 12))
        copies = np.tile(RECORD, (10, 1))
    else:
        rows = (generator.random((5000, 1)) > 0.7) * generator.poisson(50, (5000, 12))
        copies = RECORD * generator.normal(1, 0.01, (5, 12))
    rows[:, 6:] = 0
    centers = fit_initial_centers(np.concatenate([rows, copies]), cluster_count=16)
    assert (centers @ RECORD / np.linalg.norm(centers, axis=1) / np.linalg.norm(RECORD)).max() < 0.9999
