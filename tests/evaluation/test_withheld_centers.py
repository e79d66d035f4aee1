"""Both verifiers of synthetic jobs compare the withheld set, and check the labels of withheld centers."""

from dataclasses import replace

import numpy as np
import pytest

from coded_kmeans.client.synthetic import SyntheticData
from coded_kmeans.evaluation.comparison import compare_with_reference
from coded_kmeans.evaluation.holder_reports import combine_reports, verify_holder
from tests.evaluation.support import create_holders

DATA = SyntheticData(seed=0, row_count=30, holder_count=2, feature_count=2, cluster_count=12)
JOB = DATA.create_job(3)


def get_verdicts(holders):
    comparisons = compare_with_reference("job", JOB, holders, [holder.results[3] for holder in holders])
    reports = [verify_holder("job", JOB, DATA, holder, index) for index, holder in enumerate(holders)]
    return all(each.is_identical for each in comparisons), combine_reports(DATA, reports)["verified"]


def test_correct_result_with_withheld_centers_is_verified():
    holders = create_holders(DATA, JOB)
    assert all(result.withheld_clusters for result in holders[0].results.values())
    assert get_verdicts(holders) == (True, True)


def test_released_center_of_one_row_is_found():
    assert get_verdicts(create_holders(DATA, JOB, holder_count=1)) == (False, False)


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
    assert get_verdicts(holders) == (False, False)
