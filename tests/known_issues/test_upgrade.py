"""Stores, snapshots and disks that releases before 0.4.0 have left without an identity, a number or a reserve."""

import pytest

from coded_kmeans.errors import UnavailableError
from tests.simulation.recovery import ROWS, start_recovery_cluster
from tests.simulation.test_unconfirmed_changes import back_up_metadata, restore_metadata


@pytest.mark.xfail(strict=True, raises=UnavailableError, reason="no worker has space for a record")
@pytest.mark.parametrize("method", ["withdraw_upload", "download"])
def test_request_succeeds_on_disks_that_were_full_before_they_had_a_reserve(method):
    with start_recovery_cluster() as cluster:
        job_id = cluster.create_job()
        if method == "download":
            cluster.finish_job(job_id, "a")
        for disk in cluster.disks:  # A simulated disk has no reserve.
            disk.full_count += 1
        if method == "download":
            restore_metadata(cluster, back_up_metadata(cluster))
            assert len(cluster.call("a", method, job_id).labels_) == len(ROWS["a"])
        else:
            cluster.call("a", method, job_id, "rows")
            assert not cluster.get_status(job_id).uploads
