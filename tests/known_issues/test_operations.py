"""Operations that fail although the cluster could serve them."""

from types import SimpleNamespace

import pytest

from coded_kmeans.api.cluster_requests import ClusterStatus
from coded_kmeans.cluster.readiness import wait_for_workers
from coded_kmeans.coordinator.handlers.admission import allocate_segments
from coded_kmeans.errors import RefusedError, UnavailableError
from tests.coordinator.test_upload_limits import BLOCK_ROW_COUNT, create_context, create_wide_progress


@pytest.mark.xfail(strict=True, raises=RefusedError, reason="every failed job counts as one that can be retried")
def test_job_that_failed_with_too_few_holders_reserves_no_disk():
    jobs = [
        create_wide_progress("0", 0),
        create_wide_progress("1", 100 * BLOCK_ROW_COUNT, state="failed", minimum_holder_count=2),
    ]
    context = create_context(jobs, 150 * jobs[0].layout.get_format("totals").byte_count)
    assert allocate_segments(context, jobs[0], "b", 100 * BLOCK_ROW_COUNT)


@pytest.mark.xfail(strict=True, raises=UnavailableError, reason="a worker needs links to all responsive members")
def test_restarted_worker_is_ready_without_a_link_to_an_expired_one():
    members = 0, 1, 2, 3
    status = ClusterStatus((members,), (), responsive_workers=members, ready_workers=(2, 3), quorum_margins=(1,))
    assert wait_for_workers(SimpleNamespace(get_cluster_status=lambda: status), 0, expired_workers=[0]) == status
