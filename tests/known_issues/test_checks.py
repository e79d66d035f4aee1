"""Open bugs of the checks of shares."""

import pytest

from coded_kmeans.coding.group import GroupParameters
from tests.corruption.scenarios import get_scenario
from tests.simulation.recovery import start_recovery_cluster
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
