"""`certificate revoke` with the certificates of etcd's CA."""

import http.client
from contextlib import closing, suppress

import pytest

from coded_kmeans.api.config import CoordinatorConfig, load_config
from coded_kmeans.cluster.addresses import get_host, get_port
from coded_kmeans.cluster.certificates import load_certificates
from coded_kmeans.cluster.directory import initialize_cluster
from coded_kmeans.cluster.enrollment import create_requests, install_certificates, sign_requests
from coded_kmeans.cluster.etcd import MemberConfig
from coded_kmeans.cluster.etcd_revocations import format_etcd_revocation_id
from coded_kmeans.cluster.launcher import LocalCluster
from coded_kmeans.coordinator.state.catalog import REVOCATION_PREFIX
from coded_kmeans.errors import CodedKMeansError
from coded_kmeans.metadata.factory import create_etcd_ssl_context
from tests.cli.support import CommandRunner
from tests.support.etcd import start_etcd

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


def test_member_whose_own_certificate_is_revoked_refuses_the_revoked_keys(tmp_path):
    with start_etcd(tmp_path) as cluster:
        paths = cluster.config.etcd_certificate, cluster.load_member(0).certificate
        cluster.write_keys(
            *(REVOCATION_PREFIX + format_etcd_revocation_id(load_certificates(each)[0]) for each in paths)
        )
        with cluster.hide_members(0), suppress(CodedKMeansError):
            cluster.launcher.repair_members(detach=False, should_compare_contents=False)
        with cluster.hide_members(1, 2), suppress(CodedKMeansError):
            cluster.launcher.repair_members(detach=False, should_compare_contents=False)
        for address in cluster.config.etcd_endpoints:
            with connect_to_etcd(cluster.config, address) as connection, pytest.raises(OSError):
                read_version(connection)


def test_renewal_keeps_the_serial_number_by_which_etcd_refuses_a_key(tmp_path):
    initialize_cluster(tmp_path, worker_count=3, privacy_threshold=1, fault_threshold=0, holders=["a"], metadata="etcd")
    paths = tmp_path / "coordinators/0/etcd.crt", tmp_path / "metadata/0/identity.crt"
    certificates = [load_certificates(path)[0] for path in paths]
    (tmp_path / "request").write_bytes(create_requests(tmp_path, is_new_key=False))
    (tmp_path / "issued").write_bytes(sign_requests(tmp_path, tmp_path / "request", tmp_path, 1))
    install_certificates(tmp_path, tmp_path / "issued")
    for path, previous in zip(paths, certificates, strict=True):
        [renewed] = load_certificates(path)
        assert renewed != previous and renewed.serial_number == previous.serial_number
