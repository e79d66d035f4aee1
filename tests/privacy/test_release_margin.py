"""The smallest cluster whose center is released without further conditions hides the flags of one row."""

import numpy as np
import pytest
from msgspec.structs import replace

from coded_kmeans.lloyd.reference import Reference
from coded_kmeans.lloyd.release import choose_release_rule
from experiments.shift_margins import DATASETS, FEATURE_COUNT, PRECISION_BITS, measure_margin
from tests.starts.support import create_job

PARAMETERS = create_job(1, FEATURE_COUNT, PRECISION_BITS, iteration_count=2).parameters
CASES = {"earlier iteration": (None, 1), "final iteration with a size of 2**precision_bits": (2**PRECISION_BITS, 2)}


def get_lowest_size(case, **changes):
    release_size, iteration = CASES[case]
    parameters = replace(PARAMETERS, minimum_release_size=release_size, **changes)
    return parameters, choose_release_rule(parameters, 2, iteration).minimum_size


@pytest.mark.parametrize("dataset", DATASETS)
@pytest.mark.parametrize("case", CASES)
def test_shift_of_a_released_center_shows_few_unusual_features(dataset, case):
    shown_fraction, recovered_fraction = measure_margin(dataset, get_lowest_size(case)[1])
    assert shown_fraction < 0.04 and recovered_fraction < 0.002
    assert min(measure_margin(dataset, get_lowest_size(case, seeding_version=3)[1])) > 0.5


@pytest.mark.parametrize(("seeding_version", "expected_size"), [(3, 2**16), (4, 2**22)])
@pytest.mark.parametrize("case", CASES)
def test_reference_has_the_rule_of_the_jobs_version(case, seeding_version, expected_size):
    parameters, size = get_lowest_size(case, seeding_version=seeding_version)
    assert size == expected_size
    for row_count in (size - 1, size):
        reference = Reference(parameters, np.zeros((1, FEATURE_COUNT)))
        holder_counts = np.array([[100], [row_count - 100]]) if CASES[case][1] == 2 else None
        reference.update(np.array([[0] * FEATURE_COUNT + [row_count]]), holder_counts)
        assert reference.is_withheld.tolist() == [row_count < size]
