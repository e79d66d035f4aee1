"""A closed job whose last upload does not fit on the workers' disks."""

import pytest

from tests.simulation.recovery import start_recovery_cluster
from tests.simulation.test_validating_uploads import close_job_on_full_disks


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each validation is blocked only after two attempts")
def test_first_seal_without_its_holder_discards_an_upload_that_full_disks_cannot_validate(monkeypatch):
    with start_recovery_cluster() as cluster:
        job_id = close_job_on_full_disks(cluster, monkeypatch, wait_seconds=0)
        cluster.call("admin", "seal_job", job_id, without=["b"])
        cluster.advance_time(15)
        assert not cluster.get_status(job_id).unfinished_uploads
