"""Complete uploads of a job that was cancelled during their validation."""

import pytest

from tests.simulation.recovery import start_recovery_cluster
from tests.simulation.test_validating_uploads import delay_validation


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the staged shares of a cancelled job are not repaired")
def test_complete_upload_of_a_cancelled_job_survives_replacements():
    with start_recovery_cluster(spare_count=4) as cluster:
        with delay_validation(cluster, job_id := cluster.create_job()):
            cluster.call("admin", "seal_job", job_id)
            cluster.call("admin", "cancel_job", job_id)
        for index in range(4):
            cluster.call("admin", "replace_worker", index)
            cluster.advance_time(8)
        cluster.call("admin", "retry_job", job_id)
        cluster.assert_result(job_id, "ab")
