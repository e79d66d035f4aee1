"""The status of a job while more than S workers of a group are down."""

import pytest

from coded_kmeans.errors import UnavailableError
from tests.simulation.recovery import start_recovery_cluster


@pytest.mark.xfail(strict=True, raises=UnavailableError, reason="the store has only the latest list of uploads")
def test_restarted_coordinator_shows_the_uploads_before_an_unconfirmed_withdrawal():
    with start_recovery_cluster(group_size=4, group_count=2) as cluster:
        job_id = cluster.create_job("ab")
        with cluster.stop_machines(cluster.workers[6:]):
            with pytest.raises(UnavailableError, match="too few workers have stored"):
                cluster.call("b", "withdraw_upload", job_id, "rows")
            cluster.restart_coordinators(cluster.save_store())
            assert [each.holder for each in cluster.get_status(job_id).uploads] == ["a", "b"]
