"""Watching a job, restarting processes, signing requests with etcd, and a protocol version mismatch."""

import json
import shutil
import subprocess
import sys
from types import SimpleNamespace

import psutil
import pytest

from coded_kmeans.api.config import ClusterConfig, load_config
from coded_kmeans.api.requests import ChangeJob
from coded_kmeans.cli.output.job_status import list_progress_rows
from coded_kmeans.cluster.directory import initialize_cluster
from coded_kmeans.cluster.enrollment import create_requests, install_certificates, sign_requests
from coded_kmeans.cluster.launcher import LocalCluster
from coded_kmeans.coordinator.recovery.snapshot import Snapshot, write_snapshot
from coded_kmeans.errors import UnavailableError
from coded_kmeans.net.handshake import PROTOCOL_VERSION
from tests.cli.support import SMALL_CLUSTER, wait_until
from tests.coordinator.support import ADMIN, COORDINATOR, start_cluster


def test_estimated_finish_is_compared_with_the_window():
    parameters = SimpleNamespace(iteration_count=3)
    status = SimpleNamespace(
        sealed_at=0.0, ended_at=None, row_count=10, completed_row_passes=10, window_seconds=7200, parameters=parameters
    )
    for finish_time, expected in [
        (None, "unknown until the first batches have finished"),
        (3590, "1970-01-01T01:00:00Z, 60 min before the window ends"),
        (10800, "1970-01-01T03:00:00Z, 60 min LATE"),
    ]:
        status.estimated_finish = finish_time
        assert dict(list_progress_rows(status))["estimated finish"] == expected


def test_watch_and_metrics_of_an_unfinished_job(runner):
    with start_cluster() as cluster:
        admin = ("--profile", cluster.directory / "profiles/admin.toml")
        job_id = cluster.create_job(500, window_hours=0.5)
        cluster.admin.seal_job(job_id)
        cluster.wait_for_iteration(job_id, 1)
        metrics = runner.read_json("job", "metrics", job_id, *admin)
        assert (metrics["state"], metrics["ended_at"]) == ("running", None) and metrics["row_passes_per_second"] > 0
        assert runner.read_json("job", "status", job_id, *admin)["window_seconds"] == 1800
        cluster.kill_processes("workers", 0, 1)
        with runner.start_command("job", "status", job_id, "--watch", *admin) as process:
            for expected in ("paused", "has 2 responsive workers and needs 3", "estimated finish", "group 0: -1"):
                assert any(expected in line for line in process.stdout)
            with pytest.raises(UnavailableError, match="too few workers have stored the latest change"):
                cluster.send_request(ADMIN, COORDINATOR, ChangeJob(job_id, "cancel"))
            assert cluster.admin.get_status(job_id).state == "paused"
            cluster.start_processes()  # The unconfirmed cancellation then gets its copies.
            assert "ended in state cancelled" in process.communicate()[1] and process.returncode == 1


def test_both_sides_report_a_protocol_version_mismatch():
    with start_cluster() as cluster:
        script = (
            "from coded_kmeans.net import handshake; handshake.PROTOCOL_VERSION = 99;"
            "from coded_kmeans.cli.main import main; main()"
        )
        arguments = ["job", "list", "--profile", cluster.directory / "profiles/a.toml"]
        process = subprocess.run([sys.executable, "-c", script, *arguments], capture_output=True, text=True)
        assert process.returncode == 1
        assert process.stderr.startswith("error: coordinator '0' at ")
        assert f"version {PROTOCOL_VERSION}, but this process uses protocol version 99; install" in process.stderr
        log_path = cluster.directory / "coordinators/0/process.log"
        wait_until(lambda: "version 99" in log_path.read_text())
        record = next(json.loads(line) for line in log_path.read_text().splitlines() if "version 99" in line)
        assert (record["level"], record["process"]) == ("WARNING", "coordinator 0")
        assert record["message"].startswith("holder 'a' at ")


def test_cluster_with_etcd_runs_on_requested_certificates_and_restarts_a_killed_worker(runner, tmp_path):
    runner.run_command("cluster", "init", "cluster", *SMALL_CLUSTER, "--holders", "a", "--metadata", "etcd")
    directory = tmp_path / "cluster"
    for path in [*directory.glob("*/*/*.key"), *directory.glob("*/*/*.crt")]:
        path.unlink()
    authority_directory = shutil.copytree(directory, tmp_path / "authority")
    (tmp_path / "requests").write_bytes(create_requests(directory, is_new_key=False))
    (tmp_path / "issued").write_bytes(sign_requests(authority_directory, tmp_path / "requests", authority_directory, 1))
    install_certificates(directory, tmp_path / "issued")

    def get_worker_pid():
        return LocalCluster(directory).get_processes()["workers"][0].pid

    with runner.start_command("cluster", "up", "cluster", "--restart") as process:
        assert "is ready" in process.stdout.readline()
        psutil.Process(killed_pid := get_worker_pid()).kill()
        wait_until(lambda: get_worker_pid() not in (None, killed_pid))
        runner.run_command("cluster", "status", "--profile", "cluster/profiles/admin.toml", "--wait-ready", 120)
        runner.run_command("cluster", "down", "cluster")
        assert process.wait(30) == 0 and get_worker_pid() is None
    runner.assert_no_leftovers()


@pytest.mark.parametrize("command", ["backup", "restore"])
def test_metadata_commands_refuse_the_configuration_of_a_worker(runner, command):
    directory = runner.directory / "cluster"
    initialize_cluster(directory, worker_count=4, privacy_threshold=1, fault_threshold=1, holders=["a"])
    cluster = load_config(directory / "cluster.toml", ClusterConfig)
    write_snapshot(runner.directory / "snapshot", Snapshot(cluster.cluster_id, {}))
    error = runner.read_error("metadata", command, "snapshot", "--config", directory / "workers/0/config.toml")
    assert "is not a coordinator's configuration" in error and not list(directory.rglob("*.sqlite"))
