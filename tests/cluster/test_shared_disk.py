"""Workers whose data directories are on one file system."""

import numpy as np
import pytest

from coded_kmeans import Client, JobSpec, RefusedError
from coded_kmeans.cluster.directory import initialize_cluster
from coded_kmeans.cluster.launcher import LocalCluster
from coded_kmeans.cluster.readiness import wait_until_ready
from tests.support.mounts import mount_tmpfs


def test_upload_that_fits_only_one_of_the_workers_is_refused(tmp_path, monkeypatch):
    with mount_tmpfs(tmp_path, 160):
        initialize_cluster(tmp_path / "cluster", worker_count=6, privacy_threshold=1, fault_threshold=1, holders=["a"])
        cluster = LocalCluster(tmp_path / "cluster")
        try:
            cluster.start(detach=False)
            wait_until_ready(cluster.directory)
            profiles = cluster.directory / "profiles"
            with Client(profiles / "admin.toml") as admin, Client(profiles / "a.toml") as holder:
                rows = np.random.default_rng(0).random((200_000, 8))
                job = JobSpec.create(initial_centers=rows[:2], lower_bounds=0, upper_bounds=1, iteration_count=1)
                holder.upload(job_id := admin.create_job(job), rows[:1000], name="small")
                monkeypatch.setattr("coded_kmeans.client.transfer.upload.CommitUpload", None)  # It would not end.
                with pytest.raises(RefusedError, match="MiB of free disk"):
                    holder.upload(job_id, rows, name="large")
        finally:
            cluster.stop()
