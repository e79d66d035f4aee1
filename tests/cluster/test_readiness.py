"""The cause that `cluster status --wait-ready` reports after its timeout."""

from types import SimpleNamespace

import pytest

from coded_kmeans.cluster.readiness import wait_for_workers
from coded_kmeans.errors import UnavailableError


@pytest.mark.parametrize(
    ("responsive_workers", "expected_pattern"),
    [((0, 1), r"workers \[2\] are not connected$"), ((0, 1, 2), r"workers \[1, 2\] are responsive, but")],
)
def test_timeout_distinguishes_absent_workers_from_responsive_ones(responsive_workers, expected_pattern):
    status = SimpleNamespace(
        worker_indexes={0, 1, 2}, revocation_ids=(), ready_workers=(0,), responsive_workers=responsive_workers
    )
    with pytest.raises(UnavailableError, match=expected_pattern):
        wait_for_workers(SimpleNamespace(get_cluster_status=lambda: status), 0)
