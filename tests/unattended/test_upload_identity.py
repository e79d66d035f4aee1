"""How `participate` recognizes its rows: by features and outcomes, under any name, and across replacement jobs."""

import dataclasses
from contextlib import nullcontext
from unittest import mock

import numpy as np
import pytest

from coded_kmeans import CodedKMeansError, InvalidInputError, UnavailableError
from coded_kmeans.api.outcome_consent import OutcomeConsent
from coded_kmeans.client.sources.scanned_rows import ScannedRows
from tests.simulation.recovery import ROWS, start_recovery_cluster

FLAGS = np.arange(len(ROWS["a"])) % 5 == 0
FLAGGED_ROWS, CORRECTED_ROWS = (np.column_stack([ROWS["a"], flags]) for flags in (FLAGS, ~FLAGS))


@pytest.fixture
def cluster():
    with start_recovery_cluster(group_size=4) as cluster:
        client = cluster.clients["a"]
        client._uploader = dataclasses.replace(client._uploader, outcome_consent=OutcomeConsent(("is_fraud",)))
        yield cluster


def create_outcome_job(cluster):
    return cluster.create_job(holders="", name="nightly", feature_names=["x", "y"], outcome_names=["is_fraud"])


def finish_job(cluster, job_id):
    cluster.call("admin", "seal_job", job_id)
    cluster.call("admin", "wait_for_job", job_id)


def start_participation(cluster, rows, **options):
    task = cluster.start_call("a", "participate", "nightly", rows, timeout_seconds=100, **options)
    cluster.advance_time(5)
    return task


def wait_for_result(cluster, task):
    cluster.run_until(task.done)
    return task.result()


def omit_outcome_digest():
    """Compute the `content_digest` of release 0.5.0."""
    compute_digest = ScannedRows.compute_content_fingerprint
    return mock.patch.object(ScannedRows, "compute_content_fingerprint", lambda *each: compute_digest(*each)[:32])


@pytest.mark.parametrize("is_from_earlier_release", [False, True])
def test_withdrawn_flags_stay_refused_after_their_correction(cluster, is_from_earlier_release):
    job_id = create_outcome_job(cluster)
    with omit_outcome_digest() if is_from_earlier_release else nullcontext():
        cluster.call("a", "upload", job_id, FLAGGED_ROWS, name="rows")
        cluster.call("a", "withdraw_upload", job_id, "rows")
        cluster.call("a", "upload", job_id, CORRECTED_ROWS, name="corrected")
    cluster.call("admin", "cancel_job", job_id)
    job_id = create_outcome_job(cluster)
    for rows in (FLAGGED_ROWS, FLAGGED_ROWS[::-1]):
        with pytest.raises(InvalidInputError, match="has withdrawn these rows"):
            cluster.call("a", "participate", "nightly", rows, timeout_seconds=5)
    task = start_participation(cluster, CORRECTED_ROWS)
    finish_job(cluster, job_id)
    assert wait_for_result(cluster, task).job_id == job_id


@pytest.mark.parametrize(
    ("rows", "allow_unchanged"), [(CORRECTED_ROWS, False), (CORRECTED_ROWS, True), (FLAGGED_ROWS[::-1], True)]
)
def test_export_with_the_previous_features_joins_the_next_job(cluster, rows, allow_unchanged):
    cluster.call("a", "upload", previous_id := create_outcome_job(cluster), FLAGGED_ROWS)
    finish_job(cluster, previous_id)
    task = start_participation(cluster, rows, allow_unchanged=allow_unchanged)
    assert not task.done()
    job_id = create_outcome_job(cluster)
    cluster.advance_time(5)
    finish_job(cluster, job_id)
    assert wait_for_result(cluster, task).job_id == job_id


def test_unchanged_rows_with_outcomes_are_refused_in_any_order(cluster):
    cluster.call("a", "upload", previous_id := create_outcome_job(cluster), FLAGGED_ROWS)
    finish_job(cluster, previous_id)
    create_outcome_job(cluster)
    with pytest.raises(InvalidInputError, match="the rows equal those of upload"):
        cluster.call("a", "participate", "nightly", FLAGGED_ROWS[::-1], timeout_seconds=5)


@pytest.mark.parametrize("rows", [FLAGGED_ROWS[::-1], CORRECTED_ROWS], ids=["reordered", "corrected"])
def test_features_of_an_upload_without_outcome_digest_need_allow_unchanged(cluster, rows):
    with omit_outcome_digest():
        cluster.call("a", "upload", previous_id := create_outcome_job(cluster), FLAGGED_ROWS)
    finish_job(cluster, previous_id)
    job_id = create_outcome_job(cluster)
    with pytest.raises(InvalidInputError, match=r"the features equal those of upload .* --allow-unchanged"):
        cluster.call("a", "participate", "nightly", rows, timeout_seconds=5)
    task = start_participation(cluster, rows, allow_unchanged=True)
    finish_job(cluster, job_id)
    assert wait_for_result(cluster, task).job_id == job_id


@pytest.mark.parametrize("is_from_earlier_release", [False, True])
def test_same_features_with_other_outcomes_never_count_twice(cluster, is_from_earlier_release):
    with omit_outcome_digest() if is_from_earlier_release else nullcontext():
        cluster.call("a", "upload", job_id := create_outcome_job(cluster), FLAGGED_ROWS, name="rows")
    with pytest.raises(InvalidInputError, match="has the same rows as upload 'rows'"):
        cluster.call("a", "upload", job_id, CORRECTED_ROWS[::-1], name="corrected")


def test_export_that_is_replaced_after_the_receipt_is_no_invalid_input(cluster):
    job_id, rows = cluster.create_job(holders="", name="nightly"), ROWS["a"].copy()
    task = start_participation(cluster, rows, name="rows")
    rows[0] = rows[1]
    finish_job(cluster, job_id)
    with pytest.raises(CodedKMeansError, match=r"which has upload 'rows'.*not the rows uploaded") as raised:
        wait_for_result(cluster, task)
    assert raised.type is CodedKMeansError


@pytest.mark.parametrize("is_closed", [False, True])
def test_repetition_under_another_name_gets_the_result(cluster, is_closed):
    job_id = cluster.create_job(name="nightly")
    if is_closed:
        finish_job(cluster, job_id)
    task = start_participation(cluster, ROWS["a"], name="next-day")
    finish_job(cluster, job_id)
    assert list(wait_for_result(cluster, task).labels_by_upload) == ["rows"]


@pytest.mark.parametrize("method_name", ["delete_job", "cancel_job"])
def test_repetition_gets_the_result_after_the_replacement_is_removed(cluster, method_name):
    job_id = cluster.create_job(name="nightly")
    with cluster.block_links(cluster.workers, cluster.workers):  # The job cannot end.
        cluster.call("admin", "seal_job", job_id)
        replacement_id = cluster.create_job(holders="", name="nightly")
        task = start_participation(cluster, ROWS["a"])
        assert not task.done()
        cluster.call("admin", method_name, replacement_id)
        with pytest.raises(CodedKMeansError, match=r"does not exist|cancelled") as raised:
            wait_for_result(cluster, task)
        assert not issubclass(raised.type, InvalidInputError | UnavailableError)
        task = start_participation(cluster, ROWS["a"])
    assert wait_for_result(cluster, task).job_id == job_id


def test_cancelled_job_gives_no_result_of_one_that_had_ended_before_it(cluster):
    finish_job(cluster, cluster.create_job(name="nightly"))
    cluster.call("admin", "cancel_job", cluster.create_job(holders="", name="nightly"))
    with pytest.raises(UnavailableError, match="waiting for an open job"):
        cluster.call("a", "participate", "nightly", ROWS["a"], timeout_seconds=5)
