"""Real etcd members whose volume is absent, or whose files belong to a removed member or to a replaced store."""

import shutil
import subprocess
import sys

import pytest

from coded_kmeans.api.config import load_config
from coded_kmeans.cluster import launcher
from coded_kmeans.cluster.etcd import DEFAULT_CLUSTER_TOKEN, MemberConfig, post_request
from coded_kmeans.cluster.etcd_identity import has_default_cluster_id, read_identity
from coded_kmeans.cluster.launcher import MemberStartError
from tests.support.etcd import start_etcd
from tests.support.mounts import bind_directory


@pytest.fixture
def cluster(tmp_path):
    with start_etcd(tmp_path / "cluster") as cluster:
        yield cluster


@pytest.fixture
def earlier_cluster(tmp_path, monkeypatch):
    """Each of its stores gets the constant token of releases before 0.4.0."""
    monkeypatch.setattr(launcher, "find_bootstrap_token", lambda *_: DEFAULT_CLUSTER_TOKEN)
    with start_etcd(tmp_path / "cluster") as cluster:
        yield cluster


def load_member(cluster, index):
    return load_config(cluster.launcher.directory / f"metadata/{index}/config.toml", MemberConfig)


def write_keys(cluster, *keys):
    for key in keys:
        assert cluster.run_with_store(lambda store, key=key: store.transact({}, {key: b""}))


def read_keys(cluster, index):
    return [entry.key for entry in cluster.run_with_store(lambda store: store.get_range(""), [index])]


def flush_and_kill_member(cluster, index):
    """etcd writes its database before it computes a hash."""
    read_keys(cluster, index)
    member = load_member(cluster, index)
    post_request(member, member.endpoints[index], "maintenance/hash", {})
    cluster.kill_member(index)


def test_member_is_not_replaced_while_its_volume_is_absent(cluster, tmp_path):
    member_id, data_directory = cluster.get_member_id(2), load_member(cluster, 2).data_directory
    cluster.launcher.stop()
    volume = data_directory.rename(tmp_path / "volume")
    with bind_directory(volume, data_directory):
        cluster.launcher.start(detach=False)
        cluster.launcher.stop()
    with pytest.raises(MemberStartError, match="not mounted"):
        cluster.launcher.start(detach=False)
    write_keys(cluster, "key")
    assert list(data_directory.iterdir()) == []
    with bind_directory(volume, data_directory):
        cluster.launcher.start(detach=False)
        assert (read_keys(cluster, 2), cluster.get_member_id(2)) == (["key"], member_id)


def test_read_only_volume_stops_only_its_member(cluster):
    data_directory = load_member(cluster, 2).data_directory
    cluster.launcher.stop()
    with bind_directory(data_directory, data_directory):
        subprocess.run(["mount", "-o", "remount,bind,ro", data_directory], check=True)
        with pytest.raises(MemberStartError, match="Read-only file system"):
            cluster.launcher.start(detach=False)
    assert [each.state for each in cluster.launcher.get_processes()["metadata"]] == ["running", "running", "stopped"]


def test_rejoin_with_an_obsolete_id_fails_and_removes_the_new_id(cluster, tmp_path, monkeypatch):
    """The returned disk supplies the obsolete id, as a peer with a stale membership does."""
    member, replace_member = load_member(cluster, 2), launcher.replace_member
    cluster.kill_member(2)
    member.data_directory.rename(tmp_path / "disk")

    def replace_member_and_restore_disk(*arguments):
        peer_urls = replace_member(*arguments)
        (tmp_path / "disk").rename(member.data_directory)
        return peer_urls

    monkeypatch.setattr(launcher, "replace_member", replace_member_and_restore_disk)
    with pytest.raises(MemberStartError, match="received an obsolete id"):
        cluster.launcher.start(detach=False)
    read_keys(cluster, 0)
    assert len(post_request(member, member.endpoints[0], "cluster/member/list", {})["members"]) == 2


@pytest.mark.parametrize("are_others_running", [False, True])
def test_member_rejoins_if_the_disk_of_its_removed_id_returns(cluster, tmp_path, are_others_running):
    member, removed_id = load_member(cluster, 2), cluster.get_member_id(2)
    assert read_identity(member).member_id == int(removed_id) and not has_default_cluster_id(member)
    cluster.kill_member(2)
    member.data_directory.rename(tmp_path / "disk")
    cluster.launcher.start(detach=False)
    write_keys(cluster, "key")
    cluster.wipe_member(2)
    if not are_others_running:
        cluster.launcher.stop()
    (tmp_path / "disk").rename(member.data_directory)
    cluster.launcher.start(detach=False)
    assert read_keys(cluster, 2) == ["key"] and cluster.get_member_id(2) != removed_id


def test_member_rejoins_if_an_earlier_state_of_its_disk_returns(cluster, tmp_path):
    member, old_id = load_member(cluster, 2), cluster.get_member_id(2)
    cluster.kill_member(2)
    shutil.copytree(member.data_directory, tmp_path / "disk")
    write_keys(cluster, "first")  # Another member is the leader from here on.
    cluster.launcher.start(detach=False)
    while not list(member.data_directory.glob("replaced-*")):
        term = cluster.get_member_status(0)["raftTerm"]
        write_keys(cluster, "second")
        assert read_keys(cluster, 2) == ["first", "second"]
        cluster.wipe_member(2)
        shutil.copytree(tmp_path / "disk", member.data_directory)
        cluster.launcher.start(detach=False)
        # A new leader does not know what the member had acknowledged, so the rollback is repeated after an election.
        assert list(member.data_directory.glob("replaced-*")) or cluster.get_member_status(0)["raftTerm"] != term
    assert read_keys(cluster, 2) == ["first", "second"] and (new_id := cluster.get_member_id(2)) != old_id
    cluster.kill_member(2)
    cluster.launcher.start(detach=False)  # The panic of the earlier run is still in process.log.
    assert cluster.get_member_id(2) == new_id


def test_member_that_exits_after_it_listens_is_reported_and_keeps_its_files(cluster, monkeypatch):
    member = load_member(cluster, 2)
    cluster.kill_member(2)
    host, port = member.listen_address.split(":")
    script = f"import socket; server = socket.create_server(('{host}', {port})); server.accept(); server.accept()"
    monkeypatch.setattr(launcher, "build_member_command", lambda _: [sys.executable, "-c", script])
    with pytest.raises(MemberStartError, match="exited"):
        cluster.launcher.start(detach=False)
    assert member.has_write_ahead_log() and not list(member.data_directory.glob("replaced-*"))


@pytest.mark.parametrize("new_keys", [[], ["restored", "new-0", "new-1"]])
def test_member_of_a_replaced_store_with_the_same_ids_rejoins_empty(earlier_cluster, new_keys):
    cluster, directory = earlier_cluster, earlier_cluster.launcher.directory / "metadata"
    old_id = cluster.get_member_id(2)
    write_keys(cluster, "restored", "old")
    flush_and_kill_member(cluster, 2)
    cluster.launcher.stop()
    (directory / "2/config.toml").rename(directory / "2/config.hidden")
    for index in (0, 1):
        shutil.rmtree(directory / f"{index}/data")
    (directory / "bootstrapped").unlink()
    cluster.launcher.start(detach=False)
    write_keys(cluster, *new_keys)
    (directory / "2/config.hidden").rename(directory / "2/config.toml")
    cluster.launcher.start(detach=False)
    assert read_keys(cluster, 2) == sorted(new_keys) and cluster.get_member_id(2) != old_id


def test_lagging_member_of_an_earlier_releases_store_keeps_its_id(earlier_cluster):
    cluster, member_id = earlier_cluster, earlier_cluster.get_member_id(2)
    assert has_default_cluster_id(load_member(cluster, 2))
    write_keys(cluster, "rewritten", "k" * 200)
    assert cluster.run_with_store(lambda store: store.transact({}, {"first": b"", "second": bytes(10_000)}))
    flush_and_kill_member(cluster, 2)
    write_keys(cluster, "rewritten", "later")
    cluster.launcher.start(detach=False)
    assert "later" in read_keys(cluster, 2) and cluster.get_member_id(2) == member_id


def lose_entry_of_member_zero(cluster, tmp_path):
    """Leave members 1 and 2 running, without an entry that the stopped member 0 has applied."""
    directory = cluster.launcher.directory / "metadata"
    for prefix in "abc":  # The first keys are the same in both histories.
        writes = {f"{prefix}{index}": b"" for index in range(100)}
        assert cluster.run_with_store(lambda store, writes=writes: store.transact({}, writes))
    flush_and_kill_member(cluster, 2)
    shutil.copytree(directory / "2/data", tmp_path / "disk")
    cluster.launcher.start(detach=False)
    flush_and_kill_member(cluster, 1)
    write_keys(cluster, "lost")
    flush_and_kill_member(cluster, 0)
    cluster.wipe_member(2)
    (tmp_path / "disk").rename(directory / "2/data")
    (directory / "0/config.toml").rename(directory / "0/config.hidden")
    cluster.launcher.start(detach=False)
    write_keys(cluster, "new-0", "new-1")
    (directory / "0/config.hidden").rename(directory / "0/config.toml")


@pytest.mark.parametrize("is_running", [False, True])
def test_member_with_entries_that_the_others_have_lost_rejoins_empty(cluster, tmp_path, monkeypatch, is_running):
    old_ids = list(map(cluster.get_member_id, range(3)))
    lose_entry_of_member_zero(cluster, tmp_path)
    if is_running:
        with monkeypatch.context() as patch:  # As during a partition.
            patch.setattr(launcher, "find_peer_quorum", lambda *_: [])
            cluster.launcher.start(detach=False)
    cluster.launcher.start(detach=False)
    assert read_keys(cluster, 0)[300:] == ["new-0", "new-1"]
    assert [cluster.get_member_id(index) in old_ids for index in range(3)] == [False, True, True]
