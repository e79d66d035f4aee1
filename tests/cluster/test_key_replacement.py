"""Each way of replacing a leaked key ends with that key refused, on every port."""

import shutil
import ssl
import urllib.error
import urllib.request
from datetime import timedelta

import pytest
from cryptography.hazmat.primitives.serialization import Encoding

from coded_kmeans.api.config import CoordinatorConfig, load_config
from coded_kmeans.client.sync_client import Client
from coded_kmeans.cluster import readiness
from coded_kmeans.cluster.certificates import CertificateAuthority, load_certificates, load_key
from coded_kmeans.cluster.directory import initialize_cluster
from coded_kmeans.cluster.enrollment import create_requests, install_certificates, list_credentials, sign_requests
from coded_kmeans.errors import InvalidInputError, PermissionDeniedError
from coded_kmeans.net.peer_certificates import compute_key_revocation_id
from tests.cli.support import wait_until
from tests.coordinator.support import start_cluster


def revoke_certificate(directory, path):
    with Client(directory / "profiles/admin.toml") as admin:
        admin.add_revocations([compute_key_revocation_id(load_certificates(path)[0].serial_number)])


def replace_admin_key(directory, leaked_directory):
    """Install a new key, and revoke every other certificate of the administrator that `directory` still has."""
    ignored = shutil.ignore_patterns("workers", "coordinators", "metadata")
    shutil.copytree(directory, leaked_directory, ignore=ignored)
    profile = directory / "profiles/admin.toml"
    (directory / "admin.csr").write_bytes(create_requests(profile, is_new_key=True))
    (directory / "admin.pem").write_bytes(sign_requests(profile, directory / "admin.csr", directory, validity_days=1))
    for _ in range(2):
        install_certificates(profile, directory / "admin.pem")
    for path in directory.glob("profiles/admin.crt.*"):
        revoke_certificate(directory, path)


def test_first_key_of_the_administrator_can_be_revoked_after_its_replacement(tmp_path):
    with start_cluster() as cluster:
        replace_admin_key(cluster.directory, tmp_path / "leaked")
        with Client(tmp_path / "leaked/profiles/admin.toml") as leaked, pytest.raises(PermissionDeniedError):
            leaked.list_jobs()


def test_new_key_replaces_a_pending_key(tmp_path):
    initialize_cluster(tmp_path, worker_count=4, privacy_threshold=1, fault_threshold=1, holders=["a"])
    keys = []
    for is_new_key in (True, False, True):
        create_requests(tmp_path / "profiles/a.toml", is_new_key=is_new_key)
        keys.append((tmp_path / "profiles/a.key.pending").read_bytes())
    assert keys[0] == keys[1] != keys[2]


@pytest.mark.parametrize("is_replaced", [False, True])
def test_cluster_with_a_revoked_worker_becomes_ready(monkeypatch, is_replaced):
    monkeypatch.setattr(readiness, "BASE_TIMEOUT_SECONDS", 50)
    with start_cluster(worker_count=5) as cluster:
        if is_replaced:
            cluster.admin.replace_worker(0)
        revoke_certificate(cluster.directory, cluster.directory / "workers/0/identity.crt")
        cluster.launcher.stop()
        cluster.start_processes()
        cluster.finish_job(cluster.create_job(1))


def test_cluster_with_an_expired_worker_becomes_ready(monkeypatch):
    monkeypatch.setattr(readiness, "BASE_TIMEOUT_SECONDS", 50)
    with start_cluster(worker_count=5) as cluster:
        worker = next(each for each in list_credentials(cluster.directory) if each.identity.role == "worker")
        authority = CertificateAuthority.load(worker.ca_certificate, next(cluster.directory.glob("**/ca.key")))
        public_key = load_key(worker.private_key).public_key()
        certificate = authority.sign(worker.identity, public_key, worker.hosts, timedelta(hours=-1))
        cluster.launcher.stop()
        worker.certificate.write_bytes(certificate.public_bytes(Encoding.PEM))
        cluster.start_processes()
        assert int(worker.identity.name) not in cluster.admin.get_cluster_status().responsive_workers
        cluster.finish_job(cluster.create_job(1))


def get_metrics_status(address, directory):
    """Return None while the port is closed."""
    context = ssl.create_default_context(cafile=directory / "ca.crt")
    context.check_hostname = False
    context.load_cert_chain(directory / "profiles/admin.crt", directory / "profiles/admin.key")
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
    try:
        with opener.open(f"https://{address}/metrics") as response:
            return response.status
    except urllib.error.URLError as error:
        return getattr(error, "code", None)


def test_coordinator_serves_no_metrics_before_it_has_the_revocations(tmp_path):
    with start_cluster() as cluster:
        directory, config_path = cluster.directory, cluster.coordinator_config_path
        replace_admin_key(directory, tmp_path / "leaked")
        cluster.launcher.stop()
        shutil.rmtree(load_config(config_path, CoordinatorConfig).data_directory)
        address = cluster.config.worker_addresses[3]  # That worker stays down.
        config_path.write_text(f'monitoring_address = "{address}"\n{config_path.read_text()}')
        cluster.start_processes(except_workers=range(4))
        wait_until(lambda: get_metrics_status(address, tmp_path / "leaked"))
        assert get_metrics_status(address, tmp_path / "leaked") == 503
        cluster.start_processes(except_workers=[3])
        wait_until(lambda: get_metrics_status(address, directory) == 200)
        assert get_metrics_status(address, tmp_path / "leaked") == 403


def test_revocation_of_the_only_coordinator_is_confirmed_with_every_other_id_on_a_quorum():
    with start_cluster() as cluster:
        [certificate] = load_certificates(cluster.directory / "coordinators/0/identity.crt")
        revocation_ids = [compute_key_revocation_id(certificate.serial_number), "0" * 32, "f" * 32]
        cluster.admin.add_revocations(revocation_ids)
        copy_counts = [len(cluster.list_objects(index, "cluster", "revocation")) for index in range(4)]
        assert copy_counts.count(len(revocation_ids)) >= cluster.config.group.quorum


def test_administrator_stops_using_a_coordinator_that_it_has_revoked():
    with start_cluster(worker_count=5, coordinator_count=2) as cluster:
        [certificate] = load_certificates(cluster.directory / "coordinators/0/identity.crt")
        cluster.admin.add_revocations([revocation_id := compute_key_revocation_id(certificate.serial_number)])
        assert revocation_id in (cluster.directory / "profiles/admin.key.revocations-v1").read_text()
        assert cluster.admin.replace_worker(0).groups == ((4, 1, 2, 3),)


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16"])
def test_request_and_certificate_may_be_saved_on_windows(tmp_path, encoding):
    initialize_cluster(tmp_path, worker_count=4, privacy_threshold=1, fault_threshold=1, holders=["a"])
    request = create_requests(profile := tmp_path / "profiles/a.toml", is_new_key=False)
    (path := tmp_path / "output").write_text(request.decode(), encoding, newline="\r\n")
    certificate = sign_requests(profile, path, tmp_path, validity_days=1)
    path.write_text(certificate.decode(), encoding, newline="\r\n")
    install_certificates(profile, path)
    assert (tmp_path / "profiles/a.crt").read_bytes() == certificate


@pytest.mark.parametrize("encoding", [None, "utf-16-le"])
def test_file_without_a_readable_request_is_refused_with_that_cause(tmp_path, encoding):
    initialize_cluster(tmp_path, worker_count=4, privacy_threshold=1, fault_threshold=1, holders=["a"])
    request = create_requests(profile := tmp_path / "profiles/a.toml", is_new_key=False)
    (path := tmp_path / "a.csr").write_bytes(request.decode().encode(encoding) if encoding else b"")
    with pytest.raises(InvalidInputError, match=r"has no signing request; .* in ASCII, UTF-8 or UTF-16"):
        sign_requests(profile, path, tmp_path, validity_days=1)
