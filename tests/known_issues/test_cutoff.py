"""An upload that is complete and not committed when the metadata store is lost."""

import pytest

from tests.simulation.recovery import start_recovery_cluster
from tests.simulation.test_cutoff import advance_to, create_job, delay_commits, start_upload


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a commit or the closing copies its record")
def test_uncommitted_upload_survives_a_loss_of_the_store_that_lasts_beyond_the_cutoff():
    with start_recovery_cluster() as cluster:
        job_id, cutoff_time = create_job(cluster)
        with delay_commits():
            start_upload(cluster, job_id)
            advance_to(cluster, cutoff_time - 2)
            cluster.restart_coordinators(cluster.empty_store)
        assert [each.holder for each in cluster.call("admin", "wait_for_job", job_id).uploads] == ["a", "b"]
