"""A later request and its rollback that both fall between two reads of the delayed request's coordinator."""

import pytest

from coded_kmeans.errors import UnavailableError
from tests.simulation.recovery import start_recovery_cluster
from tests.simulation.test_delayed_requests import delay_request


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a request without a change has no record on the workers")
def test_rollback_during_a_short_pause_revives_no_earlier_request(monkeypatch):
    with start_recovery_cluster(coordinator_count=2) as cluster:
        job_id, holder, (first, second) = cluster.create_job(), cluster.client_machines["a"], cluster.coordinators
        for coordinator in cluster.coordinators:  # Each writes its fences.
            with cluster.block_links([holder], [coordinator]):
                cluster.upload_rows(job_id, "a")
        resume_request = delay_request(cluster, monkeypatch, "arrival")
        with cluster.block_links([holder], [second]), pytest.raises(UnavailableError):
            cluster.call("a", "withdraw_upload", job_id, "rows")
        first.loop.pause()
        saved = cluster.save_store()
        cluster.upload_rows(job_id, "a")
        cluster.load_store(saved)
        first.loop.resume()
        resume_request()
        assert [each.holder for each in cluster.get_status(job_id).uploads] == ["a"]
