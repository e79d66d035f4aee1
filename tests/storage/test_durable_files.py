"""Whatever a later start needs is durable when its command returns."""

import os
import stat
from pathlib import Path

import pytest

from coded_kmeans.client.connections.revocations import Revocations
from coded_kmeans.client.connections.state_files import write_state_file
from coded_kmeans.cluster.directory import initialize_cluster
from coded_kmeans.cluster.directory_writer import update_config
from coded_kmeans.cluster.enrollment import create_requests, install_certificates, sign_requests
from coded_kmeans.net.peer_certificates import PeerCertificates
from coded_kmeans.service.configuration_file import mark_retired


def read_inode_state(target):
    """Return the inodes of a directory's entries by name, or the size of a file."""
    if stat.S_ISDIR((status := os.stat(target)).st_mode):
        with os.scandir(target) as entries:
            return {entry.name: entry.inode() for entry in entries}
    return status.st_size


@pytest.fixture
def list_unsynced_paths(tmp_path, monkeypatch):
    """Its value lists the paths below `tmp_path` whose content or directory entry no fsync has covered."""
    synced_states = {}
    monkeypatch.setattr(os, "fsync", lambda fd: synced_states.update({os.fstat(fd).st_ino: read_inode_state(fd)}))

    def is_synced(path):
        inode = path.stat().st_ino
        has_entry = synced_states.get(path.parent.stat().st_ino, {}).get(path.name) == inode
        return has_entry and (path.is_dir() or synced_states.get(inode) == path.stat().st_size)

    return lambda: [path.relative_to(tmp_path) for path in tmp_path.rglob("*") if not is_synced(path)]


def test_cluster_directory_and_its_changes_are_durable(tmp_path, list_unsynced_paths):
    directory = tmp_path / "parent/cluster"
    initialize_cluster(directory, worker_count=4, privacy_threshold=1, fault_threshold=1, holders=["north"])
    assert len(list(directory.rglob("*.crt"))) >= 8
    assert list_unsynced_paths() == []
    assert update_config(directory / "workers/0/config.toml", listen_address="127.0.0.1:1")
    mark_retired(directory / "workers/1")
    assert list_unsynced_paths() == []


def test_installed_certificate_and_key_are_durable(tmp_path, tmp_path_factory, list_unsynced_paths):
    directory, exchange_directory = tmp_path / "cluster", tmp_path_factory.mktemp("exchange")
    initialize_cluster(directory, worker_count=4, privacy_threshold=1, fault_threshold=1, holders=["north"])
    profile = directory / "profiles/north.toml"
    (exchange_directory / "request").write_bytes(create_requests(profile, is_new_key=True))
    (exchange_directory / "issued").write_bytes(sign_requests(profile, exchange_directory / "request", directory, 1))
    assert install_certificates(profile, exchange_directory / "issued")
    assert list_unsynced_paths() == []


def test_client_state_is_durable(tmp_path, list_unsynced_paths):
    Revocations(PeerCertificates(), tmp_path / "state/revocations", "cluster").add_ids(["holder:north"])
    write_state_file(tmp_path / "other/configuration", b"content")
    assert len(list(tmp_path.glob("*/*"))) == 2
    assert list_unsynced_paths() == []


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can change an owner")
def test_root_leaves_client_state_to_the_owner_of_its_directory(tmp_path):
    os.chown(tmp_path, 65534, 65534)
    Revocations(PeerCertificates(), tmp_path / "revocations", "cluster").add_ids(["holder:north"])
    write_state_file(tmp_path / "state/configuration", b"content")
    assert [path.stat().st_uid for path in Path(tmp_path).rglob("*")] == [65534] * 3


@pytest.fixture
def private_umask():
    previous_umask = os.umask(0o077)
    yield
    os.umask(previous_umask)


def test_saved_configuration_is_readable_by_every_user_of_the_profile(tmp_path, private_umask):
    write_state_file(path := tmp_path / "configuration", b"content")
    assert stat.S_IMODE(path.stat().st_mode) == 0o644


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can change an owner")
def test_new_key_and_certificate_keep_the_owner_and_the_permissions(tmp_path, private_umask):
    initialize_cluster(tmp_path, worker_count=4, privacy_threshold=1, fault_threshold=1, holders=["north"])
    profile = tmp_path / "profiles/north.toml"
    for path in map(profile.with_suffix, (".key", ".crt")):
        os.chown(path, 65534, 65533)
        path.chmod(0o640)
    (tmp_path / "request").write_bytes(create_requests(profile, is_new_key=True))
    (tmp_path / "issued").write_bytes(sign_requests(profile, tmp_path / "request", tmp_path, 1))
    install_certificates(profile, tmp_path / "issued")
    statuses = [profile.with_suffix(suffix).stat() for suffix in (".key", ".crt", ".key.fingerprint-v1")]
    assert [(each.st_uid, each.st_gid, stat.S_IMODE(each.st_mode)) for each in statuses] == [(65534, 65533, 0o640)] * 3


def test_new_key_and_certificate_replace_the_targets_of_their_links(tmp_path):
    directory = tmp_path / "cluster"
    initialize_cluster(directory, worker_count=4, privacy_threshold=1, fault_threshold=1, holders=["north"])
    profile, previous_contents = directory / "profiles/north.toml", {}
    for path in map(profile.with_suffix, (".key", ".crt")):
        path.symlink_to(target := path.rename(tmp_path / path.name))
        previous_contents[path] = target.read_bytes()
    (tmp_path / "request").write_bytes(create_requests(profile, is_new_key=True))
    (tmp_path / "issued").write_bytes(sign_requests(profile, tmp_path / "request", directory, 1))
    install_certificates(profile, tmp_path / "issued")
    assert all(path.is_symlink() and path.read_bytes() != content for path, content in previous_contents.items())
