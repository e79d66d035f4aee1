"""`certificate revoke` with the certificates of etcd's CA."""

import http.client
from contextlib import closing

import pytest

from coded_kmeans.api.config import CoordinatorConfig, load_config
from coded_kmeans.cluster.addresses import get_host, get_port
from coded_kmeans.cluster.etcd import MemberConfig
from coded_kmeans.cluster.launcher import LocalCluster
from coded_kmeans.metadata.factory import create_etcd_ssl_context
from tests.cli.support import CommandRunner

CLUSTER_OPTIONS = "--workers", 4, "--privacy-threshold", 1, "--fault-threshold", 1, "--holders", "a"
ADMIN = "--profile", "cluster/profiles/admin.toml"


def connect_to_etcd(config, address):
    context = create_etcd_ssl_context(config.etcd_ca_certificate, config.etcd_certificate, config.etcd_private_key)
    return closing(http.client.HTTPSConnection(get_host(address), get_port(address), timeout=30, context=context))


def read_version(connection):
    connection.request("GET", "/version")
    return connection.getresponse().read()


def test_revoked_coordinator_loses_its_access_to_the_store(tmp_path):
    runner, directory = CommandRunner(tmp_path), tmp_path / "cluster"
    runner.run_command("cluster", "init", "cluster", *CLUSTER_OPTIONS, "--metadata", "etcd", "--coordinators", 2)
    valid, revoked = (
        load_config(directory / f"coordinators/{index}/config.toml", CoordinatorConfig) for index in (0, 1)
    )
    (tmp_path / "host.pem").write_bytes(revoked.certificate.read_bytes() + revoked.etcd_certificate.read_bytes())
    member = load_config(directory / "metadata/0/config.toml", MemberConfig)
    try:
        runner.run_command("cluster", "up", "cluster", "--detach")
        with connect_to_etcd(revoked, member.endpoints[0]) as open_connection:
            assert b"etcdserver" in read_version(open_connection)
            runner.run_command("certificate", "revoke", "host.pem", *ADMIN)
            LocalCluster(directory).repair_members(detach=True, should_compare_contents=False)
            with pytest.raises(OSError):
                read_version(open_connection)
        for address in (*member.endpoints, *member.peer_addresses):
            with connect_to_etcd(revoked, address) as connection, pytest.raises(OSError):
                read_version(connection)
            with connect_to_etcd(valid, address) as connection:
                assert b"etcdserver" in read_version(connection)
        runner.run_command("job", "list", *ADMIN)
    finally:
        runner.run_command("cluster", "down", "cluster")
