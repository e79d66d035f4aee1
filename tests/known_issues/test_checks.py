"""Open bugs of the checks of shares."""

import pytest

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
