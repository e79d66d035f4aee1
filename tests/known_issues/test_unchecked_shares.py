"""An upload of release 0.3.0 or earlier that only Q workers of a group of 3 S + 1 hold."""

import pytest

from tests.simulation.recovery import start_recovery_cluster
from tests.simulation.test_unchecked_shares import (
    create_job_on_two_running_workers,
    create_jobs_of_an_earlier_release,  # noqa: F401
    replace_stopped_disk,
)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="D + 1 shares without checksums cannot be checked")
def test_acknowledged_upload_without_linear_checksums_survives_s_lost_disks():
    with start_recovery_cluster(group_size=4) as cluster:
        job_id = create_job_on_two_running_workers(cluster)
        replace_stopped_disk(cluster)
        assert cluster.count_copies("/rows-") == 4
        cluster.finish_job(job_id, "a")
