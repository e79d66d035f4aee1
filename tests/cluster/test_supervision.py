"""`cluster up --restart` on a bundle whose processes only listen, with a fault of one process or of its directory."""

import os
import subprocess
import sys
from contextlib import contextmanager

import pytest

from coded_kmeans.cli.commands.cluster import RESTART_DELAY_SECONDS
from coded_kmeans.cluster.launcher import LocalCluster
from tests.cli.support import wait_until
from tests.cluster.test_launcher import cluster, get_pids, wait_for_states  # noqa: F401

COMMAND_SCRIPT = """
import os, sys
from coded_kmeans.cli.main import main
os.environ["PYTHONPATH"] = sys.argv.pop(1)
main()
"""


@pytest.fixture
def bundle(cluster):  # noqa: F811
    (cluster.directory / "profiles/admin.toml").unlink()
    return cluster


@contextmanager
def start_supervisor(bundle):
    environment = {**os.environ, "PYTHONPATH": os.pathsep.join(sys.path)}
    arguments = os.environ["PYTHONPATH"], "cluster", "up", bundle.directory, "--restart"
    command = [sys.executable, "-c", COMMAND_SCRIPT, *arguments]
    with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


def assert_still_running(process):
    with pytest.raises(subprocess.TimeoutExpired):
        process.wait(2.5 * RESTART_DELAY_SECONDS)


def test_process_that_cannot_start_does_not_stop_the_others(bundle):
    (marker_path := bundle.directory / "workers/1/exit").touch()
    with start_supervisor(bundle) as process:
        assert_still_running(process)
        marker_path.unlink()
        wait_for_states(bundle, ["running"] * 4)


def test_unreadable_configuration_does_not_stop_the_others(bundle):
    (path := bundle.directory / "workers/1/config.toml").rename(saved_path := path.with_name("saved"))
    path.mkdir()
    with start_supervisor(bundle) as process:
        wait_for_states(bundle, ["running", "stopped", "running", "running"])
        assert_still_running(process)
        path.rmdir()
        saved_path.rename(path)
        wait_for_states(bundle, ["running"] * 4)
        path.write_text("not TOML")
        assert_still_running(process)
        LocalCluster(bundle.directory).stop()
        assert process.wait(30) == 0 and get_pids(bundle) == [None] * 4


def test_supervisor_exits_if_no_process_can_start(bundle):
    for path in bundle.directory.glob("*/*/config.toml"):
        path.with_name("exit").touch()
    with start_supervisor(bundle) as process:
        assert process.wait(60) == 1


def test_stop_during_the_start_is_not_undone(bundle):
    with start_supervisor(bundle) as process:
        wait_until((bundle.directory / "workers/0/process.pid").exists)
        LocalCluster(bundle.directory).stop()
        assert process.wait(30) == 0 and get_pids(bundle) == [None] * 4


def test_read_only_bundle_keeps_running_until_it_is_stopped(bundle):
    with start_supervisor(bundle) as process:
        assert "is listening" in process.stdout.readline()
        pids = get_pids(bundle)
        if subprocess.run(["mount", "--bind", "-o", "ro", bundle.directory, bundle.directory]).returncode:
            pytest.skip("mounts need root")
        try:
            assert_still_running(process)
            assert get_pids(bundle) == pids
            LocalCluster(bundle.directory).stop()
            assert process.wait(30) == 0 and get_pids(bundle) == [None] * 4
        finally:
            subprocess.run(["umount", "--lazy", bundle.directory], check=True)


def test_wrong_path_in_one_configuration_does_not_keep_the_others_stopped(bundle):
    path = bundle.directory / "workers/1/config.toml"
    path.write_text(path.read_text().replace("cluster.toml", "missing.toml"))
    with start_supervisor(bundle):
        wait_for_states(bundle, ["running"] * 4)  # These processes do not read the cluster file.
