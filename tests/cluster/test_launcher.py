"""The launcher, with real processes that only listen: they replace the worker and coordinator modules."""

import shutil
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import pytest

from coded_kmeans.api.config import ClusterConfig, load_config
from coded_kmeans.cluster.addresses import is_listening
from coded_kmeans.cluster.directory import initialize_cluster
from coded_kmeans.cluster.launcher import LocalCluster
from coded_kmeans.cluster.process import LocalProcess
from coded_kmeans.errors import CodedKMeansError, InvalidInputError
from tests.cli.support import wait_until

SERVER_SCRIPT = """
import os, pathlib, signal, socket, sys, tomllib
path = pathlib.Path(sys.argv[1])
if path.with_name("exit").exists():
    sys.exit("requested failure")
if path.with_name("ignore-sigterm").exists():
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
print("started with OPENBLAS_NUM_THREADS", os.environ["OPENBLAS_NUM_THREADS"], flush=True)
host, port = tomllib.loads(path.read_text())["listen_address"].split(":")
server = socket.create_server((host, int(port)))
while True:
    server.accept()[0].close()
"""
LAUNCHER_SCRIPT = """
import os, pathlib, sys
from coded_kmeans.cluster.launcher import LocalCluster
os.environ["PYTHONPATH"] = sys.argv[3]
LocalCluster(pathlib.Path(sys.argv[1])).start(detach=sys.argv[2] == "True")
print("started", flush=True)
sys.stdin.read()
"""


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    package_directory = tmp_path / "modules/coded_kmeans"
    package_directory.mkdir(parents=True)
    for name, source in (("__init__", ""), ("worker", SERVER_SCRIPT), ("coordinator", SERVER_SCRIPT)):
        (package_directory / f"{name}.py").write_text(source)
    monkeypatch.setenv("PYTHONPATH", str(package_directory.parent))
    directory = tmp_path / "cluster $HOME 'directory"
    initialize_cluster(directory, worker_count=3, privacy_threshold=1, fault_threshold=0, holders=["a"])
    yield LocalCluster(directory)
    LocalCluster(directory).stop()


def get_statuses(cluster):
    return [status for statuses in cluster.get_processes().values() for status in statuses]


def get_pids(cluster):
    return [status.pid for status in get_statuses(cluster)]


def get_addresses(cluster):
    config = load_config(cluster.directory / "cluster.toml", ClusterConfig)
    return config.worker_addresses + config.coordinator_addresses


def wait_for_states(cluster, expected_states):
    deadline = time.monotonic() + 30
    while (states := [status.state for status in get_statuses(cluster)]) != expected_states:
        assert time.monotonic() < deadline, states
        time.sleep(0.01)


@pytest.mark.parametrize("detach", [False, True])
def test_start_and_stop_leave_no_process(cluster, detach):
    assert {kind: len(statuses) for kind, statuses in cluster.get_processes().items()} == {
        "workers": 3,
        "coordinators": 1,
        "metadata": 0,
    }
    previous_children = set(psutil.Process().children())
    for _ in range(2):
        cluster.start(detach)
        assert all(map(is_listening, get_addresses(cluster)))
        assert [status.state for status in get_statuses(cluster)] == ["running"] * 4
        LocalCluster(cluster.directory).stop()
        assert set(psutil.Process().children()) <= previous_children
        assert {(status.pid, status.state) for status in get_statuses(cluster)} == {(None, "stopped")}


def test_start_restarts_only_stopped_processes(cluster):
    cluster.start(detach=False)
    old_pids = get_pids(cluster)
    psutil.Process(old_pids[0]).suspend()
    psutil.Process(old_pids[1]).kill()
    wait_for_states(cluster, ["paused", "stopped", "running", "running"])
    shutil.rmtree(get_statuses(cluster)[1].data_directory)
    cluster.start(detach=False)
    assert [old == new for old, new in zip(old_pids, get_pids(cluster), strict=True)] == [True, False, True, True]
    wait_for_states(cluster, ["paused", "running", "running", "running"])


def test_start_directly_after_sigkill_restarts_the_process(cluster):
    cluster.start(detach=False)
    for _ in range(10):
        old_pid = get_pids(cluster)[0]
        psutil.Process(old_pid).kill()
        cluster.start(detach=False)
        assert get_pids(cluster)[0] not in (old_pid, None)


def test_stop_ends_paused_and_unresponsive_processes(cluster):
    (cluster.directory / "workers/1/ignore-sigterm").touch()
    cluster.start(detach=False)
    processes = [psutil.Process(pid) for pid in get_pids(cluster)]
    processes[0].suspend()
    cluster.stop()
    assert not any(process.is_running() for process in processes)


def test_concurrent_starts_spawn_each_process_once_and_outlive_their_threads(cluster):
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(lambda _: LocalCluster(cluster.directory).start(detach=False), range(4)))
    logs = [path.read_text() for path in cluster.directory.glob("*/*/process.log")]
    assert logs == ["started with OPENBLAS_NUM_THREADS 1\n"] * 4
    assert all(map(is_listening, get_addresses(cluster)))


@pytest.mark.parametrize(
    ("detach", "expected_states"), [(False, ["stopped"] * 4), (True, ["paused"] + ["running"] * 3)]
)
def test_sigkill_of_the_launcher_ends_only_attached_processes(cluster, tmp_path, detach, expected_states):
    command = [sys.executable, "-E", "-c", LAUNCHER_SCRIPT, cluster.directory, str(detach), tmp_path / "modules"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as launcher:
        assert launcher.stdout.readline() == b"started\n"
        psutil.Process(get_pids(cluster)[0]).suspend()
        launcher.kill()
    wait_for_states(cluster, expected_states)


def test_stale_pid_is_never_signalled(cluster):
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as unrelated_process:
        (cluster.directory / "workers/0/process.pid").write_text(f"{unrelated_process.pid}\n")
        assert get_pids(cluster)[0] is None
        cluster.stop()
    assert unrelated_process.returncode == 0


def test_failed_start_reports_the_log(cluster):
    (cluster.directory / "workers/2/exit").touch()
    with pytest.raises(CodedKMeansError, match=r"(?s)workers/2 exited with status 1.*requested failure"):
        cluster.start(detach=False)


def test_address_in_use_is_reported(cluster):
    host, port = get_addresses(cluster)[1].split(":")
    with socket.create_server((host, int(port))), pytest.raises(CodedKMeansError, match=f"{port} is in use"):
        cluster.start(detach=False)


def test_stop_reaps_a_child_whose_spawn_was_interrupted(cluster):
    cluster.start(detach=False)
    handles = list(map(psutil.Process, get_pids(cluster)))
    unrecorded_child = cluster._children.processes.pop()
    cluster.stop()
    assert not any(handle.is_running() for handle in handles)
    unrecorded_child.wait()


def test_other_directory_is_refused(tmp_path):
    with pytest.raises(InvalidInputError, match="not a cluster directory"):
        LocalCluster(tmp_path)


def test_process_that_cannot_be_spawned_does_not_keep_the_others_stopped(cluster):
    data_directory = Path(get_statuses(cluster)[0].data_directory)
    data_directory.rmdir()
    data_directory.touch()
    with pytest.raises(FileExistsError):
        cluster.start(detach=False)
    assert [status.state for status in get_statuses(cluster)] == ["stopped", "running", "running", "running"]


def test_process_that_executes_another_program_stays_running(tmp_path):
    """A waiting etcd member does that, and the command line is empty during `execve`."""
    process = LocalProcess(tmp_path, 0, "127.0.0.1:1", tmp_path / "data")
    script = 'exec /bin/sh -c "$0" "$0"'
    child = process.spawn(["/bin/sh", "-c", script, script], None)
    try:
        wait_until(process.get_handle)
        assert {process.get_status().state for _ in range(2000)} == {"running"}
    finally:
        child.kill()
        child.wait()
    assert process.get_status().state == "stopped"
