"""The verification that is split over holders must find every kind of wrong result."""

from dataclasses import replace

import numpy as np
import pytest

from coded_kmeans.client.synthetic import SyntheticData
from coded_kmeans.errors import InvalidInputError
from coded_kmeans.evaluation import comparison
from coded_kmeans.evaluation.holder_reports import combine_reports, verify_holder
from tests.evaluation.support import create_holders

DATA = SyntheticData(seed=0, row_count=2000, holder_count=2, feature_count=2, cluster_count=3)
JOB = DATA.create_job(2)


@pytest.fixture(autouse=True)
def use_small_chunks(monkeypatch):
    monkeypatch.setattr(comparison, "CHUNK_VALUE_COUNT", 100)


def create_reports(holders, job_id="job"):
    return [verify_holder(job_id, JOB, DATA, holder, index) for index, holder in enumerate(holders)]


@pytest.mark.parametrize(("iteration", "expected_counts"), [(None, [0, 0]), (1, [1, 0]), (2, [0, 1])])
def test_centers_must_follow_from_the_totals(iteration, expected_counts):
    verdict = combine_reports(DATA, create_reports(create_holders(DATA, JOB, iteration)))
    assert (verdict["center_mismatch_counts"], verdict["label_mismatch_counts"]) == (expected_counts, [0, 0])
    assert verdict["verified"] == (iteration is None)


@pytest.mark.parametrize("iteration", [1, 2])
@pytest.mark.parametrize(
    ("field", "corrupt", "key", "expected_count"),
    [
        ("labels_", lambda labels: labels + (np.arange(len(labels)) == 60), "label_mismatch_counts", 1),
        ("labels_", lambda labels: labels[:-2], "label_mismatch_counts", 2),
        ("labels_", lambda labels: np.append(labels, 0), "label_mismatch_counts", 1),
        ("quantized_centers", lambda centers: centers + np.eye(3, 2, -2, int), "center_mismatch_counts", 1),
        ("cluster_centers_", lambda centers: np.nextafter(centers, 9), "center_mismatch_counts", 3),
    ],
)
def test_difference_at_one_holder_is_found(iteration, field, corrupt, key, expected_count):
    holders = create_holders(DATA, JOB)
    result = holders[1].results[iteration]
    holders[1].results[iteration] = replace(result, **{field: corrupt(getattr(result, field))})
    verdict = combine_reports(DATA, create_reports(holders))
    assert (verdict["verified"], verdict[key][iteration - 1]) == (False, expected_count)


def test_incomplete_or_unrelated_reports_are_not_verified():
    reports = create_reports(create_holders(DATA, JOB))
    verdict = combine_reports(DATA, reports[:1])
    assert (verdict["verified"], verdict["missing_holders"]) == (False, [1])
    with pytest.raises(InvalidInputError, match="more than one report"):
        combine_reports(DATA, [reports[0], reports[0]])
    with pytest.raises(InvalidInputError, match="different jobs"):
        combine_reports(DATA, [reports[0], create_reports(create_holders(DATA, JOB), "other")[1]])
    with pytest.raises(InvalidInputError, match="data options"):
        combine_reports(replace(DATA, seed=1), reports)
