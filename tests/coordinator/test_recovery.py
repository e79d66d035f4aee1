"""Restores, wipes and rollbacks of the metadata store under real processes."""

import shutil
import subprocess

import pytest

from coded_kmeans.api.records import Commit, decode_record, encode_record
from coded_kmeans.api.requests import JobList, ListJobs
from coded_kmeans.client.sync_client import Client
from coded_kmeans.coordinator.state.catalog import GENERATION_KEY, Catalog, Generation
from coded_kmeans.errors import NotFoundError, RefusedError, UnavailableError
from tests.cli.support import COMMAND, wait_until
from tests.coordinator.support import ADMIN, COORDINATOR, ROWS, TIMEOUT_SECONDS, start_cluster

LONG_ITERATION_COUNT = 16


def run_metadata_command(cluster, action, path):
    arguments = ["metadata", action, path, "--config", cluster.coordinator_config_path]
    return subprocess.run([*COMMAND, *arguments], capture_output=True, text=True)


def read_generation(cluster):
    return cluster.run_with_catalog(Catalog.read_generation)[0]


class MetadataLoss:
    """`save` captures a state, and `apply` returns to it. Only in a live wipe do the coordinators keep running."""

    def __init__(self, cluster, method):
        self._cluster, self._method = cluster, method
        self._saved_path = cluster.directory / "saved"
        self._sqlite_directory = cluster.directory / "metadata/sqlite"

    def save(self):
        if self._method == "restore":
            assert run_metadata_command(self._cluster, "backup", self._saved_path).returncode == 0
        elif self._method == "rollback":
            self._cluster.kill_processes("coordinators")
            shutil.copytree(self._sqlite_directory, self._saved_path)
            self._cluster.start_processes()

    def apply(self):
        cluster = self._cluster
        if self._method != "live-wipe":
            cluster.kill_processes("coordinators")
        if self._method == "restore":
            result = run_metadata_command(cluster, "restore", self._saved_path)
            assert result.returncode == 0, result.stderr
        elif self._method == "rollback":
            shutil.rmtree(self._sqlite_directory)
            shutil.copytree(self._saved_path, self._sqlite_directory)
        elif self._sqlite_directory.exists():
            shutil.rmtree(self._sqlite_directory)
        else:
            cluster.kill_processes("metadata")
            for member in cluster.launcher.get_processes()["metadata"]:
                shutil.rmtree(member.data_directory)
            (cluster.directory / "metadata/bootstrapped").unlink()


@pytest.mark.parametrize(
    ("metadata", "method"),
    [("sqlite", "restore"), ("sqlite", "wipe"), ("sqlite", "rollback"), ("etcd", "restore"), ("etcd", "live-wipe")],
)
def test_every_acknowledged_change_survives_metadata_loss(metadata, method):
    with start_cluster(worker_count=9, metadata=metadata) as cluster:
        admin, loss = cluster.admin, MetadataLoss(cluster, method)
        open_job, succeeded_job, cancelled_job = (cluster.create_job(holders="a") for _ in range(3))
        deleted_job = cluster.finish_job(cluster.create_job())
        running_job = cluster.create_job(LONG_ITERATION_COUNT)
        admin.seal_job(running_job)
        cluster.wait_for_iteration(running_job, 1)
        admin.cancel_job(running_job)
        loss.save()

        for job_id in (open_job, succeeded_job):
            cluster.clients["b"].upload(job_id, ROWS["b"], name="rows")
        cluster.finish_job(succeeded_job)
        wait_until(lambda: not any(cluster.list_objects(index, succeeded_job, "rows") for index in range(8)))
        new_job = cluster.create_job()
        admin.cancel_job(cancelled_job)
        cluster.kill_processes("workers", 5)  # It keeps the deleted job's records and the initial placement.
        admin.delete_job(deleted_job)
        groups = admin.replace_worker(5).groups
        admin.retry_job(running_job)
        cluster.wait_for_iteration(running_job, admin.get_status(running_job).committed_iteration + 2)
        seen_iteration = admin.get_status(running_job).committed_iteration
        generation_id = read_generation(cluster).generation_id
        loss.apply()
        cluster.start_processes()

        assert admin.get_status(running_job).committed_iteration >= seen_iteration
        assert read_generation(cluster).generation_id != generation_id
        status = admin.get_cluster_status()
        assert (status.groups, status.spare_workers) == (groups, ())
        assert admin.get_status(cancelled_job).state == "cancelled"
        with pytest.raises(NotFoundError):
            admin.get_status(deleted_job)
        wait_until(lambda: not cluster.list_objects(5, deleted_job))
        assert admin.get_status(succeeded_job).state == "succeeded"
        for job_id in (succeeded_job, running_job):
            with pytest.raises(RefusedError, match="is sealed"):
                cluster.clients["a"].upload(job_id, ROWS["a"], name="late")
            for iteration in (1, 2):
                cluster.assert_result(job_id, iteration)
        for job_id in (open_job, new_job):
            assert admin.get_status(job_id).state == "open"
            assert cluster.clients["b"].upload(job_id, ROWS["b"], name="rows").row_count == len(ROWS["b"])
            assert admin.get_status(job_id).row_count == len(ROWS["a"]) + len(ROWS["b"])
            cluster.finish_job(job_id)
        admin.wait_for_job(running_job, timeout_seconds=TIMEOUT_SECONDS)
        for iteration in (seen_iteration, LONG_ITERATION_COUNT):
            cluster.assert_result(running_job, iteration)


def test_requests_wait_for_a_quorum_and_an_absent_worker_loses_its_record_copies():
    with start_cluster() as cluster:
        job_id = cluster.finish_job(cluster.create_job())
        record_path = cluster.get_data_directory(3) / job_id / "commit-2"
        wait_until(record_path.exists)
        record = record_path.read_bytes()
        cluster.kill_processes("workers", 2, 3)
        # A commit that only worker 3 knew, and that the other workers' commit 2 has superseded.
        first_commit = decode_record(record_path.with_name("commit-1").read_bytes()[40:], Commit)
        cluster.replace_object(3, f"{job_id}/commit-2", encode_record(first_commit))
        MetadataLoss(cluster, "wipe").apply()

        cluster.start_processes(except_workers=(2, 3))
        with pytest.raises(UnavailableError, match="2 workers of group 0 have reported, and 3 are needed"):
            cluster.send_request(ADMIN, COORDINATOR, ListJobs(), JobList)
        assert "not reconciled" in run_metadata_command(cluster, "backup", cluster.directory / "saved").stderr

        cluster.start_processes(except_workers=(3,))
        cluster.assert_result(job_id, 2)
        assert read_generation(cluster).unverified_workers == (3,)

        cluster.start_processes()
        wait_until(lambda: read_generation(cluster).unverified_workers == () and record_path.exists())
        assert record_path.read_bytes() == record
        cluster.kill_processes("workers", 0)
        cluster.assert_result(job_id, 2)
        cluster.kill_processes("workers", 1)
        assert cluster.admin.get_status(job_id).state == "succeeded"
        with (
            Client(cluster.directory / "profiles/a.toml", 5) as holder,
            pytest.raises(UnavailableError, match="2 of 4 workers succeeded and 3 are required"),
        ):
            holder.download(job_id)


def test_restore_refuses_a_live_coordinator_and_can_be_repeated_after_an_interruption():
    with start_cluster() as cluster:
        job_id, path = cluster.create_job(), cluster.directory / "saved"
        assert run_metadata_command(cluster, "backup", path).returncode == 0
        refusal = run_metadata_command(cluster, "restore", path)
        assert (refusal.returncode, "coordinators [0] are running" in refusal.stderr) == (1, True)

        cluster.launcher.stop()
        cluster.run_with_catalog(lambda catalog: catalog.write({}, {GENERATION_KEY: Generation("0", "restoring")}))
        cluster.start_processes()
        with pytest.raises(UnavailableError, match="restore has not finished"):
            cluster.send_request(ADMIN, COORDINATOR, ListJobs(), JobList)

        cluster.launcher.stop()
        assert run_metadata_command(cluster, "restore", path).returncode == 0
        cluster.start_processes()
        cluster.finish_job(job_id)


def test_spare_that_held_a_position_under_a_lost_placement_gets_no_other():
    with start_cluster(worker_count=5) as cluster:
        job_id = cluster.create_job()
        cluster.admin.replace_worker(1)
        wait_until(lambda: len(cluster.list_objects(4, job_id, "rows")) == 2)
        cluster.launcher.stop()
        for path in cluster.directory.glob("workers/*/data/cluster/placement-*"):
            path.unlink()
        MetadataLoss(cluster, "wipe").apply()
        cluster.start_processes()
        with pytest.raises(RefusedError, match="no spare worker"):
            cluster.admin.replace_worker(2)
        assert cluster.admin.get_cluster_status().groups == ((0, 1, 2, 3),)
        cluster.finish_job(job_id)
