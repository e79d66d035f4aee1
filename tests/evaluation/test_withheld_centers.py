"""The comparison with the reference checks the withheld set and its labels. Synthetic jobs withhold nothing."""

from dataclasses import replace

import msgspec
import numpy as np
import pytest

from coded_kmeans.client.synthetic import SyntheticData
from coded_kmeans.evaluation.comparison import compare_with_reference
from coded_kmeans.evaluation.holder_reports import combine_reports, verify_holder
from tests.evaluation.support import create_holders

RELEASE_SIZE = 64 * 2**6
"""Every iteration releases the clusters of this many rows, which is their mean size."""
DATA = SyntheticData(seed=0, row_count=12 * RELEASE_SIZE, holder_count=2, feature_count=2, cluster_count=12)
SYNTHETIC_JOB = DATA.create_job(3, precision_bits=6)
JOB = replace(
    SYNTHETIC_JOB, parameters=msgspec.structs.replace(SYNTHETIC_JOB.parameters, minimum_release_size=RELEASE_SIZE)
)


def is_identical(job, holders):
    comparisons = compare_with_reference("job", job, holders, [holder.results[3] for holder in holders])
    return all(each.is_identical for each in comparisons)


def is_verified_by_holders(holders):
    reports = [verify_holder("job", SYNTHETIC_JOB, DATA, holder, index) for index, holder in enumerate(holders)]
    return combine_reports(DATA, reports)["verified"]


def test_withheld_centers_are_correct_only_if_the_job_withholds_them():
    holders = create_holders(DATA, JOB)
    assert all(0 < len(result.withheld_clusters) < 12 for result in holders[0].results.values())
    assert is_identical(JOB, holders)
    assert not is_identical(SYNTHETIC_JOB, holders) and not is_verified_by_holders(holders)


def test_released_centers_are_correct_only_if_the_job_releases_them():
    holders = create_holders(DATA, SYNTHETIC_JOB)
    assert not any(result.withheld_clusters for result in holders[0].results.values())
    assert is_identical(SYNTHETIC_JOB, holders) and is_verified_by_holders(holders)
    assert not is_identical(JOB, holders)


@pytest.mark.parametrize("iteration", [1, 3])
@pytest.mark.parametrize("fault", ["withheld without cause", "value in centers.npy", "label"])
def test_wrong_result_with_withheld_centers_is_found(iteration, fault):
    holders = create_holders(DATA, JOB)
    result = holders[0].results[iteration]
    centers, quantized_centers = result.cluster_centers_.copy(), result.quantized_centers.copy()
    labels, withheld_index = result.labels_.copy(), result.withheld_clusters[0]
    row_index = np.flatnonzero(~np.isin(labels, result.withheld_clusters))[0]
    if fault == "withheld without cause":
        centers[labels[row_index]], quantized_centers[labels[row_index]] = np.nan, -1
    elif fault == "value in centers.npy":
        centers[withheld_index, 1] = 0
    else:
        labels[row_index] = withheld_index
    holders[0].results[iteration] = replace(
        result, cluster_centers_=centers, quantized_centers=quantized_centers, labels_=labels
    )
    assert not is_identical(JOB, holders)
