"""Copied batches on real processes."""

import numpy as np
import pytest

from coded_kmeans.api.records import Commit
from coded_kmeans.api.worker_requests import ReadLabels
from coded_kmeans.coordinator.state.catalog import format_data_prefix
from coded_kmeans.errors import PermissionDeniedError
from coded_kmeans.net.interface import Identity
from tests.cli.support import wait_until
from tests.coordinator.support import HOLDER_A, HOLDER_B, start_cluster
from tests.coordinator.test_recovery import MetadataLoss

ITERATION_COUNT = 6
UPLOAD_COUNT = 12


def test_labels_of_copied_batches_stay_private_and_survive_metadata_loss():
    """Equal uploads alternate between the groups. Withdrawing every second one leaves group 1 without rows."""
    with start_cluster(worker_count=12, group_size=6, worker_memory_budget_bytes=1) as cluster:
        job_id = cluster.create_job(ITERATION_COUNT, holders="")
        uploads = np.random.default_rng(0).integers(256, size=(2, UPLOAD_COUNT // 2, 4, 2))
        for holder, holder_uploads in zip("ab", uploads, strict=True):
            for index, rows in enumerate(holder_uploads):
                for name in (f"kept-{index}", f"withdrawn-{index}"):
                    cluster.clients[holder].upload(job_id, rows, name=name, allow_duplicate=True)
        for holder in "ab":
            for index in range(UPLOAD_COUNT // 2):
                cluster.clients[holder].withdraw_upload(job_id, f"withdrawn-{index}")
        rows = dict(zip("ab", uploads.reshape(2, -1, 2), strict=True))
        cluster.admin.seal_job(job_id)
        cluster.wait_for_iteration(job_id, 2)
        MetadataLoss(cluster, "wipe").apply()
        cluster.start_processes()
        cluster.finish_job(job_id, rows)
        for iteration in range(1, ITERATION_COUNT):
            cluster.assert_result(job_id, iteration, rows)

        prefix = format_data_prefix(job_id, "commit/")
        commits = cluster.run_with_catalog(lambda catalog: catalog.read_records(prefix, Commit))
        commit = next(each for each in commits if 1 in each.label_groups)
        manifests = cluster.run_with_catalog(lambda catalog: catalog.read_manifests(job_id))
        assert {segment.group_index for each in manifests for segment in each.segments} == {0}
        manifest = manifests[commit.label_groups.index(1)]
        other_holder = HOLDER_B if manifest.holder == "a" else HOLDER_A
        request, worker = (
            ReadLabels(job_id, commit.iteration, (manifest.segments[0].object_name,)),
            Identity("worker", "6"),
        )
        with pytest.raises(PermissionDeniedError):
            cluster.send_request(other_holder, worker, request)
        wait_until(lambda: not cluster.list_rows(job_id))
