"""The cluster, job and holder commands against real clusters."""

import os
import signal
from contextlib import suppress
from unittest import mock

import numpy as np
import pytest

from coded_kmeans.api.cluster_requests import ClusterStatus, SiteStatus
from coded_kmeans.api.config import ClusterConfig, CoordinatorConfig, load_config
from coded_kmeans.cli.output.cluster_status import print_cluster_status
from coded_kmeans.client.sync_client import Client
from coded_kmeans.client.transfer.share_writer import ShareWriter
from coded_kmeans.cluster.launcher import LocalCluster
from coded_kmeans.cluster.readiness import wait_until_ready
from coded_kmeans.errors import UnavailableError
from tests.cli.support import SMALL_CLUSTER, assert_result, wait_until

ADMIN, HOLDER_A, HOLDER_B = (("--profile", f"cluster/profiles/{name}.toml") for name in ("admin", "a", "b"))


@pytest.fixture
def cluster(runner):
    """One group of four workers and one spare, not yet started."""
    thresholds = ("--privacy-threshold", 1, "--fault-threshold", 1)
    runner.run_command("cluster", "init", "cluster", "--workers", 5, "--group-size", 4, *thresholds, "--holders", "a,b")
    local_cluster = LocalCluster(runner.directory / "cluster")
    yield local_cluster
    local_cluster.stop()


def get_worker_states(runner):
    return [worker["state"] for worker in runner.read_json("cluster", "status", "cluster")["workers"]]


def test_job_from_creation_to_deletion(runner, rows, cluster):
    job_file = runner.directory / "job.toml"
    job_file.write_text(job_file.read_text() + "minimum_release_size = 1\n")
    runner.run_command("cluster", "up", "cluster", "--detach")
    (job_id,) = runner.run_command("job", "create", "job.toml", *ADMIN).splitlines()
    assert runner.read_json("job", "status", job_id, *ADMIN)["state"] == "open"
    assert "profile of the administrator" in runner.read_error("job", "create", "job.toml", *HOLDER_A, exit_status=1)
    assert "profile of a holder" in runner.read_error("upload", job_id, "a.npy", *ADMIN, exit_status=1)
    np.save(runner.directory / "invalid.npy", np.zeros((5, 3)))
    assert "invalid.npy: row 0, column 2" in runner.read_error("upload", job_id, "invalid.npy", *HOLDER_A)
    for _ in range(2):
        assert "150 rows" in runner.run_command("upload", job_id, "a.npy", *HOLDER_A)
    runner.run_command("upload", job_id, "b.parquet", "--name", "[bold]x", *HOLDER_B)
    assert "b: [bold]x, 37 rows" in runner.run_command("job", "status", job_id, *ADMIN)
    runner.read_error("job", "seal", job_id, *HOLDER_A, exit_status=1)
    runner.read_error("download", job_id, "--output-directory", "early", *HOLDER_A, exit_status=1)
    assert "did not end" in runner.read_error("job", "wait", job_id, "--timeout", 0.5, *ADMIN, exit_status=1)

    runner.run_command("job", "seal", job_id, *ADMIN)
    runner.read_error("upload", job_id, "a.npy", "--name", "late", *HOLDER_A, exit_status=1)
    status = runner.read_json("job", "wait", job_id, *HOLDER_A)
    assert (status["state"], status["committed_iteration"]) == ("succeeded", 2)

    runner.run_command("cluster", "down", "cluster")
    runner.assert_no_leftovers()
    runner.run_command("cluster", "up", "cluster", "--detach")
    runner.run_command("download", job_id, "--output-directory", "out", *HOLDER_A)
    assert_result(runner.directory / "out", rows, 2, {"labels.npy": "a"})
    runner.run_command("download", job_id, "--output-directory", "out", "--iteration", 1, *HOLDER_B)
    assert_result(runner.directory / "out", rows, 1, {"labels.npy": "b"})

    assert [job["row_count"] for job in runner.read_json("job", "list", *ADMIN)] == [187]
    runner.run_command("job", "delete", job_id, *ADMIN)
    assert job_id in runner.read_error("job", "status", job_id, *ADMIN)
    assert runner.read_json("job", "list", *ADMIN) == []


def test_cancelled_job_fails_wait_and_retry(runner, rows, cluster):
    runner.run_command("cluster", "up", "cluster", "--detach")
    job_id = runner.run_command("job", "create", "job.toml", *ADMIN).strip()
    runner.run_command("job", "cancel", "latest", *ADMIN)
    assert "cancelled" in runner.read_error("job", "wait", job_id, *ADMIN, exit_status=1)
    runner.read_error("job", "retry", job_id, *ADMIN, exit_status=1)
    assert runner.run_command("job", "list", *ADMIN).splitlines()[1].split()[:2] == [job_id, "cancelled"]


def test_download_announces_a_withheld_center_and_verifies_the_other_labels(runner, rows, cluster):
    np.save(runner.directory / "a.npy", [[0, 0], [100, 100]] * 5 + [[255, 1]])
    np.save(runner.directory / "b.npy", [[2, 2], [102, 102]] * 5)
    runner.run_command("cluster", "up", "cluster", "--detach")
    runner.run_command("job", "create", "job.toml", *ADMIN)
    runner.run_command("upload", "latest", "a.npy", *HOLDER_A)
    runner.run_command("upload", "latest", "b.npy", *HOLDER_B)
    runner.run_command("job", "seal", "latest", *ADMIN)
    runner.run_command("job", "wait", "latest", *ADMIN)
    arguments = ("download", "latest", "--output-directory", "out", "--verify", "a.npy", *HOLDER_A)
    with runner.start_command(*arguments) as process:
        stdout, stderr = process.communicate()
    assert process.returncode == 0 and "clusters [2] are withheld" in stderr, stderr
    assert "Verified 10 labels of upload a.npy; 1 more" in stdout
    np.testing.assert_array_equal(np.load(runner.directory / "out/centers.npy"), [[1, 1], [101, 101], [np.nan] * 2])


def test_unfinished_and_duplicate_uploads(runner, rows, cluster, monkeypatch):
    runner.run_command("cluster", "up", "cluster", "--detach")
    runner.run_command("job", "create", "job.toml", *ADMIN)
    monkeypatch.setattr(ShareWriter, "store_encoding", mock.AsyncMock(side_effect=UnavailableError("interrupted")))
    with Client(cluster.directory / "profiles/a.toml") as client, pytest.raises(UnavailableError, match="interrupted"):
        client.upload("latest", rows["a"], name="partial")
    expected = [{"name": "partial", "row_count": 150, "state": "storing"}]
    assert runner.read_json("uploads", "latest", "--unfinished", *HOLDER_A) == expected
    assert "a: partial, 150 rows, storing" in runner.run_command("job", "status", "latest", *ADMIN)
    assert runner.read_json("job", "status", "latest", *HOLDER_B)["unfinished_uploads"] == []
    runner.run_command("withdraw", "latest", "partial", *HOLDER_A)
    assert runner.read_json("uploads", "latest", "--unfinished", *HOLDER_A) == []

    runner.run_command("upload", "latest", "a.npy", *HOLDER_A)
    arguments = ("upload", "latest", "a.npy", "--name", "copy", *HOLDER_A)
    assert "--allow-duplicate" in runner.read_error(*arguments)
    runner.run_command(*arguments, "--allow-duplicate")
    assert [upload["name"] for upload in runner.read_json("uploads", "latest", *HOLDER_A)] == ["a.npy", "copy"]


def test_status_names_faulty_workers_and_wrong_clocks(cluster, monkeypatch, capsys):
    faults = {"suspect_workers": (1,), "excluded_workers": (2,), "clock_skew_seconds": {"coordinator 0": 25200.0}}
    rates = {"sent_bytes_per_second": 5e8, "received_bytes_per_second": 1e5, "uplink_megabits_per_second": 1e4}
    counts = {"worker_count": 3, "responsive_worker_count": 2, "failing_link_counts": {"south": 4}}
    faults["sites"] = (SiteStatus(name="north", lateness_seconds=4.5, is_slow=True, **rates, **counts),) * 2
    status = ClusterStatus(((0, 1, 2, 3),), (4,), (0, 1, 2), (0, 1, 2), (-2,), unlinked_workers=(0,), **faults)
    monkeypatch.setattr(Client, "get_cluster_status", lambda _: status)
    print_cluster_status(cluster.directory / "profiles/admin.toml", None, as_json=False)
    lines = [" ".join(line.split()) for line in capsys.readouterr().out.splitlines()]
    assert lines[0].endswith("SUSPECTS EXCLUDED") and lines[1] == "0 4 3 3 -2 3 0 1 2"
    assert "north 3 2 4000 0.8 10000 4.50 s SLOW 4 to south" in lines
    assert "coordinator 0 25200" in lines


def test_up_restarts_a_killed_worker_and_ignores_a_paused_one(runner, cluster):
    runner.run_command("cluster", "up", "cluster", "--detach")
    status = runner.read_json("cluster", "status", "cluster")
    for process in status["workers"] + status["coordinators"]:
        assert set(process) == {"index", "pid", "state", "data_directory"} and os.path.isdir(process["data_directory"])
    os.kill(status["workers"][0]["pid"], signal.SIGKILL)
    os.kill(status["workers"][1]["pid"], signal.SIGSTOP)
    wait_until(lambda: get_worker_states(runner) == ["stopped", "paused", "running", "running", "running"])
    runner.run_command("cluster", "up", "cluster", "--detach")
    assert get_worker_states(runner) == ["running", "paused", "running", "running", "running"]
    assert "Readmitted worker 2" in runner.run_command("cluster", "readmit-worker", 2, *ADMIN)
    assert "remaining spare workers: 0" in runner.run_command("cluster", "replace-worker", 1, *ADMIN)
    runner.run_command("cluster", "down", "cluster")
    assert runner.run_command("cluster", "status", "cluster").count("stopped") == 6
    runner.assert_no_leftovers()


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_foreground_cluster_stops_on_a_signal(runner, cluster, signal_number):
    with runner.start_command("cluster", "up", "cluster") as process:
        assert "is ready" in process.stdout.readline()
        assert get_worker_states(runner) == ["running"] * 5
        process.send_signal(signal_number)
        assert process.wait() == 0
    runner.assert_no_leftovers()


def test_worker_and_coordinator_run_from_their_configuration_files(runner, cluster):
    with (
        runner.start_command("worker", "--config", "cluster/workers/0/config.toml"),
        runner.start_command("coordinator", "--config", "cluster/coordinators/0/config.toml"),
        Client(cluster.directory / "profiles/admin.toml") as client,
    ):

        def is_worker_responsive():
            with suppress(UnavailableError):
                return client.get_cluster_status().responsive_workers == (0,)

        wait_until(is_worker_responsive)
    runner.assert_no_leftovers()


def test_stopped_cluster_is_reported(runner, cluster):
    assert "no coordinator is reachable" in runner.read_error("job", "list", *ADMIN, exit_status=1)
    with pytest.raises(UnavailableError, match="has stopped"):
        wait_until_ready(cluster.directory)


def test_init_options_reach_the_configuration(runner):
    options = ("--coordinators", 2, "--worker-memory", 64, "--retention-days", 2, "--metadata", "etcd")
    runner.run_command("cluster", "init", "cluster", *SMALL_CLUSTER, "--holders", "a, b", *options)
    directory = runner.directory / "cluster"
    assert load_config(directory / "cluster.toml", ClusterConfig).worker_memory_budget_bytes == 64 * 2**20
    coordinator = load_config(directory / "coordinators/1/config.toml", CoordinatorConfig)
    assert (coordinator.retention_seconds, len(coordinator.etcd_endpoints)) == (2 * 86400, 3)
    assert (directory / "profiles/b.toml").is_file()
