"""Uploads that release 0.2.0, which had no commitments, left in their validation."""

import secrets
from contextlib import contextmanager
from unittest import mock

import numpy as np
import pytest

from coded_kmeans.errors import InvalidInputError
from tests.simulation.recovery import start_recovery_cluster
from tests.simulation.test_validating_uploads import delay_validation


@contextmanager
def omit_commitments():
    def create_random_id(shares, group):
        return secrets.token_hex(16), np.empty((group.size, 0), shares.dtype)

    with mock.patch("coded_kmeans.client.transfer.upload.compute_commitments", create_random_id):
        yield


@pytest.mark.parametrize("needs_repair", [False, True])
def test_closed_job_validates_staged_shares_without_commitments(needs_repair):
    with start_recovery_cluster() as cluster:
        job_id = cluster.create_job()
        with (
            omit_commitments(),
            mock.patch("coded_kmeans.worker.requests.has_commitment", return_value=True, create=True),
            cluster.stop_machines(cluster.workers[:needs_repair]),
            delay_validation(cluster, job_id),
        ):
            cluster.call("admin", "seal_job", job_id)
        with cluster.stop_machines(cluster.workers[1:2]):
            cluster.assert_result(job_id, "ab")


def test_workers_store_no_new_share_without_a_commitment():
    with start_recovery_cluster() as cluster:
        job_id = cluster.create_job()
        with omit_commitments(), pytest.raises(InvalidInputError, match="commitment"):
            cluster.upload_rows(job_id, "b")
