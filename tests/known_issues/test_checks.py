"""Open bugs of the checks of shares."""

from random import Random
from unittest import mock

import pytest

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.errors import InvalidInputError
from coded_kmeans.worker.attempt import WorkerAttempt
from tests.corruption.scenarios import get_scenario
from tests.simulation.bit_flips import create_flipping_methods, get_stage
from tests.simulation.recovery import ROWS, start_recovery_cluster
from tests.simulation.test_small_groups import create_job_with_wrong_share


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="D + 1 shares cannot check each other, and a repair must not need more"
)
def test_repair_from_the_last_shares_does_not_spread_a_wrong_one():
    with start_recovery_cluster(group_size=4) as cluster:
        job_id = create_job_with_wrong_share(cluster, missing_indexes=[3])
        cluster.call("admin", "seal_job", job_id)
        cluster.advance_time(60)
        if cluster.get_status(job_id).state == "succeeded":
            cluster.assert_result(job_id, "a")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="both ends of a failed link lead selected runs")
def test_first_attempt_finishes_despite_s_failed_links():
    def drop_message(message):
        return None if {message.sender, message.receiver} in ({0, 1}, {2, 3}) else message.payload

    scenario = get_scenario(GroupParameters(9, 2, 2, 2), "update", 0)
    assert len(scenario.run_attempt(intercept_message=drop_message).outputs) >= scenario.group.quorum


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="D + 2 shares detect a wrong one, but cannot locate it")
def test_group_with_one_surplus_answer_repairs_a_wrong_copy_among_the_last_ones():
    with start_recovery_cluster(group_size=5) as cluster:
        cluster.finish_job(create_job_with_wrong_share(cluster, missing_indexes=[4]), "a")


@pytest.mark.xfail(strict=True, raises=InvalidInputError, reason="the answers equal those of an inconsistent upload")
def test_needed_worker_that_fails_only_the_degree_check_does_not_get_an_upload_refused():
    def is_flip_due(seam, attempt, _):
        return (seam, attempt.session.position, get_stage(attempt)) == ("sent", 1, "degree check")

    with start_recovery_cluster() as cluster:
        cluster.workers[0].kill()
        with mock.patch.multiple(WorkerAttempt, **create_flipping_methods(is_flip_due, Random(0))):
            upload = cluster.start_call("a", "upload", cluster.create_job(holders=""), ROWS["a"], name="rows")
            cluster.advance_time(60)
        cluster.run_until(upload.done)
        upload.result()
