"""Workers whose data directories are on one file system."""

import os
import shutil
from contextlib import ExitStack, closing, contextmanager

import numpy as np
import pytest

from coded_kmeans import Client, JobSpec, RefusedError
from coded_kmeans.cluster.directory import initialize_cluster
from coded_kmeans.cluster.launcher import LocalCluster
from coded_kmeans.cluster.readiness import wait_until_ready
from coded_kmeans.storage.objects import ObjectStore
from tests.support.mounts import mount_tmpfs

ROWS = np.random.default_rng(0).random((200_000, 8))


@contextmanager
def open_job_on_one_disk(directory, mebibytes, **options):
    """Yield a holder and a job that has accepted a small upload."""
    with mount_tmpfs(directory, mebibytes), ExitStack() as stack:
        initialize_cluster(directory / "cluster", privacy_threshold=1, fault_threshold=1, holders=["a"], **options)
        cluster = LocalCluster(directory / "cluster")
        stack.callback(cluster.stop)
        cluster.start(detach=False)
        wait_until_ready(cluster.directory)
        admin, holder = (
            stack.enter_context(Client(cluster.directory / f"profiles/{name}.toml")) for name in ("admin", "a")
        )
        job = JobSpec.create(initial_centers=ROWS[:2], lower_bounds=0, upper_bounds=1, iteration_count=1)
        holder.upload(job_id := admin.create_job(job), ROWS[:1000], name="small")
        yield holder, job_id


def test_upload_that_fits_only_one_of_the_workers_is_refused(tmp_path, monkeypatch):
    with open_job_on_one_disk(tmp_path, 171, worker_count=6) as (holder, job_id):
        monkeypatch.setattr("coded_kmeans.client.transfer.upload.CommitUpload", None)  # It would not end.
        with pytest.raises(RefusedError, match="MiB of free disk"):
            holder.upload(job_id, ROWS, name="large")


def test_idle_spares_get_no_part_of_the_free_space(tmp_path):
    with open_job_on_one_disk(tmp_path, 384, worker_count=11, group_size=6) as (holder, job_id):
        assert holder.upload(job_id, ROWS[:150_000], name="large").row_count == 150_000


def test_shares_leave_space_for_the_log_segments_of_etcd(tmp_path):
    """etcd keeps five segments, and preallocates the next."""
    with mount_tmpfs(tmp_path, 2048), closing(ObjectStore(tmp_path / "data", "worker-0", lambda _: 0.0)) as store:
        usable_bytes = store.get_free_bytes()
        assert usable_bytes > 2**30 and shutil.disk_usage(tmp_path).free - usable_bytes > 6 * 64 * 10**6


def test_worker_does_not_access_the_volume_of_another_one(tmp_path, monkeypatch):
    """That volume may be hung."""
    (tmp_path / "workers").mkdir()
    accessed_paths, get_status = [], os.stat
    with mount_tmpfs(volume := tmp_path / "workers/1"):
        monkeypatch.setattr(
            os, "stat", lambda path, **options: accessed_paths.append(str(path)) or get_status(path, **options)
        )
        with closing(ObjectStore(tmp_path / "workers/0", "worker-0")):
            assert accessed_paths and str(volume) not in accessed_paths
