"""A coordinator process and its store: an absent volume of SQLite, and a stopped member of etcd."""

import socket
import urllib.request
from contextlib import contextmanager

import psutil
import pytest

from coded_kmeans.api.config import ClusterConfig, Profile, load_config
from coded_kmeans.cluster.addresses import get_host
from coded_kmeans.cluster.directory import initialize_cluster
from coded_kmeans.cluster.launcher import LocalCluster
from coded_kmeans.cluster.readiness import wait_until_ready
from coded_kmeans.errors import CodedKMeansError
from coded_kmeans.net.tls import create_ssl_context
from tests.cli.support import CommandRunner, wait_until
from tests.support.mounts import bind_directory


@contextmanager
def create_cluster(directory, **options):
    initialize_cluster(
        directory, worker_count=3, privacy_threshold=1, fault_threshold=0, holders=["a"], coordinator_count=1, **options
    )
    try:
        yield LocalCluster(directory)
    finally:
        LocalCluster(directory).stop()


def test_no_sqlite_store_is_created_below_the_mount_point_of_an_absent_volume(tmp_path):
    with create_cluster(tmp_path / "cluster") as cluster:
        data_directory, config_directory = cluster.directory / "metadata/sqlite", cluster.directory / "coordinators/0"
        with bind_directory(tmp_path / "volume", data_directory):
            cluster.start(detach=False)
        # The running coordinator finds its files gone, and must not create them again.
        wait_until(
            lambda: (
                "not mounted" in (config_directory / "process.log").read_text()
                or (data_directory / "metadata.sqlite").exists()
            )
        )
        cluster.stop()
        with pytest.raises(CodedKMeansError, match="not mounted"):
            cluster.start(detach=False)
        command = "metadata", "backup", "snapshot", "--config", config_directory / "config.toml"
        assert "not mounted" in CommandRunner(tmp_path).read_error(*command, exit_status=1)
        assert not (data_directory / "metadata.sqlite").exists()
        with bind_directory(tmp_path / "volume", data_directory):
            cluster.start(detach=False)


def test_coordinator_exports_the_state_of_each_etcd_member(tmp_path):
    with create_cluster(tmp_path / "cluster", metadata="etcd") as cluster:
        [listen_address] = load_config(cluster.directory / "cluster.toml", ClusterConfig).coordinator_addresses
        with socket.create_server((get_host(listen_address), 0)) as server:
            address = "{}:{}".format(*server.getsockname())
        with (cluster.directory / "coordinators/0/config.toml").open("a") as file:
            file.write(f'monitoring_address = "{address}"\n')
        profile = load_config(cluster.directory / "profiles/admin.toml", Profile)
        context = create_ssl_context(
            profile.ca_certificate, profile.certificate, profile.private_key, server_side=False
        )
        handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)

        def read_states():
            with urllib.request.build_opener(*handlers).open(f"https://{address}/metrics") as response:
                lines = response.read().decode().splitlines()
            return sorted(float(line.split()[1]) for line in lines if line.startswith("coded_kmeans_etcd_member_up"))

        cluster.start(detach=False)
        wait_until_ready(cluster.directory)
        psutil.Process(cluster.get_processes()["metadata"][2].pid).kill()
        wait_until(lambda: read_states() == [0, 1, 1])
