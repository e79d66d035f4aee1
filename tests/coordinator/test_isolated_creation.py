"""A coordinator refuses initial centers only on the evidence of the workers' inventories."""

import pytest

from coded_kmeans.api.requests import JobStatus
from coded_kmeans.errors import UnavailableError
from tests.coordinator.support import ADMIN, COORDINATOR, start_cluster
from tests.unattended.test_cutoff import prepare_creation


def test_coordinator_that_reaches_no_worker_does_not_refuse_a_creation():
    with start_cluster() as cluster:
        request = prepare_creation(cluster)
        cluster.kill_processes("workers")
        with pytest.raises(UnavailableError):
            cluster.send_request(ADMIN, COORDINATOR, request, JobStatus)
        cluster.start_processes()
        assert cluster.send_request(ADMIN, COORDINATOR, request, JobStatus)[0].state == "open"
