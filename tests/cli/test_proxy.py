"""Commands on a machine whose HTTPS_PROXY names a real proxy, proxy.py, on loopback."""

import ipaddress
import os
import signal
import subprocess
import sys

import psutil
import pytest

from coded_kmeans import Client
from coded_kmeans.api.config import ClusterConfig, load_config
from coded_kmeans.cluster.addresses import allocate_addresses, get_host, get_port, is_listening
from coded_kmeans.cluster.launcher import LocalCluster
from tests.cli.support import SMALL_CLUSTER, assert_result, wait_until

ADMIN, HOLDER = (("--profile", f"cluster/profiles/{name}.toml") for name in ("admin", "a"))


class ProxyProcess:
    def __init__(self, directory):
        [self.address] = allocate_addresses(1)
        self.url = f"http://bank:hunter2%40@{self.address}"
        self._directory, self._process = directory, None

    def start(self):
        options = {"hostname": get_host(self.address), "port": get_port(self.address), "basic-auth": "bank:hunter2@"}
        options |= {"num-acceptors": 1, "num-workers": 1, "timeout": 600, "log-level": "ERROR"}
        self._process = subprocess.Popen(
            [sys.executable, "-m", "proxy", *(f"--{name}={value}" for name, value in options.items())],
            env={**os.environ, "HOME": str(self._directory)},
            process_group=0,
        )
        wait_until(lambda: is_listening(self.address))

    def kill(self):
        if self._process.returncode is None:
            os.killpg(self._process.pid, signal.SIGKILL)
            self._process.wait()
        wait_until(lambda: not is_listening(self.address))

    def list_target_ports(self):
        connections = [
            each for child in psutil.Process(self._process.pid).children() for each in child.net_connections()
        ]
        return {each.raddr.port for each in connections if each.raddr and each.laddr.port != get_port(self.address)}


@pytest.fixture
def proxy(tmp_path, monkeypatch):
    proxy = ProxyProcess(tmp_path)
    for name in ("https_proxy", "no_proxy", "NO_PROXY"):
        monkeypatch.delenv(name, raising=False)
    monkeypatch.setenv("HTTPS_PROXY", proxy.url)
    proxy.start()
    yield proxy
    proxy.kill()


@pytest.fixture
def cluster(runner, proxy):
    """Its host is written as one integer. That resolves without DNS, and is not exempt as a loopback address."""
    runner.run_command("cluster", "init", "cluster", *SMALL_CLUSTER, "--holders", "a")
    path = runner.directory / "cluster/cluster.toml"
    host = get_host(load_config(path, ClusterConfig).worker_addresses[0])
    path.write_text(path.read_text().replace(f"{host}:", f"{int(ipaddress.ip_address(host))}:"))
    try:
        runner.run_command("cluster", "up", "cluster", "--detach")
        yield load_config(path, ClusterConfig)
    finally:
        LocalCluster(path.parent).stop()


def test_job_runs_through_the_proxy(runner, rows, proxy, cluster, monkeypatch):
    job_id = runner.run_command("job", "create", "job.toml", *ADMIN).strip()
    runner.run_command("upload", job_id, "a.npy", *HOLDER)
    runner.run_command("job", "seal", job_id, *ADMIN)
    runner.run_command("job", "wait", job_id, *HOLDER)
    runner.run_command("download", job_id, "--output-directory", "out", *HOLDER)
    assert_result(runner.directory / "out", {"a": rows["a"]}, 2, {"labels.npy": "a"})
    wait_until(lambda: not proxy.list_target_ports())  # The servers have no tunnel.

    with Client(runner.directory / HOLDER[1]) as client:
        expected_ports = set(map(get_port, cluster.worker_addresses + cluster.coordinator_addresses))
        wait_until(lambda: client.download(job_id) and proxy.list_target_ports() == expected_ports)

    for url in (f"http://{proxy.address}", f"http://bank:hunter2@{proxy.address}"):
        monkeypatch.setenv("HTTPS_PROXY", url)
        error = runner.read_error("job", "list", *HOLDER, exit_status=1)
        assert "407 Proxy Authentication Required" in error and "hunter2" not in error
    proxy.kill()
    assert f"through proxy {proxy.address}" in runner.read_error("job", "list", *HOLDER, exit_status=1)
    monkeypatch.setenv("NO_PROXY", get_host(cluster.coordinator_addresses[0]))
    assert job_id in runner.run_command("job", "list", *HOLDER)


def test_upload_survives_a_proxy_crash_and_a_stopped_worker(runner, rows, proxy, cluster):
    job_id = runner.run_command("job", "create", "job.toml", *ADMIN).strip()
    workers = [
        psutil.Process(each.pid) for each in LocalCluster(runner.directory / "cluster").get_processes()["workers"]
    ]
    workers[0].kill()
    workers[1].suspend()  # The upload cannot reach its quorum before the crash.
    with runner.start_command("upload", job_id, "a.npy", *HOLDER) as upload:
        wait_until(lambda: list(runner.directory.glob(f"cluster/workers/2/data/{job_id}/upload-*")))
        proxy.kill()
        workers[1].resume()
        proxy.start()
        assert upload.wait() == 0, upload.stderr.read()
    runner.run_command("job", "seal", job_id, *ADMIN)
    runner.run_command("job", "wait", job_id, *HOLDER)
    runner.run_command("download", job_id, "--output-directory", "out", *HOLDER)
    assert_result(runner.directory / "out", {"a": rows["a"]}, 2, {"labels.npy": "a"})


def test_local_clusters_ignore_the_proxy(runner, monkeypatch):
    """No process listens at the proxy's address. etcd would use the variables for any address but loopback."""
    [address] = allocate_addresses(1)
    for name in ("HTTPS_PROXY", "https_proxy", "HTTP_PROXY", "ALL_PROXY"):
        monkeypatch.setenv(name, f"http://{address}")
    for name in ("no_proxy", "NO_PROXY"):
        monkeypatch.delenv(name, raising=False)
    runner.run_command("demo")
    runner.run_command("cluster", "init", "cluster", *SMALL_CLUSTER, "--holders", "a", "--metadata", "etcd")
    launcher = LocalCluster(runner.directory / "cluster")
    try:
        runner.run_command("cluster", "up", "cluster", "--detach")
        assert runner.read_json("job", "list", *HOLDER) == []
        for member in launcher.get_processes()["metadata"]:
            assert address not in str(psutil.Process(member.pid).environ().values())
    finally:
        launcher.stop()
