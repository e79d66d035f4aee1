"""`cluster reconfigure` on a running local cluster."""

import contextlib
import shutil

import numpy as np
import psutil
import pytest

from coded_kmeans import Client, RefusedError
from coded_kmeans.cluster.directory import initialize_cluster
from coded_kmeans.cluster.directory_writer import update_config
from coded_kmeans.cluster.launcher import LocalCluster
from coded_kmeans.cluster.readiness import wait_until_ready
from coded_kmeans.service.configuration_file import RETIRED_FILE_NAME
from tests.cli.support import CommandRunner, assign_rows, compute_centers, wait_until, write_inputs
from tests.faults.patches import install_patches
from tests.support.configuration import read_files


class RunningCluster:
    """Holder `a` has its own copy of the cluster file, as a bank does."""

    def __init__(self, path, **options):
        self.path, self.directory = path, path / "cluster"
        self.runner, self.rows = CommandRunner(path), write_inputs(path)
        initialize_cluster(self.directory, holders=["a", "b"], **options)
        shutil.copytree(self.directory / "profiles", path / "bank/profiles")
        for name in ("cluster.toml", "ca.crt"):
            shutil.copy(self.directory / name, path / "bank")
        self.launcher, self.holder_profile = LocalCluster(self.directory), path / "bank/profiles/a.toml"

    def __enter__(self):
        self.admin, self.holder = Client(self.directory / "profiles/admin.toml"), Client(self.holder_profile)
        self.start()
        return self

    def __exit__(self, *_):
        self.admin.close()
        self.holder.close()
        self.launcher.stop()

    def start(self):
        self.launcher.start(detach=False)
        wait_until_ready(self.directory)

    def reconfigure(self, *options):
        return self.runner.run_command("cluster", "reconfigure", self.directory, "--timeout", 120, *options)

    def create_job(self):
        self.holder.upload(job_id := self.admin.create_job(self.path / "job.toml"), self.rows["a"])
        return job_id

    def finish_job(self, job_id):
        self.admin.seal_job(job_id)
        self.admin.wait_for_job(job_id, timeout_seconds=120)
        self.assert_result(job_id)
        return job_id

    def assert_result(self, job_id):
        result, centers = self.holder.download(job_id), compute_centers({"a": self.rows["a"]}, 2)
        np.testing.assert_array_equal(result.quantized_centers, centers)
        np.testing.assert_array_equal(result.labels_, assign_rows(self.rows["a"], centers))


def test_spare_joins_during_a_job_and_replaces_a_member(tmp_path, monkeypatch):
    def list_engines():
        return [psutil.Process(each.pid).children() for each in cluster.launcher.get_processes()["workers"][1:4]]

    install_patches(monkeypatch, ("use_engines",))
    with RunningCluster(tmp_path, worker_count=4, privacy_threshold=1, fault_threshold=1) as cluster:
        cluster.finish_job(cluster.create_job())
        wait_until(lambda: all(list_engines()))
        engines = list_engines()
        job_id, files = cluster.create_job(), read_files(cluster.directory, "*.toml")
        assert "worker 4  joins at" in cluster.reconfigure("--workers", 5, "--dry-run")
        assert read_files(cluster.directory, "*.toml") == files
        assert cluster.reconfigure("--workers", 5, "--coordinators", 2).endswith("Configuration 1 is in effect\n")
        assert cluster.admin.replace_worker(0).groups == ((4, 1, 2, 3),)
        wait_until(lambda: list(cluster.directory.glob(f"workers/4/data/{job_id}/rows-*")))
        psutil.Process(cluster.launcher.get_processes()["workers"][1].pid).suspend()  # Each quorum needs worker 4.
        cluster.finish_job(job_id)
        assert list_engines() == engines
        psutil.Process(cluster.launcher.get_processes()["workers"][1].pid).resume()
        assert "coordinator 1  retires" in cluster.reconfigure("--workers", 4, "--coordinators", 1)
        assert [each.index for each in cluster.launcher.get_processes()["coordinators"]] == [0]
        assert "no difference" in cluster.reconfigure("--workers", 4)
        status = cluster.admin.get_cluster_status()
        assert (status.configuration_number, len(status.revocation_ids)) == (3, 2)
        cluster.launcher.stop()
        shutil.rmtree(cluster.directory / "metadata/sqlite")
        cluster.start()
        assert [each.index for each in cluster.launcher.get_processes()["workers"]] == [1, 2, 3, 4]
        assert cluster.admin.get_cluster_status().groups == ((4, 1, 2, 3),)
        cluster.assert_result(job_id)
        entries = [each for each in cluster.admin.list_audit_entries() if each.action == "reconfigure"]
        assert {each.details["configuration_number"] for each in entries} == {1, 2, 3}


def test_waiting_bank_follows_a_change_of_the_groups_after_a_cancelled_job(tmp_path):
    with RunningCluster(tmp_path, worker_count=4, privacy_threshold=1, fault_threshold=1) as cluster:
        job_id, job_file = cluster.create_job(), tmp_path / "job.toml"
        arguments = "cluster", "reconfigure", cluster.directory, "--workers", 7, "--fault-threshold", 2
        bank_arguments = "participate", "nightly", "a.npy", "--output-directory", "result", "--timeout", 240
        with (
            cluster.runner.start_command(*bank_arguments, "--profile", cluster.holder_profile) as bank,
            cluster.runner.start_command(*arguments) as process,
        ):
            assert any(f"Waiting for the end of jobs {job_id}" in line for line in process.stderr)
            cluster.admin.cancel_job(job_id)
            assert process.wait(120) == 0, process.stderr.read()
            assert cluster.admin.get_cluster_status().fault_threshold == 2
            job_file.write_text(f'name = "nightly"\n{job_file.read_text()}')
            job_id = cluster.admin.create_job(job_file)
            wait_until(lambda: cluster.admin.get_status(job_id).row_count)
            cluster.finish_job(job_id)
            assert bank.wait(120) == 0, bank.stderr.read()


def test_lower_threshold_needs_every_holder_also_for_retained_results(tmp_path):
    with RunningCluster(tmp_path, worker_count=6, privacy_threshold=2, fault_threshold=1) as cluster:
        job_id, consents = cluster.finish_job(cluster.create_job()), tmp_path / "consents"
        options = "--privacy-threshold", 1, "--consent", consents
        consents.mkdir()
        (consents / ".DS_Store").write_bytes(bytes(8))
        for profile, missing in ((cluster.directory / "profiles/b.toml", "a, b"), (cluster.holder_profile, "a")):
            with cluster.runner.start_command("cluster", "reconfigure", cluster.directory, *options) as process:
                assert f"needs the consent of holders {missing};" in process.communicate()[1]
            consent = cluster.runner.run_command("cluster", "consent", "--privacy-threshold", 1, "--profile", profile)
            (consents / profile.stem).write_text(consent)
        assert cluster.admin.get_cluster_status().configuration_number == 0
        snapshot_arguments = "snapshot", "--config", cluster.directory / "coordinators/0/config.toml"
        cluster.runner.run_command("metadata", "backup", *snapshot_arguments)
        cluster.reconfigure(*options)
        cluster.launcher.stop()
        cluster.runner.run_command("metadata", "restore", *snapshot_arguments)
        cluster.start()
        assert cluster.holder.get_cluster_status().privacy_threshold == 1
        cluster.assert_result(job_id)


def test_worker_that_learns_of_its_retirement_at_its_start_does_not_fail_the_start(tmp_path):
    options = {"worker_count": 5, "group_size": 4, "privacy_threshold": 1, "fault_threshold": 1}
    with RunningCluster(tmp_path, **options) as cluster:
        cluster.reconfigure("--workers", 4)
        (marker_path := cluster.directory / "workers/4" / RETIRED_FILE_NAME).unlink()  # As in an earlier backup.
        cluster.start()
        assert marker_path.exists()


def try_replacement(admin, worker_index):
    with contextlib.suppress(RefusedError):  # The previous spare's repair is unfinished.
        return admin.replace_worker(worker_index)


@pytest.mark.slow
def test_retired_workers_delete_their_shares_also_after_a_return(tmp_path):
    """Replaced workers keep the shares of their positions until they retire. No coordinator releases those."""
    options = {"worker_count": 6, "group_size": 4, "privacy_threshold": 1, "fault_threshold": 1}
    with RunningCluster(tmp_path, **options) as cluster:
        job_id = cluster.finish_job(cluster.create_job())
        directories = [cluster.directory / f"workers/{index}" for index in (0, 1)]
        wait_until(lambda: all(list(each.glob(f"data/{job_id}/labels-*")) for each in directories))
        for index in (0, 1):
            wait_until(lambda index=index: try_replacement(cluster.admin, index))
        psutil.Process(cluster.launcher.get_processes()["workers"][1].pid).kill()
        shutil.copy(cluster.directory / "cluster.toml", old_path := cluster.directory / "old-cluster.toml")
        update_config(directories[1] / "config.toml", cluster=str(old_path))  # As on another host.
        with cluster.runner.start_command("cluster", "reconfigure", cluster.directory, "--workers", 4) as process:
            [warning] = [line for line in process.communicate()[1].splitlines() if "has not confirmed" in line]
        assert process.returncode == 0 and warning.startswith("warning: retired worker 1 at")
        assert not list(directories[0].glob("data/*/*")) and list(directories[1].glob("data/*/*"))
        cluster.launcher.start(detach=False)
        wait_until(lambda: [each.index for each in cluster.launcher.get_processes()["workers"]] == [2, 3, 4, 5])
        assert not list(directories[1].glob("data/*/*"))
        cluster.assert_result(job_id)


def test_retired_worker_without_a_key_stops_no_start_and_repeats_a_failed_deletion(tmp_path, caplog):
    options = {"worker_count": 5, "group_size": 4, "privacy_threshold": 1, "fault_threshold": 1}
    with RunningCluster(tmp_path, **options) as cluster:
        job_id, directory = cluster.finish_job(cluster.create_job()), cluster.directory / "workers/0"
        wait_until(lambda: list(directory.glob(f"data/{job_id}/labels-*")))
        wait_until(lambda: try_replacement(cluster.admin, 0))
        (directory / "data").rename(directory / "volume")
        (directory / "data").write_text("This file cannot be opened as a directory.")
        cluster.runner.run_command("cluster", "reconfigure", cluster.directory, "--workers", 4)
        (directory / "identity.key").unlink()
        marker_path = directory / "retired"
        # A host that is installed from its bundle has no marker. That of release 0.5.0 is empty.
        for change_marker in (lambda: None, marker_path.unlink, lambda: marker_path.write_text("")):
            change_marker()
            caplog.clear()
            cluster.launcher.start(detach=False)
            assert "retired worker 0 has not deleted its shares" in caplog.text
            assert [each.index for each in cluster.launcher.get_processes()["workers"]] == [1, 2, 3, 4]
        (directory / "data").unlink()
        (directory / "volume").rename(directory / "data")
        cluster.launcher.start(detach=False)
        wait_until(lambda: not list(directory.glob("data/*/*")))
        cluster.assert_result(job_id)
