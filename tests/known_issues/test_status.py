"""The status of a job while more than S workers of a group are down."""

import pytest

from coded_kmeans.errors import UnavailableError
from tests.simulation.recovery import start_recovery_cluster


@pytest.mark.xfail(strict=True, raises=UnavailableError, reason="journal/bugs/unconfirmed-upload-blocks-status.md")
@pytest.mark.parametrize("is_restarted", [False, True])
def test_uploads_before_an_unconfirmed_withdrawal_are_shown(is_restarted):
    with start_recovery_cluster(group_size=4, group_count=2) as cluster:
        job_id = cluster.create_job("ab")
        with cluster.stop_machines(cluster.workers[6:]):
            with pytest.raises(UnavailableError, match="too few workers have stored"):
                cluster.call("b", "withdraw_upload", job_id, "rows")
            if is_restarted:
                cluster.restart_coordinators(cluster.save_store())
            status = cluster.call("admin", "list_jobs")[0] if is_restarted else cluster.get_status(job_id)
            assert [each.holder for each in status.uploads] == ["a", "b"]
