"""More than S running workers cannot read their disks, which later return intact."""

from contextlib import ExitStack, contextmanager

import pytest

from coded_kmeans.coordinator.maintenance.jobs import BLOCKED_TIMEOUT_SECONDS
from coded_kmeans.errors import RefusedError
from tests.simulation.recovery import start_recovery_cluster
from tests.simulation.test_validating_uploads import delay_validation


@contextmanager
def interrupt_disks(cluster, state):
    with ExitStack() as stack:
        for disk in cluster.disks[:4]:
            stack.enter_context(disk.enter_state(state))
        cluster.advance_time(15)
        yield
    cluster.advance_time(15)


@pytest.mark.parametrize("state", ["unmounted", "unreadable"])
def test_worker_whose_shares_may_return_is_not_replaced(state):
    with start_recovery_cluster(spare_count=4) as cluster:
        cluster.finish_job(job_id := cluster.create_job(), "a")
        with interrupt_disks(cluster, state), pytest.raises(RefusedError, match=r"disks of workers \[0, 1, 2, 3\]"):
            cluster.call("admin", "replace_worker", 0)
        cluster.assert_result(job_id, "a")


def test_complete_upload_outlasts_absent_volumes(monkeypatch):
    monkeypatch.setattr(
        "coded_kmeans.coordinator.maintenance.jobs.BLOCKED_TIMEOUT_SECONDS", BLOCKED_TIMEOUT_SECONDS / 60
    )
    with start_recovery_cluster() as cluster, ExitStack() as stack:
        with delay_validation(cluster, job_id := cluster.create_job()):
            cluster.call("admin", "seal_job", job_id)
            stack.enter_context(interrupt_disks(cluster, "unmounted"))
        cluster.advance_time(20)
        reason = cluster.get_status(job_id).reason
        stack.close()
        cluster.assert_result(job_id, "ab")
        assert "waits for workers [0, 1, 2, 3]" in reason
        assert "lost" not in reason
