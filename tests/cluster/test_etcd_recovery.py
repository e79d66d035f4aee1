"""Real etcd members with an absent volume, an earlier disk, or the disk of another store."""

import errno
import shutil
import socket
import subprocess
import sys
import time
from contextlib import suppress
from types import SimpleNamespace
from unittest import mock

import pytest

from coded_kmeans.api.config import CoordinatorConfig, load_config
from coded_kmeans.cli.commands import cluster as cluster_commands
from coded_kmeans.cluster import etcd_supervisor
from coded_kmeans.cluster.etcd import post_request
from coded_kmeans.cluster.launcher import MemberStartError
from coded_kmeans.coordinator.state.audit import format_time_key
from coded_kmeans.coordinator.state.catalog import AUDIT_PREFIX
from coded_kmeans.errors import CodedKMeansError
from coded_kmeans.metadata.etcd import EtcdStore
from tests.coordinator.support import ROWS, start_cluster
from tests.support.etcd import EtcdCluster, start_etcd
from tests.support.mounts import bind_directory


@pytest.fixture
def cluster(tmp_path):
    with start_etcd(tmp_path / "cluster") as cluster:
        yield cluster


@pytest.fixture
def short_member_timeout(monkeypatch):
    monkeypatch.setattr(etcd_supervisor, "MEMBER_TIMEOUT_SECONDS", 1)


@pytest.fixture
def short_store_timeout(monkeypatch):
    monkeypatch.setattr(etcd_supervisor, "STORE_TIMEOUT_SECONDS", 5)


def list_states(cluster):
    return [each.state for each in cluster.launcher.get_processes()["metadata"]]


def kill_members(cluster):
    for index, state in enumerate(list_states(cluster)):
        if state != "stopped":
            cluster.kill_member(index)


def replace_store(cluster, *keys):
    """Bootstrap as releases before 0.4.0 did, whose stores on the same addresses all have the same ids."""
    kill_members(cluster)
    for index in range(3):
        shutil.rmtree(cluster.load_member(index).data_directory, ignore_errors=True)
    cluster.resume_members(0, 1, 2, cluster_token="etcd-cluster")
    cluster.write_keys(*keys)
    assert all(cluster.read_keys(index) == sorted(set(keys)) for index in range(3))


def raise_term(cluster):
    """The members of this store then win every election against those of a new one."""
    for _ in range(5):
        member = cluster.load_member(leader := cluster.get_leader_index())
        request = {"targetID": cluster.get_member_id((leader + 1) % 3)}
        post_request(member, member.endpoints[leader], "maintenance/transfer-leadership", request)
        cluster.write_keys("old")
        assert all("old" in cluster.read_keys(index) for index in range(3))


def assert_one_store(cluster):
    """Return the keys, after a write that every member has applied."""
    cluster.write_keys("last")
    entries = [cluster.run_with_store(lambda store: store.get_range(""), [index]) for index in range(3)]
    assert entries[0] == entries[1] == entries[2]
    return {entry.key for entry in entries[0]} - {"last"}


def test_member_is_not_replaced_while_its_volume_is_absent(cluster, tmp_path):
    member_id, member = cluster.get_member_id(2), cluster.load_member(2)
    cluster.launcher.stop()
    volume = member.data_directory.rename(tmp_path / "volume")
    with bind_directory(volume, member.data_directory):
        cluster.launcher.start(detach=False)
        cluster.launcher.stop()
    with pytest.raises(MemberStartError, match="not mounted"):
        cluster.launcher.start(detach=False)
    cluster.write_keys("key")
    assert list(member.data_directory.iterdir()) == []
    entries = post_request(member, member.endpoints[0], "cluster/member/list", {})["members"]
    assert member_id in [each["ID"] for each in entries]
    with bind_directory(volume, member.data_directory):
        cluster.launcher.start(detach=False)
        assert cluster.read_keys(2) == ["key"]


def test_read_only_volume_stops_only_its_member(cluster):
    data_directory = cluster.load_member(2).data_directory
    cluster.launcher.stop()
    with bind_directory(data_directory, data_directory):
        subprocess.run(["mount", "-o", "remount,bind,ro", data_directory], check=True)
        with pytest.raises(MemberStartError, match="Read-only file system"):
            cluster.launcher.start(detach=False)
    assert list_states(cluster) == ["running", "running", "stopped"]


def test_restart_of_all_members_keeps_the_store(cluster):
    cluster.write_keys("key")
    member_ids = list(map(cluster.get_member_id, range(3)))
    cluster.launcher.stop()
    cluster.launcher.start(detach=False)
    cluster.launcher.start(detach=False)
    assert assert_one_store(cluster) == {"key"} and list(map(cluster.get_member_id, range(3))) == member_ids


def test_restarted_leader_takes_no_part_in_the_election_of_its_successor(cluster):
    """Its disk could be an earlier one."""
    old_id = cluster.get_member_id(leader := cluster.get_leader_index())
    cluster.kill_member(leader)
    cluster.launcher.start(detach=False)
    assert cluster.get_member_id(leader) != old_id


def test_members_that_all_exit_are_reported_and_keep_their_files(cluster, monkeypatch):
    cluster.write_keys("key")
    cluster.launcher.stop()
    with monkeypatch.context() as patch:
        patch.setattr(etcd_supervisor, "build_member_command", lambda _: [sys.executable, "-c", "exit('no start')"])
        with pytest.raises(MemberStartError, match=r"(?s)exited with status 1.*no start"):
            cluster.launcher.start(detach=False)
    cluster.launcher.start(detach=False)
    assert assert_one_store(cluster) == {"key"}


@pytest.mark.parametrize("are_others_running", [False, True])
def test_member_rejoins_if_the_disk_of_its_removed_id_returns(cluster, tmp_path, are_others_running):
    removed_id = cluster.get_member_id(2)
    cluster.kill_member(2)
    cluster.save_disk(2, tmp_path / "disk")
    cluster.launcher.start(detach=False)
    cluster.write_keys("key")
    cluster.kill_member(2)
    if not are_others_running:
        cluster.launcher.stop()
    cluster.restore_disk(2, tmp_path / "disk")
    cluster.launcher.start(detach=False)
    assert cluster.read_keys(2) == ["key"] and cluster.get_member_id(2) != removed_id


def test_member_rejoins_if_an_earlier_state_of_its_disk_returns(cluster, tmp_path):
    """With that disk, etcd would panic at the first heartbeat of the leader to which it has acknowledged entries."""
    old_id = cluster.get_member_id(2)
    cluster.kill_member(2)
    cluster.save_disk(2, tmp_path / "disk")
    cluster.write_keys("first")
    cluster.resume_members(2)
    assert cluster.read_keys(2) == ["first"]
    cluster.kill_member(2)
    cluster.restore_disk(2, tmp_path / "disk")
    cluster.launcher.start(detach=False)
    assert cluster.read_keys(2) == ["first"] and cluster.get_member_id(2) != old_id
    assert [each.name for each in cluster.load_member(2).data_directory.iterdir()] == ["member"]


def test_one_lost_disk_does_not_end_the_store_while_a_third_member_is_late(cluster, monkeypatch):
    monkeypatch.setattr(etcd_supervisor, "STORE_TIMEOUT_SECONDS", 0)
    cluster.write_keys("key")
    cluster.launcher.stop()
    shutil.rmtree(cluster.load_member(0).data_directory)
    with cluster.hide_members(2):
        cluster.launcher.start(detach=False)
    monkeypatch.undo()
    cluster.launcher.start(detach=False)
    assert assert_one_store(cluster) == {"key"}


def test_store_is_not_abandoned_because_the_client_ports_of_the_peers_are_blocked(cluster, monkeypatch):
    monkeypatch.setattr(etcd_supervisor, "STORE_TIMEOUT_SECONDS", 0)
    member_id, path = cluster.get_member_id(0), cluster.launcher.directory / "metadata/0/config.toml"
    with socket.socket() as first, socket.socket() as second, cluster.hide_members(1, 2):
        for endpoint, closed_socket in zip(cluster.config.etcd_endpoints[1:], (first, second), strict=True):
            closed_socket.bind(("127.0.0.1", 0))
            path.write_text(path.read_text().replace(endpoint, f"127.0.0.1:{closed_socket.getsockname()[1]}"))
        cluster.launcher.start(detach=False)
    assert cluster.get_member_id(0) == member_id


def test_two_wiped_members_start_a_new_store_that_the_third_joins(cluster, short_member_timeout):
    cluster.write_keys("old")
    cluster.wipe_member(0)
    cluster.wipe_member(2)
    cluster.launcher.start(detach=False)
    assert assert_one_store(cluster) == set()


def test_store_of_an_earlier_release_opens_and_its_stale_member_is_archived(cluster, tmp_path):
    replace_store(cluster, "old")
    raise_term(cluster)
    cluster.kill_member(2)
    cluster.save_disk(2, tmp_path / "disk")
    replace_store(cluster, "new")
    kill_members(cluster)
    cluster.restore_disk(2, tmp_path / "disk")
    (cluster.launcher.directory / "metadata/bootstrapped").write_text("")
    cluster.resume_members(0, 1)
    cluster.write_keys("new")
    for is_first_rejoin in (True, False):
        cluster.launcher.start(detach=False)
        assert assert_one_store(cluster) == {"new"}
        archive_path = cluster.load_member(2).data_directory / "before-upgrade"
        assert archive_path.exists() == is_first_rejoin
        shutil.rmtree(archive_path, ignore_errors=True)
        cluster.kill_member(2)


def test_store_returns_after_a_stale_member_with_its_ids_has_started_first(
    cluster, tmp_path, short_member_timeout, short_store_timeout
):
    replace_store(cluster, "old")
    raise_term(cluster)
    cluster.kill_member(2)
    cluster.save_disk(2, tmp_path / "disk")
    replace_store(cluster, *["new"] * 20)
    kill_members(cluster)
    cluster.restore_disk(2, tmp_path / "disk")
    for hidden_indexes in ((0, 1), (1, 2), (0, 2)):
        with cluster.hide_members(*hidden_indexes), suppress(MemberStartError):
            cluster.launcher.start(detach=False)
    cluster.launcher.start(detach=False)
    assert_one_store(cluster)


def test_audit_log_of_an_earlier_release_survives_a_stale_member_that_starts_first_and_a_later_loss(
    cluster, tmp_path, short_member_timeout, short_store_timeout
):
    audit_keys = [f"{AUDIT_PREFIX}{format_time_key(time.time() + index)}-{index:016x}" for index in range(21)]
    replace_store(cluster, "old", audit_keys[0])
    raise_term(cluster)
    cluster.kill_member(2)
    cluster.save_disk(2, tmp_path / "disk")
    replace_store(cluster, *audit_keys[1:])
    time.sleep(0.2)  # The interval in which etcd commits its database.
    kill_members(cluster)
    cluster.restore_disk(2, tmp_path / "disk")
    marker_path = cluster.launcher.directory / "metadata/bootstrapped"
    for hidden_indexes in ((0, 1), (1, 2), (0, 2)):
        marker_path.write_text("")  # Each host has its own.
        with cluster.hide_members(*hidden_indexes), suppress(MemberStartError):
            cluster.launcher.start(detach=False)
    for _ in range(2):
        cluster.launcher.start(detach=False)
        assert set(audit_keys) <= assert_one_store(cluster)
        for index in range(3):
            cluster.wipe_member(index)


def test_member_of_an_earlier_release_stays_stopped_if_its_export_fails_but_not_if_it_is_damaged(cluster, monkeypatch):
    cluster.write_keys("key")
    cluster.launcher.stop()
    (cluster.launcher.directory / "metadata/bootstrapped").write_text("")
    with monkeypatch.context() as patch, pytest.raises(MemberStartError, match=r"cannot save the audit log.*No space"):
        patch.setattr(shutil, "copytree", mock.Mock(side_effect=OSError(errno.ENOSPC, "No space left on device")))
        cluster.launcher.start(detach=False)
    assert list_states(cluster) == ["stopped"] * 3
    shutil.rmtree(cluster.load_member(2).data_directory / "member/wal")
    cluster.launcher.start(detach=False)
    assert "key" in assert_one_store(cluster)


def test_first_host_of_an_upgrade_repeats_neither_its_export_nor_its_archive_after_their_deletion(cluster):
    cluster.write_keys("key")
    kill_members(cluster)
    directory = cluster.launcher.directory / "metadata"
    (directory / "bootstrapped").write_text("")
    with cluster.hide_members(1, 2):
        cluster.launcher.start(detach=False)  # It returns while the member waits for the other hosts.
    cluster.resume_members(1, 2)
    cluster.write_keys("key")
    (directory / "0/before-upgrade.audit").unlink()
    cluster.kill_member(0)
    with cluster.hide_members(1, 2):
        cluster.launcher.start(detach=False)
    assert "key" in assert_one_store(cluster)
    assert not (directory / "0/before-upgrade.audit").exists()
    assert not (cluster.load_member(0).data_directory / "before-upgrade").exists()


def test_member_with_the_latest_transaction_and_other_contents_rejoins(cluster, monkeypatch, short_member_timeout):
    """Whether real histories diverge like that depends on the elections, so member 0 only reports another value."""
    cluster.write_keys("key", "latest")
    member_ids, send_request = list(map(cluster.get_member_id, range(3))), EtcdStore._send_request

    async def change_values(store, endpoint, path, request):
        response = await send_request(store, endpoint, path, request)
        if "range_end" in request and response["header"]["member_id"] == member_ids[0]:
            response["kvs"][0]["value"] = "AAAA"
        return response

    monkeypatch.setattr(EtcdStore, "_send_request", change_values)
    cluster.launcher.repair_members(detach=False, should_compare_contents=True)
    assert assert_one_store(cluster) == {"key", "latest"}
    assert [cluster.get_member_id(index) in member_ids for index in range(3)] == [False, True, True]


def test_leader_of_a_lost_history_returns_from_a_pause(cluster, tmp_path, short_member_timeout, short_store_timeout):
    """The others have forgotten its election, so they elect a second leader in its term."""
    lagging = cluster.get_leader_index()
    leader, follower = (index for index in range(3) if index != lagging)
    cluster.kill_member(follower)
    cluster.save_disk(follower, tmp_path / "disk")
    cluster.resume_members(follower)
    cluster.kill_member(lagging)
    cluster.write_keys(*["lost"] * 20)
    if cluster.get_member_status(follower).get("leader") == cluster.get_member_id(follower):
        member, request = cluster.load_member(follower), {"targetID": cluster.get_member_id(leader)}
        post_request(member, member.endpoints[follower], "maintenance/transfer-leadership", request)
    assert cluster.read_keys(leader) == ["lost"]
    cluster.get_process(leader).suspend()
    cluster.kill_member(follower)
    cluster.restore_disk(follower, tmp_path / "disk")
    cluster.resume_members(lagging, follower)
    cluster.write_keys("new")
    cluster.get_process(leader).resume()
    cluster.launcher.start(detach=False)
    assert_one_store(cluster)


def test_restart_option_repairs_a_running_member_of_another_store(cluster, tmp_path, monkeypatch, short_member_timeout):
    cluster.kill_member(2)
    cluster.save_disk(2, tmp_path / "disk")
    replace_store(cluster, "new")
    cluster.kill_member(2)
    cluster.restore_disk(2, tmp_path / "disk")
    cluster.resume_members(2)
    rounds = SimpleNamespace(count=lambda start: range(start, cluster_commands.ROUNDS_PER_MEMBER_PROBE + 1))
    monkeypatch.setattr(cluster_commands, "itertools", rounds)
    monkeypatch.setattr(cluster_commands, "RESTART_DELAY_SECONDS", 0)
    cluster_commands._supervise_processes(cluster.launcher)
    assert assert_one_store(cluster) == {"new"}


def roll_back_quorum(etcd, tmp_path, make_changes):
    """Members 1 and 2 form a quorum without the changes, which member 0 has when it returns from a partition."""
    etcd.kill_member(2)
    etcd.save_disk(2, tmp_path / "disk")
    etcd.resume_members(2)
    etcd.read_keys(2)
    etcd.kill_member(1)
    make_changes()
    kill_members(etcd)
    etcd.restore_disk(2, tmp_path / "disk")
    etcd.resume_members(1, 2)
    etcd.read_keys(1)
    with suppress(CodedKMeansError):  # It exits if it has committed other entries than the leader.
        etcd.resume_members(0)


def mix_three_stores(etcd, tmp_path, make_changes):
    """Each member has the disk of another store, so no quorum of them can ever serve."""
    make_changes()
    for index in (0, 1):
        etcd.kill_member(index)
        etcd.save_disk(index, tmp_path / f"disk-{index}")
        kill_members(etcd)
        for other in range(3):
            shutil.rmtree(etcd.load_member(other).data_directory)
        etcd.resume_members(0, 1, 2, cluster_token=f"token{index}")
        etcd.read_keys(index + 1)
    for index in (0, 1):
        etcd.kill_member(index)
        etcd.restore_disk(index, tmp_path / f"disk-{index}")


@pytest.mark.parametrize("inject_fault", [roll_back_quorum, mix_three_stores])
def test_nothing_confirmed_is_lost_with_the_store(tmp_path, inject_fault, short_member_timeout, short_store_timeout):
    with start_cluster(metadata="etcd") as cluster:
        etcd = EtcdCluster(cluster.launcher, load_config(cluster.coordinator_config_path, CoordinatorConfig))
        admin, job_id, cancelled_id = cluster.admin, cluster.create_job(holders="a"), cluster.create_job(holders="")
        entries = []

        def make_changes():
            cluster.clients["b"].upload(job_id, ROWS["b"], name="rows")
            admin.cancel_job(cancelled_id)
            entries.extend(admin.list_audit_entries())

        inject_fault(etcd, tmp_path, make_changes)
        cluster.start_processes()
        assert admin.get_status(job_id).row_count == len(ROWS["a"]) + len(ROWS["b"])
        assert admin.get_status(cancelled_id).state == "cancelled"
        cluster.finish_job(job_id)
        later_entries = admin.list_audit_entries()
        assert later_entries[: len(entries)] == entries and entries[-1].action == "cancel"
        assert "reconcile" in [each.action for each in later_entries[len(entries) :]]
        assert all(etcd.run_with_store(EtcdStore.probe_members).values())
